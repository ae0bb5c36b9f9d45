package storage

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestActivateExposesExactlyThePublishedFiles(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	directory := filepath.Join(t.TempDir(), "new", "data")
	store, f := openStore(t, directory, Options{}), newMixedFixture()
	d := openDownload(t, store, f)
	_, err := store.Activate(record.DefaultChannel, d.Release)
	require.ErrorIs(t, err, ErrNotSealed)
	require.NoFileExists(t, filepath.Join(directory, currentName))

	d.complete()
	require.NoError(t, os.MkdirAll(d.getPath("stray/directory"), 0o755))
	require.NoError(t, os.WriteFile(d.getPath("nested/stray.txt"), nil, 0o644))
	require.NoError(t, os.Chmod(d.getPath("nested"), 0o700))
	d.activate()

	require.NoDirExists(t, d.getPath("stray"))
	require.Equal(t, len(f.pieces), d.writtenCount)
	require.Equal(t, f.manifest.GetSizeBytes(), d.GetDurableBytes())
	require.Equal(t, fs.ModeDir|0o755, mustStatFile(t, directory).mode)
	require.Equal(t, fs.ModeDir|0o755, mustStatFile(t, store.releasesDirectory).mode)
	require.NoError(t, exec.CommandContext(t.Context(), d.getPath("run.sh")).Run())
	actual, isActive := store.GetActive(record.DefaultChannel)
	require.True(t, isActive)
	require.Equal(t, f.digest, actual)
}

func TestOpenRejectsLockedDirectory(t *testing.T) {
	store := openTemporaryStore(t)
	_, err := Open(store.directory, Options{})
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, store.Close())
	openStore(t, store.directory, Options{})
}

func TestOpenRejectsUnknownFormat(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, formatName), []byte("rackswarm data directory 2\n"), 0o644))
	_, err := Open(directory, Options{})
	require.ErrorContains(t, err, `unsupported format "rackswarm data directory 2"`)
}

func TestLoadManifestTreatsDamageAsAbsence(t *testing.T) {
	store, f := openTemporaryStore(t), newMixedFixture()
	require.NoError(t, store.saveManifest(store.newManifestLayout(f.digest, f.manifest)))
	flipByte(t, store.getManifestPath(f.digest), 3)
	_, err := store.LoadManifest(f.digest)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, store.saveManifest(store.newManifestLayout(f.digest, f.manifest)))
	actual, err := store.LoadManifest(f.digest)
	require.NoError(t, err)
	require.Equal(t, f.manifest.Marshal(), actual)
}

func TestReleaseRejectsInvalidCalls(t *testing.T) {
	store, f := openTemporaryStore(t), newMixedFixture()
	d := openDownload(t, store, f)
	_, err := store.OpenRelease(t.Context(), f.digest, f.manifest, nil)
	require.ErrorContains(t, err, "already open")
	_, err = d.ReadPiece(0, nil)
	require.ErrorIs(t, err, ErrPieceNotHeld)
	_, err = d.ReadPiece(len(f.pieces), nil)
	require.ErrorContains(t, err, "the release has")
	require.ErrorContains(t, d.WritePiece(manifest.VerifiedPiece{}), "not verified")

	require.NoError(t, d.Close())
	require.ErrorIs(t, d.attemptPiece(0), ErrClosed)
	require.ErrorIs(t, d.WaitSealed(t.Context()), ErrClosed)
	_, err = store.Activate(record.DefaultChannel, d.Release)
	require.ErrorIs(t, err, ErrClosed)
}

func TestResumeNeedsNoIndex(t *testing.T) {
	f := newFixture(content{"model.bin": generateBytes(1, 100*testPieceSize)})
	for name, damageIndex := range map[string]func(t *testing.T, path string){
		"intact": func(*testing.T, string) {},
		"deleted": func(t *testing.T, path string) {
			t.Helper()
			require.NoError(t, os.Remove(path))
		},
		"truncated": func(t *testing.T, path string) {
			t.Helper()
			truncateFile(t, path, 45)
		},
		"flipped": func(t *testing.T, path string) {
			t.Helper()
			flipByte(t, path, int64(indexHeaderSize)+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			first := openDownload(t, store, f)
			first.writePieces(10, 40)
			first.writePieces(99, 100)
			require.NoError(t, store.Close())
			damageIndex(t, store.getIndexPath(f.digest))

			second := openDownload(t, openStore(t, store.directory, Options{intercept: skipSyncs}), f)
			require.Equal(t, first.GetHeldPieces(), second.GetHeldPieces())
			second.activate()
			require.Equal(t, 69, second.writtenCount)
		})
	}
}

func TestCommitGroupsSyncsAndPrecedesDurableBytes(t *testing.T) {
	var syncCount atomic.Int64
	syncGate := make(chan struct{})
	f := newFixture(content{"model.bin": generateBytes(1, 100*testPieceSize)})
	store := openStore(t, t.TempDir(), Options{intercept: func(op operation, path string, execute func() error) error {
		if op == operationSync && filepath.Base(path) == "model.bin" {
			<-syncGate
			syncCount.Add(1)
		}
		return skipSyncs(op, path, execute)
	}})
	d := openDownload(t, store, f)
	d.writePieces(0, 100)
	piece, err := d.ReadPiece(99, nil)
	durableBytes, isSealed := d.GetDurableBytes(), d.IsSealed()
	close(syncGate)

	require.NoError(t, err)
	require.Equal(t, f.pieces[99], piece.GetBytes())
	require.Zero(t, durableBytes)
	require.False(t, isSealed)
	d.activate()
	require.LessOrEqual(t, syncCount.Load(), int64(3))
}

func TestConcurrentDuplicateWritesAreHarmless(t *testing.T) {
	f := newFixture(content{"a.bin": generateBytes(1, 2*watchedFileSize), "b.bin": generateBytes(2, 9*testPieceSize)})
	d := openDownload(t, openTemporaryStore(t), f)
	errs := make([]error, 4)
	var writers sync.WaitGroup
	for writer := range errs {
		writers.Go(func() {
			for index := 0; index < len(f.pieces) && errs[writer] == nil; index++ {
				piece, _ := f.manifest.VerifyPiece(index, f.pieces[index])
				if errs[writer] = d.WritePiece(piece); errs[writer] == nil {
					_, errs[writer] = d.ReadPiece(index, nil)
				}
			}
		})
	}
	writers.Wait()
	require.Equal(t, make([]error, 4), errs)
	d.activate()
	require.Zero(t, d.writtenCount)
	require.Equal(t, f.manifest.GetSizeBytes(), d.GetDurableBytes())
}

func TestManyFilesUseBoundedDescriptors(t *testing.T) {
	files := make(content)
	for index := range 5 * maxHandleLimit {
		files[fmt.Sprintf("directory-%d/%d", index%7, index)] = fmt.Append(nil, index)
	}
	countDescriptors := func() int {
		entries, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(entries)
	}
	store := openTemporaryStore(t)
	store.handles.commitLimit = maxHandleLimit / 4
	initialCount := countDescriptors()
	d := openDownload(t, store, newFixture(files))
	d.writePieces(0, len(files)-1)
	require.Less(t, countDescriptors(), initialCount+2*maxHandleLimit)
	d.activate()
	require.NoError(t, store.Close())
	require.Less(t, countDescriptors(), initialCount)
}

func TestVerifyActiveNamesEveryProblem(t *testing.T) {
	store, f := openTemporaryStore(t), newMixedFixture()
	_, err := VerifyActive(t.Context(), store.directory, record.DefaultChannel)
	require.ErrorIs(t, err, ErrNoActiveRelease)
	d := installRelease(t, store, f)
	result, err := VerifyActive(t.Context(), store.directory, record.DefaultChannel)
	require.NoError(t, err)
	require.Equal(t, &Verification{ID: f.digest, Digest: f.digest, Path: d.directory, FileCount: 6, SizeBytes: f.manifest.GetSizeBytes()}, result)

	flipByte(t, d.getPath("model.bin"), testPieceSize)
	truncateFile(t, d.getPath("zeros.bin"), 5)
	require.NoError(t, os.Remove(d.getPath("nested/empty")))
	require.NoError(t, os.Remove(d.getPath("logs/empty")))
	require.NoError(t, os.Chmod(d.getPath("run.sh"), 0o444))
	require.NoError(t, os.WriteFile(d.getPath("stray"), nil, 0o644))
	result, err = VerifyActive(t.Context(), store.directory, record.DefaultChannel)
	require.NoError(t, err)
	require.Equal(t, []Problem{
		{"logs/empty", "is a missing directory"},
		{"model.bin", "1 of 6 pieces do not match the manifest"},
		{"nested/empty", "is missing"},
		{"run.sh", "has mode -r--r--r--, expected -r-xr-xr-x"},
		{"stray", "is not in the manifest"},
		{"zeros.bin", "has 5 bytes, expected 12288"},
	}, result.Problems)
}
