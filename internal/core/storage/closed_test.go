package storage

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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
			require.Equal(t, test.losesIndex, slices.Contains(store.ListUnchecked(), f.digest))
			store.SetPolicy(newPolicy(retention.ClassRollback, f.digest))
			store.checkClosedReleases(t.Context())
			require.Empty(t, store.ListUnchecked())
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

func TestHashingDoesNotDelayTheNextCheckOfClosedReleases(t *testing.T) {
	store, f := openTemporaryStore(t), newFixture(content{"model.bin": generateBytes(1, 1000)})
	previous := installClosed(t, store, f)
	store.SetPolicy(newPolicy(retention.ClassRollback, f.digest))
	synctest.Test(t, func(t *testing.T) {
		// Only the hashing advances the clock, when it waits for the timestamp tick after a change.
		for startTime := time.Now(); time.Since(startTime) == 0; {
			require.NoError(t, os.Chmod(previous.getPath("model.bin"), 0o644))
			_, duration := store.checkClosedReleases(t.Context())
			require.Zero(t, duration)
		}
	})
}

func TestClosedReleaseWithAnUnreadableFileOfAnotherUserIsNotHeld(t *testing.T) {
	requireRoot(t)
	if !isChildProcess() {
		runChildTests(t, "^"+t.Name()+"$", nil, "TMPDIR=/tmp")
		return
	}
	require.NoError(t, syscall.Seteuid(nobodyID))
	t.Cleanup(func() { require.NoError(t, syscall.Seteuid(0)) })
	store, f := openTemporaryStore(t), newFixture(content{"model.bin": generateBytes(1, 1000)})
	path := installClosed(t, store, f).getPath("model.bin")
	store.SetPolicy(newPolicy(retention.ClassRollback, f.digest))
	require.NoError(t, os.Chmod(path, 0))
	store.checkClosedReleases(t.Context())
	require.Len(t, store.GetInventory().CompleteReleases, 1, "the store can restore the mode of its own file")
	runAsRoot(t, func() { require.NoError(t, errors.Join(os.Chown(path, 0, -1), os.Chmod(path, 0o600))) })
	store.checkClosedReleases(t.Context())
	require.Empty(t, store.GetInventory().CompleteReleases)
}

func TestOneStalledCheckDoesNotDelayTheNextCheckOfClosedReleases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		durations := []time.Duration{0, time.Minute, 0, time.Second, time.Second, 0}
		var delays []time.Duration
		endTime := time.Now()
		repeatClosedCheck(ctx, func() time.Duration {
			duration := durations[len(delays)]
			if delays = append(delays, time.Since(endTime)); len(delays) == len(durations) {
				cancel()
			}
			endTime = time.Now()
			return duration
		})
		require.Equal(t, []time.Duration{0, scrubInterval, scrubInterval, scrubInterval, scrubInterval, closedCheckDelayFactor * time.Second}, delays)
	})
}

func TestClosedReleaseWithAnIndexFromItsDownloadIsHeld(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		store := openTemporaryStore(t)
		previous := installClosed(t, store, newModelFixture(1))
		require.NoError(t, os.WriteFile(store.getIndexPath(previous.id), encodeIndex(previous.id, previous.newExtentSet().Set(0)), privateFileMode))
		if isDamaged {
			flipByte(t, previous.getPath("b.bin"), 0)
		}
		store = reopenStore(t, store)
		store.SetPolicy(newPolicy(retention.ClassRollback, previous.id))
		for range 2 {
			store.checkClosedReleases(t.Context())
			require.Equal(t, !isDamaged, slices.Contains(store.GetInventory().CompleteReleases, previous.id))
		}
		if !isDamaged {
			reader, err := store.OpenReader(previous.id)
			require.NoError(t, err)
			require.True(t, reader.GetHeldPieces().All())
		}
	}
}
