package chunking

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWriteThroughDirtyMappingIsDetected(t *testing.T) {
	for name, parent := range map[string]string{"temporary directory": t.TempDir(), "tmpfs": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			directory, err := os.MkdirTemp(parent, "") //nolint:usetesting // It needs a certain file system.
			if err != nil {
				t.Skip(err)
			}
			defer os.RemoveAll(directory)
			const size = 3 * blockSize
			writeFile(t, directory+"/model", strings.Repeat("x", size))
			file, err := os.OpenFile(directory+"/model", os.O_RDWR, 0)
			require.NoError(t, err)
			mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, err)
			defer func() { require.NoError(t, unix.Munmap(mapped)) }()
			require.NoError(t, file.Close())

			mapped[0], mapped[size-1] = 1, 1
			require.NoError(t, os.Chtimes(directory+"/model", time.Time{}, time.Unix(1, 0))) // for a coarse clock
			source := scanDirectory(t, directory, Options{})
			mapped[0], mapped[size-1] = 2, 2
			require.ErrorIs(t, source.CheckUnchanged(t.Context()), ErrSourceChanged)
		})
	}
}

func TestContentDecidesWhereOnlyTheInodeHasChanged(t *testing.T) {
	directory, modifiedAt := writeTree(t, map[string]string{"model": "content"}), time.Unix(1, 0)
	require.NoError(t, os.Chtimes(directory+"/model", time.Time{}, modifiedAt))
	source := scanDirectory(t, directory, Options{})
	for content, expectedErr := range map[string]error{"content": nil, "CONTENT": ErrSourceChanged} {
		replacement := writeTree(t, map[string]string{"model": content})
		require.NoError(t, os.Chtimes(replacement+"/model", time.Time{}, modifiedAt))
		require.NoError(t, os.Link(directory+"/model", replacement+"/previous")) // keeps its inode number in use
		require.NoError(t, os.Rename(replacement+"/model", directory+"/model"))
		require.ErrorIs(t, source.CheckUnchanged(t.Context()), expectedErr)
	}
}

func TestContentDecidesWhereALinkWasSwitchedAndSwitchedBack(t *testing.T) {
	for content, expectedErr := range map[string]error{"content": nil, "CONTENT": ErrSourceChanged} {
		directory := writeTree(t, map[string]string{"v1/model": "content", "v2/model": content})
		switchLink := func(target string) {
			require.NoError(t, os.RemoveAll(directory+"/latest"))
			require.NoError(t, os.Symlink(target, directory+"/latest"))
		}
		for _, name := range []string{"v1", "v2"} {
			require.NoError(t, os.Chtimes(directory+"/"+name+"/model", time.Time{}, time.Unix(1, 0)))
		}
		switchLink("v1")
		listing, err := ListDirectory(t.Context(), directory+"/latest", ListOptions{})
		require.NoError(t, err)
		switchLink("v2")
		source, err := scanListing(t.Context(), listing, Options{})
		require.NoError(t, err)
		switchLink("v1")
		require.ErrorIs(t, source.CheckUnchanged(t.Context()), expectedErr)
	}
}

// Two reproducible images have equal inode numbers and change times.
func TestInodesOfTwoDevicesDiffer(t *testing.T) {
	info, err := os.Stat(t.TempDir())
	require.NoError(t, err)
	first := getInodeVersion(info, storageDisk)
	info.Sys().(*syscall.Stat_t).Dev++
	require.NotEqual(t, first, getInodeVersion(info, storageDisk))
}

// seekCountingTree counts the handles of a fileTree, and the reads that do not continue the last one.
type seekCountingTree struct {
	fileTree

	openCount, seekCount atomic.Int64
}

func (c *seekCountingTree) openFile(ctx context.Context, file *sourceFile) (fileHandle, error) {
	c.openCount.Add(1)
	handle, err := c.fileTree.openFile(ctx, file)
	return &seekCountingHandle{fileHandle: handle, tree: c}, err
}

type seekCountingHandle struct {
	fileHandle

	tree   *seekCountingTree
	offset int64
}

func (h *seekCountingHandle) ReadAt(data []byte, offset int64) (int, error) {
	if offset != h.offset {
		h.tree.seekCount.Add(1)
	}
	h.offset = offset + int64(len(data))
	return h.fileHandle.ReadAt(data, offset)
}

func TestMountIsReadInOrderThroughOneHandle(t *testing.T) {
	directory := writeTree(t, map[string]string{"a": strings.Repeat("abc", 5*blockSize), "b": strings.Repeat("defgh", blockSize), "c": "small"})
	expected := scanDirectory(t, directory, Options{ListOptions: ListOptions{CheckRead: readMargins}})
	tree := &seekCountingTree{fileTree: expected.Listing.tree}
	expected.Listing.tree = tree
	for index := range expected.Listing.files {
		expected.Listing.files[index].storage = storageMount
	}
	reader := expected.NewReader()
	require.NoError(t, reader.Run(t.Context()))
	require.Equal(t, expected.hashes, reader.hashes)
	require.EqualValues(t, 3, tree.openCount.Load())
	require.Zero(t, tree.seekCount.Load())
}

func TestOnlyARecentTimeInWholeSecondsNeedsASecondRead(t *testing.T) {
	directory := writeTree(t, map[string]string{"model": "content"})
	synctest.Test(t, func(t *testing.T) {
		for age, expected := range map[time.Duration]bool{time.Second: true, time.Millisecond: false, time.Minute: false} {
			require.NoError(t, os.Chtimes(directory+"/model", time.Time{}, time.Now().Add(-age)))
			listing, _ := listPaths(t, directory, ListOptions{})
			require.Equal(t, expected, listing.files[0].isTimeAmbiguous, age)
		}
	})
}
