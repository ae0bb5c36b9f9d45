package durable

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWriteFileWithReserveNeedsNoFreeInode(t *testing.T) {
	directory := t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "nr_inodes=8"); err != nil {
		t.Skipf("mounting a small file system needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, 0)) })
	path, reservePath := filepath.Join(directory, "state"), filepath.Join(directory, "reserve")
	require.NoError(t, WriteFileWithReserve(path, reservePath, []byte("first"), 0o640))
	var err error
	for index := 0; err == nil; index++ {
		err = os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), nil, 0o600)
	}
	require.True(t, IsOutOfSpace(WriteFile(path, nil, 0o640)))

	for _, expected := range []string{"a longer second", "third", "fourth"} {
		require.NoError(t, WriteFileWithReserve(path, reservePath, []byte(expected), 0o640))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func TestWriteFileWithReserveSucceedsRepeatedlyOnAFullBtrfs(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "volume")
	const script = `truncate -s 128M "$0.image" && mkfs.btrfs -q "$0.image" && mkdir "$0" && mount -o loop "$0.image" "$0"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, directory).CombinedOutput(); err != nil {
		t.Skipf("needs root, mkfs.btrfs and a loop device: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, 0)) })
	path, reservePath := filepath.Join(directory, "state"), filepath.Join(directory, "reserve")
	require.NoError(t, WriteFileWithReserve(path, reservePath, []byte("first"), 0o640))
	filler, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	defer filler.Close()

	for index := range byte(5) {
		expected := bytes.Repeat([]byte{index}, 3000)
		for err = nil; err == nil; {
			_, err = filler.Write(make([]byte, 4096))
		}
		require.NoError(t, WriteFileWithReserve(path, reservePath, expected, 0o640), "write %d", index)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
