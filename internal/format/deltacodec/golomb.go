package deltacodec

import (
	"encoding/binary"
	"math/bits"
)

// The Exp-Golomb code of order k describes value + 2^k, which has n bits below its highest one.
// It is n-k zeros, a one, and those n bits. Bits fill each byte from its lowest.
const (
	maxGolombOrder = 32
	// golombPaddingSize is the number of bytes from the start of a code that reading or writing it may touch.
	golombPaddingSize = 16
)

// golombWriter is a position in a buffer. It is passed by value so that it stays in registers.
type golombWriter struct {
	position uint   // in bits
	pending  uint64 // the bits of the incomplete byte
}

func (w golombWriter) getSize() int { return int(w.position+7) / 8 }

// writeBits writes value, which has at most bitCount bits. bitCount is at most 56.
func (w golombWriter) writeBits(buffer []byte, value uint64, bitCount uint) golombWriter {
	word := w.pending | value<<(w.position&7)
	binary.LittleEndian.PutUint64(buffer[w.position/8:], word)
	return golombWriter{w.position + bitCount, word >> ((w.position&7 + bitCount) & 56)}
}

func (w golombWriter) writeCode(buffer []byte, value uint32, order uint8) golombWriter {
	biased := uint64(value) + 1<<(order&63)
	lowCount := uint(bits.Len64(biased>>1)) & 63
	lowBits, zeroCount := biased&^(1<<lowCount)<<1|1, (lowCount-uint(order))&63
	if zeroCount+lowCount >= 56 {
		w, zeroCount = w.writeBits(buffer, 0, zeroCount), 0
	}
	return w.writeBits(buffer, lowBits<<zeroCount, zeroCount+1+lowCount)
}

// readGolombCode returns the value at the bit position, and the position after it. It reads at most 65 bits of any input.
func readGolombCode(buffer []byte, position uint, order uint8) (value uint32, nextPosition uint) {
	zeroCount := uint(bits.TrailingZeros64(binary.LittleEndian.Uint64(buffer[position/8:])>>(position&7) | 1<<maxGolombOrder>>(order&63)))
	position += zeroCount + 1
	lowCount := (zeroCount + uint(order)) & 63
	lowBits := binary.LittleEndian.Uint64(buffer[position/8:]) >> (position & 7) & (1<<lowCount - 1)
	return uint32(lowBits + 1<<lowCount - 1<<(order&63)), position + lowCount
}
