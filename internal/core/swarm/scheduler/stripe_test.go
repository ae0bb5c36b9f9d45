package scheduler

import (
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"
)

func TestStripeTreesAreShallowAndNoGroupExportsMoreThanOneCopy(t *testing.T) {
	for groupCount := 1; groupCount <= 200; groupCount++ {
		childCounts := make([]int, 1+groupCount) // the entry group is first
		for stripe := range stripeCount {
			for index := range groupCount {
				childCounts[1+findStripeParent(stripe, index, groupCount)]++
				for depth, ancestor := 1, index; ancestor >= 0; depth++ {
					require.LessOrEqual(t, depth, 5, "stripe %d, group %d of %d", stripe, index, groupCount)
					ancestor = findStripeParent(stripe, ancestor, groupCount)
				}
			}
		}
		require.Equal(t, stripeCount, slices.Max(childCounts), "%d groups", groupCount)
	}
}

func TestCountMissingByStripe(t *testing.T) {
	pieces := bitset.New(67).Set(0).Set(64).Set(7)
	require.Equal(t, [stripeCount]int{7, 9, 9, 8, 8, 8, 8, 7}, countMissingByStripe(pieces))
}
