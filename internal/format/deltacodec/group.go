package deltacodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	// groupSize is the number of values that share a scale.
	groupSize = 256
	// rawPassBits is the number of raw bits per value that one pass over a group moves.
	rawPassBits = 12
	// maxUnaryLength ends the exponent code of the zero bin. A whole magnitude follows it.
	maxUnaryLength = 12
	// paddingByte extends a short group to a multiple of laneCount. It makes a
	// large value in every format, which costs almost nothing when unchanged.
	paddingByte = 0x7b
)

// A scale is the mean absolute difference of a group, in steps of a quarter octave.
const (
	identicalScale = 0
	// firstFloorScale has a floor exponent of 1, and floorTable.
	firstFloorScale = floorTable + 1
	scaleBits       = 11
)

var padding = bytes.Repeat([]byte{paddingByte}, 4*laneCount)

// vector holds one number for each value of a group.
type vector [groupSize]uint32

// group is the working memory for up to groupSize values. The kernels process
// its first count values.
type group struct {
	values, base vector // signs and magnitudes
	baseBins     vector
	tables       vector
	symbols      vector // entries of the encodeTables, or decoded symbols
	rawBitCounts vector
	// exceptions has a bit for each escape, and each value of a zero bin that spans exponents.
	exceptions [groupSize / 8]byte
	sums       differenceSums
	// differences are values less base, as numbers.
	differences [groupSize]float32
	conversion  floatConversion // of format; only addDifferences needs it

	format elementFormat
	count  int // a multiple of laneCount
	// Bins are single values at and above floorExponent, and have its spacing below it.
	floorExponent uint32
	// topTable codes the values whose base is at or below floorExponent.
	topTable uint32
	// exceptionBin is 0 if the zero bin spans exponents, and otherwise no bin.
	exceptionBin uint32

	kernels *kernelSet
	padded  [4 * groupSize]byte
}

// differenceSums has eight partial sums of each kind, so that every kernel adds in one order.
type differenceSums struct{ absolute, square, baseAbsolute [8]float32 }

func (g *group) setFormat(header differenceHeader) {
	g.format = elementFormats[header.formatIndex]
	g.format.mantissaBits -= uint32(header.droppedBits)
}

// setScale accepts any scale but identicalScale.
func (g *group) setScale(scale int) {
	excessOctaves := min(max(scale-firstFloorScale, 0)/stepsPerOctave, g.format.getMaxFloorExponent()-1)
	g.floorExponent = uint32(1 + excessOctaves)
	g.topTable = uint32(min(scale-1-excessOctaves*stepsPerOctave, tableCount-1))
	g.exceptionBin = signBit
	if g.floorExponent > g.format.mantissaBits+1 {
		g.exceptionBin = 0
	}
}

func (g *group) countRawPasses() uint32 {
	return (min(g.format.mantissaBits, g.floorExponent-1) + rawPassBits - 1) / rawPassBits
}

// loadElements converts elements into dst, and sets count.
func (g *group) loadElements(dst *vector, elements []byte) {
	rowSize := laneCount * g.format.size
	if remainder := len(elements) & (rowSize - 1); remainder > 0 {
		elements = append(append(g.padded[:0], elements...), padding[:rowSize-remainder]...)
	}
	g.count = len(elements) >> bits.TrailingZeros(uint(g.format.size))
	g.kernels.loadValues(g, dst, elements)
}

// storeElements converts values into elements, and drops the padding.
func (g *group) storeElements(elements []byte) {
	if size := g.count * g.format.size; size > len(elements) {
		g.kernels.storeValues(g, g.padded[:size])
		copy(elements, g.padded[:])
		return
	}
	g.kernels.storeValues(g, elements)
}

// subtractElements sets differences and sums.
func (g *group) subtractElements(elements, base []byte) {
	g.loadElements(&g.values, elements)
	g.loadElements(&g.base, base)
	g.kernels.sumDifferences(g, int32(127-g.format.getUnitExponent()))
}

// encodeElements pushes elements, which setScale has described.
func (g *group) encodeElements(s *stream, tables *tableSet, elements, base []byte) {
	g.loadElements(&g.values, elements)
	g.loadElements(&g.base, base)
	g.kernels.predictBins(g)
	g.exceptions = [len(g.exceptions)]byte{}
	g.kernels.computeCodes(g, tables)
	for start := groupSize - 64; start >= 0; start -= 64 {
		for word := binary.LittleEndian.Uint64(g.exceptions[start/8:]); word != 0; {
			bit := bits.Len64(word) - 1
			word &^= 1 << bit
			g.pushException(s, start+bit)
		}
	}
	for pass := g.countRawPasses(); pass > 0; pass-- {
		g.kernels.pushRawBits(g, s, (pass-1)*rawPassBits)
	}
	g.kernels.pushSymbols(g, s)
}

// decodeElements is the inverse of encodeElements.
func (g *group) decodeElements(s *stream, tables *tableSet, elements, base []byte) {
	g.loadElements(&g.base, base)
	g.kernels.predictBins(g)
	g.kernels.popSymbols(g, s, tables)
	g.exceptions = [len(g.exceptions)]byte{}
	g.kernels.invertBins(g)
	for pass := range g.countRawPasses() {
		g.kernels.popRawBits(g, s, pass*rawPassBits)
	}
	for start := 0; start < groupSize; start += 64 {
		for word := binary.LittleEndian.Uint64(g.exceptions[start/8:]); word != 0; word &= word - 1 {
			g.popException(s, start+bits.TrailingZeros64(word))
		}
	}
	g.storeElements(elements)
}

// pushException encodes an escaped value whole. In the zero bin, each exponent is
// half as likely as the next higher one, so it gets a unary code.
func (g *group) pushException(s *stream, index int) {
	lane, value, mantissaBits := index%laneCount, g.values[index], g.format.mantissaBits
	if g.symbols[index]&signBit != 0 {
		s.pushWideBits(lane, bits.RotateLeft32(value, 1), g.format.getMagnitudeBits()+1)
		return
	}
	unaryLength := g.floorExponent - mantissaBits - 1 - value&^signBit>>mantissaBits
	if unaryLength < maxUnaryLength {
		s.pushWideBits(lane, value, mantissaBits)
	} else {
		unaryLength = maxUnaryLength
		s.pushWideBits(lane, value, g.format.getMagnitudeBits())
	}
	s.pushBits(lane, 1<<unaryLength, unaryLength+1)
}

func (g *group) popException(s *stream, index int) {
	lane, mantissaBits := index%laneCount, g.format.mantissaBits
	if int32(g.symbols[index]) == escapeSymbol {
		g.values[index] = bits.RotateLeft32(s.popWideBits(lane, g.format.getMagnitudeBits()+1), -1)
		return
	}
	unaryLength := uint32(bits.TrailingZeros32(s.states[lane] | 1<<maxUnaryLength))
	s.popBits(lane, unaryLength+1)
	sign := g.values[index] & signBit
	if unaryLength < maxUnaryLength {
		g.values[index] = sign | (g.floorExponent-mantissaBits-1-unaryLength)<<mantissaBits | s.popWideBits(lane, mantissaBits)
	} else {
		g.values[index] = sign | s.popWideBits(lane, g.format.getMagnitudeBits())
	}
}
