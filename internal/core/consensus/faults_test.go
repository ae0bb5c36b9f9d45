package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus/consensustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

func (w *world) requireRefusal(text string) {
	w.t.Helper()
	require.False(w.t, w.runCommand(), w.describe())
	require.Contains(w.t, w.describe(), text)
}

func TestNodesFillTheGroupToThreeVoters(t *testing.T) {
	for trackerCount, nodeIndexes := range map[int][]int{1: {0, 1}, 2: {0}, 3: nil} {
		w := newFormedWorld(t, trackerCount, 4)
		w.waitForVoters(trackerCount, nodeIndexes...)
	}
}

func TestFirstCommandIsConfirmedOnlyOnTwoDisks(t *testing.T) {
	w := newFormedWorld(t, 1, 3)
	w.replaceDisk(w.trackers[0], consensustest.Disk{}, lost)
	w.requireCommand()
}

func TestVotersAreOnSeparateMachinesAndNotEphemeral(t *testing.T) {
	w := newWorld(t, 1, 1, 6)
	w.nodes[0].machineID, w.nodes[1].isEphemeral, w.nodes[3].machineID = w.trackers[0].machineID, true, w.nodes[2].machineID
	w.formGroup(w.trackers...)
	w.waitForVoters(1, 2, 5)
}

func TestDeadVoterIsReplacedAndTheOriginReturns(t *testing.T) {
	w := newFormedWorld(t, 1, 4)
	w.kill(w.nodes[0])
	w.requireCommand()
	w.waitForVoters(1, 1, 2)
	w.start(w.nodes[0])
	w.waitForVoters(1, 0, 1)
	require.True(t, w.runUntil(20*time.Second, func() bool { return w.nodes[2].Stored.Snapshot == nil }), "the former voter keeps its log\n%s", w.describe())
}

func TestNodesConfirmSwitchesWithoutTheSoleTracker(t *testing.T) {
	w := newFormedWorld(t, 1, 3)
	w.kill(w.trackers[0])
	require.Equal(t, w.confirmed, w.confirmAt(w.nodes[1], 4*time.Second))
	w.start(w.trackers[0])
	w.waitForVoters(1, 0, 1)
	w.requireCommand()
}

func TestMinorityConfirmsNoSwitch(t *testing.T) {
	w := newFormedWorld(t, 1, 2)
	w.nodes[1].side = 1
	w.requireCommand()
	require.Nil(t, w.confirmAt(w.nodes[1], time.Minute))
}

// publishWithoutServers confirms a command on the tracker and the origin alone, and then kills both.
func (w *world) publishWithoutServers() {
	w.kill(w.nodes[1:]...)
	w.requireCommand()
	w.kill(w.trackers[0], w.nodes[0])
}

func TestCommandsWorkAfterTheOriginIsLostAndTheProcessesHaveRestarted(t *testing.T) {
	w := newFormedWorld(t, 1, 4)
	w.publishWithoutServers()
	w.start(slices.Concat(w.trackers, w.nodes[1:])...)
	w.requireCommand()
	w.waitForVoters(1, 1, 2)
}

func TestSwitchesContinueAndCommandsWaitAfterTheOriginIsLostAndTheHostsHaveRebooted(t *testing.T) {
	w := newFormedWorld(t, 1, 4)
	w.publishWithoutServers()
	w.reboot(slices.Concat(w.trackers, w.nodes[1:])...)
	require.Equal(t, w.confirmed, w.confirmAt(w.trackers[0], 12*time.Second), w.describe())
	w.requireRefusal("waits for node-0")
	w.reboot(slices.Concat(w.trackers, w.nodes[1:])...)
	require.Equal(t, w.confirmed, w.confirmAt(w.trackers[0], 12*time.Second), w.describe())
	w.requireRefusal("waits for node-0")
	w.carriesRecords = true
	require.True(t, w.submit(w.confirmed, w.signRecord(w.confirmed, record.ActionRecoverGroup, listAddresses(w.trackers))), w.describe())
	w.requireCommand()
	w.start(w.nodes[0])
	w.waitForVoters(1, 0, 1)
}

func TestCommandThatASnapshotLacksTakesEffectWhenItsOtherHolderReturns(t *testing.T) {
	w := newFormedWorld(t, 1, 3)
	snapshot := w.trackers[0].Disk
	w.publishWithoutServers()
	w.replaceDisk(w.trackers[0], snapshot, unverified)
	w.reboot(w.nodes[1:]...)
	require.Equal(t, snapshot.Newest, w.confirmAt(w.trackers[0], 12*time.Second), w.describe())
	w.requireRefusal("waits for node-0")
	w.start(w.nodes[0])
	w.requireCommand() // It fails unless the history includes the confirmed command.
}

func TestCommandsAwaitAVoterThatASnapshotHasForgotten(t *testing.T) {
	w := newFormedWorld(t, 1, 3)
	tracker, origin, replaced, successor := w.trackers[0], w.nodes[0], w.nodes[1], w.nodes[2]
	w.waitForVoters(1, 0, 1)
	snapshot := tracker.Disk
	w.kill(replaced)
	w.waitForVoters(1, 0, 2)
	w.kill(origin)
	w.requireCommand()
	w.kill(successor)
	w.replaceDisk(tracker, snapshot, unverified)
	w.reboot(replaced)
	w.requireRefusal("waits for node-0")
	w.start(origin)
	w.runFor(10 * time.Second)
	w.requireRefusal("waits for node-2")
	w.start(successor)
	w.requireCommand() // It fails unless the history includes the confirmed command.
}

func TestFirstCommandWaitsForNodesWithSlowDisks(t *testing.T) {
	w := newWorld(t, 1, 1, 2)
	w.schedule(collectionTime-time.Millisecond, func() {
		for _, node := range w.nodes {
			node.HungUntil = w.getTime().Add(durable.WriteTimeout - 100*time.Millisecond)
			w.replaceDisk(node, consensustest.Disk{}, lost)
		}
	})
	w.formGroup(w.trackers...)
	_, nodes := w.trackers[0].Replica.ListMembers()
	require.Len(t, nodes, 2)
}

func TestOriginVotesAmongManyServersThatAnswerNoPoll(t *testing.T) {
	w := newWorld(t, 1, 1, 40)
	for _, server := range w.nodes[1:] {
		server.isBehindFirewall = true
	}
	w.formGroup(w.trackers...)
	w.waitForVoters(1, 0)
}

func TestOldDiskOutvotesNoCommand(t *testing.T) {
	for name, loseDisk := range map[string]func(*world, *host, consensustest.Disk){
		"emptied":        func(w *world, target *host, _ consensustest.Disk) { w.replaceDisk(target, consensustest.Disk{}, lost) },
		"restored":       func(w *world, target *host, backup consensustest.Disk) { w.replaceDisk(target, backup, lost) },
		"block snapshot": func(w *world, target *host, backup consensustest.Disk) { w.replaceDisk(target, backup, unverified) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newFormedWorld(t, 3, 0)
			holder, restored, stale := w.trackers[0], w.trackers[1], w.trackers[2]
			w.waitForVoters(3)
			backup := restored.Disk
			stale.side = 1
			w.requireCommand()
			w.kill(holder)
			loseDisk(w, restored, backup)
			stale.side = 0
			w.requireRefusal("waits for " + holder.Address)
			require.Nil(t, w.confirmAt(stale, 10*time.Second))
			w.start(holder)
			w.requireCommand()
			w.waitForVoters(3)
		})
	}
}

func TestEveryMemberRebootsWithOneEmptyDisk(t *testing.T) {
	for _, trackerCount := range []int{1, 2, 3, 5} {
		w := newFormedWorld(t, trackerCount, 2)
		w.runFor(time.Second)
		w.trackers[0].Disk, w.trackers[0].diskState = consensustest.Disk{}, lost
		w.reboot(w.listHosts()...)
		w.requireCommand()
	}
}

func TestLossOfMostDisksNeedsOneRecovery(t *testing.T) {
	w := newFormedWorld(t, 1, 3)
	w.carriesRecords = true
	w.runFor(time.Second)
	w.replaceDisk(w.trackers[0], consensustest.Disk{}, lost)
	w.replaceDisk(w.nodes[0], consensustest.Disk{}, lost)
	w.requireRefusal("most members of the tracker group have lost their disks")
	require.True(t, w.submit(w.confirmed, w.signRecord(w.confirmed, record.ActionRecoverGroup, listAddresses(w.trackers))), w.describe())
	w.waitForVoters(1, 0, 1)
	w.requireCommand()
}

func TestEmptiedTrackerBesideARestoredVoterAsksForARecovery(t *testing.T) {
	w := newFormedWorld(t, 1, 2)
	w.waitForVoters(1, 0, 1)
	w.replaceDisk(w.trackers[0], consensustest.Disk{Newest: w.confirmed}, lost)
	w.replaceDisk(w.nodes[1], w.nodes[1].Disk, lost)
	require.False(t, w.runCommand(), w.describe())
	require.ErrorContains(t, w.trackers[0].Replica.CheckAcceptsRecords(), "trackers recover")
}

func TestTrackersReplaceTheNodesAndTheNodesTheTrackers(t *testing.T) {
	w := newWorld(t, 1, 3, 2)
	w.formGroup(w.trackers[0])
	for _, added := range w.trackers[1:] {
		w.requireCommand(func(addresses []string) []string { return append(addresses, added.Address) })
	}
	w.waitForVoters(3)
	for range 2 {
		w.requireCommand(func(addresses []string) []string { return addresses[1:] })
	}
	w.waitForVoters(1, 0, 1)
	w.kill(w.trackers[:2]...)
	w.requireCommand()
}

func TestCommandTakesUnderTwoSecondsAfterTheLeadersDeath(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, 3, 0)
		w.formGroup(w.trackers...)
		w.waitForVoters(3)
		w.kill(w.findLeader())
		startedAt := w.now
		w.requireCommand()
		require.Less(t, w.now-startedAt, 2*time.Second, "seed %d", seed)
	}
}

func TestGroupElectsAndRejoinsOnALongPathOrSlowDisks(t *testing.T) {
	for _, condition := range []struct{ roundTrip, writeTime time.Duration }{{600 * time.Millisecond, 0}, {time.Second, 0}, {0, 3 * time.Second}} {
		t.Run(fmt.Sprint(condition), func(t *testing.T) {
			w := newFormedWorld(t, 3, 0)
			w.oneWayDelay = condition.roundTrip / 2
			for _, tracker := range w.trackers {
				tracker.MaxWriteTime = condition.writeTime
			}
			for _, restart := range []func(...*host){w.start, w.reboot} {
				w.runFor(10 * time.Second)
				w.waitForVoters(3)
				restart(w.findLeader())
				w.runFor(5 * time.Second)
				w.waitForVoters(3)
				w.requireCommand()
			}
		})
	}
}

func TestFirstLeaderOutlastsTheRoundTripsOfALongPath(t *testing.T) {
	w := newWorld(t, 1, 3, 0)
	w.oneWayDelay = 400 * time.Millisecond
	w.formGroup(w.trackers...)
	require.EqualValues(t, 2, w.findLeader().Stored.HardState.GetTerm())
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	w := newFormedWorld(t, 3, 0)
	w.waitForVoters(3)
	leader := w.findLeader()
	leaderSince := leader.Replica.GetControllerView().LeaderSince
	for _, tracker := range w.trackers {
		tracker.MaxWriteTime = 4 * time.Second
	}
	for range 10 {
		w.requireCommand()
	}
	require.Equal(t, leaderSince, leader.Replica.GetControllerView().LeaderSince)
}

func TestLeadershipLeavesAFailedDisk(t *testing.T) {
	for name, failDisk := range map[string]func(*world, *host){
		"hung": func(w *world, target *host) { target.HungUntil = w.getTime().Add(time.Minute) },
		"full": func(_ *world, target *host) { target.IsDiskFull = true },
	} {
		t.Run(name, func(t *testing.T) {
			w := newFormedWorld(t, 3, 0)
			w.waitForVoters(3)
			leader := w.findLeader()
			failDisk(w, leader)
			w.requireCommand()
			w.requireCommand()
			w.runFor(time.Minute)
			leader.IsDiskFull = false
			w.waitForVoters(3)
		})
	}
}
