package sampling

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectPointsFollowsSizes(t *testing.T) {
	getSize := func(size int64) int64 { return size }
	counts := map[int64]int{}
	for _, point := range SelectPoints([]int64{0, 700, 0, 200, 100}, 10, getSize) {
		require.Less(t, point.Offset, point.Item)
		counts[point.Item]++
	}
	require.Equal(t, map[int64]int{700: 7, 200: 2, 100: 1}, counts)
	require.Empty(t, SelectPoints([]int64{0}, 10, getSize))
}
