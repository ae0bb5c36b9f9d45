package piecestore

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// newSizedRelease returns pieceCount pieces with consecutive seeds.
func newSizedRelease(firstSeed, pieceCount byte) testRelease {
	var seeds []byte
	for offset := range pieceCount {
		seeds = append(seeds, firstSeed+offset)
	}
	return newTestRelease(seeds...)
}

// fullOrigin has an active release and two for a rollback, of 10 pieces each, and room for 25 more.
type fullOrigin struct {
	*Store

	t                     *testing.T
	entries               []retention.Entry
	active, newer, oldest testRelease
}

func newFullOrigin(t *testing.T) *fullOrigin {
	t.Helper()
	directory := t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprint("size=", 67*testPieceSize)); err != nil {
		t.Skipf("mounting a small file system needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	o := &fullOrigin{t: t, Store: openStore(t, directory, Options{ReserveBytes: 10 * testPieceSize})}
	o.oldest, o.newer, o.active = newSizedRelease(0, 10), newSizedRelease(10, 10), newSizedRelease(20, 10)
	for _, release := range []testRelease{o.oldest, o.newer, o.active} {
		commitRelease(t, o.Store, release)
		o.addEntry(release, retention.ClassRollback)
	}
	o.addEntry(o.active, retention.ClassPinned)
	return o
}

func commitRelease(t *testing.T, store *Store, release testRelease) {
	t.Helper()
	view := storeRelease(t, store, release)
	saveManifest(t, view, release)
	view.Close()
}

func (o *fullOrigin) addEntry(release testRelease, class retention.Class) {
	o.entries = append([]retention.Entry{{ID: release.getDigest(), Class: class}}, o.entries...)
	o.SetPolicy(retention.Policy{Entries: o.entries})
}

// openUpload returns an upload that knows the first knownCount hashes, and may evict any rollback release.
func (o *fullOrigin) openUpload(release testRelease, knownCount int) *View {
	o.addEntry(release, retention.ClassUpload)
	view := o.OpenView(release.getDigest(), release.Manifest, nil)
	view.LearnHashes(knownCount)
	require.NoError(o.t, view.Reserve())
	return view
}

func (r testRelease) writePieces(view *View, end int) error {
	for index := range end {
		if err := r.writePiece(view, index); err != nil {
			return err
		}
	}
	return nil
}

func (o *fullOrigin) requireComplete(releases ...testRelease) {
	o.t.Helper()
	var expected []manifest.Digest
	for _, release := range releases {
		expected = append(expected, release.getDigest())
	}
	require.ElementsMatch(o.t, expected, o.ListCompleteReleases())
}

func TestUploadEvictsTheOldestReleaseAsLateAsPossible(t *testing.T) {
	o, next := newFullOrigin(t), newSizedRelease(100, 30)
	view := o.openUpload(next, 30)
	require.NoError(t, next.writePieces(view, 20))
	o.requireComplete(o.active, o.newer, o.oldest)
	require.NoError(t, next.writePieces(view, 30))
	o.requireComplete(o.active, o.newer)
}

func TestLaterUploadWinsWithoutEvictingARollbackRelease(t *testing.T) {
	o, earlier, later := newFullOrigin(t), newSizedRelease(100, 23), newSizedRelease(150, 23)
	earlierView := o.openUpload(earlier, 23)
	require.NoError(t, earlier.writePieces(earlierView, 15))
	laterView := o.openUpload(later, 23)
	require.ErrorIs(t, earlier.writePiece(earlierView, 15), syscall.ENOSPC)
	require.NoError(t, later.writePieces(laterView, 23))
	laterView.Close()
	require.ErrorIs(t, earlier.writePiece(earlierView, 15), errEvicted, "it cannot finish, so it evicts nothing")
	o.requireComplete(o.active, o.newer, o.oldest)
}

func TestUploadThatTurnsOutTooLargeDisturbsNothing(t *testing.T) {
	o, earlier, huge := newFullOrigin(t), newSizedRelease(100, 20), newSizedRelease(150, 60)
	earlierView := o.openUpload(earlier, 20)
	require.NoError(t, earlier.writePieces(earlierView, 10))
	hugeView := o.openUpload(huge, 40)
	require.ErrorIs(t, huge.writePieces(hugeView, 40), retention.ErrUndecided)
	require.ErrorIs(t, earlier.writePieces(earlierView, 20), retention.ErrUndecided)
	hugeView.LearnHashes(len(huge.Pieces))
	require.ErrorIs(t, hugeView.Reserve(), syscall.ENOSPC)
	hugeView.Close()
	_, lost := earlierView.TakeChanges()
	require.Empty(t, lost)
	require.NoError(t, earlier.writePieces(earlierView, 20))
	o.requireComplete(o.active, o.newer, o.oldest)
}

func TestUploadKeepsTheReleaseWhosePiecesItShares(t *testing.T) {
	o, fix := newFullOrigin(t), newSizedRelease(226, 40) // The seeds wrap around to those of the oldest.
	require.NoError(t, fix.writePieces(o.openUpload(fix, 40), 30))
	o.requireComplete(o.active, o.oldest)
}

func TestCollectionNeedsAReason(t *testing.T) {
	store, expired, unlisted, abandoned := openStore(t, t.TempDir(), Options{}), newTestRelease(1), newTestRelease(2), newTestRelease(3)
	commitRelease(t, store, expired)
	commitRelease(t, store, unlisted)
	storeRelease(t, store, abandoned).Close()
	requirePieceCount := func(expected int64) {
		t.Helper()
		require.NoError(t, store.Collect(t.Context()))
		require.Equal(t, expected, store.GetUsage().StoredBytes/testPieceSize)
	}
	requirePieceCount(3)
	entries := []retention.Entry{{ID: expired.getDigest(), Class: retention.ClassExpired}, {ManifestDigest: abandoned.getDigest(), Class: retention.ClassPinned}}
	store.SetPolicy(retention.Policy{Entries: entries})
	requirePieceCount(2)
	store.SetPolicy(retention.Policy{Entries: entries, CacheDeadline: time.Now().Add(time.Hour)})
	requirePieceCount(1) // The missing manifest may list the remaining piece.
	deleteCache(t, store)
	requirePieceCount(0)
}

func TestTemporaryReadErrorDeletesNothing(t *testing.T) {
	for name, readStore := range map[string]func(t *testing.T, store *Store, view *View) *Store{
		"read of a piece": func(t *testing.T, store *Store, view *View) *Store {
			t.Helper()
			_, err := view.ReadPiece(1, nil)
			require.ErrorIs(t, err, ErrPieceNotHeld)
			return store
		},
		"scrub": func(_ *testing.T, store *Store, _ *View) *Store {
			_ = store.verifyPack(store.listSyncedPacks()[0])
			return store
		},
		"start": func(t *testing.T, store *Store, _ *View) *Store {
			t.Helper()
			return openStore(t, store.directory, store.options)
		},
		"start without an index": func(t *testing.T, store *Store, _ *View) *Store {
			t.Helper()
			require.NoError(t, os.Remove(listFiles(t, store.directory, indexExtension)[0]))
			return openStore(t, store.directory, store.options)
		},
		"start with an invalid index": func(t *testing.T, store *Store, _ *View) *Store {
			t.Helper()
			require.NoError(t, os.Truncate(listFiles(t, store.directory, indexExtension)[0], 0))
			return openStore(t, store.directory, store.options)
		},
		"scrub before the manifest is loaded": func(t *testing.T, store *Store, _ *View) *Store {
			t.Helper()
			store = openStore(t, store.directory, store.options)
			_ = store.verifyPack(store.listSyncedPacks()[0])
			return store
		},
	} {
		t.Run(name, func(t *testing.T) {
			var readErr error
			store, release := openStore(t, t.TempDir(), Options{injectReadError: func() error { return readErr }}), newTestRelease(1, 2, 3)
			commitRelease(t, store, release)
			readErr = syscall.EIO
			store = readStore(t, store, store.FindRelease(release.getDigest()))
			store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: release.getDigest(), Class: retention.ClassRollback}}, CacheDeadline: time.Now().Add(time.Hour)})
			_ = errors.Join(store.CheckPacks(), store.Collect(t.Context()), store.reclaimSpace(t.Context()))

			readErr = nil
			require.NoError(t, errors.Join(store.CheckPacks(), store.checkManifests()))
			require.Equal(t, []manifest.Digest{release.getDigest()}, store.ListCompleteReleases())
			requireReadable(t, store.FindRelease(release.getDigest()), release)
		})
	}
}

func TestDamagedManifestIsRestoredFromMemoryAndNeverLoaded(t *testing.T) {
	store, release := openStore(t, t.TempDir(), Options{}), newTestRelease(1)
	commitRelease(t, store, release)
	require.NoError(t, os.Truncate(store.getManifestPath(release.getDigest()), 3))
	for range manifestCheckPeriod {
		require.NoError(t, store.checkManifests())
	}
	require.Equal(t, release.Marshal(), openStore(t, store.directory, Options{}).LoadManifest(release.getDigest()))
	require.NoError(t, os.Truncate(store.getManifestPath(release.getDigest()), 3))
	require.Nil(t, openStore(t, store.directory, Options{}).LoadManifest(release.getDigest()))
}

func TestCacheYieldsWhenAnotherProgramUsesTheReserve(t *testing.T) {
	o := newFullOrigin(t)
	storeRelease(t, o.Store, newSizedRelease(100, 5)).Close()
	o.SetPolicy(retention.Policy{Entries: o.entries, CacheDeadline: time.Now().Add(-time.Hour)})
	require.NoError(t, o.Collect(t.Context()))
	require.Equal(t, int64(35), o.GetUsage().StoredBytes/testPieceSize)

	require.NoError(t, os.WriteFile(o.directory+"/filler", make([]byte, 28*testPieceSize), 0o600))
	require.NoError(t, o.Collect(t.Context()))
	require.Equal(t, int64(30), o.GetUsage().StoredBytes/testPieceSize)
	o.requireComplete(o.active, o.newer, o.oldest)
}

func TestRefusalLeavesThePacksOfAnotherUploadOpen(t *testing.T) {
	o, fitting, oversized := newFullOrigin(t), newSizedRelease(30, 10), newSizedRelease(100, 70)
	require.NoError(t, fitting.writePieces(o.openUpload(fitting, 10), 1))
	o.addEntry(oversized, retention.ClassUpload)
	require.ErrorIs(t, o.OpenManifestView(oversized.getDigest(), oversized.Manifest, nil).Reserve(), syscall.ENOSPC)
	require.Len(t, o.idlePacks, 1)
}
