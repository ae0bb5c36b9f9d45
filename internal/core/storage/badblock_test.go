package storage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/durable"
	"rackswarm/test/knownissue"
)

// Btrfs reports a block with a wrong checksum as a bad sector.
func TestBadBlockThatAPieceCoversInPartIsRepaired(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	weights := generateBytes(1, 3*unalignedPieceSize+1000)
	for name, offset := range map[string]int{"last block": len(weights) - 64, "block of two pieces": unalignedPieceSize} {
		t.Run(name, func(t *testing.T) {
			imagePath := createImage(t, "btrfs")
			d := installRelease(t, openStore(t, mountImage(t, imagePath), Options{scanRetryTimeout: minRetryDelay}), cutUnaligned(content{"model.bin": weights}))
			corruptImage(t, imagePath, weights[offset:])
			waitUntilUnreadable(t, d.getPath("model.bin"))
			d.RequireRehash(time.Now())
			waitUntilTrue(t, func() bool {
				for piece := range d.GetHeldPieces().Complement().EachSet() {
					_ = d.attemptPiece(int(piece)) // It fails during the fault.
				}
				return d.IsSealed()
			})
			d.activate()
		})
	}
}

func waitUntilUnreadable(t *testing.T, path string) {
	t.Helper()
	waitUntilTrue(t, func() bool {
		evictFile(t, path)
		_, err := os.ReadFile(path)
		return errors.Is(err, syscall.EIO)
	})
}

func TestManifestWithABadBlockIsRewritten(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	imagePath, f := createImage(t, "btrfs"), newMixedFixture()
	store := openStore(t, mountFileSystem(t, "-o", "loop,max_inline=0", imagePath), Options{})
	installClosed(t, store, f)
	corruptImage(t, imagePath, f.manifest.Marshal())
	waitUntilUnreadable(t, store.getManifestPath(f.digest))
	installRelease(t, store, f)
	_, err := store.LoadManifest(f.digest)
	require.NoError(t, err)
}

func TestUnreadableFormatFileIsRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTemporaryStore(t)
		failFileReads(t, filepath.Join(store.directory, formatName))
		require.NoError(t, checkFormat(reopenStore(t, store).directory))
	})
}

func TestStateFileOnAFailingDeviceDoesNotCountAsDamaged(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	for _, mode := range []string{"rw", "ro"} { // A failed commit of the journal makes ext4 read-only.
		t.Run(mode, func(t *testing.T) {
			directory := mountFileSystem(t, "-o", "loop,noatime", createImage(t, "ext4", "-E", "lazy_itable_init=0"))
			path := filepath.Join(directory, formatName)
			require.NoError(t, durable.WriteFile(path, []byte(formatVersion), privateFileMode))
			runCommand(t, "mount", "-o", "remount,"+mode, directory)
			runCommand(t, "sync", "--file-system", path)
			defer failDeviceReads(t, directory)()
			waitUntilUnreadable(t, path)
			synctest.Test(t, func(t *testing.T) {
				_, err := durable.ReadReplaceableFile(path)
				require.ErrorIs(t, err, syscall.EIO)
			})
		})
	}
}

func TestStateFileWithABadSectorCountsAsDamagedOnAReadOnlyDisk(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	directory := mountImage(t, createImage(t, "ext4"))
	path := filepath.Join(directory, "peers")
	for _, name := range []string{"peers", "records"} {
		require.NoError(t, durable.WriteFile(filepath.Join(directory, name), []byte(name), privateFileMode))
	}
	failFileReads(t, path)
	runCommand(t, "mount", "-o", "remount,ro", directory)
	synctest.Test(t, func(t *testing.T) {
		content, err := durable.ReadReplaceableFile(path)
		require.NoError(t, err)
		require.Nil(t, content)
	})
}

func TestPieceThatStaysDamagedAfterItsRepairMovesToAnotherInode(t *testing.T) {
	var ignoredPath atomic.Pointer[string] // Its blocks accept writes, and keep their bytes.
	d := installRelease(t, openStore(t, t.TempDir(), Options{intercept: func(op operation, path string, execute func() error) error {
		if ignored := ignoredPath.Load(); op == operationWrite && ignored != nil && path == *ignored {
			return nil
		}
		return execute()
	}}), newModelFixture(1))
	path := d.getPath("a.bin")
	damagedInode := rotByte(t, d.store, path, 0).status.inode
	ignoredPath.Store(&path)
	d.RequireRehash(time.Now())
	d.activate()
	require.NotEqual(t, damagedInode, mustStatFile(t, path).inode)

	// A repair that succeeds needs no copy, however often the piece was damaged before.
	ignoredPath.Store(nil)
	repairedInode := rotByte(t, d.store, path, 0).status.inode
	d.RequireRehash(time.Now())
	d.activate()
	require.Equal(t, repairedInode, mustStatFile(t, path).inode)
}

func TestReadErrorThatOutlastsItsTimeoutCausesNoDownload(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	imagePath, weights := createImage(t, "btrfs"), generateBytes(1, 3*largePieceSize)
	d := installRelease(t, openStore(t, mountImage(t, imagePath), Options{scanRetryTimeout: minRetryDelay}), newLargeFixture(content{"model.bin": weights}))
	offset := bytes.Index(mapFile(t, imagePath), weights[:64])
	corruptImage(t, imagePath, weights)
	waitUntilUnreadable(t, d.getPath("model.bin"))
	d.RequireRehash(time.Now())
	isRequested := false
	for deadline := time.Now().Add(testTimeout); !isRequested && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		_, lost := d.TakeChanges()
		isRequested = len(lost) > 0
	}
	require.NoError(t, overwriteBytes(imagePath, int64(offset), weights[:1]))
	requireTree(t, d.directory, d.fixture)
	knownissue.ExpectFailure(t, "an intact piece is downloaded again if its reads fail for longer than the retry timeout", isRequested)
}
