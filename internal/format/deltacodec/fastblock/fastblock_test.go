package fastblock

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/codec"
)

// checkRoundTrip returns the encoding of block, which every kernel set must produce and decode in place.
func checkRoundTrip(tb testing.TB, format Format, block, base []byte) []byte {
	tb.Helper()
	expected := new(Encoder).Encode(format, block, base)
	for index, kernels := range supportedKernels {
		require.True(tb, bytes.Equal(expected, (&Encoder{kernels: kernels}).Encode(format, block, base)), "encoding of kernel set %d differs", index)
		decoded, input := slices.Clone(base), codec.Cursor(expected)
		require.NoError(tb, (&Decoder{kernels: kernels}).Decode(decoded, decoded, &input))
		require.Empty(tb, input)
		require.True(tb, bytes.Equal(block, decoded), "decoding of kernel set %d differs", index)
	}
	return expected
}

// generatePair returns random 16-bit words that have only the bits of baseMask beside
// those of fixedBits, and the same words after a random change of the bits of changeMask.
func generatePair(size int, fixedBits, baseMask, changeMask uint16) (block, base []byte) {
	random := rand.New(rand.NewPCG(1, uint64(size)))
	for len(base) < size {
		word := uint16(random.Uint32())&baseMask | fixedBits
		base, block = binary.LittleEndian.AppendUint16(base, word), binary.LittleEndian.AppendUint16(block, word^uint16(random.Uint32())&changeMask)
	}
	return block[:size], base[:size]
}

func TestKernelsRestoreEveryElementAtEveryScale(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var block, base []byte
	for element := range 1 << 16 {
		change := int(random.Int32()-math.MaxInt32/2) >> (15 + random.IntN(16))
		block, base = binary.LittleEndian.AppendUint16(block, uint16(element)), binary.LittleEndian.AppendUint16(base, uint16(element+change))
	}
	stream := make([]byte, 1+bitPaddingSize)
	for _, format := range []Format{BF16, FP16} {
		for scale := format.getMinScale(); scale <= format.getMaxScale(); scale++ {
			if scale > 32 && scale < format.getMaxScale()-4 && scale%16 != 0 {
				continue // These scales differ only by a constant exponent.
			}
			g := &group{mantissaBits: format.getMantissaBits()}
			g.setScale(scale)
			for index := range countGroups(len(block)) {
				elements, baseElements := getGroupElements(block, index, nil), getGroupElements(base, index, nil)
				var expectedSymbols, symbols [groupSize]byte
				computeSymbols(g, &expectedSymbols, elements, baseElements)
				for _, kernels := range supportedKernels {
					var decoded [groupBytes]byte
					clear(stream)
					kernels.computeSymbols(g, &symbols, elements, baseElements)
					endIndex := kernels.packRawBits(g, stream, index%8)
					kernels.invertSymbols(g, &symbols, baseElements)
					if kernels.addRawBits(g, &decoded, stream, index%8) != endIndex || symbols != expectedSymbols || decoded != *elements {
						t.Fatalf("group %d of format %d differs at scale %d", index, format, scale)
					}
				}
			}
		}
	}
}

func TestDecodeRejectsInvalidInput(t *testing.T) {
	block, base := generatePair(1200, 0x3c00, 0x81ff, 0x1f)
	for format := range Bytes + 1 {
		encoded := checkRoundTrip(t, format, block, base)
		for size := range encoded {
			input := codec.Cursor(encoded[:size])
			require.Error(t, new(Decoder).Decode(slices.Clone(base), base, &input), "format %d, size %d", format, size)
		}
	}
	for expectedError, input := range map[string]codec.Cursor{
		"invalid element format 4":       {4},
		"format 2 for a block of 6":      {byte(FP32)},
		"scale 31 of group 0 is outside": {byte(FP16), 2, 1, 0, 2, 1, 31, 0},
		"scale 13 of group 0 is outside": {byte(BF16), 2, 1, 0, 2, 1, 13, 0},
		"48 raw bits were read from 1":   {byte(BF16), 2, 1, symbolLiteral, 2, 1, 99, 1, 0},
		"0 raw bits were read from 1":    {byte(BF16), 2, 1, symbolUnchanged, 2, 1, 99, 1, 0},
	} {
		require.ErrorContains(t, new(Decoder).Decode(make([]byte, 6), base[:6], &input), expectedError)
	}
}

func FuzzRoundTrip(f *testing.F) {
	for format := range Bytes + 1 {
		for _, size := range []uint16{4, 508, 512, 5004} {
			for _, changeMask := range []uint16{0, 7, 0x1ff, 0xffff} {
				f.Add(byte(format), size, uint16(0x3c00), uint16(0x81ff), changeMask)
				f.Add(byte(format), size, uint16(0), uint16(0xffff), changeMask)
				f.Add(byte(format), size, uint16(0), uint16(0x8001), changeMask)
			}
		}
	}
	f.Fuzz(func(t *testing.T, formatByte byte, size, fixedBits, baseMask, changeMask uint16) {
		format := Format(formatByte) % (Bytes + 1)
		block, base := generatePair(int(size)/format.getElementSize()*format.getElementSize(), fixedBits, baseMask, changeMask)
		checkRoundTrip(t, format, block, base)
	})
}

// FuzzDecode requires that no input panics or writes beyond the block, and that all kernel sets agree.
func FuzzDecode(f *testing.F) {
	const size = 700
	for format := range Bytes + 1 {
		for _, baseMask := range []uint16{0x81ff, 0xffff} {
			block, base := generatePair(size, 0x2000, baseMask, 0x3f)
			f.Add(checkRoundTrip(f, format, block, base), baseMask)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte, baseMask uint16) {
		_, base := generatePair(size, 0x2000, baseMask, 0)
		expected, input := make([]byte, 2*size), codec.Cursor(encoded)
		expectedErr := new(Decoder).Decode(expected[:size], base, &input)
		require.Equal(t, make([]byte, size), expected[size:])
		for _, kernels := range supportedKernels[1:] {
			actual, input := make([]byte, 2*size), codec.Cursor(encoded)
			require.Equal(t, expectedErr, (&Decoder{kernels: kernels}).Decode(actual[:size], base, &input))
			require.Equal(t, expected, actual)
		}
	})
}

func TestEncodingIsFrozen(t *testing.T) {
	hash := crc32.NewIEEE()
	for format := range Bytes + 1 {
		for _, changeMask := range []uint16{7, 0x81ff} {
			block, base := generatePair(1500, 0x3000, 0x8fff, changeMask)
			hash.Write(checkRoundTrip(t, format, block, base))
		}
	}
	require.Equal(t, uint32(0x7643d7a8), hash.Sum32(), "a change that older decoders cannot read needs a new encoding revision")
}
