package storage

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
)

func TestInventoryFollowsTheFilesOfAClosedRelease(t *testing.T) {
	for name, test := range map[string]struct {
		losesIndex, isDamaged, isDeleted, isExpected bool
	}{
		"intact":                   {isExpected: true},
		"without an index":         {losesIndex: true, isExpected: true},
		"damaged without an index": {losesIndex: true, isDamaged: true},
		"deleted":                  {isDeleted: true},
	} {
		t.Run(name, func(t *testing.T) {
			store, f := openTemporaryStore(t), newFixture(content{"weights": generateBytes(1, 100_000)})
			installed := installRelease(t, store, f)
			require.NoError(t, installed.Close())
			if test.losesIndex {
				require.NoError(t, os.Remove(store.getIndexPath(f.digest)))
			}
			if test.isDamaged {
				flipByte(t, installed.getPath("weights"), 50_000)
			}
			if store = reopenStore(t, store); test.isDeleted {
				require.NoError(t, store.disk.removeAll(store.GetReleasePath(f.digest)))
			}
			store.SetPolicy(newPolicy(retention.ClassRollback, f.digest))
			store.checkClosedReleases(t.Context())
			require.Equal(t, test.isExpected, len(store.GetInventory().CompleteReleases) == 1)
			_, err := store.OpenReader(f.digest)
			require.Equal(t, test.isExpected, err == nil)
		})
	}
}

func TestClosedReleaseIsHeldWhileAnOpenOneHasItsLostFile(t *testing.T) {
	store, shared := openTemporaryStore(t), generateBytes(1, 1000)
	previous := installRelease(t, store, newFixture(content{"README": shared, "weights": generateBytes(2, 1000)}))
	require.NoError(t, previous.Close())
	installRelease(t, store, newFixture(content{"README": shared, "weights": generateBytes(3, 1000)}))
	require.NoError(t, os.Chmod(previous.directory, 0o755))
	require.NoError(t, os.Remove(previous.getPath("README")))
	store.checkClosedReleases(t.Context())
	require.Len(t, store.GetInventory().CompleteReleases, 2)
}

func TestClosedReleaseWithAnEditedFileIsNotHeld(t *testing.T) {
	original := []byte(`{"beam": 5}`)
	store, f := openTemporaryStore(t), newFixture(content{"config.json": original, "weights": generateBytes(1, 100_000)})
	previous := installRelease(t, store, f)
	installRelease(t, store, newModelFixture(2))
	require.NoError(t, previous.Close())
	store.SetPolicy(newPolicy(retention.ClassRollback, f.digest))
	requireHeld := func(isExpected bool) {
		t.Helper()
		store.checkClosedReleases(t.Context())
		require.Equal(t, isExpected, slices.Contains(store.GetInventory().CompleteReleases, f.digest))
		require.Equal(t, isExpected, !slices.Contains(store.ListStoredPieces(f.digest), false))
	}
	path := previous.getPath("config.json")
	require.NoError(t, os.Chmod(path, 0o644))
	requireHeld(true)
	require.NoError(t, os.WriteFile(path+".new", []byte(`{"beam": 9}`), 0o644))
	require.NoError(t, os.Rename(path+".new", path))
	requireHeld(false)
	require.NoError(t, os.WriteFile(path, original, 0o644))
	requireHeld(true)
	flipByte(t, previous.getPath("weights"), 50_000)
	requireHeld(false)
}
