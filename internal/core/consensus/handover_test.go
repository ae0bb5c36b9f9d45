package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus/consensustest"
)

// absenceTime exceeds the status timeout, after which a voter retires at a clean stop.
const absenceTime = 3 * time.Second

// stop ends the process of target after its handover, or after the timeout of a real one.
func (w *world) stop(target *host) (isHandedOver bool) {
	w.tracef("stop %s", target.Address)
	replica := target.Replica
	w.scheduleOn(target, 0, func() { target.Apply(replica.StartHandover) })
	isHandedOver = w.runUntil(5*time.Second, replica.IsHandedOver)
	w.kill(target)
	return isHandedOver
}

func TestNodeIsReplacedBeforeItStops(t *testing.T) {
	w := newFormedWorld(t, 1, 4)
	w.waitForVoters(1, 0, 1)
	require.True(t, w.stop(w.nodes[0]), w.describe())
	require.True(t, w.stop(w.nodes[1]), w.describe())
	_, nodes := w.trackers[0].Replica.ListMembers()
	require.Equal(t, []string{"node-2", "node-3"}, []string{nodes[0].NodeName, nodes[1].NodeName})
	w.requireCommand()
}

func TestNodeWithoutASuccessorStopsAtOnce(t *testing.T) {
	w := newFormedWorld(t, 1, 2)
	w.waitForVoters(1, 0, 1)
	startedAt := w.now
	require.True(t, w.stop(w.nodes[1]), w.describe())
	require.Less(t, w.now-startedAt, 3*consensustest.PollInterval)
	w.requireCommand()
}

func TestLeaderThatStopsNeedsNoElectionTimeout(t *testing.T) {
	w := newFormedWorld(t, 3, 0)
	w.waitForVoters(3)
	startedAt := w.now
	require.True(t, w.stop(w.findLeader()), w.describe())
	w.requireCommand()
	require.Less(t, w.now-startedAt, 400*time.Millisecond)
}

func TestVotersRebootInTurnWhileTheThirdIsDown(t *testing.T) {
	for _, trackerCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(trackerCount), func(t *testing.T) {
			w := newFormedWorld(t, trackerCount, 3-trackerCount)
			voters := w.listHosts()
			w.kill(voters[2])
			for index, rebooted := range []*host{voters[0], voters[0], voters[1], voters[1]} {
				w.runFor(absenceTime)
				require.True(t, w.stop(rebooted), w.describe())
				w.runFor([]time.Duration{0, time.Minute}[index%2])
				w.reboot(rebooted)
				w.requireCommand()
			}
			w.start(voters[2])
			w.waitForVoters(trackerCount, []int{0, 1}[:3-trackerCount]...)
		})
	}
}

// retireTracker returns the members of a group in which the first has retired in favor of the second, and the third is down.
func retireTracker(t *testing.T) (w *world, retired, custodian, absent *host) {
	t.Helper()
	w = newFormedWorld(t, 3, 0)
	w.waitForVoters(3)
	w.kill(w.trackers[2])
	w.runFor(absenceTime)
	w.requireCommand()
	require.True(t, w.stop(w.trackers[0]), w.describe())
	w.runFor(time.Second)
	return w, w.trackers[0], w.trackers[1], w.trackers[2]
}

func TestCustodianRestartsAndAdmitsAnEmptiedMember(t *testing.T) {
	w, retired, custodian, _ := retireTracker(t)
	w.start(custodian)
	w.replaceDisk(retired, consensustest.Disk{}, lost)
	w.requireCommand()
}

func TestCustodianContinuesWithTheAbsentMember(t *testing.T) {
	for _, restart := range []func(*world, ...*host){(*world).start, (*world).reboot} {
		w, _, _, absent := retireTracker(t)
		restart(w, absent)
		w.requireCommand()
	}
}

func TestRetiredMemberConfirmsNoCommandWithoutItsCustodian(t *testing.T) {
	w, retired, custodian, absent := retireTracker(t)
	custodian.side = 1
	w.start(retired, absent)
	w.requireRefusal("waits for " + custodian.Address)
	custodian.side = 0
	w.requireCommand()
}

func TestMemberThatMissedAFoundingMayHoldACommand(t *testing.T) {
	w, restored, stale, late := retireTracker(t)
	w.reboot(restored)
	w.requireCommand()
	w.runFor(time.Second)
	snapshot := restored.Disk
	stale.side = 1
	w.start(late)
	w.requireCommand()
	w.kill(late)
	w.replaceDisk(restored, snapshot, unverified)
	stale.side = 0
	w.requireRefusal("waits for " + late.Address)
	w.start(late)
	w.requireCommand() // It fails unless the history includes the confirmed command.
}

func TestSwitchesContinueAfterTheOriginIsLostAndTheHostsHaveRestartedInTurn(t *testing.T) {
	w := newFormedWorld(t, 1, 4)
	tracker, origin, holder, otherServers := w.trackers[0], w.nodes[0], w.nodes[1], w.nodes[2:]
	w.waitForVoters(1, 0, 1)
	w.kill(otherServers...)
	w.requireCommand()
	w.kill(origin)
	w.start(holder)
	require.Equal(t, w.confirmed, w.confirmAt(holder, 12*time.Second), w.describe())
	w.reboot(tracker)
	w.start(otherServers...)
	require.Equal(t, w.confirmed, w.confirmAt(tracker, 12*time.Second), w.describe())
}

// The two executions look alike to the tracker and the server, so both wait; see journal/durable-log.md.
func TestSwitchesWaitAfterAPowerLossThatMayBeARestore(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		w := newFormedWorld(t, 1, 2)
		tracker, origin, server := w.trackers[0], w.nodes[0], w.nodes[1]
		w.waitForVoters(1, 0, 1)
		snapshot := tracker.Disk
		if server.side = 1; isRestored {
			w.requireCommand()
		}
		w.kill(origin)
		w.replaceDisk(tracker, snapshot, unverified)
		server.side = 0
		require.Nil(t, w.confirmAt(server, time.Minute), w.describe())
		w.start(origin)
		w.requireCommand()
	}
}
