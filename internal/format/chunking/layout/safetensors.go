package layout

import (
	"encoding/json"
	"io"
)

// maxSafetensorsHeaderSize is the limit of the reference implementation.
const maxSafetensorsHeaderSize = 100_000_000

// parseSafetensors reads an 8-byte little-endian length and a JSON object of
// that length, which maps each name to a range of the data after the header.
func parseSafetensors(file *io.SectionReader) ([]Tensor, error) {
	input := newScanner(file)
	headerSize := input.readUint(8)
	if headerSize > maxSafetensorsHeaderSize || string(input.readBytes(1)) != "{" {
		return nil, errMalformed
	}
	var header map[string]json.RawMessage
	if err := json.NewDecoder(io.NewSectionReader(file, 8, int64(headerSize))).Decode(&header); err != nil {
		return nil, err
	}
	delete(header, "__metadata__")

	dataOffset := 8 + int64(headerSize)
	tensors := make([]Tensor, 0, len(header))
	for name, encoded := range header {
		var entry struct {
			Range [2]int64 `json:"data_offsets"`
		}
		if err := json.Unmarshal(encoded, &entry); err != nil {
			return nil, err
		}
		tensors = append(tensors, Tensor{Name: name, Offset: dataOffset + entry.Range[0], Size: entry.Range[1] - entry.Range[0]})
	}
	return tensors, nil
}
