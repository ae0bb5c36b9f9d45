package wavelet

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// checkRoundTrip returns the encoding of symbols, which every kernel set must produce and decode.
func checkRoundTrip(tb testing.TB, symbols []byte) []byte {
	tb.Helper()
	expected := new(Encoder).Encode(symbols)
	require.LessOrEqual(tb, len(expected), len(symbols)+1)
	for index, kernels := range supportedKernels {
		require.True(tb, bytes.Equal(expected, (&Encoder{kernels: kernels}).Encode(symbols)), "encoding of kernel set %d differs", index)
		decoded, err := (&Decoder{kernels: kernels}).Decode(expected, len(symbols))
		require.NoError(tb, err)
		require.True(tb, bytes.Equal(symbols, decoded), "decoding of kernel set %d differs", index)
	}
	return expected
}

func generateNormalSymbols(count int, deviation float64) []byte {
	random, symbols := rand.New(rand.NewPCG(1, uint64(count))), make([]byte, count)
	for index := range symbols {
		symbols[index] = byte(int(random.NormFloat64() * deviation))
	}
	return symbols
}

func TestRoundTripAtEverySizeAndAlphabet(t *testing.T) {
	for _, deviation := range []float64{0, 0.5, 3, 40, 1000} {
		for count := range 300 {
			checkRoundTrip(t, generateNormalSymbols(count, deviation))
		}
		for _, count := range []int{4099, 1 << 16, 1<<17 - 15} {
			checkRoundTrip(t, generateNormalSymbols(count, deviation))
		}
	}
}

func TestEncodeIsWithinTwoPercentOfEntropy(t *testing.T) {
	const count, entropyBits = 1 << 16, 2
	random, symbols := rand.New(rand.NewPCG(1, 2)), make([]byte, count)
	for index := range symbols {
		symbols[index] = byte(37 * bits.TrailingZeros64(random.Uint64()))
	}
	require.InEpsilon(t, count*entropyBits/8, len(checkRoundTrip(t, symbols)), 0.02)
}

func TestRoundTripOfSymbolsThatTheSampleLacks(t *testing.T) {
	symbols := generateNormalSymbols(9*minSampleCount, 1000)
	for index := 0; index < len(symbols); index += 9 {
		symbols[index] = 7
	}
	checkRoundTrip(t, symbols)
}

func TestDecodeReadsSpecifiedFormat(t *testing.T) {
	decoded, err := new(Decoder).Decode([]byte{1 + 2, 0b10010, 0, nodeRaw, 'a', 'b', nodeConstant, '-'}, 6)
	require.NoError(t, err)
	require.Equal(t, "-a--b-", string(decoded))
}

func TestDecodeRejectsInvalidInput(t *testing.T) {
	var deepTree []byte
	for count := 40; count > 1; count-- {
		deepTree = append(append(deepTree, byte(count)), make([]byte, getBitmapSize(count))...)
	}
	leaves := []byte{nodeConstant, 'a', nodeConstant, 'b'}
	for expectedError, encoded := range map[string][]byte{
		"unexpected EOF":        {nodeRaw, 'a'},
		"1 bytes follow":        {nodeConstant, 'a', 0},
		"declares 40 set bits":  {1 + 40, 0, 0, 0, 0, 0, 0},
		"has 2 set bits":        slices.Concat([]byte{1 + 1, 3, 0, 0, 0, 0, 0}, leaves),
		"the padding 0x1":       slices.Concat([]byte{1 + 1, 0, 0, 0, 0, 0, 1}, leaves),
		"deeper than 32 levels": deepTree,
	} {
		_, err := new(Decoder).Decode(encoded, 40)
		require.ErrorContains(t, err, expectedError)
	}
}

// FuzzDecode requires that no input panics, that all kernel sets agree, and that the input round-trips as symbols.
func FuzzDecode(f *testing.F) {
	for _, count := range []uint16{33, 400, 1000} {
		f.Add(checkRoundTrip(f, generateNormalSymbols(int(count), 1)), count)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, count uint16) {
		checkRoundTrip(t, encoded)
		expected, expectedErr := new(Decoder).Decode(encoded, int(count))
		for _, kernels := range supportedKernels {
			actual, actualErr := (&Decoder{kernels: kernels, memory: bytes.Repeat([]byte{0xa5}, 4*int(count)+256)}).Decode(encoded, int(count))
			require.Equal(t, expectedErr, actualErr)
			require.Equal(t, expected, actual)
		}
	})
}
