package storage

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mappedPathVariable makes the test program run runMappedWriter.
const mappedPathVariable = "STORAGE_TEST_MAPPED_PATH"

// runMappedWriter maps path, and inverts the byte at each offset that it reads from stdin.
// It prints a line when it is ready for the next.
func runMappedWriter(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, 2*testPieceSize, unix.PROT_WRITE, unix.MAP_SHARED)
	if _ = file.Close(); err != nil {
		return err
	}
	for offset := 0; ; data[offset] ^= 1 {
		fmt.Println()
		if _, err := fmt.Scanln(&offset); err != nil {
			return unix.Munmap(data)
		}
	}
}

// startMappedWriter returns once another process has a writable mapping of path, which
// lasts until the test ends.
func startMappedWriter(t *testing.T, path string) (flipMappedByte func(offset int)) {
	t.Helper()
	command := exec.CommandContext(context.Background(), "/proc/self/exe")
	command.Env = append(os.Environ(), mappedPathVariable+"="+path)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) })
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	return func(offset int) {
		_, err := fmt.Fprintln(input, offset)
		require.NoError(t, err)
		require.True(t, lines.Scan())
	}
}

// requireWatches skips the test if fanotify does not work in the temporary directory.
func requireWatches(t *testing.T) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	h, err := openHandle(path)
	require.NoError(t, err)
	defer h.release()
	w := newWatcher(isLocalFileSystem(path))
	defer w.close()
	waitForWatchGroup(w)
	if _, err := w.startWatch(h); err != nil {
		t.Skipf("files cannot be watched: %v", err)
	}
}
