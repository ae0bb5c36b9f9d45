package piecestore

import (
	"os/exec"
	"testing"

	"rackswarm/internal/core/retention"

	"github.com/stretchr/testify/require"
)

// The archive is from the last version whose origin kept the catalog outside the store. In pieces of 4 KiB, it has
// two releases that share 16, one of 256, and 157 of an abandoned upload. It is never replaced.
func TestStoreOfEarlierVersionOpensWhole(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "-xzf", "testdata/abandoned-upload.tar.gz", "-C", directory, "--no-same-owner").Run())
	store := openStore(t, directory, Options{})
	store.SetPolicy(retention.Policy{})
	require.NoError(t, store.Collect(t.Context()))
	require.EqualValues(t, 16+256+157, store.GetUsage().StoredBytes>>12)
	require.Len(t, store.ListCompleteReleases(), 3)
	for _, digest := range store.ListCompleteReleases() {
		view := store.FindRelease(digest)
		for index := range view.GetLayout().Pieces {
			_, err := view.ReadPiece(index, nil)
			require.NoError(t, err)
		}
	}
}
