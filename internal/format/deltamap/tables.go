package deltamap

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/deltamap/deltamappb"
	"rackswarm/internal/format/manifest"
)

const (
	// maxTensorBytes is the space for tensors. A file that does not fit is listed without its own.
	maxTensorBytes = 32 << 20
	// maxEncodedTablesSize bounds the result of encodeTables for a valid release, in bytes.
	maxEncodedTablesSize = manifest.MaxEncodedSize + maxTensorBytes

	// tensorFieldCount is the number of values that precede a tensor's dimensions.
	tensorFieldCount = 5
	maxTensorCount   = maxTensorBytes / (tensorFieldCount * binary.MaxVarintLen64)
)

func encodeTables(tables []layout.Table) *deltamappb.Tables {
	message := &deltamappb.Tables{}
	remainingBytes := maxTensorBytes
	for _, table := range tables {
		tensors, tableBytes := table.Tensors, 0
		for _, tensor := range tensors {
			tableBytes += len(tensor.Name) + (tensorFieldCount+len(tensor.Shape))*binary.MaxVarintLen64
		}
		if tableBytes > remainingBytes {
			tensors, tableBytes = nil, 0
		}
		remainingBytes -= tableBytes

		message.FilePaths = append(message.FilePaths, table.Path+"\x00"...)
		message.FileSizes = append(message.FileSizes, uint64(table.Size))
		message.FileTensorCounts = append(message.FileTensorCounts, uint32(len(tensors)))
		var previousEnd int64
		for _, tensor := range tensors {
			message.Names = append(message.Names, tensor.Name...)
			message.Tensors = append(message.Tensors,
				uint64(len(tensor.Name)), uint64(tensor.Type), uint64(tensor.Offset-previousEnd), uint64(tensor.Size), uint64(len(tensor.Shape)))
			for _, dimension := range tensor.Shape {
				message.Tensors = append(message.Tensors, uint64(dimension))
			}
			previousEnd = tensor.Offset + tensor.Size
		}
	}
	return message
}

// decodeTables consumes message.
func decodeTables(message *deltamappb.Tables) ([]layout.Table, error) {
	fileCount := len(message.FileSizes)
	if err := manifest.CheckFileCount(fileCount); err != nil {
		return nil, err
	}
	if len(message.FileTensorCounts) != fileCount || bytes.Count(message.FilePaths, []byte{0}) != fileCount {
		return nil, errors.New("columns differ in length")
	}
	paths := bytes.Split(message.FilePaths, []byte{0})
	tables := make([]layout.Table, fileCount)
	tensorCount := 0
	for index, size := range message.FileSizes {
		if tensorCount += int(message.FileTensorCounts[index]); size > maxFileSize || tensorCount > maxTensorCount {
			return nil, fmt.Errorf("file %d exceeds the limit of %d bytes, or of %d tensors in all", index, maxFileSize, maxTensorCount)
		}
		table := layout.Table{Path: string(paths[index]), Size: int64(size)}
		var previousEnd int64
		for range message.FileTensorCounts[index] {
			tensor, isValid := consumeTensor(message, previousEnd)
			if previousEnd = tensor.Offset + tensor.Size; !isValid || previousEnd > table.Size {
				return nil, fmt.Errorf("tensor %d of file %d is malformed", len(table.Tensors), index)
			}
			table.Tensors = append(table.Tensors, tensor)
		}
		tables[index] = table
	}
	return tables, nil
}

// consumeTensor removes the first tensor from message.
func consumeTensor(message *deltamappb.Tables, previousEnd int64) (tensor layout.Tensor, isValid bool) {
	if len(message.Tensors) < tensorFieldCount {
		return tensor, false
	}
	fields, remaining := message.Tensors[:tensorFieldCount], message.Tensors[tensorFieldCount:]
	nameLength, elementType, gap, size, rank := fields[0], fields[1], fields[2], fields[3], fields[4]
	if nameLength > uint64(len(message.Names)) || rank > uint64(len(remaining)) || size == 0 || slices.Max(fields) > maxFileSize {
		return tensor, false
	}
	tensor = layout.Tensor{
		Name: string(message.Names[:nameLength]), Type: layout.ElementType(min(elementType, 0xff)), Offset: previousEnd + int64(gap), Size: int64(size),
	}
	for _, dimension := range remaining[:rank] {
		tensor.Shape = append(tensor.Shape, int64(dimension))
	}
	message.Names, message.Tensors = message.Names[nameLength:], remaining[rank:]
	return tensor, tensor.Type.IsValid()
}
