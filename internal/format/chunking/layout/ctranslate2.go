package layout

import (
	"io"
	"strings"
)

// The binary versions whose variables carry a type and a size in bytes.
const (
	minCTranslate2Version = 4
	maxCTranslate2Version = 6
)

// parseCTranslate2 reads the model.bin of CTranslate2 and faster-whisper: a
// short header, then each variable's name, shape, type, size and data.
func parseCTranslate2(file *io.SectionReader) ([]Tensor, error) {
	input := newScanner(file)
	if version := input.readUint(4); version < minCTranslate2Version || version > maxCTranslate2Version {
		return nil, errMalformed
	}
	readCTranslate2String(input) // The name of the model specification.
	input.skipBytes(4)           // Its revision.
	variableCount := input.readUint(4)
	if variableCount > maxTensorCount {
		return nil, errMalformed
	}

	var tensors []Tensor
	for input.err == nil && uint64(len(tensors)) < variableCount {
		name := readCTranslate2String(input)
		rank := input.readUint(1)
		input.skipBytes(4*rank + 1) // The dimensions and the type.
		size := input.readUint(4)
		tensors = append(tensors, Tensor{Name: name, Offset: input.offset, Size: int64(size)})
		input.skipBytes(size)
	}
	return tensors, input.err
}

// readCTranslate2String reads a 2-byte length and that many bytes, of which the last is NUL.
func readCTranslate2String(input *scanner) string {
	text, isTerminated := strings.CutSuffix(string(input.readBytes(input.readUint(2))), "\x00")
	if !isTerminated {
		input.err = errMalformed
	}
	return text
}
