package runner

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestNoFlippedBitChangesTheHistory(t *testing.T) {
	server := newTestServer(t, "")
	server.activateRelease("v1")
	path, activeDigest := server.getHistoryPath(), computeID("v1")
	expected, err := readHistory(path, activeDigest)
	require.NoError(t, err)
	encoded, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(path+".copy"))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for bit := range 8 * len(encoded) {
		damaged := slices.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := file.WriteAt(damaged, 0)
		require.NoError(t, err)
		if actual, err := readHistory(path, activeDigest); !errors.Is(err, errDamagedHistory) {
			require.NoError(t, err, string(damaged))
			require.Equal(t, expected, actual, string(damaged))
		}
	}
}

func TestOpenDiscardsAnUnreadableHistory(t *testing.T) {
	path := newTestServer(t, "").getHistoryPath()
	require.NoError(t, os.Symlink("/proc/self/mem", path)) // A read at offset 0 fails with EIO.
	synctest.Test(t, func(t *testing.T) {
		_, err := readHistory(path, computeID("v1"))
		require.ErrorIs(t, err, errDamagedHistory)
	})
}

func TestDamagedHistoryIsRestoredFromItsCopy(t *testing.T) {
	server := newTestServer(t, "")
	server.activateRelease("v1")
	expected := server.activateRelease("v2").State
	for _, suffix := range []string{"", ".copy", ""} {
		require.NoError(t, os.WriteFile(server.getHistoryPath()+suffix, []byte("{"), 0o600))
		require.Equal(t, expected, server.openActivator().GetMachine().State)
	}
}
