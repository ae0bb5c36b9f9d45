package chunking

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestReconstructionTriesNoSmallerSizeAfterALargeManifest(t *testing.T) {
	t.Parallel()
	directory, content := t.TempDir(), make([]byte, (maxVariantPieceCount+1)*MinPieceSize)
	for offset := 0; offset < len(content); offset += MinPieceSize {
		binary.LittleEndian.PutUint64(content[offset:], uint64(offset))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "data"), content, 0o600))
	listing, err := ListDirectory(t.Context(), directory, ListOptions{})
	require.NoError(t, err)
	// The search starts with these two sizes. It skips 2 * MinPieceSize, and tries each larger size.
	pieceSizes, isExpected := []int{4 * MinPieceSize, MinPieceSize}, map[manifest.Digest]bool{}
	for pieceSize := 8 * MinPieceSize; pieceSize <= manifest.MaxPieceSize; pieceSize *= 2 {
		pieceSizes = append(pieceSizes, pieceSize)
	}
	for _, pieceSize := range pieceSizes {
		for _, algorithm := range []manifest.HashAlgorithm{manifest.BLAKE3, manifest.SHA256} {
			expected, err := listing.hashSource(t.Context(), CutOptions{PieceSize: pieceSize, HashAlgorithm: algorithm}, nil)
			require.NoError(t, err)
			isExpected[manifest.ComputeDigest(expected.Marshal())] = true
		}
	}
	isTried, attemptCount := map[manifest.Digest]bool{}, 0
	require.Nil(t, listing.ReconstructManifest(t.Context(), CutOptions{PieceSize: MinPieceSize}, nil, 4*MinPieceSize, func(digest manifest.Digest) bool {
		isTried[digest] = true
		attemptCount++
		return false
	}))
	require.Equal(t, isExpected, isTried)
	// The pass with index i tries its own manifest, i pairs, and two sets of at most i + 1 manifests.
	passCount := 2 * len(pieceSizes)
	require.LessOrEqual(t, attemptCount, 2*passCount*passCount+passCount)

	larger, err := listing.hashSource(t.Context(), CutOptions{PieceSize: 8 * MinPieceSize}, nil)
	require.NoError(t, err)
	largerDigest := larger.ComputeDigest()
	found := listing.ReconstructManifest(t.Context(), CutOptions{PieceSize: MinPieceSize}, nil, 4*MinPieceSize, func(digest manifest.Digest) bool { return digest == largerDigest })
	require.NotNil(t, found, "a larger size is still tried")
	require.Equal(t, largerDigest, found.ComputeDigest())
}

// The piece size also selects the tensor boundaries at which a file is cut, so no piece may have that size.
func TestReconstructionTriesSizesAboveTheLargestPiece(t *testing.T) {
	t.Parallel()
	const tensorCount, tensorSize = 30, 30_001
	directory, content := t.TempDir(), make([]byte, tensorCount*tensorSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for modelIndex := range 20 {
		var entries []string
		for index := range tensorCount {
			entries = append(entries, fmt.Sprintf(`"m%d.t%d":{"dtype":"U8","shape":[%d],"data_offsets":[%d,%d]}`,
				modelIndex, index, tensorSize, index*tensorSize, (index+1)*tensorSize))
		}
		header := []byte("{" + strings.Join(entries, ",") + "}")
		model := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, content)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "model.safetensors"), model, 0o600))
		listing, err := ListDirectory(t.Context(), directory, ListOptions{})
		require.NoError(t, err)
		expected, err := listing.hashSource(t.Context(), CutOptions{PieceSize: 1 << 20}, nil)
		require.NoError(t, err)
		expectedDigest := manifest.ComputeDigest(expected.Marshal())
		isMatch := func(digest manifest.Digest) bool { return digest == expectedDigest }
		require.NotNil(t, listing.ReconstructManifest(t.Context(), CutOptions{}, nil, getLargestSize(expected.Pieces), isMatch), "model %d", modelIndex)
	}
}
