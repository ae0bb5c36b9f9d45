package deltacodec

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/test/synthetic"
)

func TestSparseStepsInUnparsedFileStayBelowThreePercent(t *testing.T) {
	const size = 1 << 20
	base := synthetic.GenerateWeights(synthetic.KindBF16, size, 1)
	for _, change := range []synthetic.Change{synthetic.ChangeSparseStep, synthetic.ChangeSparseValues} {
		piece := synthetic.GenerateWeights(synthetic.KindBF16, size, 1, change)
		require.Less(t, measureRatio(t, piece[1:], base[1:], layout.Opaque), 0.03, change)
	}
}

func TestGolombCodesRoundTripAtEveryOrder(t *testing.T) {
	values := []uint32{0, 1, 2, 255, 1 << 27, 1<<28 - 1, 1 << 31, math.MaxUint32 - 1, math.MaxUint32}
	for order := range uint8(maxGolombOrder + 1) {
		buffer, writer := make([]byte, 9*len(values)+golombPaddingSize), golombWriter{}
		for _, value := range values {
			writer = writer.writeCode(buffer, value, order)
		}
		var position uint
		for _, expected := range values {
			var actual uint32
			actual, position = readGolombCode(buffer, position, order)
			require.Equal(t, expected, actual, "order %d", order)
		}
		require.Equal(t, writer.position, position)
	}
}

// FuzzSparseBlock requires that scattered edits round-trip with every kernel set, and that
// all of them agree on the encoding after one of its bytes is damaged.
func FuzzSparseBlock(f *testing.F) {
	for formatIndex := range uint8(len(elementFormats)) {
		f.Add([]byte{0, 1, 200, 0x80, 1, 0xff, 77, 3}, formatIndex, uint16(formatIndex), uint8(0xff))
	}
	f.Fuzz(func(t *testing.T, edits []byte, formatIndex uint8, damageDistance uint16, damage uint8) {
		elementType := elementFormats[int(formatIndex)%len(elementFormats)].elementType
		_, base := generatePair(elementType, 701, 0)
		piece, offset := slices.Clone(base), 0
		for ; len(edits) >= 2; edits = edits[2:] {
			offset = (offset + int(edits[0])) % len(piece)
			piece[offset] ^= edits[1]
		}
		span := Span{Size: len(piece), Type: elementType}
		checkRoundTrip(t, piece, base, span)
		if encoded, isSmaller := encodeWithoutTerm(piece, base, []Span{span}); isSmaller {
			encoded[len(encoded)-1-int(damageDistance)%len(encoded)] ^= damage
			checkKernelsAgree(t, encoded, base)
		}
	})
}
