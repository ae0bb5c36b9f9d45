package fastblock

import (
	"cmp"
	"math"

	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/codec/wavelet"
)

// maxBinWidth is the upper bound of a bin's width, in mean changes of its group. The lower bound is half of it.
const maxBinWidth = 1.0

// Encoder holds reusable memory. Its zero value is ready for use.
type Encoder struct {
	kernels *kernelSet
	group   group
	huffman wavelet.Encoder

	output, scales, rawBits []byte
	// These hold the halves of FP32 elements.
	low, high, baseHigh []byte
}

// Encode returns the encoding of block, which has whole elements and the length of base.
// The result is valid until the next call, and may be longer than block.
func (e *Encoder) Encode(format Format, block, base []byte) []byte {
	e.kernels, e.output = cmp.Or(e.kernels, fastestKernels), append(e.output[:0], byte(format))
	switch format {
	case Bytes:
		e.kernels.subtractBytes(e.huffman.GetInputBuffer(len(block)), block, base)
		e.output = codec.AppendLengthPrefixed(e.output, e.huffman.EncodeInputBuffer())
	case FP32:
		halfSize := len(block) / 2
		e.low, e.high, e.baseHigh = resizeBuffer(e.low, halfSize), resizeBuffer(e.high, halfSize), resizeBuffer(e.baseHigh, halfSize)
		e.kernels.splitHalves(e.low, e.baseHigh, base)
		e.kernels.splitHalves(e.low, e.high, block)
		e.appendFloats(format, e.high, e.baseHigh)
		low, isSmaller := codec.EncodeFast(e.high, e.low)
		if !isSmaller {
			low = e.low
		}
		e.output = codec.AppendLengthPrefixed(e.output, low)
	case BF16, FP16:
		e.appendFloats(format, block, base)
	}
	return e.output
}

// appendFloats appends the symbols, the scales and the raw bits of 16-bit floats.
func (e *Encoder) appendFloats(format Format, block, base []byte) {
	g, groupCount, elementCount := &e.group, countGroups(len(block)), len(block)/2
	g.mantissaBits = format.getMantissaBits()
	e.scales, e.rawBits = resizeBuffer(e.scales, groupCount), resizeBuffer(e.rawBits, len(block)+bitPaddingSize)
	e.rawBits[0] = 0
	symbols, bitCount := e.huffman.GetInputBuffer(groupCount*groupSize), 0
	for index := range groupCount {
		elements, baseElements := getGroupElements(block, index, &g.padded), getGroupElements(base, index, &g.paddedBase)
		count := min(groupSize, elementCount-index*groupSize)
		g.setScale(selectScale(format, e.kernels.sumChanges(g, elements, baseElements), count))
		e.scales[index] = byte(g.scale)
		e.kernels.computeSymbols(g, (*[groupSize]byte)(symbols[index*groupSize:]), elements, baseElements)
		clear(g.masks[count:])
		bitCount = e.kernels.packRawBits(g, e.rawBits, bitCount)
	}
	e.huffman.GetInputBuffer(elementCount) // Drops the symbols of the padding.
	e.output = codec.AppendLengthPrefixed(e.output, e.huffman.EncodeInputBuffer())
	e.output = codec.AppendLengthPrefixed(e.output, e.huffman.Encode(e.scales))
	e.output = codec.AppendLengthPrefixed(e.output, e.rawBits[:(bitCount+7)/8])
}

// selectScale returns the scale of a group of elementCount elements, given the result of sumChanges.
func selectScale(format Format, changeSum float32, elementCount int) int {
	const float64Bias, float32Bias = 1023, 127
	width := float64(changeSum) * (2 * maxBinWidth) / float64(elementCount)
	exponent := int(math.Float64bits(width)<<1>>53) - float64Bias + float32Bias
	return min(max(exponent+format.getMantissaBits()-1, format.getMinScale()), format.getMaxScale())
}
