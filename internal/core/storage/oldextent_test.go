package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCloneOfAnEarlierVersionsFilePinsNoSpaceOnBtrfs(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const fileSize = 32 * mebibyte
	store := openImageStore(t, "btrfs")
	old := installClosed(t, store, newWeightsFixture(generateBytes(1, fileSize)))
	// Earlier versions preallocated a file with one call.
	path := old.getPath("model.bin")
	require.NoError(t, os.Remove(path))
	store.volume.Sync()
	runCommand(t, "fallocate", "--length=32MiB", path)
	require.NoError(t, overwriteBytes(path, 0, old.fixture.content["model.bin"]))

	var shared [][]byte // an eighth of the file, spread over however many extents Btrfs has made
	for piece := 7; piece < len(old.fixture.pieces); piece += 8 {
		shared = append(shared, old.fixture.pieces[piece])
	}
	installRelease(t, store, newWeightsFixture(shared...))
	store.volume.Sync()
	initialBytes := getAvailableBytes(t, store.directory)
	require.NoError(t, collectAllBut(store))
	require.NoDirExists(t, old.directory)
	store.volume.Sync()
	freedBytes := getAvailableBytes(t, store.directory) - initialBytes
	require.GreaterOrEqual(t, freedBytes, int64(fileSize/2))
}

// exhaustMetadataSpace fills the Btrfs volume of store with data, and then with extended attributes.
func exhaustMetadataSpace(t *testing.T, store *Store) {
	t.Helper()
	filler, err := os.Create(filepath.Join(store.directory, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	for offset := int64(0); unix.Fallocate(int(filler.Fd()), 0, offset, mebibyte) == nil; {
		offset += mebibyte
	}
	attributeCount := 0
	for range 8 { // A commit returns a part of what was reserved.
		store.volume.Sync()
		for unix.Fsetxattr(int(filler.Fd()), fmt.Sprint("user.", attributeCount), make([]byte, 3000), 0) == nil {
			attributeCount++
		}
	}
}

func TestRollbackNeedsNoFreeMetadataSpaceOnBtrfs(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store := openImageStore(t, "btrfs")
	previous := installRelease(t, store, newModelFixture(1))
	installRelease(t, store, newModelFixture(2))
	statePath := filepath.Join(store.GetStateDirectory(), "record")
	require.NoError(t, os.WriteFile(statePath, nil, 0o600))
	exhaustMetadataSpace(t, store)
	previous.activate()

	store.releaseMetadataReserve() // in case the switch has not needed it
	store.createMetadataReserve()  // as the scrub does
	require.NoFileExists(t, filepath.Join(store.directory, metadataReserveName))
	store.metadataReserveRetry = reserveRetry{}
	store.createMetadataReserve()
	store.volume.Sync()
	require.NoError(t, os.Rename(statePath, statePath+".new"), "a new reserve has taken the freed space")

	require.NoError(t, os.Remove(filepath.Join(store.directory, "filler")))
	waitUntilTrue(t, func() bool {
		store.volume.Sync()
		store.createMetadataReserve()
		_, err := statFile(filepath.Join(store.directory, metadataReserveName))
		return err == nil
	})
}
