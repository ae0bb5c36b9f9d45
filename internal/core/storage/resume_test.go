package storage

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// failFileReads makes reads of path fail with EIO, as those of an unmapped address do, until restore is called.
func failFileReads(t *testing.T, path string) (restore func()) {
	t.Helper()
	require.NoError(t, errors.Join(os.Rename(path, path+".intact"), os.Symlink("/proc/self/mem", path)))
	return func() { require.NoError(t, os.Rename(path+".intact", path)) }
}

// failDeviceReads makes uncached reads of the loop device at mountPoint fail with EIO until restore is called.
func failDeviceReads(t *testing.T, mountPoint string) (restore func()) {
	t.Helper()
	path, err := exec.CommandContext(t.Context(), "findmnt", "--noheadings", "--output=SOURCE", mountPoint).Output()
	require.NoError(t, err)
	setSizeLimit := func(sizeBytes uint64) {
		device, err := os.Open(strings.TrimSpace(string(path)))
		require.NoError(t, err)
		defer device.Close()
		status, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
		require.NoError(t, err)
		status.Sizelimit = sizeBytes
		require.NoError(t, unix.IoctlLoopSetStatus64(int(device.Fd()), status))
	}
	setSizeLimit(4096)
	return func() { setSizeLimit(0) }
}

func TestDraftResumesAfterATemporaryReadErrorOfItsHashes(t *testing.T) {
	store, final := openTemporaryStore(t), newModelFixture(1)
	draft := openDraftDownload(t, store, final, 1)
	draft.streamPieces(60)
	store = reopenStore(t, store)
	restore := failFileReads(t, store.getHashesPath(draft.id))
	_, err := store.OpenDraft(t.Context(), draft.draft, nil)
	require.ErrorIs(t, err, syscall.EIO)
	restore()
	draft = openDraftDownload(t, store, final, 1)
	draft.streamPieces(100)
	require.Equal(t, 40, draft.writtenCount)
}

func TestReleaseResumesAfterATemporaryReadErrorOfItsFiles(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store := openStore(t, mountFileSystem(t, "-o", "loop,noatime", createImage(t, "ext4", "-E", "lazy_itable_init=0")), Options{})
	d := leaveGarbage(t, store, newModelFixture(1), 60)
	require.NoError(t, os.Remove(store.getIndexPath(d.id)))
	store = reopenStore(t, store)
	store.volume.Sync()
	restore := failDeviceReads(t, store.directory)
	_, err := store.OpenRelease(t.Context(), d.id, d.fixture.manifest, nil)
	restore()
	require.ErrorIs(t, err, errScanFailed)
	require.Equal(t, 40, installRelease(t, store, d.fixture).writtenCount)
}

func TestReleaseReusesASourceAfterATemporaryReadError(t *testing.T) {
	store := openTemporaryStore(t)
	source := installClosed(t, store, newModelFixture(1))
	renamed := newFixture(content{"renamed.bin": source.fixture.content["a.bin"]})
	restore := failFileReads(t, store.getManifestPath(source.id))
	_, err := store.OpenRelease(t.Context(), renamed.digest, renamed.manifest, nil)
	require.ErrorIs(t, err, ErrDiskFailed)
	restore()
	require.Zero(t, installRelease(t, store, renamed).writtenCount)
}

func TestPermanentReadErrorDelaysAnOpenOnlyUntilTheTimeout(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		store, next := openStore(t, directory, Options{intercept: skipSyncs}), newModelFixture(2)
		failFileReads(t, store.getManifestPath(installClosed(t, store, newModelFixture(1)).id))
		_, err := store.OpenRelease(t.Context(), next.digest, next.manifest, nil)
		require.ErrorIs(t, err, ErrDiskFailed)
		time.Sleep(scanRetryTimeout)
		installRelease(t, store, next)
		installRelease(t, store, newModelFixture(3))
	})
}

func TestLostIndexOfAClosedReleaseIsHashedOnce(t *testing.T) {
	store := openTemporaryStore(t)
	previous := installClosed(t, store, newModelFixture(1))
	require.NoError(t, os.Remove(store.getIndexPath(previous.id)))
	store = reopenStore(t, store)
	installRelease(t, store, newFixture(content{"small": {1}}))
	store = reopenStore(t, store)
	readBytes, _ := measureIO(t, func() { installRelease(t, store, newFixture(content{"small": {2}})) })
	require.Less(t, readBytes, modelSize/2)
}
