package storage

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/record"
)

func TestActivateMovesADirectoryAtTheSymlinkAside(t *testing.T) {
	store := openTemporaryStore(t)
	require.NoError(t, os.MkdirAll(filepath.Join(store.directory, currentName, "notes"), 0o700))
	d := installRelease(t, store, newMixedFixture())
	requireCurrent(t, store.directory, d.fixture)
	displaced, err := filepath.Glob(filepath.Join(store.directory, "current.displaced-*", "notes"))
	require.NoError(t, err)
	require.Len(t, displaced, 1)
}

func TestFileSystemMountedInAReleaseIsNeverEmptied(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, volume := openTemporaryStore(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(volume, "transcript"), nil, 0o600))
	t.Cleanup(func() {
		for mountPoint := range listMountPoints(store.directory) {
			require.NoError(t, unix.Unmount(mountPoint, 0))
		}
	})
	mountVolume := func(d *download) {
		require.NoError(t, os.Mkdir(d.getPath("the cache"), 0o700))
		require.NoError(t, unix.Mount(volume, d.getPath("the cache"), "", unix.MS_BIND, ""))
	}
	previous, collected := installClosed(t, store, newModelFixture(1)), installClosed(t, store, newModelFixture(2))
	mountVolume(previous)
	mountVolume(collected)

	installRelease(t, store, previous.fixture)
	requireCurrent(t, store.directory, previous.fixture)
	require.NoError(t, collectAllBut(store))
	require.NoDirExists(t, collected.directory)
	require.FileExists(t, filepath.Join(volume, "transcript"))
}

func TestInaccessibleDirectoriesBlockNoActivation(t *testing.T) {
	requireRoot(t)
	if !isChildProcess() {
		runChildTests(t, "^"+t.Name()+"$", nil, "TMPDIR=/tmp")
		return
	}
	require.NoError(t, syscall.Seteuid(nobodyID))
	t.Cleanup(func() { require.NoError(t, syscall.Seteuid(0)) })
	f := newFixture(content{"a/b/model.bin": generateBytes(1, testPieceSize), "config.json": []byte("{}")})
	for name, test := range map[string]struct {
		path   string
		owner  int
		mode   os.FileMode
		isHeld bool
	}{
		"own, mode 0":         {"a", nobodyID, 0, true},
		"of root, unreadable": {"a/b", 0, 0o711, true},
		"of root, private":    {"a", 0, 0o700, false},
		"of root, at the top": {".", 0, 0o700, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			t.Cleanup(func() { runAsRoot(t, func() { require.NoError(t, os.RemoveAll(store.releasesDirectory)) }) })
			path := installClosed(t, store, f).getPath(test.path)
			installRelease(t, store, newModelFixture(2))
			runAsRoot(t, func() {
				require.NoError(t, os.Chown(path, test.owner, -1))
				require.NoError(t, os.Chmod(path, test.mode))
			})
			d := openDownload(t, store, f)
			require.Equal(t, test.isHeld, d.GetHeldPieces().All())
			d.activate()
			requireCurrent(t, store.directory, f)
		})
	}

	store := openTemporaryStore(t)
	t.Cleanup(func() { runAsRoot(t, func() { require.NoError(t, os.RemoveAll(store.directory)) }) })
	d := installRelease(t, store, f)
	for _, channel := range []string{"first", "second"} {
		runAsRoot(t, func() { require.NoError(t, os.MkdirAll(getSymlinkPath(store.directory, channel), 0o755)) })
		_, err := store.Activate(channel, d.Release)
		require.NoError(t, err)
	}
	require.Len(t, store.ListActive(), 3)
}

func TestRepeatedRollbacksNeedNoInode(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	directory := mountImage(t, createImage(t, "ext4", "-N", "200"))
	var isFilling atomic.Bool
	// Another program takes each inode that a switch frees.
	store := openStore(t, filepath.Join(directory, "data"), Options{intercept: func(_ operation, _ string, execute func() error) error {
		for hasSpace := isFilling.Load(); hasSpace; {
			hasSpace = os.Symlink("filler", filepath.Join(directory, rand.Text())) == nil
		}
		return execute()
	}})
	releases := []*download{installRelease(t, store, newModelFixture(1)), installRelease(t, store, newModelFixture(2))}
	isFilling.Store(true)
	for round := range 4 {
		_, err := store.Activate(record.DefaultChannel, releases[round%2].Release)
		require.NoError(t, err)
		requireCurrent(t, store.directory, releases[round%2].fixture)
	}
}

func TestSymlinkToAnotherDirectoryWithTheReleasesNameIsRestored(t *testing.T) {
	store := openTemporaryStore(t)
	d, path := installRelease(t, store, newMixedFixture()), filepath.Join(store.directory, currentName)
	copyPath := filepath.Join(t.TempDir(), d.id.String())
	require.NoError(t, errors.Join(os.Mkdir(copyPath, 0o700), os.Remove(path), os.Symlink(copyPath, path)))
	store.restoreSymlinks()
	requireCurrent(t, store.directory, d.fixture)
}

func TestChannelsDirectoryMayLinkToAnotherDisk(t *testing.T) {
	store := openTemporaryStore(t)
	d, path, movedPath := installRelease(t, store, newMixedFixture()), filepath.Join(store.directory, channelsName), filepath.Join(t.TempDir(), "moved")
	_, err := store.Activate("speech", d.Release)
	require.NoError(t, errors.Join(err, os.Rename(path, movedPath), os.Symlink(movedPath, path)))
	store.restoreSymlinks()
	requireCurrent(t, filepath.Join(path, "speech"), d.fixture)
}
