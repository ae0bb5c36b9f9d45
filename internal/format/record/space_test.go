package record

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/support/durable"
)

// mountSmallDisk returns a directory on a file system of 1 MiB and 32 inodes, or skips the test.
func mountSmallDisk(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1m,nr_inodes=32"); err != nil {
		t.Skipf("mounting a small file system needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

// fillDisk writes files of fileSize bytes until no byte or no inode is left.
func fillDisk(t *testing.T, directory string, fileSize int) {
	t.Helper()
	for {
		file, err := os.CreateTemp(directory, "filler")
		if err == nil {
			_, err = file.Write(make([]byte, fileSize))
			require.NoError(t, file.Close())
		}
		if err != nil {
			require.True(t, durable.IsOutOfSpace(err), err)
			return
		}
	}
}

func TestLedgerStoresAnyNumberOfRecordsOnAFullDisk(t *testing.T) {
	for _, fileSize := range []int{0, 2 << 20} {
		t.Run(fmt.Sprint("fileSize=", fileSize), func(t *testing.T) {
			fleet, directory := credentialstest.NewFleet(t), mountSmallDisk(t)
			ledger := openLedger(t, directory, fleet.Node)
			for sequence := range uint64(10) {
				stored := signAt(t, fleet.Operator, sequence+1)
				requireAccept(t, ledger, stored, true)
				require.Equal(t, stored, openLedger(t, directory, fleet.Node).GetNewest())
				fillDisk(t, directory, fileSize)
			}
		})
	}
}

func TestNodeFollowsARecordThatItCannotStoreYet(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), mountSmallDisk(t)
	ledger, first := openLedger(t, directory, fleet.Node), signAt(t, fleet.Operator, 1)
	fillDisk(t, directory, 0)
	_, err := ledger.Accept(first.Envelope)
	require.ErrorIs(t, err, unix.ENOSPC, "a tracker must not pass on what it has not stored")

	ledger.AllowUnstored()
	requireAccept(t, ledger, first, true)
	require.Equal(t, first, ledger.GetNewest())
	require.Zero(t, ledger.GetStoredPosition())

	fillers, err := filepath.Glob(filepath.Join(directory, "filler*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(fillers[0]))
	ledger.RetryStore()
	require.NoError(t, ledger.GetStoreError())
	require.Equal(t, first, openLedger(t, directory, fleet.Node).GetNewest())
}
