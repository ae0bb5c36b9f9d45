package layout

import (
	"io"
	"regexp"
	"strings"
)

// cTranslate2Signature matches binary versions 4 to 6, whose variables carry a
// type and a size in bytes, and then a specification name such as WhisperSpec.
var cTranslate2Signature = regexp.MustCompile(`(?s)^[\x04-\x06]\x00\x00\x00..\w+Spec`)

var cTranslate2Types = map[uint64]ElementType{0: FP32, 1: Int8, 4: FP16, 5: BF16}

func hasCTranslate2Signature(signature string) bool {
	return cTranslate2Signature.MatchString(signature)
}

// parseCTranslate2 reads the model.bin of CTranslate2 and faster-whisper: a
// short header, each variable's name, shape, type, size and data, and aliases.
func parseCTranslate2(file *io.SectionReader) ([]Tensor, error) {
	input := newScanner(file)
	input.skipBytes(4)           // The binary version.
	readCTranslate2String(input) // The name of the model specification.
	input.skipBytes(4)           // Its revision.

	var tensors []Tensor
	for remaining := input.readCount(4, maxTensorCount); remaining > 0 && input.err == nil; remaining-- {
		tensor := Tensor{Name: readCTranslate2String(input)}
		tensor.Shape = input.readShape(input.readCount(1, maxRank), 4)
		tensor.Type = cTranslate2Types[input.readUint(1)]
		size := input.readUint(4)
		tensor.Offset, tensor.Size = input.offset, int64(size)
		tensors = append(tensors, tensor)
		input.skipBytes(size)
	}
	for remaining := 2 * input.readCount(4, maxTensorCount); remaining > 0 && input.err == nil; remaining-- {
		readCTranslate2String(input)
	}
	return tensors, input.err
}

// readCTranslate2String reads a 2-byte length and that many bytes, of which the last is NUL.
func readCTranslate2String(input *scanner) string {
	text, isTerminated := strings.CutSuffix(string(input.readBytes(input.readUint(2))), "\x00")
	input.checkCondition(isTerminated)
	return text
}
