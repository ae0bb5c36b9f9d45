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
		hashes := make([]Digest, count)
		occurrences := NewOccurrenceIndex(count, func(index int) Digest { return hashes[index] })
		for index := range hashes {
			hashes[index] = Digest{31: byte(random.Uint32())}
			_, isFound := occurrences.FindOccurrence(hashes[index])
			actual := occurrences.AddOccurrence(index)
			require.Equal(t, actual != index, isFound)
			require.Equal(t, slices.Index(hashes, hashes[index]), actual)
		}
	}
}
