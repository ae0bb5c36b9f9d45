package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/trackerpb"
)

func TestJoinSendsOnlyDelta(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(50)
		joined := newFakeNode("joined", "192.0.2.2:1")
		nodes[0].receivedEntryCount = 0
		f.connect(joined)
		f.advance(time.Second)
		require.Equal(t, 1, nodes[0].receivedEntryCount)
		require.Equal(t, 51, joined.receivedEntryCount)
		require.Equal(t, f.replica.GetDigest(), nodes[0].table.GetDigest())
	})
}

func TestEmptyTrackerSendsOnlyWhatUploadLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(50)
		f.restart(t.TempDir())
		f.connect(newFakeNode("joined", "192.0.2.2:1"))
		f.connect(nodes...)
		f.advance(time.Second)
		require.Equal(t, 50, sumOver(nodes, func(peer *fakeNode) int { return peer.receivedEntryCount }))
	})
}

func TestStoppedNodeBecomesUnreachableAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		stopped := f.startFleet(1)[0]
		stopped.isSilent = true
		f.advance(stopped.settings.GetReportTimeout() - reconcileInterval)
		require.Equal(t, []string{"node-000@192.0.2.1:1000 idle"}, f.listStates())
		f.advance(reconcileInterval)
		require.Equal(t, []string{"node-000@192.0.2.1:1000 unreachable"}, f.listStates())
		require.Equal(t, "connected, but no report for 5s", f.getStatus().Servers[0].Reason)

		stopped.isSilent = false
		f.advance(reconcileInterval)
		require.Equal(t, []string{"node-000@192.0.2.1:1000 idle"}, f.listStates())
		stopped.isSilent = true
		f.advance(sessionTimeout + 6*time.Second)
		require.True(t, stopped.isClosed)
	})
}

func TestReportIntervalGrowsWithFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.Equal(t, 2*time.Second, f.startFleet(sessionsPerInterval + 1)[0].settings.GetReportInterval())
	})
}

func TestDuplicateNameIsReportedAndNotMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		owner := f.startFleet(1)[0]
		duplicate := newFakeNode(owner.member.Name, "192.0.2.2:1")
		f.connect(duplicate)
		f.advance(10 * time.Second)
		require.Equal(t, []string{"node-000@192.0.2.1:1000 idle", "node-000@192.0.2.2:1 failed"}, f.listStates())
		for _, server := range f.getStatus().Servers {
			require.Contains(t, server.Reason, "duplicate node name")
		}
		require.Equal(t, owner.member.Address, duplicate.settings.GetNameOwnerAddress())
		require.False(t, duplicate.settings.GetIsCaughtUp())
		require.Zero(t, duplicate.receivedEntryCount)

		f.disconnect(owner)
		f.advance(time.Second)
		require.Equal(t, []string{"node-000@192.0.2.2:1 idle"}, f.listStates())
		require.True(t, duplicate.settings.GetIsCaughtUp())
	})
}

// After a power loss the previous connection stays open, and silent.
func TestRestartOrReplacementIsNotDuplicate(t *testing.T) {
	for name, address := range map[string]string{"restart": "192.0.2.1:1000", "replacement": "192.0.2.2:1"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.startFleet(1)[0].isSilent = true
				successor := newFakeNode("node-000", address)
				f.connect(successor)
				for range trackerpb.ProbeTimeout / reconcileInterval {
					f.advance(reconcileInterval)
					require.Len(t, f.listStates(), 1)
					require.Empty(t, successor.settings.GetNameOwnerAddress())
				}
				require.Equal(t, []string{"node-000@" + address + " idle"}, f.listStates())
				require.True(t, successor.settings.GetIsCaughtUp())
			})
		})
	}
}

func TestReconnectionReplacesSessionOfSameProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		previous := f.startFleet(1)[0]
		reconnected := newFakeNode(previous.member.Name, previous.member.Address)
		reconnected.instanceID = previous.instanceID
		f.connect(reconnected)
		require.True(t, previous.isClosed)
		f.disconnect(previous)
		require.Equal(t, []string{"node-000@192.0.2.1:1000 idle"}, f.listStates())
	})
}

func TestLiveNodeOverridesStaleEntryFromPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(2)
		stale := trackerpb.NewMember(nodes[0].member)
		stale.Generation = 7
		require.NoError(t, nodes[1].table.Merge(&trackerpb.Membership{Members: []*trackerpb.Member{stale}}))

		f.restart(t.TempDir())
		f.connect(newFakeNode("node-000", "192.0.2.2:1"), nodes[1])
		f.advance(2 * time.Second)
		actual, _ := nodes[1].table.FindMember("node-000")
		require.Equal(t, "192.0.2.2:1", actual.Address)
	})
}

func TestRemoveNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_UNKNOWN_NAME, f.remove("absent"))
		require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_STILL_REPORTING, f.remove("node-000"))
		f.disconnect(nodes[0])
		f.disconnect(nodes[1]) // keeps node-000 in its table
		for range 2 {
			require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_REMOVED, f.remove("node-000"))
		}
		f.advance(time.Second)

		expected := []string{"node-001@192.0.2.1:1001 idle", "node-002@192.0.2.1:1002 idle"}
		for _, directory := range []string{f.directory, t.TempDir()} {
			f.restart(directory)
			f.connect(nodes[1], nodes[2])
			f.advance(time.Second)
			require.Equal(t, expected, f.listStates())
		}

		f.connect(nodes[0])
		f.advance(time.Second)
		require.Len(t, f.listStates(), 3, "a removed node that reconnects is added again")
	})
}

func TestRemoveNodeProbesAnOpenConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		silent := f.startFleet(2)[0]
		silent.isSilent = true
		require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_STILL_REPORTING, f.remove(silent.member.Name))
		f.advance(trackerpb.ProbeTimeout) // less than the report timeout
		require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_REMOVED, f.remove(silent.member.Name))
		require.True(t, silent.isClosed)
	})
}
