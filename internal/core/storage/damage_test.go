package storage

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/record"
)

// damageCase changes a file within its first two pieces.
type damageCase struct {
	apply func(t *testing.T, path string)
	// isTotal is set if pieces other than one of the first two are lost as well.
	isTotal bool
}

var damageCases = map[string]damageCase{
	"flipped byte": {apply: func(t *testing.T, path string) {
		t.Helper()
		flipByte(t, path, testPieceSize+1)
	}},
	"store through a mapping": {apply: func(t *testing.T, path string) {
		t.Helper()
		modifyFile(t, path, func() { startMappedWriter(t, path)(testPieceSize) })
	}},
	"write by another process": {apply: func(t *testing.T, path string) {
		t.Helper()
		require.NoError(t, os.Chmod(path, mustStatFile(t, path).mode|0o200))
		output, err := exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "of="+path, "conv=notrunc", "count=1", "seek=1",
			"bs="+strconv.Itoa(testPieceSize)).CombinedOutput()
		require.NoError(t, err, string(output))
	}},
	"replaced by a changed copy": {apply: func(t *testing.T, path string) {
		t.Helper()
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[testPieceSize] ^= 1
		require.NoError(t, os.WriteFile(path+".copy", data, 0o644))
		require.NoError(t, os.Rename(path+".copy", path))
	}, isTotal: true},
	"truncated": {apply: func(t *testing.T, path string) {
		t.Helper()
		require.NoError(t, os.Chmod(path, mustStatFile(t, path).mode|0o200))
		truncateFile(t, path, testPieceSize+1)
	}, isTotal: true},
	"truncated and extended": {apply: func(t *testing.T, path string) {
		t.Helper()
		size := mustStatFile(t, path).size
		truncateFile(t, path, testPieceSize)
		truncateFile(t, path, size)
	}, isTotal: true},
	"deleted": {apply: func(t *testing.T, path string) {
		t.Helper()
		require.NoError(t, os.Remove(path))
	}, isTotal: true},
	"directory replaced by a file": {apply: func(t *testing.T, path string) {
		t.Helper()
		require.NoError(t, os.Rename(filepath.Dir(path), filepath.Join(t.TempDir(), "moved")))
		require.NoError(t, os.WriteFile(filepath.Dir(path), nil, 0o644))
	}, isTotal: true},
	"replaced by a symlink": {apply: func(t *testing.T, path string) {
		t.Helper()
		target := filepath.Join(t.TempDir(), "target")
		require.NoError(t, os.WriteFile(target, []byte("unrelated"), 0o644))
		require.NoError(t, errors.Join(os.Remove(path), os.Symlink(target, path)))
		t.Cleanup(func() { require.Equal(t, int64(len("unrelated")), mustStatFile(t, target).size) })
	}, isTotal: true},
	"replaced by a FIFO": {apply: func(t *testing.T, path string) {
		t.Helper()
		require.NoError(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o644)))
	}, isTotal: true},
}

const watchedPath = "weights/model.bin"

func newWatchedFixture() *fixture {
	return newFixture(content{watchedPath: generateBytes(1, watchedFileSize)})
}

func TestDamageDuringDownloadIsNeverActivated(t *testing.T) {
	f := newWatchedFixture()
	for name, damage := range damageCases {
		for mode, isWatchDisabled := range map[string]bool{"watched": false, "unwatched": true} {
			t.Run(name+"/"+mode, func(t *testing.T) {
				d := openDownload(t, openStore(t, t.TempDir(), Options{intercept: skipSyncs, isWatchDisabled: isWatchDisabled}), f)
				d.writePieces(0, 10)
				d.commitNow()
				damage.apply(t, d.getPath(watchedPath))
				d.activate()
				require.Positive(t, d.GetDamagedPieceCount())
				if !damage.isTotal {
					require.Equal(t, len(f.pieces)+1, d.writtenCount)
				}
			})
		}
	}
}

// A mapping that precedes the watch raises no event, neither for its open nor for its stores.
func TestStoreThroughEarlierMappingIsNeverActivated(t *testing.T) {
	f := newWatchedFixture()
	d := openDownload(t, openTemporaryStore(t), f)
	waitUntilTrue(t, func() bool { return getStoredSize(d.getPath(watchedPath)) == watchedFileSize })
	flipMappedByte := startMappedWriter(t, d.getPath(watchedPath))

	d.writePieces(0, 10)
	flipMappedByte(0)
	d.activate()
	require.Equal(t, len(f.pieces)+1, d.writtenCount)
}

func TestDamageAfterSealingIsNeverActivated(t *testing.T) {
	f := newWatchedFixture()
	for name, damage := range damageCases {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			d := openDownload(t, store, f)
			d.complete()
			damage.apply(t, d.getPath(watchedPath))
			_, err := store.Activate(record.DefaultChannel, d.Release)
			require.ErrorIs(t, err, ErrNotSealed)
			d.activate()
		})
	}
}

func TestDamageWhileStoppedIsNeverActivated(t *testing.T) {
	f := newWatchedFixture()
	for name, damage := range damageCases {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			d := openDownload(t, store, f)
			d.writePieces(0, 10)
			require.NoError(t, store.Close())
			damage.apply(t, d.getPath(watchedPath))
			installRelease(t, openStore(t, store.directory, Options{intercept: skipSyncs}), f)
		})
	}
}

func TestDamagedActiveReleaseIsNeverServedAndIsRepaired(t *testing.T) {
	f := newWatchedFixture()
	for name, damage := range damageCases {
		t.Run(name, func(t *testing.T) {
			d := installRelease(t, openTemporaryStore(t), f)
			damage.apply(t, d.getPath(watchedPath))
			_, err := d.ReadPiece(1, nil)
			require.ErrorIs(t, err, ErrPieceNotHeld)
			d.waitForLoss(1)
			require.False(t, d.GetHeldPieces().Test(1))
			require.Less(t, d.GetDurableBytes(), f.manifest.GetSizeBytes())

			d.complete()
			requireCurrent(t, d.store.directory, f)
			require.Equal(t, f.manifest.GetSizeBytes(), d.GetDurableBytes())
			if !damage.isTotal {
				require.Equal(t, len(f.pieces)+1, d.writtenCount)
			}
		})
	}
}

func TestRepairsThatNeedNoDownload(t *testing.T) {
	f := newMixedFixture()
	d := installRelease(t, openTemporaryStore(t), f)
	flipByte(t, d.getPath("zeros.bin"), 1)
	truncateFile(t, d.getPath("model.bin"), 1<<20)
	require.NoError(t, os.Remove(d.getPath("nested/empty")))
	require.NoError(t, os.Remove(d.getPath("nested/duplicate é.json")))
	require.NoError(t, os.Chmod(d.getPath("run.sh"), 0o666))
	d.complete()
	requireCurrent(t, d.store.directory, f)
	require.Equal(t, len(f.pieces), d.writtenCount)
}

// A page that is dirty already takes further stores without a change of any timestamp.
func TestStoreThroughLastingMappingIsNeverActivated(t *testing.T) {
	f, store := newWatchedFixture(), openTemporaryStore(t)
	if store.volume.ReadStatus().Type == unix.TMPFS_MAGIC {
		t.Skip("needs a temporary directory on a disk")
	}
	d := openDownload(t, store, f)
	d.writePieces(0, 10)
	flipMappedByte := startMappedWriter(t, d.getPath(watchedPath))
	flipMappedByte(0)
	flipMappedByte(0)
	d.complete()
	flipMappedByte(0)
	d.activate()
	require.Equal(t, len(f.pieces)+1, d.writtenCount)
}

func TestSealingReadsNothingBackFromAWatchedFile(t *testing.T) {
	requireWatches(t)
	files := content{"a.bin": generateBytes(1, watchedFileSize)}
	for index := range 2 * maxHandleLimit {
		files["b/"+strconv.Itoa(index)] = []byte(strconv.Itoa(index))
	}
	f, store := newFixture(files), openTemporaryStore(t)
	lastPiece := watchedFileSize/testPieceSize - 1
	first := openDownload(t, store, f)
	first.writePieces(0, 10)
	require.NoError(t, first.Close())

	d := openDownload(t, store, f)
	d.writePieces(10, lastPiece)
	d.writePieces(lastPiece+1, len(f.pieces))
	waitUntilTrue(t, func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.sealedCount == len(files)-1 && !slices.ContainsFunc(listRange(0, lastPiece), func(index int) bool { return d.checkedAt.Get(index) == 0 })
	})
	d.activate()
}

func TestScrubFindsChangedFiles(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f, store := newMixedFixture(), openStore(t, directory, Options{intercept: skipSyncs})
		active := installRelease(t, store, f)
		unfinished := openDownload(t, store, newFixture(content{"next.bin": generateBytes(9, 2*testPieceSize)}))
		unfinished.writePieces(0, 1)
		flipByte(t, active.getPath("model.bin"), 2*testPieceSize)
		require.NoError(t, os.Remove(unfinished.getPath("next.bin")))

		ctx, cancel := context.WithCancel(t.Context())
		var scrubber sync.WaitGroup
		scrubber.Go(func() { _ = store.Scrub(ctx, 0) })
		active.waitForLoss(2)
		unfinished.waitForLoss(0)
		cancel()
		scrubber.Wait()
	})
}

func TestScrubRestoresTheSymlinkOnlyForAnIntactRelease(t *testing.T) {
	f, store := newMixedFixture(), openTemporaryStore(t)
	previous := installRelease(t, store, newWatchedFixture())
	active := installRelease(t, store, f)
	linkPath := getSymlinkPath(store.directory, record.DefaultChannel)

	require.NoError(t, errors.Join(os.Remove(linkPath), os.Symlink(previous.directory, linkPath)))
	store.restoreSymlinks()
	requireCurrent(t, store.directory, f)

	require.NoError(t, errors.Join(os.Remove(linkPath), os.Remove(active.getPath("model.bin"))))
	store.restoreSymlinks()
	require.NoFileExists(t, linkPath)
	active.complete()
	store.restoreSymlinks()
	requireCurrent(t, store.directory, f)
}

func TestScrubFindsBitRotWithinItsBudget(t *testing.T) {
	f := newFixture(content{"model.bin": generateBytes(1, 10*testPieceSize)})
	d := installRelease(t, openTemporaryStore(t), f)
	var cursor scrubCursor
	require.Zero(t, d.scrubContent(t.Context(), &cursor, math.MaxInt64, time.Hour), "the seal is recent")

	rotByte(t, d.store, d.getPath("model.bin"), 7*testPieceSize)

	require.Equal(t, int64(5*testPieceSize), d.scrubContent(t.Context(), &cursor, 5*testPieceSize, 0))
	require.True(t, d.IsSealed())
	d.scrubContent(t.Context(), &cursor, 5*testPieceSize, 0)
	d.waitForLoss(7)
	d.complete()
	requireCurrent(t, d.store.directory, f)
}

func TestRepairReplacesARunningExecutable(t *testing.T) {
	program, err := os.ReadFile("/bin/cat")
	require.NoError(t, err)
	f := newFixture(content{"cat.sh": append(program, bytes.Repeat([]byte{1}, 100)...)})
	d := installRelease(t, openTemporaryStore(t), f)
	flipByte(t, d.getPath("cat.sh"), int64(len(program))+50)
	command := exec.CommandContext(t.Context(), d.getPath("cat.sh"))
	command.Args = []string{"cat"}
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())

	d.complete()
	requireCurrent(t, d.store.directory, f)
	require.NoError(t, errors.Join(input.Close(), command.Wait()))
}

func TestPiecesReturnAfterATemporaryReadError(t *testing.T) {
	f := newWatchedFixture()
	d := installRelease(t, openTemporaryStore(t), f)
	// A cyclic symlink makes every access fail with an error that, like EIO, does not show that the bytes are gone.
	movedPath := filepath.Join(d.store.directory, "moved")
	require.NoError(t, errors.Join(os.Rename(d.directory, movedPath), os.Symlink(d.directory, d.directory)))
	_, err := d.ReadPiece(3, nil)
	require.ErrorIs(t, err, ErrPieceNotHeld)
	d.recheckUnreadableExtents(t.Context())
	require.True(t, d.GetHeldPieces().None())

	require.NoError(t, errors.Join(os.Remove(d.directory), os.Rename(movedPath, d.directory)))
	d.recheckUnreadableExtents(t.Context())
	acquired, _ := d.TakeChanges()
	require.Len(t, acquired, len(f.pieces))
	d.activate()
	require.Equal(t, len(f.pieces), d.writtenCount)
}
