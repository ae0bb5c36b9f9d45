package chunking

import (
	"encoding/binary"
	"os"
	"path/filepath"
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
	// The search starts with these two sizes. It would then try 2 * MinPieceSize.
	isTried := map[manifest.Digest]bool{}
	require.Nil(t, listing.ReconstructManifest(t.Context(), CutOptions{PieceSize: MinPieceSize}, nil, 4*MinPieceSize, func(digest manifest.Digest) bool {
		isTried[digest] = true
		return false
	}))
	require.Len(t, isTried, 2)
}
