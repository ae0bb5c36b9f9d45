package chunking

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDirectoryThatCannotBeSearchedIsNoCheckpoint(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0))
	defer func() { require.NoError(t, os.Chmod(directory, 0o700)) }()
	if os.Geteuid() == 0 { // Root ignores modes, unless the thread has another file system user.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		require.NoError(t, unix.Setfsuid(1))
		defer func() { require.NoError(t, unix.Setfsuid(0)) }()
	}
	isUncommitted, err := isUncommittedCheckpoint(directory)
	require.NoError(t, err)
	require.False(t, isUncommitted)
}
