package testbed

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFaultyDiskFailsWritesToOpenFilesAndRecovers(t *testing.T) {
	if _, err := os.Stat("/dev/fuse"); err != nil || os.Geteuid() != 0 {
		t.Skip("mounting a faulty disk needs root and /dev/fuse")
	}
	backingDirectory, mountPoint := t.TempDir(), t.TempDir()
	disk, err := mountFaultyDisk(backingDirectory, mountPoint)
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.unmount()) }()
	file, err := os.Create(filepath.Join(mountPoint, "file"))
	require.NoError(t, err)
	defer file.Close()

	for fault, expected := range map[DiskFault]error{DiskFull: syscall.ENOSPC, DiskReadOnly: syscall.EROFS} {
		disk.SetFault(fault)
		_, err := file.WriteString("lost")
		require.ErrorIs(t, err, expected)
		require.ErrorIs(t, os.Mkdir(filepath.Join(mountPoint, "directory"), 0o750), expected)
	}
	disk.SetFault(DiskHealthy)
	_, err = file.WriteString("kept")
	require.NoError(t, err)
	stored, err := os.ReadFile(filepath.Join(backingDirectory, "file"))
	require.NoError(t, err)
	require.Equal(t, "kept", string(stored))
}
