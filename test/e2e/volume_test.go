package e2e

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// volumeSize is just above the least that mkfs.xfs accepts.
const volumeSize = 320 << 20

var volumeKinds = []string{"ext4", "xfs", "btrfs"}

// volume is a file system in an image file.
type volume struct {
	t                    *testing.T
	imagePath, directory string
	reservePercent       uint64 // the default of the node's role
}

// createVolume returns an empty file system of the given kind for directory, or skips the test.
func createVolume(t *testing.T, directory, kind string) volume {
	t.Helper()
	v := volume{t: t, imagePath: filepath.Join(t.TempDir(), "image"), directory: directory, reservePercent: 5}
	require.NoError(t, os.WriteFile(v.imagePath, nil, 0o600))
	require.NoError(t, os.Truncate(v.imagePath, volumeSize))
	args := []string{"-q", v.imagePath}
	if kind == "ext4" {
		args = append(args, "-b", "4096", "-m", "0")
	}
	if output, err := exec.CommandContext(t.Context(), "mkfs."+kind, args...).CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.%s: %v: %s", kind, err, output)
	}
	return v
}

// restartOnVolume gives node an empty file system of the given kind, or skips the test.
func restartOnVolume(t *testing.T, node *Node, kind string) volume {
	t.Helper()
	v := createVolume(t, node.DataDirectory, kind)
	if node.Args[0] == "origin" {
		v.reservePercent = 1
	}
	node.Stop()
	mountAt(t, v.directory, "-o", "loop", v.imagePath)
	node.Start()
	node.WaitForStderr("node started")
	return v
}

// limitSpace fills the volume until releases can use sizeBytes of it, beside the default reserve.
func (v volume) limitSpace(sizeBytes int64) {
	v.t.Helper()
	filler, err := os.Create(filepath.Join(v.directory, "filler"))
	require.NoError(v.t, err)
	defer filler.Close()
	var status unix.Statfs_t
	require.NoError(v.t, unix.Statfs(v.directory, &status))
	require.NoError(v.t, unix.Fallocate(int(filler.Fd()), 0, 0, int64(status.Bavail-status.Blocks*v.reservePercent/100)*status.Frsize-sizeBytes))
	require.NoError(v.t, unix.Syncfs(int(filler.Fd())))
}

// flipBit changes the stored copy of content below the file system, so that no timestamp shows it.
func (v volume) flipBit(content []byte) {
	v.t.Helper()
	image, err := os.OpenFile(v.imagePath, os.O_RDWR, 0)
	require.NoError(v.t, err)
	defer image.Close()
	const stride = 1 << 20
	block := make([]byte, stride+len(content))
	for start := int64(0); start < volumeSize; start += stride {
		count, err := image.ReadAt(block, start)
		require.True(v.t, err == nil || errors.Is(err, io.EOF), err)
		if offset := bytes.Index(block[:count], content); offset >= 0 {
			_, err = image.WriteAt([]byte{content[0] ^ 1}, start+int64(offset))
			require.NoError(v.t, err)
			return
		}
	}
	v.t.Fatal("the image does not contain content")
}

// freezeWrites blocks every write to the volume until thaw is called, or the test ends.
func (v volume) freezeWrites() (thaw func()) {
	v.t.Helper()
	if output, err := exec.CommandContext(v.t.Context(), "fsfreeze", "--freeze", v.directory).CombinedOutput(); err != nil {
		v.t.Skipf("needs fsfreeze: %v: %s", err, output)
	}
	thaw = func() { _ = exec.Command("fsfreeze", "--unfreeze", v.directory).Run() } // A second call fails.
	v.t.Cleanup(thaw)
	return thaw
}
