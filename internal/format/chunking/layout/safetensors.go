package layout

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"
	"strings"
)

const (
	// maxSafetensorsHeaderSize is the limit of the reference implementation.
	maxSafetensorsHeaderSize = 100_000_000
	// The header is decoded one value at a time. Only the metadata may exceed maxSafetensorsEntrySize.
	maxSafetensorsValueSize = 16 << 20
	maxSafetensorsEntrySize = 4 << 10
	// safetensorsReadSize covers a usual header, since each read of an object store is a request.
	safetensorsReadSize = 1 << 20
)

var safetensorsTypes = map[string]ElementType{
	"BF16": BF16, "F16": FP16, "F32": FP32, "F64": FP64, "I8": Int8, "U8": Uint8, "F8_E4M3": FP8E4M3, "F8_E5M2": FP8E5M2,
}

func hasSafetensorsSignature(signature string) bool {
	return len(signature) > 8 && strings.HasPrefix(signature[8:], "{") &&
		binary.LittleEndian.Uint64([]byte(signature[:8])) <= maxSafetensorsHeaderSize
}

// parseSafetensors reads an 8-byte little-endian length and a JSON object of
// that length, which maps each name to a range of the data after the header.
func parseSafetensors(file *io.SectionReader) ([]Tensor, error) {
	input := newScanner(file)
	headerSize := int64(input.readUint(8))
	dataOffset := 8 + headerSize
	if dataOffset > file.Size() && string(input.readBytes(2)) == `{"` {
		return nil, errTruncated
	}
	header := &io.LimitedReader{R: bufio.NewReaderSize(io.NewSectionReader(file, 8, headerSize), int(min(headerSize, safetensorsReadSize))), N: maxSafetensorsValueSize}
	decoder := json.NewDecoder(header)
	if _, err := decoder.Token(); err != nil {
		return nil, errMalformed
	}
	var tensors []Tensor
	var encoded json.RawMessage
	for ; decoder.More(); header.N = maxSafetensorsValueSize {
		key, _ := decoder.Token()
		name, isName := key.(string)
		if !isName || decoder.Decode(&encoded) != nil || len(tensors) == maxTensorCount {
			return nil, errMalformed
		}
		if name == "__metadata__" {
			continue
		}
		var entry struct {
			Type  string   `json:"dtype"`
			Shape []int64  `json:"shape"`
			Range [2]int64 `json:"data_offsets"`
		}
		if len(encoded) > maxSafetensorsEntrySize || json.Unmarshal(encoded, &entry) != nil || entry.Type == "" || entry.Range[0] < 0 || entry.Range[1] < entry.Range[0] {
			return nil, errMalformed
		}
		if size := entry.Range[1] - entry.Range[0]; size > 0 {
			tensors = append(tensors, Tensor{Name: name, Type: safetensorsTypes[entry.Type], Shape: entry.Shape, Offset: dataOffset + entry.Range[0], Size: size})
		}
	}
	if _, err := decoder.Token(); err != nil {
		return nil, errMalformed
	}
	return tensors, nil
}
