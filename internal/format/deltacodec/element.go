package deltacodec

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/deltacodec/fastblock"
)

// signBit marks a negative value. The kernels hold every element type as a
// signBit and a right-aligned magnitude, which is an exponent and a mantissa.
const signBit = 1 << 31

// maxDroppedBits is the number of low mantissa bits that fp32 has beyond bf16.
const maxDroppedBits = 16

// elementFormat maps stored elements to signs and magnitudes. An integer is a
// float without exponent bits.
type elementFormat struct {
	elementType  layout.ElementType
	fastFormat   fastblock.Format
	size         int // in bytes
	exponentBits uint32
	mantissaBits uint32
	// A left-aligned element is XORed with signFlip, and then with
	// negativeFlip if its signBit is set.
	signFlip, negativeFlip uint32
}

// elementFormats is indexed by differenceHeader.formatIndex.
var elementFormats = [...]elementFormat{
	{elementType: layout.BF16, fastFormat: fastblock.BF16, size: 2, exponentBits: 8, mantissaBits: 7},
	{elementType: layout.FP16, fastFormat: fastblock.FP16, size: 2, exponentBits: 5, mantissaBits: 10},
	{elementType: layout.FP32, fastFormat: fastblock.FP32, size: 4, exponentBits: 8, mantissaBits: 23},
	{elementType: layout.Int8, fastFormat: fastblock.Bytes, size: 1, mantissaBits: 7, negativeFlip: 0x7f << 24},
	{elementType: layout.Uint8, fastFormat: fastblock.Bytes, size: 1, mantissaBits: 7, negativeFlip: 0x7f << 24, signFlip: signBit},
	{elementType: layout.FP8E4M3, fastFormat: fastblock.Bytes, size: 1, exponentBits: 4, mantissaBits: 3},
	{elementType: layout.FP8E5M2, fastFormat: fastblock.Bytes, size: 1, exponentBits: 5, mantissaBits: 2},
}

// findFormatIndex returns -1 for a type that has no format.
func findFormatIndex(elementType layout.ElementType) int {
	return slices.IndexFunc(elementFormats[:], func(format elementFormat) bool { return format.elementType == elementType })
}

func (f *elementFormat) getMagnitudeBits() uint32 { return f.exponentBits + f.mantissaBits }

// getUnitExponent returns the exponent field at which the last mantissa bit is worth 1.
func (f *elementFormat) getUnitExponent() int {
	if f.exponentBits == 0 {
		return 1
	}
	return 1<<(f.exponentBits-1) - 1 + int(f.mantissaBits)
}

// getMaxFloorExponent returns the floor exponent that gives the widest useful bins.
func (f *elementFormat) getMaxFloorExponent() int {
	return max(1<<f.exponentBits-1, int(f.mantissaBits)+1)
}

// floatConversion relates the magnitudes of a format to float32.
type floatConversion struct {
	// A normal magnitude M is the float32 with the bits M<<shift + bias. As a float32,
	// bias is half of the smallest normal value, or 0 if the format has float32's exponents.
	shift, bias uint32
	// halfUnit is half of the last place, before the shift.
	halfUnit uint32
	// maxMagnitude is the largest one that is finite as a float32.
	maxMagnitude uint32
}

func (f *elementFormat) getConversion() floatConversion {
	shift := 23 - f.mantissaBits
	return floatConversion{
		shift: shift, bias: (127 + f.mantissaBits - uint32(f.getUnitExponent())) << 23, halfUnit: 1 << shift >> 1,
		maxMagnitude: min(1<<f.getMagnitudeBits()-1, math.Float32bits(math.MaxFloat32)>>shift),
	}
}

// countDroppedBits returns how many low bits are zero in every fp32 element of
// block, as they are in a model that was trained in 16 bits.
func countDroppedBits(block []byte) int {
	union := uint32(1 << maxDroppedBits)
	for offset := 0; offset+4 <= len(block) && union&1 == 0; offset += 4 {
		union |= binary.LittleEndian.Uint32(block[offset:])
	}
	return bits.TrailingZeros32(union)
}

// isZero reports whether the float in element is a zero of either sign. For an
// integer it matches 0 and 0x80, which includes the zero of each integer type.
func isZero(element []byte) bool {
	union := element[len(element)-1] & 0x7f
	for _, low := range element[:len(element)-1] {
		union |= low
	}
	return union == 0
}

// hasManyZeros reports whether a sample of base suggests a pruned tensor.
func hasManyZeros(base []byte, elementSize int) bool {
	const sampleCount, minZeroCount = 64, 6
	zeroCount, elementCount := 0, len(base)/elementSize
	for sample := range sampleCount {
		// Adding sample spreads the indexes over the positions of a 2:4 pattern.
		offset := (sample*(elementCount/sampleCount&^3) + sample&3) % elementCount * elementSize
		if isZero(base[offset : offset+elementSize]) {
			zeroCount++
		}
	}
	return zeroCount >= minZeroCount
}

// appendNonzeros appends the elements of block whose base is not zero. isKept is
// false, and the result incomplete, if block differs from one of the base's zeros.
func appendNonzeros(dst, block, base []byte, elementSize int) (_ []byte, isKept bool) {
	for offset := 0; offset < len(base); offset += elementSize {
		element, baseElement := block[offset:offset+elementSize], base[offset:offset+elementSize]
		if !isZero(baseElement) {
			dst = append(dst, element...)
		} else if !bytes.Equal(element, baseElement) {
			return dst, false
		}
	}
	return dst, true
}

// restoreZeros is the inverse of appendNonzeros.
func restoreZeros(block, nonzeros, base []byte, elementSize int) {
	copy(block, base)
	for offset := 0; offset < len(base); offset += elementSize {
		if !isZero(base[offset : offset+elementSize]) {
			nonzeros = nonzeros[copy(block[offset:offset+elementSize], nonzeros):]
		}
	}
}
