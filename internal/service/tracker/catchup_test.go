package tracker

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/trackerpb"
)

func TestNewFleetCatchesUpAfterMinimumTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first := newFakeNode("first", "192.0.2.1:1")
		f.connect(first)
		f.advance(minCatchUpTime - reconcileInterval)
		require.Error(t, f.CheckReadiness())
		require.False(t, first.settings.GetIsCaughtUp())
		f.advance(reconcileInterval)
		require.NoError(t, f.CheckReadiness())
		require.True(t, first.settings.GetIsCaughtUp())
	})
}

func TestEmptyTrackerRecoversFromOneUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(100)
		f.publish("v1")
		f.advance(time.Second)
		newest := f.publish("v2")
		f.advance(time.Second)

		f.restart(t.TempDir())
		f.connect(nodes[1:]...)
		f.advance(minCatchUpTime)
		require.NoError(t, f.CheckReadiness())
		fleet := f.getStatus()
		require.Equal(t, newest.State.Position, fleet.RecordPosition)
		require.Len(t, f.ledger.ListEntries(), 2)
		require.Len(t, fleet.Servers, 100)
		require.Equal(t, fleetstatus.StateUnreachable, fleet.Servers[0].State)
		require.Equal(t, 1, sumOver(nodes[1:], func(peer *fakeNode) int { return peer.uploadCount }))
		require.Zero(t, sumOver(nodes[1:], func(peer *fakeNode) int { return peer.receivedEntryCount }))
	})
}

func TestRestartWithCurrentDiskTransfersNoMembership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(20)
		nodes[0].details = &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{{Name: "default", ActiveRelease: "v1"}}}
		f.advance(time.Second)
		require.NoError(t, f.save())

		f.restart(f.directory)
		f.connect(nodes[1:]...)
		f.advance(minCatchUpTime)
		require.Zero(t, sumOver(nodes[1:], func(peer *fakeNode) int { return peer.uploadCount + peer.receivedEntryCount }))
		absent := f.getStatus().Servers[0]
		require.Equal(t, fleetstatus.StateUnreachable, absent.State)
		require.Equal(t, "v1", absent.ActiveRelease)
	})
}

func TestOldTrackerNeverMovesBackwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		f.publish("v1")
		require.NoError(t, f.save())
		backup := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, os.CopyFS(backup, os.DirFS(f.directory)))
		f.connect(newFakeNode("later", "192.0.2.2:1"))
		f.disconnect(nodes[2])
		require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_REMOVED, f.remove("node-002"))
		f.publish("v2")
		f.advance(time.Second)

		f.restart(backup)
		f.connect(nodes[:2]...)
		f.advance(minCatchUpTime)
		require.Equal(t, "v2", f.getStatus().TargetRelease)
		require.Equal(t, []string{
			"later@192.0.2.2:1 unreachable", "node-000@192.0.2.1:1000 downloading", "node-001@192.0.2.1:1001 downloading",
		}, f.listStates())
		require.True(t, nodes[0].table.IsRemoved("node-002"))
	})
}

func TestTrackerWaitsLongerWithoutMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(4)
		f.restart(t.TempDir())
		f.connect(nodes[:2]...)
		f.advance(maxCatchUpTime - reconcileInterval)
		require.Error(t, f.CheckReadiness())
		f.advance(reconcileInterval)
		require.NoError(t, f.CheckReadiness())
	})
}

// An emptied tracker that no node could reach is indistinguishable from that of a new fleet.
func TestLateNodeIsNeverListedWithoutItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		f.restart(t.TempDir())
		f.advance(minCatchUpTime)
		require.NoError(t, f.CheckReadiness())
		f.connect(nodes[0])
		require.Empty(t, f.listStates())
		f.advance(reconcileInterval)
		require.Len(t, f.listStates(), 3)
	})
}

func TestSilentSourceIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(2)
		f.restart(t.TempDir())
		nodes[0].isSilent = true
		f.connect(nodes[0])
		f.advance(reconcileInterval)
		f.connect(nodes[1])
		f.advance(requestTimeout)
		require.Equal(t, 1, nodes[1].uploadCount)
		require.Len(t, f.listStates(), 2)
	})
}

func TestForgedRecordIsIgnoredAndDelaysCatchUpOnlyUntilTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		forger := newFakeNode("forger", "192.0.2.1:1")
		forger.records = append(forger.records, newFixture(t).publish("foreign"))
		f.connect(forger)
		f.advance(maxUploadWaitTime)
		require.NoError(t, f.CheckReadiness())
		require.Empty(t, f.ledger.ListEntries())
	})
}

func TestCorruptStateFileIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(2)
		require.NoError(t, os.WriteFile(f.filePath, []byte("\xff\xff"), 0o600))
		f.restart(f.directory)
		f.connect(nodes[0])
		f.advance(time.Second)
		require.Len(t, f.listStates(), 2)
	})
}

func TestNewerStateFileIsRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, trackerpb.WriteFile(f.filePath, &trackerpb.TrackerFile{FormatVersion: 2}))
	_, err := New(Config{StateDirectory: f.directory})
	require.ErrorContains(t, err, "format version is 2, expected 1")
}
