package chunking

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/manifest"
)

// countDefaultPieces cuts a model of sizeBytes, in shards of 5 GB whose tensors have tensorSize bytes.
func countDefaultPieces(sizeBytes, tensorSize int64) (pieceCount int) {
	const shardSize, headerSize = 5_000_000_000, 100_000
	for shardIndex := range sizeBytes / shardSize {
		var tensors []layout.Tensor
		for offset := int64(headerSize); offset+tensorSize <= shardSize; offset += tensorSize {
			tensors = append(tensors, layout.Tensor{Name: fmt.Sprint("layers.", shardIndex, ".experts.", len(tensors)), Offset: offset, Size: tensorSize})
		}
		pieceCount += len(cutFile(shardSize, tensors, int64(computePieceSize(sizeBytes))))
	}
	return pieceCount
}

func TestDefaultCutsOfLargeModelsStayFarBelowThePieceLimit(t *testing.T) {
	// 1,095 GB is just below a doubling of the piece size, and a tensor just above a multiple of that adds the most pieces.
	for _, sizeBytes := range []int64{1000e9, 1095e9} {
		for _, tensorSize := range []int64{1 << 20, 4<<20 + 2, 8<<20 + 2, 7168 * 2048, 16<<20 + 2, 16384 * 53248 * 2} {
			pieceCount := countDefaultPieces(sizeBytes, tensorSize)
			t.Log(sizeBytes, tensorSize, pieceCount)
			require.Less(t, pieceCount, manifest.MaxPieceCount/2, "%d bytes in tensors of %d", sizeBytes, tensorSize)
		}
	}
}

func TestWindowLeavesRoomForManyPieces(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/data", nil, 0o600))
	require.NoError(t, os.Truncate(directory+"/data", WindowSize))
	listing, err := ListDirectory(t.Context(), directory, ListOptions{})
	require.NoError(t, err)
	for pieceSize, expected := range map[int]int{64 << 10: WindowSize, MinPieceSize: WindowSize - 64<<20} {
		source, err := listing.OpenSource(t.Context(), CutOptions{PieceSize: pieceSize}, nil)
		require.NoError(t, err)
		require.Equal(t, expected, source.windowSize, "pieces of %d bytes", pieceSize)
	}
}
