package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

func (w *world) waitForControllerLeader() (leader *simulatedTracker) {
	require.True(w.t, w.runUntil(time.Minute, func() bool {
		for _, leader = range w.trackers {
			if !leader.replica.GetControllerView().LeaderSince.IsZero() {
				return true
			}
		}
		return false
	}))
	return leader
}

func (w *world) proposeControllerStart(leader *simulatedTracker, view ControllerView) {
	leader.replica.ProposeControllerEntry(w.readClock(leader), view, view.Log.NewEntry(rollout.Input{}, 0))
	w.runFor(time.Second)
}

func TestControllerStartsFromTheNewestStateOfAnyMember(t *testing.T) {
	for holderIndex := range 3 {
		w := newGroupWorld(t, 1, 3)
		for _, tracker := range w.trackers {
			w.startTracker(tracker)
		}
		w.trackers[holderIndex].replica.controller.state = rollout.State{Version: 7}
		require.Equal(t, uint64(7), w.waitForControllerLeader().replica.GetControllerView().Log.State.Version, "held by tracker %d", holderIndex)
	}
}

func TestControllerStartsFromAStateOfTheSelectedHistory(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	selected, addresses := w.getNewestCommitted(), listAddresses(w.trackers)
	discarded := w.signRecord(selected, record.ActionRecoverGroup, addresses[2:])
	recovery := w.signRecord(discarded, record.ActionRecoverGroup, addresses, selected)
	recovery.State.SelectedHistoryID = selected.GetHistoryID()
	for index, tracker := range w.trackers {
		for _, signed := range []*record.Record{discarded, recovery} {
			_, err := tracker.ledger.Accept(signed.Envelope)
			require.NoError(t, err)
		}
		w.startTracker(tracker)
		tracker.replica.controller.state = rollout.State{Version: 9, RecordPosition: discarded.State.Position}
		if index == 1 {
			tracker.replica.controller.state = rollout.State{Version: 7, RecordPosition: selected.State.Position}
		}
	}
	require.Equal(t, selected.State.Position, w.waitForControllerLeader().replica.GetControllerView().Log.State.RecordPosition)
}

func TestControllerStateOutlastsItsCluster(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	leader := w.waitForControllerLeader()
	w.proposeControllerStart(leader, leader.replica.GetControllerView())
	expected := leader.replica.GetControllerView().Log.State.Version
	for _, tracker := range w.trackers[1:] {
		w.startTracker(tracker)
	}
	w.runFor(30 * time.Second)
	view := w.waitForControllerLeader().replica.GetControllerView()
	require.False(t, view.IsCurrent)
	require.Equal(t, expected, view.Log.State.Version)
}

func TestControllerEntryOfAnEarlierClusterIsNotProposed(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	earlierView := w.waitForControllerLeader().replica.GetControllerView()
	for _, tracker := range w.trackers {
		w.startTracker(tracker)
	}
	leader := w.waitForControllerLeader()
	w.proposeControllerStart(leader, earlierView)
	require.False(t, leader.replica.GetControllerView().IsCurrent)
}

func TestControllerViewIsNotCurrentWithoutAMajority(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	leader := w.waitForControllerLeader()
	w.proposeControllerStart(leader, leader.replica.GetControllerView())
	require.True(t, leader.replica.GetControllerView().IsCurrent)
	w.isCut = func(a, b *host) bool { return (a == &leader.host) != (b == &leader.host) }
	require.True(t, w.runUntil(time.Minute, func() bool { return leader.replica.CheckWritable() != nil }))
	require.False(t, leader.replica.GetControllerView().IsCurrent)
}

func TestControllerDoesNotStartBesideAMemberWithoutIt(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	leader := w.waitForControllerLeader()
	for _, tracker := range w.trackers {
		if tracker != leader {
			leader.replica.findPeer(tracker.address).status.HasController = false
			require.Zero(t, leader.replica.GetControllerView().LeaderSince)
		}
	}
}
