package storage

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// reopenWithoutSharing returns a store without a threshold, whose active release is linked to the closed release previous.
func reopenWithoutSharing(t *testing.T, directory string) (previous, active *download) {
	t.Helper()
	previous, fix := stageSharedFix(t, directory, Options{intercept: refuseClones})
	fix.activate()
	fix.store.options.SharingThreshold = 0
	active = openDownload(t, reopenStore(t, fix.store), fix.fixture)
	active.complete()
	require.EqualValues(t, 2, mustStatFile(t, active.getPath("a.bin")).linkCount)
	return previous, active
}

func unshareAllFiles(t *testing.T, store *Store) {
	t.Helper()
	files, err := store.listFilesToUnshare()
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, store.unshareFile(t.Context(), file))
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	store.UnshareFiles(ctx)
	require.NoError(t, ctx.Err(), "a link remains")
}

func TestPolicyAloneAllowsNoHardLinks(t *testing.T) {
	base, fix := newSharingFixtures()
	store := openStore(t, t.TempDir(), Options{intercept: refuseClones})
	installRelease(t, store, base)
	allowHardLinks(store, fix.digest)
	require.EqualValues(t, 1, mustStatFile(t, installRelease(t, store, fix).getPath("a.bin")).linkCount)
}

func TestWriteToTheActiveFileSparesAnUnsharedRelease(t *testing.T) {
	for _, isPreviousOpen := range []bool{false, true} {
		previous, active := reopenWithoutSharing(t, t.TempDir())
		if isPreviousOpen {
			previous = openDownload(t, active.store, previous.fixture)
			previous.complete()
		}
		activeInode := mustStatFile(t, active.getPath("a.bin")).inode
		unshareAllFiles(t, active.store)
		require.Equal(t, activeInode, mustStatFile(t, active.getPath("a.bin")).inode, "the service may have the file open")
		require.True(t, active.checkSeals(0, len(active.files)), "the active release needs no reread")
		flipByte(t, active.getPath("a.bin"), 0)
		truncateFile(t, active.getPath("b.bin"), 0)
		requireTree(t, previous.directory, previous.fixture)
		if !isPreviousOpen {
			previous = openSelected(t, active.store, previous.fixture)
		}
		previous.writtenCount = 0
		previous.activate()
		require.Zero(t, previous.writtenCount)
	}
}

func TestDamagedLinkIsUnsharedOnlyAfterItsRepair(t *testing.T) {
	previous, active := reopenWithoutSharing(t, t.TempDir())
	rotByte(t, active.store, active.getPath("a.bin"), 0)
	files, err := active.store.listFilesToUnshare()
	require.NoError(t, err)
	require.True(t, isDataError(active.store.unshareFile(t.Context(), files[0])))
	active.complete()
	unshareAllFiles(t, active.store)
	requireTree(t, previous.directory, previous.fixture)
	requireTree(t, active.directory, active.fixture)
}

func TestReleaseThatWasActivatedDuringTheCopyKeepsItsInode(t *testing.T) {
	previous, active := reopenWithoutSharing(t, t.TempDir())
	files, err := active.store.listFilesToUnshare()
	require.NoError(t, err)
	previous = openSelected(t, active.store, previous.fixture)
	previous.complete()
	_, err = active.store.Activate(record.DefaultChannel, previous.Release)
	require.NoError(t, err)
	require.ErrorIs(t, active.store.unshareFile(t.Context(), files[0]), errFileChanged)
	unshareAllFiles(t, active.store)
	require.Equal(t, files[0].status.inode, mustStatFile(t, previous.getPath("a.bin")).inode)
}

func TestLinksRemainUntilTheirCopiesFit(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	directory := mountFileSystem(t, "-t", "tmpfs", "-o", "size=64m", "tmpfs")
	previous, active := reopenWithoutSharing(t, filepath.Join(directory, "data"))
	fillerPath := filepath.Join(directory, "filler")
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, active.store.volume.ReadStatus().GetAvailable().Bytes-largePieceSize), 0o600))
	files, err := active.store.listFilesToUnshare()
	require.NoError(t, err)
	require.ErrorIs(t, active.store.unshareFile(t.Context(), files[0]), syscall.ENOSPC)
	requireTree(t, previous.directory, previous.fixture)
	require.NoError(t, os.Remove(fillerPath))
	unshareAllFiles(t, active.store)
}
