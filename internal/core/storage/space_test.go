package storage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"rackswarm/internal/core/retention"

	"github.com/stretchr/testify/require"
)

func TestReleaseThatBarelyFitsEvictsToKeepTheReserve(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk, next := newSmallDisk(t, 3.2), newModelFixture(3)
	disk.setEntries(retention.Entry{ID: next.digest, Class: retention.ClassPinned})
	require.Greater(t, getAvailableBytes(t, disk.directory), int64(modelSize+8*testPieceSize))
	installRelease(t, disk.Store, next)
	require.NoDirExists(t, disk.evictable.directory)
}

func TestOpenUploadYieldsItsSpaceBeforeARollbackRelease(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk, next, uploaded := newSmallDisk(t, 3.5), newModelFixture(3), newModelFixture(4)
	draft := openDraftDownload(t, disk.Store, uploaded, 1)
	disk.setEntries(retention.Entry{ID: next.digest, Class: retention.ClassPinned}, retention.Entry{ID: draft.id, Class: retention.ClassUpload, IsProvisional: true})
	draft.streamPieces(60)
	d := openDownload(t, disk.Store, next)
	d.complete()
	requireTree(t, disk.evictable.directory, disk.evictable.fixture)
	require.ErrorIs(t, draft.GetFault(), ErrDiskFull)
	_, lost := draft.TakeChanges()
	require.Len(t, lost, 60)
	require.Zero(t, draft.GetDamagedPieceCount())

	// Its commit lets it evict in turn.
	disk.setEntries(retention.Entry{ID: draft.id, Class: retention.ClassPinned})
	draft.learnHashes(100)
	waitUntilTrue(t, func() bool { return draft.GetFault() == nil })
	require.NoError(t, draft.SetManifest(uploaded.manifest))
	draft.activate()
	requireTree(t, d.directory, next)
}

// tmpfs preallocates nothing, so only the reservation shows that the space is taken.
func TestTwoDownloadsAreNotGrantedTheSameSpace(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk, second := newSmallDisk(t, 3.5), newModelFixture(4)
	first := openDownload(t, disk.Store, newModelFixture(3))
	_, err := disk.OpenRelease(t.Context(), second.digest, second.manifest, nil)
	require.ErrorIs(t, err, ErrDiskFull)
	first.activate()
}

func TestUnlistedReleaseIsKeptUntilItExpires(t *testing.T) {
	store := openTemporaryStore(t)
	d := leaveGarbage(t, store, newModelFixture(1), 60)
	store.SetPolicy(retention.Policy{CacheDeadline: time.Now().Add(-time.Hour)})
	require.NoError(t, store.Collect(t.Context()))
	require.DirExists(t, d.directory)
	store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: d.id, Class: retention.ClassExpired}}})
	require.NoError(t, store.Collect(t.Context()))
	require.NoDirExists(t, d.directory)
}

// fillFileSystem leaves about freeBytes.
func fillFileSystem(t *testing.T, store *Store, freeBytes int64) {
	t.Helper()
	store.volume.Sync()
	runCommand(t, "fallocate", fmt.Sprint("--length=", getAvailableBytes(t, store.directory)-freeBytes), filepath.Join(store.directory, "filler"))
	store.volume.Sync()
}

func TestEvictionDeletesOnlyWhatFreesTheSpace(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const releaseBytes = 12 << 20
	newRelease := func(seed byte, path string, size int) *fixture {
		return newFixtureWithPieceSize(1<<20, content{path: generateBytes(seed, size)})
	}
	for _, fileSystemName := range []string{"xfs", "btrfs"} {
		t.Run(fileSystemName, func(t *testing.T) {
			store := openStore(t, mountImage(t, createImage(t, fileSystemName)), Options{ReserveBytes: 16 << 20})
			clone := installClosed(t, store, newRelease(1, "old", releaseBytes))
			older, newer := installClosed(t, store, newRelease(2, "a", releaseBytes)), installClosed(t, store, newRelease(3, "a", releaseBytes))
			active := installRelease(t, store, newRelease(1, "a", releaseBytes))
			fillFileSystem(t, store, 16<<20+releaseBytes/3)
			huge, next := newRelease(4, "a", 3*releaseBytes), newRelease(5, "a", releaseBytes)
			policy := newPolicy(retention.ClassRollback, listDigestsOf(newer, older, clone)...)
			policy.Entries = append(policy.Entries, newPolicy(retention.ClassPinned, huge.digest, next.digest).Entries...)
			store.SetPolicy(policy)

			_, err := store.OpenRelease(t.Context(), huge.digest, huge.manifest, nil)
			require.ErrorIs(t, err, ErrDiskFull)
			require.Len(t, store.GetInventory().CompleteReleases, 4, "the oldest release shares its blocks, so three do not suffice")
			d := installRelease(t, store, next)
			require.ElementsMatch(t, listDigestsOf(clone, newer, active, d), store.GetInventory().CompleteReleases)
		})
	}
}

func TestEvictedReleaseHandsItsFilesToTheRequester(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk := newSmallDisk(t, 2.5)
	files := disk.evictable.fixture.content
	fix := newFixture(content{"a.bin": replacePiece(files["a.bin"], 3), "b.bin": files["b.bin"]})
	disk.setEntries(retention.Entry{ID: fix.digest, Class: retention.ClassPinned})
	require.Equal(t, 1, installRelease(t, disk.Store, fix).writtenCount)
}

func TestRepairOfTheActiveReleaseMayUseTheReserve(t *testing.T) {
	store := openTemporaryStore(t)
	d := installRelease(t, store, newModelFixture(1))
	require.NoError(t, errors.Join(store.Close(), os.Remove(d.getPath("a.bin"))))
	store.options.ReserveBytes = 1 << 60
	installRelease(t, reopenStore(t, store), d.fixture)
}

func TestCacheOfAnotherChannelYieldsBeforeARollbackRelease(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk, interrupted, files := newSmallDisk(t, 3.5), newModelFixture(3), newModelFixture(4).content
	for path, data := range files {
		copy(data, interrupted.content[path][:testPieceSize])
	}
	fineTune := newFixture(files)
	leaveGarbage(t, disk.Store, interrupted, 90)
	disk.setEntries(retention.Entry{ID: fineTune.digest, Class: retention.ClassPinned, Channel: "a"},
		retention.Entry{ID: interrupted.digest, Class: retention.ClassCache, Channel: "b"})
	require.Equal(t, 98, installRelease(t, disk.Store, fineTune).writtenCount)
	require.DirExists(t, disk.evictable.directory)
}

func TestCacheYieldsWhenAnotherProgramUsesTheReserve(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk := newSmallDisk(t, 5)
	older, newer := leaveGarbage(t, disk.Store, newModelFixture(3), 60), leaveGarbage(t, disk.Store, newModelFixture(4), 60)
	require.NoError(t, os.Chtimes(disk.getIndexPath(older.id), time.Time{}, time.Now().Add(-time.Minute)))
	policy := newPolicy(retention.ClassRollback, disk.evictable.id)
	policy.CacheDeadline = time.Now().Add(-time.Hour)
	disk.SetPolicy(policy)
	require.NoError(t, disk.Collect(t.Context()))
	require.Empty(t, disk.deletions)

	deletions := []retention.Deletion{
		{ID: older.id, Reason: retention.ReasonReserve, FreedBytes: 60 * testPieceSize},
		{ID: newer.id, Reason: retention.ReasonReserve, FreedBytes: 60 * testPieceSize},
	}
	for step, expectedCount := range []int{1, 2, 2} {
		filler := make([]byte, getAvailableBytes(t, disk.directory)-testPieceSize)
		require.NoError(t, os.WriteFile(filepath.Join(disk.directory, fmt.Sprint("filler", step)), filler, 0o600))
		require.NoError(t, disk.Collect(t.Context()))
		require.Equal(t, deletions[:expectedCount], disk.deletions)
	}
}

// A disk fault suspends the clones of a draft, so they are still pending when it may evict their source.
func TestEvictionCountsOnlyTheBytesOfPendingClones(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const pieceSize, pieceCount, reserveBytes = 1 << 20, 24, 16 << 20
	for _, fileSystemName := range []string{"xfs", "btrfs"} {
		for name, testCase := range map[string]struct {
			checkpointPaths                  []string
			equalPieceCount, addedPieceCount int
			isRefused                        bool
		}{
			"equal header":        {[]string{"model.bin"}, 1, 0, false},
			"shared source":       {[]string{"copy.bin", "model.bin"}, 1, 0, false},
			"mostly equal pieces": {[]string{"model.bin"}, 22, 20, true},
		} {
			t.Run(fileSystemName+"/"+name, func(t *testing.T) {
				store := openStore(t, mountImage(t, createImage(t, fileSystemName)), Options{ReserveBytes: reserveBytes})
				weights, finalWeights := generateBytes(1, pieceCount*pieceSize), generateBytes(2, (pieceCount+testCase.addedPieceCount)*pieceSize)
				copy(finalWeights, weights[:testCase.equalPieceCount*pieceSize])
				var checkpoints []*download
				for _, path := range testCase.checkpointPaths {
					checkpoints = append(checkpoints, installClosed(t, store, newFixtureWithPieceSize(pieceSize, content{path: weights})))
				}
				installRelease(t, store, newModelFixture(3))
				fillFileSystem(t, store, reserveBytes+8*pieceSize)

				final := newFixtureWithPieceSize(pieceSize, content{"model.bin": finalWeights})
				draft := openDraftDownload(t, store, final, 1)
				draft.learnHashes(len(final.pieces))
				require.ErrorIs(t, draft.GetFault(), ErrDiskFull)
				policy := newPolicy(retention.ClassBase, listDigestsOf(checkpoints...)...)
				policy.Entries = append(policy.Entries, retention.Entry{ID: draft.id, Class: retention.ClassPinned})
				store.SetPolicy(policy)
				if testCase.isRefused {
					draft.planMutex.Lock()
					defer draft.planMutex.Unlock()
					require.ErrorIs(t, draft.reserveSpace(t.Context(), draft.listAllFiles()), ErrDiskFull)
					requireTree(t, checkpoints[0].directory, checkpoints[0].fixture)
					return
				}
				waitUntilTrue(t, func() bool { return draft.GetFault() == nil })
				require.NoError(t, draft.SetManifest(final.manifest))
				draft.activate()
			})
		}
	}
}
