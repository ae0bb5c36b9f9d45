package layout

import (
	"io"
	"math"
	"slices"
)

// FormatGGUF is the Table.Format of a GGUF file.
const FormatGGUF = "GGUF"

const (
	ggufMagic            = "GGUF"
	ggufDefaultAlignment = 32
	ggufString           = 8
	ggufArray            = 9
	maxGGUFArrayDepth    = 8
	// maxGGUFElementCount is far above the size of any vocabulary.
	maxGGUFElementCount = 1 << 24
)

// ggufValueSizes has the size of each fixed-size metadata type.
var ggufValueSizes = map[uint64]uint64{0: 1, 1: 1, 2: 2, 3: 2, 4: 4, 5: 4, 6: 4, 7: 1, 10: 8, 11: 8, 12: 8}

// ggufTensorTypes describes the blocks in which each ggml type stores its elements.
var ggufTensorTypes = map[uint64]struct {
	elementType             ElementType
	elementCount, sizeBytes int64
}{
	0: {FP32, 1, 4}, 1: {FP16, 1, 2}, 28: {FP64, 1, 8}, 30: {BF16, 1, 2},
	24: {Int8, 1, 1}, 25: {Opaque, 1, 2}, 26: {Opaque, 1, 4}, 27: {Opaque, 1, 8},
	// Q8_0 is int8 but for a 2-byte scale per block.
	8: {Int8, 32, 34},
	// Q4_0, Q4_1, Q5_0, Q5_1
	2: {Opaque, 32, 18}, 3: {Opaque, 32, 20}, 6: {Opaque, 32, 22}, 7: {Opaque, 32, 24},
	// Q2_K to Q6_K, Q8_K
	10: {Opaque, 256, 84}, 11: {Opaque, 256, 110}, 12: {Opaque, 256, 144}, 13: {Opaque, 256, 176}, 14: {Opaque, 256, 210}, 15: {Opaque, 256, 292},
	// The IQ family
	16: {Opaque, 256, 66}, 17: {Opaque, 256, 74}, 18: {Opaque, 256, 98}, 19: {Opaque, 256, 50}, 20: {Opaque, 32, 18},
	21: {Opaque, 256, 110}, 22: {Opaque, 256, 82}, 23: {Opaque, 256, 136}, 29: {Opaque, 256, 56},
	// TQ1_0, TQ2_0, MXFP4
	34: {Opaque, 256, 54}, 35: {Opaque, 256, 66}, 39: {Opaque, 32, 17},
}

// parseGGUF reads little-endian versions 2 and 3: metadata, then each tensor's
// name, shape, type and offset, then the aligned data.
func (t *Table) parseGGUF(file *io.SectionReader) ([]Tensor, error) {
	input := newScanner(file)
	input.skipBytes(uint64(len(ggufMagic)))
	if version := input.readUint(4); version != 2 && version != 3 {
		return nil, errMalformed
	}
	tensorCount := input.readCount(8, maxTensorCount)
	alignment := t.readGGUFMetadata(input)

	var tensors []Tensor
	var offsets []int64
	for ; tensorCount > 0 && input.err == nil; tensorCount-- {
		tensor := Tensor{Name: readGGUFString(input)}
		tensor.Shape = input.readShape(input.readCount(4, maxRank), 8)
		slices.Reverse(tensor.Shape)
		elementCount := countElements(tensor.Shape)
		input.checkCondition(elementCount >= 0)
		tensor.Size = -1
		if block, isKnown := ggufTensorTypes[input.readUint(4)]; isKnown {
			tensor.Type, tensor.Size = block.elementType, elementCount/block.elementCount*block.sizeBytes
		}
		tensor.Offset = int64(input.readCount(8, math.MaxInt64/2))
		tensors, offsets = append(tensors, tensor), append(offsets, tensor.Offset)
	}
	if input.err != nil {
		return nil, input.err
	}

	dataOffset := (input.offset + alignment - 1) / alignment * alignment
	offsets = append(offsets, file.Size()-dataOffset)
	slices.Sort(offsets)
	for index := range tensors {
		tensor := &tensors[index]
		if tensor.Size < 0 { // A tensor of an unknown type extends to the next one, and has at least a bit per element.
			next, _ := slices.BinarySearch(offsets, tensor.Offset+1)
			tensor.Size = max(offsets[min(next, len(offsets)-1)]-tensor.Offset, countElements(tensor.Shape)/8, 1)
		}
		tensor.Offset += dataOffset
	}
	return tensors, nil
}

// readGGUFMetadata sets ShardCount, and returns the alignment of the data.
func (t *Table) readGGUFMetadata(input *scanner) int64 {
	alignment := int64(ggufDefaultAlignment)
	for remaining := input.readCount(8, maxTensorCount); remaining > 0 && input.err == nil; remaining-- {
		switch key, valueType := readGGUFString(input), input.readUint(4); {
		case key == "general.alignment" && ggufValueSizes[valueType] == 4:
			alignment = int64(input.readUint(4))
			input.checkCondition(alignment > 0)
		case key == "split.count" && ggufValueSizes[valueType] == 2:
			t.ShardCount = int(input.readUint(2))
		default:
			skipGGUFValues(input, valueType, 1, 0)
		}
	}
	return alignment
}

func skipGGUFValues(input *scanner, valueType, count uint64, depth int) {
	if size, isFixed := ggufValueSizes[valueType]; isFixed {
		input.skipBytes(count * size)
		return
	}
	input.checkCondition(valueType == ggufString || valueType == ggufArray && depth < maxGGUFArrayDepth)
	for ; count > 0 && input.checkCondition(count <= maxGGUFElementCount); count-- {
		if valueType == ggufString {
			input.skipBytes(input.readCount(8, math.MaxUint32))
		} else {
			skipGGUFValues(input, input.readUint(4), input.readCount(8, math.MaxUint32), depth+1)
		}
	}
}

func readGGUFString(input *scanner) string {
	return string(input.readBytes(input.readCount(8, math.MaxUint16)))
}
