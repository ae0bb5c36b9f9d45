package chunking

import (
	"os"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// denySearch makes directory unsearchable for the test's goroutine.
func denySearch(t *testing.T, directory string) {
	t.Helper()
	require.NoError(t, os.Chmod(directory, 0))
	t.Cleanup(func() { require.NoError(t, os.Chmod(directory, 0o700)) })
	if os.Geteuid() == 0 { // Root ignores modes, unless the thread has another file system user.
		runtime.LockOSThread()
		t.Cleanup(runtime.UnlockOSThread)
		require.NoError(t, unix.Setfsuid(1))
		t.Cleanup(func() { require.NoError(t, unix.Setfsuid(0)) })
	}
}

func TestCheckpointBelowADirectoryThatCannotBeSearchedIsFound(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"run/1/params/d/chunk": {}, "run/1/" + orbaxMetadataName: {Data: []byte(`{"commit_timestamp_nsecs": null}`)}, "run/2/chunk": {},
	}))
	t.Chdir(directory + "/run/1/params")
	denySearch(t, directory)
	for source, expectedError := range map[string]error{".": ErrIncomplete, "d": ErrIncomplete, "../../2": nil} {
		walk := directoryTree(source).startWalk(&Listing{}, func() {})
		require.ErrorIs(t, walk.checkEnclosingCheckpoints(walk.resolvedRoot), expectedError, source)
	}
}

func TestDirectoryThatCannotBeSearchedIsNoCheckpoint(t *testing.T) {
	directory := t.TempDir()
	denySearch(t, directory)
	isUncommitted, err := isUncommittedCheckpoint(directory)
	require.NoError(t, err)
	require.False(t, isUncommitted)
}
