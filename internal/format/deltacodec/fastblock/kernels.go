package fastblock

import (
	"encoding/binary"
	"math"
	"math/bits"
)

const (
	signBit = 0x8000
	// zeroBinExponentBits is the number of raw bits for the exponent of an element in bin 0, which spans all low exponents.
	zeroBinExponentBits = 3
)

// group is the working memory of the kernels for groupSize 16-bit floats.
type group struct {
	// masks select the raw bits of each element, which are its lowest.
	masks [groupSize]uint16
	// values hold the raw bits in the encoder, and the elements without their raw bits in the decoder.
	values [groupSize]uint16
	// padded and paddedBase hold the last group of a block, if it is incomplete.
	padded, paddedBase [groupBytes]byte

	mantissaBits int
	// scale is the base 2 logarithm of the bin width, in units of the smallest subnormal.
	scale uint16
	// An element in bin 0 has zeroBinBits raw bits, which are added to the magnitude zeroBinStart.
	zeroBinBits, zeroBinMask, zeroBinStart uint16
}

func (g *group) setScale(scale int) {
	g.scale, g.zeroBinBits = uint16(scale), uint16(min(scale, g.mantissaBits+zeroBinExponentBits))
	g.zeroBinMask = 1<<(g.zeroBinBits&15) - 1
	g.zeroBinStart = uint16(max(scale+1-g.mantissaBits-1<<zeroBinExponentBits, 0) << (g.mantissaBits & 15))
}

// kernelSet holds the inner loops, which the portable functions of the same names define.
type kernelSet struct {
	sumChanges     func(g *group, elements, base *[groupBytes]byte) float32
	computeSymbols func(g *group, symbols *[groupSize]byte, elements, base *[groupBytes]byte)
	invertSymbols  func(g *group, symbols *[groupSize]byte, base *[groupBytes]byte)
	packRawBits    func(g *group, stream []byte, bitIndex int) int
	addRawBits     func(g *group, elements *[groupBytes]byte, stream []byte, bitIndex int) int

	subtractBytes, addBytes, splitHalves, joinHalves sliceKernel
}

// sliceKernel is a function of words.go. Its first two slices are equally long.
type sliceKernel func(first, second, third []byte)

var (
	// supportedKernels lists the sets that this processor can run, fastest first.
	supportedKernels = append(listVectorKernels(), &kernelSet{
		sumChanges, computeSymbols, invertSymbols, packRawBits, addRawBits, subtractBytes, addBytes, splitHalves, joinHalves,
	})
	fastestKernels = supportedKernels[0]
)

func loadElement(elements *[groupBytes]byte, index int) uint16 {
	return binary.LittleEndian.Uint16(elements[2*index:])
}

// sumChanges returns the sum of the absolute changes of half of the elements. Each is
// read as a float32 with the same exponent field, and the order of the additions is that of 8 lanes.
func sumChanges(g *group, elements, base *[groupBytes]byte) float32 {
	widenElement := func(element uint16) float32 {
		return math.Float32frombits(uint32(element&signBit)<<16 | uint32(element&^signBit)<<((23-g.mantissaBits)&31))
	}
	var sums [2][8]float32
	for start := 0; start < groupSize; start += 16 {
		parity := start / 16 % 2
		for lane := range 8 {
			index := start + 2*lane + parity
			change := widenElement(loadElement(elements, index)) - widenElement(loadElement(base, index))
			sums[parity][lane] += math.Float32frombits(math.Float32bits(change) << 1 >> 1)
		}
	}
	total := &sums[0]
	for lane := range total {
		total[lane] += sums[1][lane]
	}
	return ((total[0] + total[4]) + (total[2] + total[6])) + ((total[1] + total[5]) + (total[3] + total[7]))
}

// computeBin returns the bin of element, complemented if element is negative, and the number of bits below the bin.
func (g *group) computeBin(element uint16) (bin int16, shift uint16) {
	magnitude := element &^ signBit
	exponent := min(max(magnitude>>(g.mantissaBits&15), 1)-1, g.scale)
	shift = g.scale - exponent
	return int16((magnitude-exponent<<(g.mantissaBits&15))>>shift) ^ int16(element)>>15, shift
}

// computeSymbols sets symbols, g.masks and g.values. Differences of bins wrap at 16 bits.
func computeSymbols(g *group, symbols *[groupSize]byte, elements, base *[groupBytes]byte) {
	for index := range symbols {
		element, baseElement := loadElement(elements, index), loadElement(base, index)
		bin, shift := g.computeBin(element)
		baseBin, _ := g.computeBin(baseElement)
		difference := bin - baseBin
		isCodable := -maxDifference <= difference && difference <= maxDifference && element&^signBit >= g.zeroBinStart
		switch {
		case !isCodable && element == baseElement, element == baseElement && element&^signBit == 0:
			symbols[index], g.masks[index] = symbolUnchanged, 0
		case !isCodable:
			symbols[index], g.masks[index] = symbolLiteral, math.MaxUint16
		case bin == 0 || bin == -1:
			symbols[index], g.masks[index] = byte(difference), g.zeroBinMask
			element -= g.zeroBinStart
		default:
			symbols[index], g.masks[index] = byte(difference), 1<<(shift&15)-1
		}
		g.values[index] = element
	}
}

// invertSymbols sets g.masks and g.values. For any symbols, the sum of a mask and its value fits in 16 bits.
func invertSymbols(g *group, symbols *[groupSize]byte, base *[groupBytes]byte) {
	for index, symbol := range symbols {
		baseElement := loadElement(base, index)
		bin, _ := g.computeBin(baseElement)
		bin += int16(int8(symbol))
		sign, magnitude := uint16(bin)&signBit, uint16(bin^bin>>15)
		switch {
		case symbol == symbolUnchanged:
			g.values[index], g.masks[index] = baseElement, 0
		case symbol == symbolLiteral:
			g.values[index], g.masks[index] = 0, math.MaxUint16
		case magnitude == 0:
			g.values[index], g.masks[index] = sign|g.zeroBinStart, g.zeroBinMask
		default:
			shift := min(uint16(max(g.mantissaBits+1-bits.Len16(magnitude), 0)), g.scale) & 15
			g.values[index], g.masks[index] = sign|(magnitude<<shift+(g.scale-shift)<<(g.mantissaBits&15)), 1<<shift-1
		}
	}
}

// packRawBits writes the masked bits of g.values at bitIndex, and returns the index after them.
// The unused bits of the byte at either index are zero.
func packRawBits(g *group, stream []byte, bitIndex int) int {
	pending := uint32(stream[bitIndex>>3])
	for index, mask := range &g.masks {
		pending |= uint32(g.values[index]&mask) << (bitIndex & 7)
		binary.LittleEndian.PutUint32(stream[bitIndex>>3:], pending)
		bitCount := bits.OnesCount16(mask)
		pending >>= (bitIndex&7 + bitCount) & 24
		bitIndex += bitCount
	}
	return bitIndex
}

// addRawBits sets elements to g.values plus the raw bits at bitIndex, and returns the index after those.
func addRawBits(g *group, elements *[groupBytes]byte, stream []byte, bitIndex int) int {
	for index, mask := range &g.masks {
		rawBits := uint16(binary.LittleEndian.Uint32(stream[bitIndex>>3:])>>(bitIndex&7)) & mask
		binary.LittleEndian.PutUint16(elements[2*index:], g.values[index]+rawBits)
		bitIndex += bits.OnesCount16(mask)
	}
	return bitIndex
}
