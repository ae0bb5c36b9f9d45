// Package layout locates the tensors in safetensors, PyTorch, ONNX and
// CTranslate2 files, without reading their data.
//
// The result only guides where a file is cut. An unknown format or a malformed
// file therefore yields no tensors instead of an error, and only loses reuse.
package layout

import (
	"cmp"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
)

// maxTensorCount bounds the memory and time spent on one file.
const maxTensorCount = 1 << 20

var errMalformed = errors.New("malformed or unknown layout")

// Tensor is the byte range of one tensor's data in a file.
type Tensor struct {
	// Name identifies the tensor across versions of the file.
	Name         string
	Offset, Size int64
}

// ListTensors returns the non-empty tensors of file in ascending order of
// offset. They do not overlap, and lie within the file.
func ListTensors(fileName string, file *io.SectionReader) []Tensor {
	parsers := []func(*io.SectionReader) ([]Tensor, error){parseSafetensors, parseZip, parseCTranslate2}
	// ONNX is the one format that has no recognizable first bytes.
	if strings.EqualFold(path.Ext(fileName), ".onnx") {
		parsers = append(parsers, parseONNX)
	}
	for _, parse := range parsers {
		if tensors, err := parse(file); err == nil {
			return normalizeTensors(tensors, file.Size())
		}
	}
	return nil
}

// normalizeTensors sorts tensors and drops the empty ones. It returns nil if a
// range overlaps another or exceeds the file.
func normalizeTensors(tensors []Tensor, fileSize int64) []Tensor {
	tensors = slices.DeleteFunc(tensors, func(tensor Tensor) bool { return tensor.Size == 0 })
	slices.SortFunc(tensors, func(a, b Tensor) int { return cmp.Compare(a.Offset, b.Offset) })
	var previousEnd int64
	for _, tensor := range tensors {
		if tensor.Offset < previousEnd || tensor.Size < 0 || tensor.Size > fileSize-tensor.Offset {
			return nil
		}
		previousEnd = tensor.Offset + tensor.Size
	}
	return tensors
}
