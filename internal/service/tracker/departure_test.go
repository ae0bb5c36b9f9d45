package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func (f *fixture) depart(nodes ...*fakeNode) {
	for _, peer := range nodes {
		message := peer.buildReport()
		message.IsDeparting = true
		require.NoError(f.t, f.handleMessage(peer.session, message, time.Now()))
		f.reconcile(time.Now())
		f.disconnect(peer)
	}
}

func newEphemeralNode(name string) *fakeNode {
	peer := newFakeNode(name, "192.0.2.3:1")
	peer.expireAfter = time.Minute
	return peer
}

func TestDepartureOutlastsTheTrackerAndEndsOnReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(2)
		f.depart(nodes[0])
		f.advance(time.Second)
		require.NoError(t, f.save())
		for _, directory := range []string{f.directory, t.TempDir()} {
			f.restart(directory)
			f.connect(nodes[1])
			f.advance(time.Second)
			departed := f.GetSnapshot().Nodes[0]
			require.True(t, departed.HasDeparted)
			require.Contains(t, departed.UnreachableReason, "shut down cleanly")
		}
		f.connect(nodes[0])
		f.advance(time.Second)
		f.disconnect(nodes[0])
		require.False(t, f.GetSnapshot().Nodes[0].HasDeparted, "a crash after the return is no departure")
	})
}

func TestDepartureOfDuplicateLeavesTheOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		owner, duplicate := newEphemeralNode("pod"), newEphemeralNode("pod")
		duplicate.member.Address = "192.0.2.4:1"
		f.connect(owner, duplicate)
		f.advance(minCatchUpTime)
		expected := f.replica.GetVersion()
		f.depart(duplicate)
		require.Equal(t, expected, f.replica.GetVersion())
	})
}

func TestEphemeralNodeLeavesAtOnceOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		stopped, killed, running := newEphemeralNode("stopped"), newEphemeralNode("killed"), newEphemeralNode("running")
		f.connect(stopped, killed, running)
		f.disconnect(f.startFleet(1)[0])
		f.depart(stopped)
		f.disconnect(killed)
		f.advance(killed.expireAfter - time.Second)
		expected := []string{"killed@192.0.2.3:1 unreachable", "node-000@192.0.2.1:1000 unreachable", "running@192.0.2.3:1 idle"}
		require.Equal(t, expected, f.listStates())
		require.True(t, f.GetSnapshot().Nodes[0].IsEphemeral)
		f.advance(time.Second)
		require.Equal(t, expected[1:], f.listStates())
		f.connect(killed)
		f.advance(time.Second)
		require.Contains(t, f.listStates(), "killed@192.0.2.3:1 idle")
	})
}

func TestDepartureProvesToAnEmptiedTrackerThatTheServerHasTheRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		next, err := record.DeriveChild(f.fleet.Operator, f.runCommand())
		require.NoError(t, err)
		next.Action, next.Position.Epoch = record.ActionRecoverGroup, 1
		recovery, err := record.Sign(f.fleet.Operator, next)
		require.NoError(t, err)
		f.storeAdopted(recovery)
		f.advance(time.Second)
		f.depart(nodes[:2]...)
		f.advance(time.Second)
		f.restart(t.TempDir())
		f.connect(nodes[2])
		f.advance(2 * maxUploadWaitTime)
		next.Action = record.ActionPublish
		require.NoError(t, f.checkKeyIsCurrent(recovery, &record.Record{State: next}))
	})
}

func TestRecordRemembersThatARecoveryWasAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		next, err := record.DeriveChild(f.fleet.Operator, f.runCommand())
		require.NoError(t, err)
		next.Action, next.Position.Epoch = record.ActionRecoverGroup, 1
		recovery, err := record.Sign(f.fleet.Operator, next)
		require.NoError(t, err)
		f.storeAdopted(recovery)
		require.False(t, f.buildHead().GetIsRecoveryAccepted())
		accepted := &record.Record{State: next}
		accepted.State.Action, accepted.State.IsRecoveryAccepted = record.ActionConfirm, true
		require.ErrorContains(t, f.checkKeyIsCurrent(recovery, accepted), "only 0 of 3 servers")
		f.advance(time.Second)
		require.True(t, f.buildHead().GetIsRecoveryAccepted())
		require.NoError(t, f.checkKeyIsCurrent(recovery, accepted))

		f.restart(t.TempDir())
		f.connect(nodes[2])
		f.advance(2 * maxUploadWaitTime)
		next.Action = record.ActionPublish
		require.ErrorContains(t, f.checkKeyIsCurrent(recovery, &record.Record{State: next}), "only 1 of 3 servers")
		require.NoError(t, f.checkKeyIsCurrent(accepted, &record.Record{State: next}))
	})
}
