package deltacodec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// kernelSet holds the loops over the values of a group. The portable functions of
// this file define what each one does, for hostile input too.
type kernelSet struct {
	loadValues     func(g *group, dst *vector, elements []byte)
	storeValues    func(g *group, elements []byte)
	sumDifferences func(g *group, exponentOffset int32)
	addDifferences func(g *group)
	predictBins    func(g *group)
	computeCodes   func(g *group, tables *tableSet)
	invertBins     func(g *group)
	pushSymbols    func(g *group, s *stream)
	popSymbols     func(g *group, s *stream, tables *tableSet)
	pushRawBits    func(g *group, s *stream, firstBit uint32)
	popRawBits     func(g *group, s *stream, firstBit uint32)
	markChanges    func(bitmap []uint64, block, base []byte)
}

var portableKernels = kernelSet{
	loadValues, storeValues, sumDifferences, addDifferences, predictBins, computeCodes,
	invertBins, pushSymbols, popSymbols, pushRawBits, popRawBits, markChanges,
}

var (
	// supportedKernels is in descending order of speed.
	supportedKernels = append(listVectorKernels(), &portableKernels)
	fastestKernels   = supportedKernels[0]
)

// sumDifferences clamps float32 exponent fields to this range, so that no
// square is subnormal and no sum is infinite.
const (
	minMeasuredExponent = 64
	maxMeasuredExponent = 150
)

// spreadSign returns all ones if signBit is set, and otherwise zero.
func spreadSign(value uint32) uint32 { return uint32(int32(value) >> 31) }

// loadValues converts count elements into signs and magnitudes.
func loadValues(g *group, dst *vector, elements []byte) {
	values, format := dst[:g.count], g.format
	switch format.size {
	case 1:
		for index, element := range elements[:len(values)] {
			aligned := uint32(element)<<24 ^ format.signFlip
			aligned ^= spreadSign(aligned) & format.negativeFlip
			values[index] = aligned&signBit | aligned&^signBit>>24
		}
	case 2:
		for ; len(values) >= 2 && len(elements) >= 4; values, elements = values[2:], elements[4:] {
			pair := binary.LittleEndian.Uint32(elements)
			values[0], values[1] = uint32(int16(pair))&(signBit|0x7fff), uint32(int32(pair)>>16)&(signBit|0x7fff)
		}
	default:
		droppedBits := (31 - format.getMagnitudeBits()) & 31
		for ; len(values) > 0 && len(elements) >= 4; values, elements = values[1:], elements[4:] {
			element := binary.LittleEndian.Uint32(elements)
			values[0] = element&signBit | element&^signBit>>droppedBits
		}
	}
}

// storeValues is the inverse of loadValues.
func storeValues(g *group, elements []byte) {
	values, format := g.values[:g.count], g.format
	switch format.size {
	case 1:
		for index, value := range values {
			elements[index] = byte((value&signBit | value<<24&^signBit ^ spreadSign(value)&format.negativeFlip ^ format.signFlip) >> 24)
		}
	case 2:
		for ; len(values) >= 2 && len(elements) >= 4; values, elements = values[2:], elements[4:] {
			binary.LittleEndian.PutUint32(elements, values[0]&signBit>>16|values[0]&0x7fff|values[1]&signBit|values[1]&0x7fff<<16)
		}
	default:
		droppedBits := (31 - format.getMagnitudeBits()) & 31
		for ; len(values) > 0 && len(elements) >= 4; values, elements = values[1:], elements[4:] {
			binary.LittleEndian.PutUint32(elements, values[0]&signBit|values[0]<<droppedBits&^signBit)
		}
	}
}

// convertToFloat returns the significand of value times 2^(exponent+exponentOffset-127).
func convertToFloat(value, mantissaBits uint32, exponentOffset int32) float32 {
	magnitude := value &^ signBit
	exponent := max(magnitude>>mantissaBits, 1)
	factorExponent := min(max(int32(exponent)+exponentOffset, minMeasuredExponent), maxMeasuredExponent)
	factor := math.Float32frombits(value&signBit | uint32(factorExponent)<<23)
	return float32(float32(int32(magnitude-(exponent-1)<<mantissaBits)) * factor)
}

// sumDifferences sets differences and sums. The float32 conversions prevent fused multiply-adds.
func sumDifferences(g *group, exponentOffset int32) {
	g.sums = differenceSums{}
	mantissaBits := g.format.mantissaBits & 31
	for index, value := range g.values[:g.count] {
		base := convertToFloat(g.base[index], mantissaBits, exponentOffset)
		difference := convertToFloat(value, mantissaBits, exponentOffset) - base
		g.differences[index] = difference
		g.sums.absolute[index%8] += math.Float32frombits(math.Float32bits(difference) &^ signBit)
		g.sums.square[index%8] += float32(difference * difference)
		g.sums.baseAbsolute[index%8] += math.Float32frombits(math.Float32bits(base) &^ signBit)
	}
}

// addDifferences sets values to the nearest ones to base plus differences, which are finite.
// The minimum and the maximum select the second operand for a subnormal magnitude.
func addDifferences(g *group) {
	c := g.conversion
	bias := math.Float32frombits(c.bias)
	for index, base := range g.base[:g.count] {
		normal := min(base&^signBit, c.maxMagnitude)<<(c.shift&31) + c.bias
		fraction := math.Float32frombits(normal) - bias
		sum := math.Float32bits(math.Float32frombits(base&signBit|min(normal, math.Float32bits(fraction+fraction))) + g.differences[index])
		normal = max(sum&^signBit, math.Float32bits(float32(math.Float32frombits(sum&^signBit)/2)+bias))
		g.values[index] = sum&signBit | min((normal-c.bias+c.halfUnit)>>(c.shift&31), c.maxMagnitude)
	}
}

// computeBin returns the bin of the magnitude of value, the number of bits below
// the bin, and the distance of its exponent above floorExponent.
func computeBin(value, mantissaBits, floorExponent uint32) (bin, rawBitCount, excessExponent uint32) {
	magnitude := value &^ signBit
	exponent := max(magnitude>>mantissaBits, 1)
	clampedExponent := min(exponent, floorExponent)
	rawBitCount = floorExponent - clampedExponent
	return (magnitude - (clampedExponent-1)<<mantissaBits) >> rawBitCount, rawBitCount, exponent - clampedExponent
}

// predictBins sets baseBins, complemented for negative values, and tables.
func predictBins(g *group) {
	mantissaBits, floorExponent, topTable := g.format.mantissaBits&31, g.floorExponent, g.topTable
	for index, base := range g.base[:g.count] {
		bin, _, excessExponent := computeBin(base, mantissaBits, floorExponent)
		g.baseBins[index] = bin ^ spreadSign(base)
		g.tables[index] = uint32(max(int32(topTable-excessExponent*stepsPerOctave), 0))
	}
}

// markException gives the value at index no raw bits, and sets its bit in exceptions.
func (g *group) markException(index int) {
	g.rawBitCounts[index] = 0
	g.exceptions[index/8] |= 1 << (index % 8)
}

// computeCodes sets symbols, rawBitCounts and exceptions for the encoder.
func computeCodes(g *group, tables *tableSet) {
	mantissaBits, floorExponent := g.format.mantissaBits&31, g.floorExponent
	for index, value := range g.values[:g.count] {
		bin, rawBitCount, _ := computeBin(value, mantissaBits, floorExponent)
		code := tables.encode.findCode(g.tables[index], int32(bin^spreadSign(value)-g.baseBins[index]))
		g.symbols[index], g.rawBitCounts[index] = code, rawBitCount
		if code&signBit != 0 || bin == g.exceptionBin {
			g.markException(index)
		}
	}
}

// invertBins sets each value to the first one of its bin, and sets rawBitCounts and exceptions.
func invertBins(g *group) {
	mantissaBits, floorExponent := g.format.mantissaBits&31, g.floorExponent
	for index, symbol := range g.symbols[:g.count] {
		signedBin := g.baseBins[index] + symbol
		bin := signedBin ^ spreadSign(signedBin)
		rawBitCount := min(uint32(max(int(mantissaBits)+1-bits.Len32(bin|1), 0)), floorExponent-1)
		g.values[index] = signedBin&signBit | (bin<<(rawBitCount&31) + (floorExponent-1-rawBitCount)<<mantissaBits)
		g.rawBitCounts[index] = rawBitCount
		if int32(symbol) == escapeSymbol || bin == g.exceptionBin {
			g.values[index] = signedBin & signBit
			g.markException(index)
		}
	}
}

// The stream kernels repeat the methods of stream, with its position in a register.

func pushSymbols(g *group, s *stream) {
	data, position := s.data, s.position
	for index := g.count - 1; index >= 0; index-- {
		lane := uint(index) % laneCount
		var state uint32
		code := g.symbols[uint8(index)]
		state, position = spillState(data, position, s.states[lane], computeSymbolLimit(code))
		s.states[lane] = encodeSymbol(state, code)
	}
	s.position = position
}

func popSymbols(g *group, s *stream, tables *tableSet) {
	data, position := s.data, s.position
	for index, table := range g.tables[:g.count] {
		lane := uint(index) % laneCount
		symbol, state := decodeSymbol(&tables.decode, table, s.states[lane])
		g.symbols[uint8(index)] = uint32(symbol)
		s.states[lane], position = refillState(data, position, state)
	}
	s.position = position
}

// countPassBits returns how many of rawBitCount bits the pass from firstBit moves.
func countPassBits(rawBitCount, firstBit uint32) uint32 {
	return min(max(rawBitCount, firstBit)-firstBit, rawPassBits) & 15
}

func pushRawBits(g *group, s *stream, firstBit uint32) {
	data, position := s.data, s.position
	for index := g.count - 1; index >= 0; index-- {
		lane, bitCount := uint(index)%laneCount, countPassBits(g.rawBitCounts[uint8(index)], firstBit)
		var state uint32
		state, position = spillState(data, position, s.states[lane], 1<<(stateBits-bitCount))
		s.states[lane] = state<<bitCount | g.values[uint8(index)]>>(firstBit&31)&(1<<bitCount-1)
	}
	s.position = position
}

func popRawBits(g *group, s *stream, firstBit uint32) {
	data, position := s.data, s.position
	for index, rawBitCount := range g.rawBitCounts[:g.count] {
		lane, bitCount := uint(index)%laneCount, countPassBits(rawBitCount, firstBit)
		state := s.states[lane]
		g.values[uint8(index)] |= state & (1<<bitCount - 1) << (firstBit & 31)
		s.states[lane], position = refillState(data, position, state>>bitCount)
	}
	s.position = position
}
