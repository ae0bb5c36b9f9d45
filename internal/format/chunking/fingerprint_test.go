package chunking

import (
	"hash/crc32"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFingerprintDependsOnTheFilesButNotOnTheirCuts(t *testing.T) {
	content := strings.Repeat("0123456789", 1000)
	computeFingerprint := func(contents map[string]string, pieceSize int) uint64 {
		return scanDirectory(t, writeTree(t, contents), Options{CutOptions: CutOptions{PieceSize: pieceSize}}).ComputeFingerprint()
	}
	expected := computeFingerprint(map[string]string{"model": content}, 0)
	require.Equal(t, expected, computeFingerprint(map[string]string{"model": content}, MinPieceSize))
	for _, contents := range []map[string]string{{"renamed": content}, {"model": content[1:] + "0"}, {"model": content, "empty": ""}, {"model": content, "a/.git": ""}} {
		require.NotEqual(t, expected, computeFingerprint(contents, 0))
	}
}

func TestConcatenateChecksums(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := rapid.SliceOf(rapid.Byte()).Draw(t, "first"), rapid.SliceOf(rapid.Byte()).Draw(t, "second")
		second = append(second, make([]byte, rapid.IntRange(0, 1<<20).Draw(t, "padding"))...)
		actual := concatenateChecksums(crc32.Checksum(first, checksumTable), crc32.Checksum(second, checksumTable), len(second))
		require.Equal(t, crc32.Checksum(append(first, second...), checksumTable), actual)
	})
}
