package durable

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountImage mounts an ext4 image whose journal commits only on a sync, or skips the test.
func mountImage(t *testing.T, imagePath string) string {
	t.Helper()
	directory := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "mount", "-o", "loop,commit=600,noauto_da_alloc", imagePath, directory).CombinedOutput(); err != nil {
		t.Skipf("mounting an image needs root: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

func TestWriteFileSurvivesPowerLoss(t *testing.T) {
	imagePath, crashedPath := filepath.Join(t.TempDir(), "image"), filepath.Join(t.TempDir(), "image")
	if output, err := exec.CommandContext(t.Context(), "mkfs.ext4", imagePath, "8M").CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.ext4: %v: %s", err, output)
	}
	require.NoError(t, WriteFile(filepath.Join(mountImage(t, imagePath), "state"), []byte("expected"), 0o600))

	// The image holds only what the file system has written to its device.
	image, err := os.ReadFile(imagePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(crashedPath, image, 0o600))
	actual, err := os.ReadFile(filepath.Join(mountImage(t, crashedPath), "state"))
	require.NoError(t, err)
	require.Equal(t, "expected", string(actual))
}
