package pieceset

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMain(m *testing.M) {
	// A fixed default, which -rapid.seed overrides.
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

func TestEncodeProducesGapsAndLengths(t *testing.T) {
	for name, test := range map[string]struct {
		pieces   []int
		expected []uint32
	}{
		"empty":          {nil, nil},
		"prefix":         {[]int{0, 1, 2}, []uint32{0, 3}},
		"two runs":       {[]int{2, 3, 7}, []uint32{2, 2, 3, 1}},
		"repeated piece": {[]int{4, 4, 5}, []uint32{4, 2}},
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, test.expected, Encode(slices.Values(test.pieces))) })
	}
}

func TestInvalidRunsLeaveSetUnchanged(t *testing.T) {
	for name, runs := range map[string][]uint32{
		"unpaired":            {0, 1, 2},
		"past the end":        {0, 1, 9, 1},
		"sum exceeds 32 bits": {0, 1, math.MaxUint32, 1},
	} {
		t.Run(name, func(t *testing.T) {
			set := bitset.New(10)
			require.ErrorIs(t, ApplyRuns(set, runs, true), ErrInvalidRuns)
			require.Equal(t, bitset.New(10), set)
		})
	}
}

func drawSet(t *rapid.T, pieceCount uint) *bitset.BitSet {
	set := bitset.New(pieceCount)
	for range rapid.IntRange(0, 8).Draw(t, "range count") {
		start := rapid.UintRange(0, pieceCount-1).Draw(t, "start")
		set.FlipRange(start, rapid.UintRange(start+1, pieceCount).Draw(t, "end"))
	}
	return set
}

func TestOperationsMatchBitSetArithmetic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pieceCount := rapid.UintRange(1, 300).Draw(t, "piece count")
		set, first, second := drawSet(t, pieceCount), drawSet(t, pieceCount), drawSet(t, pieceCount)
		decoded := bitset.New(pieceCount)
		require.NoError(t, ApplyRuns(decoded, Encode(set.EachSet()), true))
		require.True(t, set.Equal(decoded))
		require.NoError(t, ApplyRuns(decoded, Encode(first.EachSet()), false))
		require.True(t, set.Difference(first).Equal(decoded))

		end := rapid.UintRange(0, pieceCount).Draw(t, "end")
		expected := set.Difference(first).Intersection(bitset.New(pieceCount).FlipRange(0, end))
		var candidates Candidates
		require.Equal(t, expected.Any(), candidates.CollectPieces(set, 0, end, int(pieceCount), first))
		if expected.None() {
			return
		}
		rarest := expected.Difference(second)
		require.Equal(t, rarest.Any(), candidates.ExcludeHeld(second))
		if rarest.Any() {
			expected = rarest
		}
		lowest, _ := expected.NextSet(0)
		require.Equal(t, lowest, candidates.GetFirst())
		require.True(t, expected.Test(candidates.ChooseRandom(rand.New(rand.NewPCG(uint64(end), 0)))))
	})
}
