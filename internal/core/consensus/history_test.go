package consensus_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/consensus/consensustest"
)

var historyCount = flag.Uint64("history-count", 36, "the number of seeds of TestRandomHistories")

// history adds the faults of the first row of the fault table to a world: any
// crashes, pauses, partitions and restarts, and one old disk at a time.
type history struct {
	*world

	isStopped bool
	backups   map[*host][]consensustest.Disk
	// stale is the host whose disk was last emptied or restored, until every host has been running with the newest record.
	stale *host
	// hasUsedSnapshot is set after the restore of a block snapshot, which the one stated conflict needs.
	hasUsedSnapshot, allowsSnapshots bool
}

func pickRandom[T any](w *world, values []T) T { return values[w.random.IntN(len(values))] }

func (h *history) injectFaults() {
	if !h.isStopped {
		h.injectFault(pickRandom(h.world, h.listHosts()))
		h.schedule(h.drawDuration(pickRandom(h.world, []time.Duration{time.Second, 4 * time.Second, 4 * time.Second, 4 * time.Second, 30 * time.Second})), h.injectFaults)
	}
}

func (h *history) injectFault(target *host) {
	if h.backups[target] = append(h.backups[target], target.Disk); h.stale != nil && h.isHealed() {
		h.stale = nil
	}
	switch h.random.IntN(12) {
	case 0:
		h.kill(target)
		h.schedule(h.drawDuration(15*time.Second), func() { h.restartIfDown(target) })
	case 1:
		h.start(target)
	case 2:
		h.reboot(target)
	case 3:
		for _, each := range h.listHosts() {
			h.kill(each)
			h.schedule(h.drawDuration(pickRandom(h.world, []time.Duration{time.Second, 20 * time.Second})), func() { h.restartIfDown(each) })
		}
	case 4:
		h.tracef("pause %s", target.Address)
		target.pausedUntil = h.now + h.drawDuration(8*time.Second)
	case 5:
		for _, each := range h.listHosts() {
			each.side = h.random.IntN(2)
			h.tracef("side %d for %s", each.side, each.Address)
		}
		h.schedule(h.drawDuration(12*time.Second), h.healNetwork)
	case 6:
		h.tracef("hang the disk of %s", target.Address)
		target.HungUntil = h.getTime().Add(h.drawDuration(10 * time.Second))
	case 7, 8, 9:
		h.loseDisk(target)
	case 10, 11:
		h.tracef("stop %s", target.Address)
		h.scheduleOn(target, 0, func() {
			target.Apply(target.Replica.StartHandover)
			h.scheduleOn(target, h.drawDuration(time.Second), func() {
				h.kill(target)
				h.schedule(h.drawDuration(15*time.Second), func() { h.restartIfDown(target) })
			})
		})
	}
}

func (h *history) restartIfDown(target *host) {
	if target.isDown {
		pickRandom(h.world, []func(...*host){h.start, h.reboot})(target)
	}
}

func (h *history) healNetwork() {
	h.tracef("heal the network")
	for _, each := range h.listHosts() {
		each.side = 0
	}
}

// isHealed reports whether the stale host has caught up, or is no member of a group that has committed the newest record without it.
func (h *history) isHealed() bool {
	leader := h.findLeader()
	if leader == nil || !h.isRunning(h.stale) || leader.Replica.CheckAcceptsRecords() != nil || !leader.Replica.IsSettled() || leader.Newest != h.committed {
		return false
	}
	if !leader.Replica.HandlePoll(h.getTime(), &consensuspb.PollRequest{}).GetHasStableMembers() { // A voter's log may still count on the stale disk.
		return false
	}
	identity := h.stale.Stored.Identity
	if identity.GetOwnsLog() {
		return h.stale.Replica.CheckAcceptsRecords() == nil && h.stale.diskState == intact
	}
	trackers, nodes := leader.Replica.ListMembers()
	return h.stale.Stored.Snapshot == nil && !slices.ContainsFunc(slices.Concat(trackers, nodes), func(member consensus.Member) bool { return member.Address == h.stale.Address })
}

func (h *history) loseDisk(target *host) {
	if h.stale != nil && h.stale != target {
		return
	}
	h.tracef("lose the disk of %s", target.Address)
	switch h.stale = target; h.random.IntN(3) {
	case 0:
		h.replaceDisk(target, consensustest.Disk{}, lost)
	case 1:
		h.replaceDisk(target, pickRandom(h.world, h.backups[target]), lost)
	default:
		if h.allowsSnapshots {
			h.hasUsedSnapshot = true
			h.replaceDisk(target, pickRandom(h.world, h.backups[target]), unverified)
		}
	}
}

// changeMembers adds or removes one tracker, if the command's checks would pass: the result has only running members.
func (h *history) changeMembers(addresses []string) []string {
	target := pickRandom(h.world, h.trackers)
	changed := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return address == target.Address })
	if len(changed) == len(addresses) {
		changed = append(changed, target.Address)
	}
	if len(changed) == 0 || slices.ContainsFunc(h.trackers, func(tracker *host) bool { return !h.isRunning(tracker) || tracker.side != 0 || tracker == h.stale }) {
		return addresses
	}
	for _, tracker := range h.trackers {
		tracker.AcceptRecord(h.confirmed)
	}
	h.tracef("change the members to %s", changed)
	return changed
}

// checkSwitch requires that a confirmation includes every command that was confirmed before it was requested.
func (h *history) checkSwitch() {
	member, confirmed := pickRandom(h.world, h.listHosts()), h.confirmed
	newest := h.confirmAt(member, time.Second)
	isStatedConflict := h.hasUsedSnapshot && member.Replica.CheckAcceptsRecords() != nil
	if newest != nil && !isStatedConflict {
		require.True(h.t, newest.Includes(confirmed), "at %s, %s confirms %s without %s\n%s", h.now, member.Address, newest.Envelope, confirmed.Envelope, h.describe())
	}
}

func TestRandomHistories(t *testing.T) {
	for seed := range *historyCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			trackerCount := []int{1, 1, 2, 3, 3, 5}[seed%6]
			h := &history{world: newWorld(t, seed, trackerCount, 4), backups: map[*host][]consensustest.Disk{}}
			h.carriesRecords, h.allowsSnapshots = h.random.IntN(2) == 0, h.random.IntN(2) == 0
			h.formGroup(h.trackers...)
			h.runFor(time.Second)
			h.oneWayDelay, h.maxJitter, h.lossRate = h.drawDuration(50*time.Millisecond), 1+h.drawDuration(50*time.Millisecond), pickRandom(h.world, []float64{0, 0, 0.03})
			for _, each := range h.listHosts() {
				each.MaxWriteTime = pickRandom(h.world, []time.Duration{time.Millisecond, 30 * time.Millisecond, 400 * time.Millisecond})
			}
			// Most violations need a fault within one round trip of a commit by a bare majority.
			h.onCommit = func(source *host) {
				if !h.isStopped && h.random.IntN(8) == 0 {
					h.schedule(h.drawDuration(20*time.Millisecond), func() { h.injectFault(source) })
				}
			}
			for h.injectFaults(); h.now < 2*time.Minute; h.runFor(h.drawDuration(time.Second)) {
				if h.checkSwitch(); h.random.IntN(10) == 0 {
					h.runCommand(h.changeMembers)
				} else {
					h.runCommand()
				}
			}
			h.isStopped, h.carriesRecords = true, true
			h.runFor(45 * time.Second)
			h.lossRate = 0
			h.requireCommand() // without an operator's recovery
		})
	}
}
