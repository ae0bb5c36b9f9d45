package durable_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/durable"
)

func TestInodeFileDetectsCopiesAndRestoresInPlace(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	file := durable.InodeFile(filepath.Join(directory, "inode"))
	require.False(t, file.DetectRestore())
	require.NoError(t, file.Store())
	require.NoError(t, durable.WriteFile(filepath.Join(directory, "first"), nil, 0o600))
	require.False(t, file.DetectRestore())

	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	require.True(t, durable.InodeFile(filepath.Join(copyDirectory, "inode")).DetectRestore())

	require.NoError(t, os.Chtimes(directory, time.Time{}, time.Now().Add(-time.Hour)))
	require.NoError(t, os.Chown(string(file), os.Getuid(), os.Getgid()))
	require.True(t, file.DetectRestore())
	require.NoError(t, file.Invalidate())
	require.NoError(t, durable.WriteFile(filepath.Join(directory, "second"), nil, 0o600))
	require.True(t, file.DetectRestore())
	require.NoError(t, file.Store())
	require.False(t, file.DetectRestore())
}

func TestInodeFileDetectsARestoreThatDeletesNothing(t *testing.T) {
	file := durable.InodeFile(filepath.Join(t.TempDir(), "inode"))
	require.NoError(t, file.Store())
	file.RenewToken()
	backupTokens, err := filepath.Glob(string(file) + "-*")
	require.NoError(t, err)
	require.Len(t, backupTokens, 1)
	file.RenewToken()
	require.False(t, file.DetectRestore())

	require.NoError(t, os.Chtimes(filepath.Dir(string(file)), time.Time{}, time.Now().Add(-time.Hour)))
	require.False(t, file.DetectRestore())
	require.NoError(t, os.WriteFile(backupTokens[0], nil, 0o600))
	require.True(t, file.DetectRestore())
}
