package layout

import (
	"cmp"
	"math"
	"slices"
)

// ElementType is the number format of a tensor. Its values are stored in delta maps.
type ElementType uint8

// All multi-byte types are little-endian.
const (
	// Opaque is any other content, such as indexes, packed blocks or compressed data.
	Opaque ElementType = iota
	BF16
	FP16
	FP32
	FP64
	Int8
	Uint8
	FP8E4M3
	FP8E5M2
)

var elementTypes = [...]struct {
	name string
	size int
}{
	Opaque: {"opaque", 1}, BF16: {"bf16", 2}, FP16: {"fp16", 2}, FP32: {"fp32", 4}, FP64: {"fp64", 8},
	Int8: {"int8", 1}, Uint8: {"uint8", 1}, FP8E4M3: {"fp8e4m3", 1}, FP8E5M2: {"fp8e5m2", 1},
}

// IsValid reports whether t is one of the constants. The other methods require it.
func (t ElementType) IsValid() bool { return int(t) < len(elementTypes) }

// GetSize returns the size of one element in bytes, which is 1 for Opaque.
func (t ElementType) GetSize() int { return elementTypes[t].size }

func (t ElementType) String() string { return elementTypes[t].name }

// Tensor is the byte range of one tensor's data in a file, or of an archive
// member that holds no tensors.
type Tensor struct {
	// Name identifies the tensor across versions of the file. It need not be unique.
	Name string
	Type ElementType
	// Shape lists the outermost dimension first. It is empty for a scalar or a member.
	Shape        []int64
	Offset, Size int64
}

// countElements returns the product of shape, or -1 if a dimension is negative
// or the size in bytes could overflow.
func countElements(shape []int64) int64 {
	count := int64(1)
	for _, dimension := range shape {
		if dimension < 0 || dimension > math.MaxInt64/1024/max(count, 1) {
			return -1
		}
		count *= dimension
	}
	return count
}

// normalizeTensors sorts tensors by offset, and drops those that are empty,
// overlap an earlier one or exceed a limit.
func normalizeTensors(tensors []Tensor, fileSize int64) ([]Tensor, error) {
	slices.SortFunc(tensors, func(a, b Tensor) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(b.Size, a.Size), cmp.Compare(a.Name, b.Name))
	})
	kept := tensors[:0]
	var previousEnd int64
	for _, tensor := range tensors {
		switch {
		case tensor.Offset < 0 || tensor.Size < 0:
			return nil, errMalformed
		case tensor.Size == 0:
		case tensor.Size > fileSize-tensor.Offset:
			return nil, errTruncated
		case tensor.Offset >= previousEnd && len(tensor.Name) <= maxNameLength && len(tensor.Shape) <= maxRank:
			kept, previousEnd = append(kept, tensor), tensor.Offset+tensor.Size
		}
	}
	return kept, nil
}
