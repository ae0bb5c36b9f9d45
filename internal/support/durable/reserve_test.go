package durable

import (
	"fmt"
	"os"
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
