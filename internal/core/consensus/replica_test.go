package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// newGroupWorld returns a working group of memberCount trackers that are 80 ms apart, with three servers.
func newGroupWorld(t *testing.T, seed uint64, memberCount int) *world {
	t.Helper()
	w := newWorld(t, seed, memberCount, 3)
	w.oneWayDelay = 40 * time.Millisecond
	w.formGroup(w.trackers...)
	w.runFor(5 * time.Second)
	return w
}

func (w *world) findLeader() *simulatedTracker {
	return w.trackers[slices.IndexFunc(w.trackers, func(tracker *simulatedTracker) bool {
		return !tracker.isDown && tracker.replica.cluster != nil && tracker.replica.cluster.isLeader()
	})]
}

func (w *world) signNext() *record.Record {
	newest := w.getNewestCommitted()
	return w.signRecord(newest, record.ActionPublish, newest.State.Trackers.Addresses)
}

func (w *world) stopServers() {
	for _, server := range w.servers {
		server.isDown = true
	}
}

func TestCommandsWorkWithinFiveSecondsOfTheLeadersDeath(t *testing.T) {
	for seed := range uint64(50) {
		w := newGroupWorld(t, seed, 3+2*int(seed%2))
		w.stopServers()
		w.findLeader().isDown = true
		require.True(t, w.commitRecord(w.signNext(), 5*time.Second, w.trackers...), "seed %d", seed)
	}
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	for _, tracker := range w.trackers {
		tracker.writeTime = 4 * time.Second
	}
	expected := w.findLeader().replica.cluster.node.BasicStatus().GetTerm()
	for range 5 {
		require.True(t, w.commitRecord(w.signNext(), commandTimeout, w.trackers...))
	}
	require.Equal(t, expected, w.findLeader().replica.cluster.node.BasicStatus().GetTerm())

	for _, tracker := range w.trackers {
		w.startTracker(tracker)
	}
	require.True(t, w.commitRecord(w.signNext(), time.Minute, w.trackers...), "a cluster forms on slow disks")
}

// The leader commits a record and is lost before anyone else learns that it is committed.
func TestBootstrapAdoptsARecordThatOnlyAnAcceptorStateHolds(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	leader, committed := w.findLeader(), w.signNext()
	witness := w.trackers[(slices.Index(w.trackers, leader)+1)%3]
	w.isCut = func(from, to *host) bool {
		return from == &leader.host && (to != &witness.host || witness.replica.GetPending() != nil)
	}
	require.True(t, w.commitRecord(committed, time.Second, leader))
	leader.isDown = true
	survivors := slices.DeleteFunc(slices.Clone(w.trackers), func(tracker *simulatedTracker) bool { return tracker == leader })
	for _, tracker := range survivors {
		require.NotEqual(t, committed, tracker.ledger.GetNewest())
		w.startTracker(tracker)
	}
	w.requireWritable(survivors...)
	w.runFor(time.Second)
	require.Equal(t, committed, survivors[0].ledger.GetNewest())
}

// Two members have accepted a record that is committed, and the third another one.
func TestBootstrapDoesNotChooseBetweenTwoPendingRecords(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	committer, parent := w.trackers[0], w.getNewestCommitted()
	committed := w.signNext()
	w.stopServers()
	for index, pending := range []*record.Record{committed, committed, w.signNext()} {
		w.trackers[index].acceptorState = &consensuspb.AcceptorState{PendingEnvelope: pending.Envelope}
		w.startTracker(w.trackers[index])
	}
	_, err := committer.ledger.Accept(committed.Envelope)
	require.NoError(t, err)
	committer.isDown = true
	for _, server := range w.servers {
		w.startServer(server)
	}
	w.runFor(time.Minute)
	require.ErrorContains(t, w.trackers[2].replica.CheckWritable(), "two records are pending")
	require.Equal(t, parent, w.trackers[2].ledger.GetNewest())

	w.startTracker(committer)
	w.requireWritable(w.trackers...)
	require.Equal(t, committed, w.trackers[2].ledger.GetNewest())
}

func TestBootstrapPrefersThePendingRecordOfTheLaterLeader(t *testing.T) {
	for seed := range uint64(20) {
		w := newGroupWorld(t, seed, 3)
		first := w.findLeader()
		others := slices.DeleteFunc(slices.Clone(w.trackers), func(tracker *simulatedTracker) bool { return tracker == first })
		first.side = 1
		w.partitionBySide()
		require.False(t, w.commitRecord(w.signNext(), 5*time.Second, first))
		w.requireWritable(others...)
		if !others[0].replica.cluster.isLeader() {
			slices.Reverse(others)
		}
		others[1].isDown = true
		later := w.signNext()
		require.False(t, w.commitRecord(later, 5*time.Second, others[0]))
		require.NotNil(t, first.replica.GetPending())

		w.healNetwork()
		w.requireWritable(first, others[0])
		require.True(t, w.runUntil(time.Second, func() bool { return first.ledger.GetNewest() == later }), "seed %d", seed)
	}
}

func TestMemberThatCannotDialBlocksNoBootstrap(t *testing.T) {
	for seed := range uint64(12) {
		w := newGroupWorld(t, seed, 3)
		w.blockedDialer = w.trackers[seed%3]
		others := slices.Delete(slices.Clone(w.trackers), int(seed%3), int(seed%3)+1)
		w.runFor(5 * time.Second)
		w.startTracker(others[seed%2])
		require.True(t, w.commitRecord(w.signNext(), 10*time.Second, others...), "seed %d", seed)
	}
}

// The knowledge of a participant that does not join may be out of date.
func TestClusterStartsOnlyOnceEveryParticipantHasJoined(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	for _, tracker := range w.trackers {
		w.startTracker(tracker)
	}
	coordinator := w.trackers[0]
	require.True(t, w.runUntil(time.Minute, func() bool { return coordinator.replica.cluster != nil }))
	w.trackers[2].isDown = true
	first := coordinator.replica.cluster
	require.True(t, w.runUntil(time.Minute, func() bool { return first.isLeader() || coordinator.replica.cluster != first }))
	require.False(t, first.isLeader())
	w.requireWritable(w.trackers[:2]...)
}

func TestRestartedGroupNeedsServersOrARecovery(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint("members=", memberCount), func(t *testing.T) {
			w := newGroupWorld(t, 1, memberCount)
			w.stopServers()
			require.True(t, w.commitRecord(w.signNext(), time.Second, w.trackers...), "a group that has kept running needs no server")
			for _, tracker := range w.trackers {
				w.startTracker(tracker)
			}
			w.startServer(w.servers[0])
			require.False(t, w.commitRecord(w.signNext(), time.Minute, w.trackers...))
			require.ErrorContains(t, w.trackers[0].replica.CheckWritable(), "too few servers")

			recovery := w.signRecord(w.getNewestCommitted(), record.ActionRecoverGroup, listAddresses(w.trackers))
			require.True(t, w.commitRecord(recovery, 5*time.Second, w.trackers...))
			require.True(t, w.commitRecord(w.signNext(), 5*time.Second, w.trackers...))
		})
	}
}

func TestRollingRestartNeedsNoServer(t *testing.T) {
	for _, memberCount := range []int{2, 3, 5} {
		w := newGroupWorld(t, 1, memberCount)
		w.stopServers()
		for _, tracker := range w.trackers {
			tracker.disk = w.newDisk()
			w.startTracker(tracker)
			require.True(t, w.commitRecord(w.signNext(), 5*time.Second, w.trackers...), "%d members", memberCount)
			w.runFor(5 * time.Second)
		}
	}
}

func TestLogRefusesARecordThatIsNoSuccessor(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	addresses := listAddresses(w.trackers)
	for name, modify := range map[string]func(*record.State){
		"another parent":     func(state *record.State) { state.ParentDigest[0]++ },
		"a gap":              func(state *record.State) { state.Position.Sequence++ },
		"another epoch":      func(state *record.State) { state.Position.Epoch++ },
		"two members change": func(state *record.State) { state.Trackers.Addresses = addresses[:1] },
	} {
		proposed, leader := w.signNext(), w.findLeader()
		modify(&proposed.State)
		require.NoError(t, leader.replica.cluster.node.Propose(proposed.Envelope))
		w.runFor(time.Second)
		require.NotEqual(t, proposed, leader.ledger.GetNewest(), name)
	}
	require.True(t, w.commitRecord(w.signNext(), time.Second, w.trackers...))
}

// Every node holds the credentials with which a member connects.
func TestMessageWithoutAMembersTokenIsIgnored(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	leader := w.findLeader()
	follower := w.trackers[(slices.Index(w.trackers, leader)+1)%3]
	var captured []*consensuspb.Message
	leader.replica.config.SendMessage = func(address string, message *consensuspb.Message) {
		if address == follower.address {
			captured = append(captured, message)
		}
	}
	leader.replica.Propose(w.readClock(leader), w.signNext())
	require.NotEmpty(t, captured)
	for _, token := range [][]byte{leader.replica.tokenDigest, leader.replica.config.Token} {
		require.Nil(t, follower.replica.GetPending())
		for _, message := range captured {
			message.Token = token
			follower.replica.HandleMessage(w.readClock(follower), message)
		}
	}
	require.NotNil(t, follower.replica.GetPending())
}

func TestPollWithoutAMembersTokenReturnsNoPendingRecord(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	w.stopServers()
	holder, pending := w.trackers[0], w.signNext()
	holder.acceptorState = &consensuspb.AcceptorState{PendingEnvelope: pending.Envelope}
	for _, tracker := range w.trackers {
		w.startTracker(tracker)
	}
	w.runFor(time.Second)
	require.Nil(t, holder.replica.HandlePoll(w.readClock(holder), &consensuspb.PollRequest{}).GetAcceptorState())
	status := holder.replica.HandlePoll(w.readClock(holder), w.trackers[1].replica.NewPollRequest(holder.address))
	require.Equal(t, pending.Envelope, status.GetAcceptorState().GetPendingEnvelope())
}

func TestLeaderWithAHungDiskStepsDown(t *testing.T) {
	for seed := range uint64(20) {
		w := newGroupWorld(t, seed, 3)
		leader := w.findLeader()
		followers := slices.DeleteFunc(slices.Clone(w.trackers), func(tracker *simulatedTracker) bool { return tracker == leader })
		leader.hungUntil = w.now + time.Minute
		w.startTracker(followers[0])
		require.True(t, w.commitRecord(w.signNext(), 11*time.Second, w.trackers...), "seed %d", seed)
		require.ErrorIs(t, leader.replica.CheckWritable(), durable.ErrWriteTimeout)
		w.runFor(time.Minute)
		w.requireWritable(w.trackers...)
	}
}

func TestHungDiskIsReportedWithoutACommand(t *testing.T) {
	w := newGroupWorld(t, 1, 1)
	w.trackers[0].hungUntil = w.now + time.Minute
	w.runFor(probeInterval + durable.WriteTimeout + time.Second)
	require.ErrorIs(t, w.trackers[0].replica.CheckWritable(), durable.ErrWriteTimeout)
}

func TestLeaderWhoseAddressMovesIsReplaced(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, 4, 3)
		w.formGroup(w.trackers[:3]...)
		leader, replacement := w.findLeader(), w.trackers[3]
		// The followers' connections still lead to the leader when it finds the replacement at its address.
		w.scheduleOn(&leader.host, 0, func() {
			status := replacement.replica.HandlePoll(w.readClock(replacement), leader.replica.NewPollRequest(leader.address))
			leader.replica.HandleStatus(w.readClock(leader), leader.address, status)
			require.Nil(t, leader.replica.cluster)
			leader.address, replacement.address = replacement.address, leader.address
		})
		require.True(t, w.commitRecord(w.signNext(), commandTimeout, replacement), "seed %d", seed)
		require.ErrorIs(t, leader.replica.CheckWritable(), ErrNotMember)
	}
}

// The servers store a record after their last answer to a member that has lost it.
func TestBootstrapAsksTheServersAfterTheLastParticipantHasLeftItsCluster(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	leader := w.findLeader()
	followers := slices.DeleteFunc(slices.Clone(w.trackers), func(tracker *simulatedTracker) bool { return tracker == leader })
	w.isCut = func(from, to *host) bool { return from == &leader.host && to == &followers[0].host }
	w.startTracker(followers[0])
	w.runFor(10 * time.Second)
	w.stopServers()
	w.runFor(time.Second)
	leader.isDown = true
	require.False(t, w.commitRecord(w.signNext(), time.Minute, followers...))
	require.ErrorContains(t, followers[0].replica.CheckWritable(), "too few servers")
}

func TestReadConfirmsNoRecordThatTheLogLacks(t *testing.T) {
	w := newGroupWorld(t, 1, 3)
	leader := w.findLeader()
	_, err := leader.ledger.Accept(w.signNext().Envelope) // as from a server that returns
	require.NoError(t, err)
	readID := leader.replica.StartRead(w.readClock(leader))
	w.runFor(time.Second)
	require.False(t, leader.replica.IsReadFinished(readID))
}
