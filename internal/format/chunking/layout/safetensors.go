package layout

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"strings"
)

// maxSafetensorsHeaderSize is the limit of the reference implementation.
const maxSafetensorsHeaderSize = 100_000_000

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
	var header map[string]json.RawMessage
	if json.NewDecoder(io.NewSectionReader(file, 8, headerSize)).Decode(&header) != nil || len(header) > maxTensorCount {
		return nil, errMalformed
	}
	delete(header, "__metadata__")

	tensors := make([]Tensor, 0, len(header))
	for name, encoded := range header {
		var entry struct {
			Type  string   `json:"dtype"`
			Shape []int64  `json:"shape"`
			Range [2]int64 `json:"data_offsets"`
		}
		if json.Unmarshal(encoded, &entry) != nil || entry.Range[0] < 0 || entry.Range[1] < entry.Range[0] {
			return nil, errMalformed
		}
		tensors = append(tensors, Tensor{
			Name: name, Type: safetensorsTypes[entry.Type], Shape: entry.Shape,
			Offset: dataOffset + entry.Range[0], Size: entry.Range[1] - entry.Range[0],
		})
	}
	return tensors, nil
}
