package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/durable"
)

// ledgerDisk is the state directory of a node that restarts.
type ledgerDisk struct {
	t           *testing.T
	credentials *credentialstest.Fleet
	directory   string
}

func newLedgerDisk(t *testing.T) ledgerDisk {
	t.Helper()
	return ledgerDisk{t: t, credentials: credentialstest.NewFleet(t), directory: t.TempDir()}
}

// startProcess returns a node that no working group has confirmed yet.
func (d ledgerDisk) startProcess() *gossip {
	ledger, err := openLedger(d.directory, d.credentials.Node)
	require.NoError(d.t, err)
	confirmed := make(chan struct{})
	close(confirmed)
	peers := newPeerDirectory(topology.Member{Name: "a"}, func(*topology.Fleet) {})
	return newGossip(ledger, fakeSession{caughtUp: confirmed, recordConfirmed: confirmed, groupConfirmed: make(chan struct{})}, peers, slog.New(slog.DiscardHandler))
}

// confirmByGroup lets node, which must have a record, catch up with a working group.
func confirmByGroup(t *testing.T, node *gossip) {
	t.Helper()
	confirmed := make(chan struct{})
	close(confirmed)
	node.session = fakeSession{caughtUp: confirmed, recordConfirmed: confirmed, groupConfirmed: confirmed}
	node.catchUp(t.Context())
	require.False(t, node.hasStaleDisk())
}

// storeRecord returns the path of the record's file.
func (d ledgerDisk) storeRecord(node *gossip, sequence uint64) string {
	(&testNetwork{t: d.t, credentials: d.credentials, nodes: map[string]*gossip{"a": node}}).giveRecord("a", sequence)
	return d.listPaths(node.ledger.GetNewestPosition().String() + ".*.record")[0]
}

func (d ledgerDisk) listPaths(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(d.directory, ledgerDirectoryName, pattern))
	require.NoError(d.t, err)
	return paths
}

func TestDamagedNewestRecordIsRememberedUntilARecordIsConfirmed(t *testing.T) {
	for name, hasInodeFile := range map[string]bool{"current version": true, "earlier version": false} {
		t.Run(name, func(t *testing.T) {
			disk := newLedgerDisk(t)
			node := disk.startProcess()
			firstPath, damagedPath := disk.storeRecord(node, 1), disk.storeRecord(node, 3)
			if hasInodeFile {
				confirmByGroup(t, node)
			}
			require.NoError(t, os.Truncate(damagedPath, 10))
			require.NoError(t, os.Chtimes(firstPath, time.Time{}, time.Now().Add(-2*time.Hour)))
			require.NoError(t, os.Chtimes(damagedPath, time.Time{}, time.Now().Add(-time.Hour)))
			node = disk.startProcess()
			require.True(t, node.hasStaleDisk())

			disk.storeRecord(node, 2) // from a peer that lacks record 3
			node = disk.startProcess()
			require.True(t, node.hasStaleDisk())

			disk.storeRecord(node, 3)
			confirmByGroup(t, node)
			require.False(t, disk.startProcess().hasStaleDisk())
		})
	}
}

func TestChownIsNoRestoreAndHidesNone(t *testing.T) {
	disk := newLedgerDisk(t)
	node := disk.startProcess()
	disk.storeRecord(node, 1)
	confirmByGroup(t, node)
	backup := map[string][]byte{}
	for _, path := range disk.listPaths("*") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		backup[path] = content
	}
	disk.storeRecord(node, 2)
	changeOwner := func() {
		// Unlike chown, this separates the directory's two times even within one tick of the clock.
		require.NoError(t, os.Chtimes(disk.listPaths("")[0], time.Time{}, time.Now().Add(-time.Hour)))
		for _, path := range disk.listPaths("*") {
			require.NoError(t, os.Chown(path, os.Getuid(), os.Getgid()))
		}
	}
	changeOwner()
	require.False(t, durable.InodeFile(disk.listPaths("inode")[0]).DetectRestore())

	// The effect of rsync --archive --delete, which leaves equal files alone.
	for _, path := range disk.listPaths("*") {
		if _, isInBackup := backup[path]; !isInBackup {
			require.NoError(t, os.Remove(path))
		}
		delete(backup, path)
	}
	for path, content := range backup {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	changeOwner()
	require.True(t, disk.startProcess().hasStaleDisk())
	require.True(t, disk.startProcess().hasStaleDisk())
	confirmByGroup(t, disk.startProcess())
	changeOwner()
	require.False(t, disk.startProcess().hasStaleDisk())
}
