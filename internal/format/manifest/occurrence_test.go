package manifest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOccurrenceIndexAgreesWithALinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 200 {
		hashes, occurrences := make([]Digest, count), NewOccurrenceIndex(count)
		for index := range hashes {
			hashes[index] = Digest{31: byte(random.Uint32())}
			actual := occurrences.AddOccurrence(index, hashes[index], func(earlierIndex int) bool { return hashes[earlierIndex] == hashes[index] })
			require.Equal(t, slices.Index(hashes, hashes[index]), actual)
		}
	}
}
