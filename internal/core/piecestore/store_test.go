package piecestore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/manifest"
)

func TestSpaceFollowsNewPieces(t *testing.T) {
	directory := t.TempDir()
	store, first, fix := openStore(t, directory, Options{}), newTestRelease(1, 2, 3, 4, 5, 6), newTestRelease(1, 7, 8, 9, 5, 6)
	firstView := storeRelease(t, store, first)
	require.Equal(t, []int{1, 2, 3}, store.openTestView(fix.Manifest).ListMissingPieces(0))
	fixView := storeRelease(t, store, fix)
	require.EqualValues(t, 9*testPieceSize, store.GetUsage().StoredBytes)

	allocatedBytes := measureAllocatedBytes(t, directory)
	firstView.Close()
	deleteCache(t, store)
	require.EqualValues(t, 6*testPieceSize, store.GetUsage().StoredBytes)
	require.Less(t, measureAllocatedBytes(t, directory), allocatedBytes-2*testPieceSize)
	require.True(t, fixView.GetProgress().IsDurable())
	requireReadable(t, fixView, fix)

	reopened := openStore(t, directory, Options{})
	require.Equal(t, []int{1, 2, 3}, reopened.openTestView(first.Manifest).ListMissingPieces(0))
	deleteCache(t, reopened)
	require.EqualValues(t, 3*testPieceSize, reopened.GetUsage().StoredBytes)
	require.Len(t, listFiles(t, directory, packExtension), 1)
}

func TestDraftFindsPiecesAsHashesArrive(t *testing.T) {
	store, next := openStore(t, t.TempDir(), Options{}), newTestRelease(1, 9, 9, 2)
	storeRelease(t, store, newTestRelease(1, 2))
	draft := store.OpenView(manifest.Digest{1}, next.Manifest, nil)
	draft.LearnHashes(3)
	acquired, _ := draft.TakeChanges()
	require.Equal(t, []int{0}, acquired)
	require.ErrorContains(t, next.writePiece(draft, 3), "out of range")

	require.NoError(t, next.writePiece(draft, 1))
	draft.LearnHashes(4)
	acquired, _ = draft.TakeChanges()
	require.Equal(t, []int{2, 3}, acquired, "the written piece itself is not reported")
	require.Equal(t, Progress{TotalBytes: 4 * testPieceSize, KnownBytes: 4 * testPieceSize, HeldBytes: 4 * testPieceSize, DurableBytes: 2 * testPieceSize}, draft.GetProgress())
}

func TestConcurrentWritersStoreEachPieceOnce(t *testing.T) {
	store, release := openStore(t, t.TempDir(), Options{packSize: 3 * testPieceSize}), newTestRelease([]byte("abcdefghijklmnopqrstuvwxyz")...)
	view := store.openTestView(release.Manifest)
	var writers errgroup.Group
	for range 8 {
		writers.Go(func() (err error) {
			for index := range release.pieces {
				err = errors.Join(err, release.writePiece(view, index))
			}
			return errors.Join(err, store.Sync(), store.trimPacks(t.Context()))
		})
	}
	require.NoError(t, writers.Wait())
	require.True(t, view.GetProgress().IsDurable())
	require.Equal(t, release.GetSizeBytes(), store.GetUsage().StoredBytes)
	requireReadable(t, view, release)
}

// flipByte damages the second piece of a pack.
func flipByte(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[testPieceSize*3/2] ^= 1
	return os.WriteFile(path, content, fileMode)
}

func TestChangedPackLosesOnlyDamagedPieces(t *testing.T) {
	for name, testCase := range map[string]struct {
		damage   func(path string) error
		expected []int
	}{
		"flipped":   {flipByte, []int{1}},
		"truncated": {func(path string) error { return os.Truncate(path, testPieceSize*3/2) }, []int{1, 2}},
		"deleted":   {os.Remove, []int{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, release := t.TempDir(), newTestRelease(1, 2, 3)
			store := openStore(t, directory, Options{})
			view, path := storeRelease(t, store, release), listFiles(t, directory, packExtension)[0]
			require.NoError(t, testCase.damage(path))
			_ = os.Chtimes(path, time.Time{}, time.Now().Add(time.Second)) // The kernel's clock is coarse.

			require.NoError(t, store.CheckPacks())
			_, lost := view.TakeChanges()
			require.Equal(t, testCase.expected, lost)
			require.EqualValues(t, len(lost), store.GetUsage().DamagedPieceCount)
			requireReadable(t, storeRelease(t, store, release), release)
			require.Empty(t, openStore(t, directory, Options{}).openTestView(release.Manifest).ListMissingPieces(0))
		})
	}
}

// openWithBitRot returns a view whose second piece is damaged, in a pack with unchanged metadata.
func openWithBitRot(t *testing.T) (*Store, *View) {
	t.Helper()
	directory, release := t.TempDir(), newTestRelease(1, 2, 3)
	storeRelease(t, openStore(t, directory, Options{}), release)
	path := listFiles(t, directory, packExtension)[0]
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, flipByte(path))
	require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
	store := openStore(t, directory, Options{})
	view := store.openTestView(release.Manifest)
	require.Empty(t, view.ListMissingPieces(0), "an intact index spares hashing")
	return store, view
}

func TestReadWithdrawsRottenPiece(t *testing.T) {
	_, view := openWithBitRot(t)
	_, err := view.ReadPiece(1, nil)
	require.ErrorIs(t, err, ErrPieceNotHeld)
	require.Equal(t, []int{1}, view.ListMissingPieces(0))
}

func TestScrubWithdrawsRottenPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, view := openWithBitRot(t)
		ctx, cancel := context.WithTimeout(t.Context(), 3*maintenanceInterval)
		defer cancel()
		store.Run(ctx, 1<<20)
		require.Equal(t, []int{1}, view.ListMissingPieces(0))
	})
}

func TestLostIndexCostsNoPiece(t *testing.T) {
	directory, kept := t.TempDir(), newTestRelease(2, 4)
	store := openStore(t, directory, Options{})
	evicted := storeRelease(t, store, newTestRelease(1, 2, 3, 4))
	storeRelease(t, store, kept)
	evicted.Close()
	deleteCache(t, store)
	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 30) }} {
		require.NoError(t, damage(listFiles(t, directory, indexExtension)[0]))
		view := openStore(t, directory, Options{}).openTestView(kept.Manifest)
		require.True(t, view.GetProgress().IsDurable())
		requireReadable(t, view, kept)
	}
}

func newFailingSync(isFailing *atomic.Bool) Options {
	return Options{packSize: 2 * testPieceSize, syncFile: func(file *os.File) error {
		if isFailing.Load() && strings.HasSuffix(file.Name(), packExtension) {
			return syscall.EIO
		}
		return nil
	}}
}

func TestFailedSyncWithdrawsPieces(t *testing.T) {
	var isFailing atomic.Bool
	directory, release := t.TempDir(), newTestRelease(1)
	store := openStore(t, directory, newFailingSync(&isFailing))
	view := store.openTestView(release.Manifest)
	require.NoError(t, release.writePiece(view, 0))
	isFailing.Store(true)
	require.ErrorIs(t, store.Sync(), syscall.EIO)
	require.Equal(t, []int{0}, view.ListMissingPieces(0))
	require.Empty(t, listFiles(t, directory, packExtension), "its cached pages must not be trusted after a restart")
}

func TestOpenFileReadsAcrossPieces(t *testing.T) {
	release := newTestRelease(1, 2, 3)
	view := storeRelease(t, openStore(t, t.TempDir(), Options{}), release)
	require.NoError(t, iotest.TestReader(io.NewSectionReader(view.OpenFile(0), 0, release.GetSizeBytes()), bytes.Join(release.pieces, nil)))
}

func writeTree(t *testing.T, release testRelease) string {
	t.Helper()
	tree := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(tree, "weights"), bytes.Join(release.pieces, nil), 0o400))
	return tree
}

func TestImportTreesSkipsDamageAndKeepsLinkedFile(t *testing.T) {
	store, release := openStore(t, t.TempDir(), Options{packSize: 2 * testPieceSize}), newTestRelease(1, 2, 3, 4, 5)
	tree, linkPath := writeTree(t, newTestRelease(1, 2, 99, 4, 5)), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Link(filepath.Join(tree, "weights"), linkPath))
	require.NoError(t, store.ImportTrees(t.Context(), []Tree{{tree, release.Manifest}}))

	view := store.openTestView(release.Manifest)
	require.Equal(t, []int{2}, view.ListMissingPieces(0))
	requireReadable(t, view, release)
	require.Empty(t, listFiles(t, tree, ""))
	info, err := os.Stat(linkPath)
	require.NoError(t, err)
	require.Equal(t, release.GetSizeBytes(), info.Size())
}

func TestImportTreesFreesLinkedFilesAsItGoes(t *testing.T) {
	release := newTestRelease([]byte("abcdefghijkl")...)
	renamed := &manifest.Manifest{Files: slices.Clone(release.Files), Pieces: release.Pieces}
	renamed.Files[0].Path = "renamed"
	directory, first, second := t.TempDir(), writeTree(t, release), t.TempDir()
	require.NoError(t, os.Link(filepath.Join(first, "weights"), filepath.Join(second, "renamed")))
	var peakBytes atomic.Int64
	var store *Store
	store = openStore(t, directory, Options{packSize: 2 * testPieceSize, syncFile: func(*os.File) error {
		if info, err := os.Stat(filepath.Join(second, "renamed")); err == nil && store != nil {
			peakBytes.Store(max(peakBytes.Load(), info.Size()+store.GetUsage().StoredBytes))
		}
		return nil
	}})
	require.NoError(t, store.ImportTrees(t.Context(), []Tree{{first, release.Manifest}, {second, renamed}}))
	require.Equal(t, release.GetSizeBytes()+2*testPieceSize, peakBytes.Load())
	require.True(t, store.openTestView(renamed).GetProgress().IsDurable())
	require.Empty(t, slices.Concat(listFiles(t, first, ""), listFiles(t, second, "")))
}

func TestImportTreesKeepsFileAfterFailedSync(t *testing.T) {
	var isFailing atomic.Bool
	store, release := openStore(t, t.TempDir(), newFailingSync(&isFailing)), newTestRelease(1, 2, 3, 4, 5)
	tree := writeTree(t, release)
	isFailing.Store(true)
	require.Error(t, store.ImportTrees(t.Context(), []Tree{{tree, release.Manifest}}))
	isFailing.Store(false)
	require.NoError(t, store.ImportTrees(t.Context(), []Tree{{tree, release.Manifest}}))
	require.True(t, store.openTestView(release.Manifest).GetProgress().IsDurable())
}

func FuzzParsePack(f *testing.F) {
	record := slices.Concat(encodeRecordHeader(0, manifest.ComputeDigest([]byte("piece")), 5), []byte("piece"))
	version := fileVersion{Size: int64(len(record))}
	f.Add(record)
	f.Add(encodeIndex(version, findRecords(record)))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, found := range findRecords(content) {
			require.Equal(t, found.Hash, found.Hash.RehashPiece(content[found.Offset+int64(recordHeaderSize):found.getEnd()]))
		}
		if records, isValid := decodeIndex(content, version); isValid {
			require.Equal(t, content, encodeIndex(version, records))
		}
	})
}

func TestFoundReleaseIsNotPinnedAndReportsItsDeletion(t *testing.T) {
	store, release := openStore(t, t.TempDir(), Options{}), newTestRelease(1, 2)
	view := storeRelease(t, store, release)
	saveManifest(t, view, release)
	view.Close()
	found := store.FindRelease(release.getDigest())
	require.True(t, found.GetHeldPieces().All())
	changeCount := found.GetChangeCount()

	deleteCache(t, store)
	require.Nil(t, store.FindRelease(release.getDigest()))
	require.True(t, found.GetHeldPieces().None())
	require.Greater(t, found.GetChangeCount(), changeCount)
	_, err := found.ReadPiece(0, nil)
	require.Error(t, err)
}
