package deltacodec

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
)

// checkFastRoundTrip returns the size of piece on the wire.
func checkFastRoundTrip(t require.TestingT, piece, base []byte, spans ...Span) int {
	encoded, isSmaller := NewEncoder(0).EncodeFast(nil, piece, base, spans)
	require.Equal(t, isSmaller, len(encoded) > 0)
	return checkDecoding(t, encoded, piece, base)
}

func measureFastRatio(t require.TestingT, piece, base []byte, elementType layout.ElementType) float64 {
	return float64(checkFastRoundTrip(t, piece, base, Span{Size: len(piece), Type: elementType})) / float64(len(piece))
}

// A Huffman code has at least one bit per element, and 8-bit floats are coded without their exponent as a context.
func TestEncodeFastAddsLessThanOneBitPerElement(t *testing.T) {
	for _, format := range elementFormats {
		for _, change := range []float64{0.005, 0.02, 0.1, 0.4} {
			t.Run(fmt.Sprint(format.elementType, "/", change), func(t *testing.T) {
				maxAddedBits := 1.0
				if format.size == 2 {
					maxAddedBits = 0.5
				}
				piece, base := generatePair(format.elementType, 70_001, change)
				maxRatio := measureRatio(t, piece, base, format.elementType) + maxAddedBits/float64(8*format.size)
				require.Less(t, measureFastRatio(t, piece, base, format.elementType), maxRatio)
				require.Less(t, measureFastRatio(t, piece[1:], base[1:], layout.Opaque), maxRatio)
			})
		}
	}
}

func TestEncodeFastHandlesPrunedAndWidenedWeights(t *testing.T) {
	piece, base := generatePair(layout.BF16, 1<<16, 0.02)
	denseRatio := measureFastRatio(t, piece, base, layout.BF16)
	for _, data := range [][]byte{piece, base} {
		for pair := range slices.Chunk(data, 4) {
			clear(pair[:2])
		}
	}
	require.Less(t, measureFastRatio(t, piece, base, layout.BF16), denseRatio/2+0.07)
	require.Less(t, measureFastRatio(t, piece, base, layout.FP32), denseRatio/2+0.005)
}

// One of the 16 blocks has the previous alignment, and is plain: (0.67 - 0.31) / 16 = 0.023.
func TestEncodeFastDetectsChangeOfAlignment(t *testing.T) {
	piece, base := generatePair(layout.BF16, 4*maxBlockSize, 0.02)
	expected := measureFastRatio(t, piece, base, layout.BF16)
	require.InDelta(t, expected, measureFastRatio(t, slices.Concat(piece[1:], piece[1:]), slices.Concat(base[1:], base[1:]), layout.Opaque), 0.025)
}
