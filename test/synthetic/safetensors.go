package synthetic

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strings"
)

const (
	layerCount     = 4
	embeddingWidth = 256
	// minLayeredSize is the size of the smallest file that holds transformer layers.
	minLayeredSize = 64 << 10
	// maxEntrySize bounds the JSON of one tensor, so that the header's size is
	// known before the last tensor's.
	maxEntrySize = 140
)

type tensor struct {
	name string
	// The last row of columnCount elements may be incomplete.
	elementCount, columnCount int64
}

// planLayers returns transformer layers that fill about 90% of elementCount.
func planLayers(elementCount int64) []tensor {
	// A layer has 12 width² weights. Real widths are multiples of a power of two.
	width := int64(math.Sqrt(0.9*float64(elementCount)/layerCount/12)) / 8 * 8
	matrices := []struct {
		name          string
		rows, columns int64
	}{
		{"attention.query", width, width}, {"attention.key", width, width},
		{"attention.value", width, width}, {"attention.output", width, width},
		{"mlp.up", 4 * width, width}, {"mlp.down", width, 4 * width},
	}
	var tensors []tensor
	for layerIndex := range layerCount {
		for _, matrix := range matrices {
			name := fmt.Sprintf("layers.%d.%s", layerIndex, matrix.name)
			tensors = append(tensors, tensor{name + ".bias", matrix.rows, matrix.rows}, tensor{name + ".weight", matrix.rows * matrix.columns, matrix.columns})
		}
	}
	return tensors
}

// planSafetensors returns a valid file of exactly fileSize bytes. An embedding
// takes the space that the layers leave.
func planSafetensors(path string, fileSize int64, dataType dataType) *plannedFile {
	var tensors []tensor
	if fileSize >= minLayeredSize {
		tensors = planLayers((fileSize - minLayeredSize/4) / dataType.elementSize)
	}
	headerSize := 8 + int64(len(tensors)+1)*maxEntrySize
	headerSize += (fileSize - headerSize) % dataType.elementSize
	embedding := tensor{"embedding.weight", (fileSize - headerSize) / dataType.elementSize, embeddingWidth}
	for _, tensor := range tensors {
		embedding.elementCount -= tensor.elementCount
	}

	var entries []string
	var offset int64
	tensors = append(tensors, embedding)
	for _, tensor := range tensors {
		end := offset + tensor.elementCount*dataType.elementSize
		shape := fmt.Sprint(tensor.elementCount)
		if tensor.elementCount > tensor.columnCount && tensor.elementCount%tensor.columnCount == 0 {
			shape = fmt.Sprintf("%d,%d", tensor.elementCount/tensor.columnCount, tensor.columnCount)
		}
		entries = append(entries, fmt.Sprintf(`%q:{"dtype":%q,"shape":[%s],"data_offsets":[%d,%d]}`,
			tensor.name, dataType.safetensorsName, shape, offset, end))
		offset = end
	}
	// The format allows trailing spaces in the header.
	header := bytes.Repeat([]byte{' '}, int(headerSize))
	binary.LittleEndian.PutUint64(header, uint64(headerSize-8))
	copy(header[8:], "{"+strings.Join(entries, ",")+"}")
	return &plannedFile{path: path, prefix: header, dataSize: fileSize - headerSize, tensors: tensors}
}
