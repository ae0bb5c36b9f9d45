package chunking

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/test/constructedfiles"
)

func TestContentHashDoesNotDependOnTheRanges(t *testing.T) {
	for _, fileSize := range []int{1, 1025, leafSize, leafSize + 1, 3 * leafSize, 4 * leafSize, 5*leafSize + 7, 22*leafSize + 3000} {
		data := make([]byte, fileSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		expected, err := HashContent(bytes.NewReader(data), manifest.FingerprintXXH3)
		require.NoError(t, err)
		for _, rangeSize := range []int{1000, leafSize, 2*leafSize + 1} {
			var hasher contentHasher
			for _, index := range rand.New(rand.NewPCG(1, 2)).Perm((fileSize + rangeSize - 1) / rangeSize) {
				offset := index * rangeSize
				hasher.addRange(manifest.FingerprintXXH3, int64(fileSize), int64(offset), data[offset:min(offset+rangeSize, fileSize)])
			}
			require.Equal(t, expected, ContentHash{hasher.sum, hasher.digester.digest})
			require.Empty(t, hasher.partialLeaves)
		}
	}
}

// The expected values come from Python's hashlib, and the reference implementation of XXH3.
func TestContentHashMatchesItsSpecification(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), 5000)
	for algorithm, expected := range map[manifest.FingerprintAlgorithm]uint64{manifest.FingerprintSHA256: 0xdd5dd362f3749aaf, manifest.FingerprintXXH3: 0x97d9833dd705a2ab} {
		actual, err := HashContent(bytes.NewReader(data), algorithm)
		require.NoError(t, err)
		require.Equal(t, expected, actual.Sum)
	}
}

func TestContentHashDistinguishesConstructedFiles(t *testing.T) {
	first, second := constructedfiles.BuildPair()
	firstHash, err := HashContent(strings.NewReader(first), manifest.FingerprintXXH3)
	require.NoError(t, err)
	secondHash, err := HashContent(strings.NewReader(second), manifest.FingerprintXXH3)
	require.NoError(t, err)
	require.Equal(t, firstHash.Sum, secondHash.Sum)
	require.NotEqual(t, firstHash, secondHash)
}
