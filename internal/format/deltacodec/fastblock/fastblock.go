// Package fastblock codes a block of weights against its base several times as fast
// as a difference block of package deltacodec, in slightly more bytes.
// docs/formats/delta-encoding.md specifies the encoding.
//
// Floats are quantized into bins, as in a difference block. The differences of
// the bins are bytes with one Huffman code for the block, and the bits below the
// bins form a separate bit stream. No step needs a table look-up per element or
// a lane of more than 16 bits.
//
// Decoding accepts untrusted input. An Encoder or Decoder is not safe for concurrent use.
package fastblock

import "slices"

// Format is the type of a block's elements.
type Format byte

// The values are part of the encoding.
const (
	BF16 Format = iota
	FP16
	// FP32 is coded as BF16, and 16 low bits that do not use the base.
	FP32
	// Bytes is any type of 8 bits.
	Bytes
)

const (
	// groupSize is the number of elements that share a bin width.
	groupSize  = 256
	groupBytes = 2 * groupSize
	// bitPaddingSize is the number of bytes from a group's first raw bit that a kernel may access.
	bitPaddingSize = groupBytes + 16
)

// A symbol is the difference of two bins as a signed byte, or one of these.
const (
	symbolLiteral   = 0x7f // The raw bits are the whole element.
	symbolUnchanged = 0x80 // The element equals its base, and has no raw bits.
	maxDifference   = 126
)

func (f Format) getElementSize() int { return [...]int{BF16: 2, FP16: 2, FP32: 4, Bytes: 1}[f] }

// getMantissaBits returns the number of mantissa bits in the high 16 bits of a float.
func (f Format) getMantissaBits() int {
	if f == FP16 {
		return 10
	}
	return 7
}

// getMinScale excludes bins below 2^-119 for formats with 8 exponent bits, so that their vector kernels need no case for subnormals.
func (f Format) getMinScale() int {
	if f == FP16 {
		return 0
	}
	return 14
}

// getMaxScale returns the largest exponent field of a float, less one.
func (f Format) getMaxScale() int { return 1<<(15-f.getMantissaBits()) - 2 }

func countGroups(blockSize int) int { return (blockSize + groupBytes - 1) / groupBytes }

// getGroupElements returns the group at index, which is in padded if it is incomplete.
func getGroupElements(block []byte, index int, padded *[groupBytes]byte) *[groupBytes]byte {
	if block = block[index*groupBytes:]; len(block) >= groupBytes {
		return (*[groupBytes]byte)(block)
	}
	clear(padded[copy(padded[:], block):])
	return padded
}

func resizeBuffer(buffer []byte, size int) []byte { return slices.Grow(buffer[:0], size)[:size] }
