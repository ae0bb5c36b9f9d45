package sparse

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArrayAgreesWithAMapAndFreesItsPages(t *testing.T) {
	const length = 3*pageLength + 1
	random, actual, expected := rand.New(rand.NewPCG(1, 2)), NewArray[int](length), map[int]int{}
	for step := range 3000 {
		index, value := random.IntN(length), random.IntN(3)
		require.Equal(t, expected[index], actual.Get(index))
		actual.Set(index, value)
		expected[index] = value
		clearedEnd := index
		if step%50 == 0 {
			clearedEnd += random.IntN(length - index + 1)
		}
		actual.ClearRange(index, clearedEnd)
		maps.DeleteFunc(expected, func(other, value int) bool { return value == 0 || other >= index && other < clearedEnd })
		require.Equal(t, expected, maps.Collect(actual.IterateNonZero()))
	}
	for index := range actual.IterateNonZero() {
		actual.Set(index, 0)
	}
	require.Equal(t, NewArray[int](length), actual)
}
