package consensus

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

var (
	firstSeed    = flag.Uint64("first-seed", 0, "seed of the first random history")
	historyCount = flag.Uint64("history-count", 40, "number of random histories")
)

const (
	faultDuration    = 90 * time.Second
	clientCount      = 3
	commandTimeout   = 13 * time.Second
	proposalInterval = 300 * time.Millisecond
	checkInterval    = 20 * time.Millisecond
)

// command replaces the newest record and returns the previous one, or only reads it.
type command struct {
	startedAt, endedAt time.Duration
	isRead             bool
	parent, signed     *record.Record
	isSucceeded        bool
}

// registerModel is the specification: one register that holds the newest record.
var registerModel = porcupine.Model{
	Init: func() any { return record.Digest{} },
	Step: func(state, input, _ any) (bool, any) {
		applied, _ := input.(*command)
		if applied.isRead {
			return state == applied.parent.GetDigest(), state
		}
		return state == applied.parent.GetDigest(), applied.signed.Digest
	},
}

// history is one random run: clients that issue commands, and faults.
type history struct {
	*world

	commands  []*command
	isStopped bool
	// quietUntil suspends the random faults while a targeted one has its effect.
	quietUntil time.Duration
	backups    map[*simulatedTracker]disk
}

// waitAt calls onDone in tracker's process once isDone holds there, and retry at every proposalInterval until then.
func (h *history) waitAt(tracker *simulatedTracker, deadline time.Duration, retry func(), isDone func() bool, onDone func()) {
	var retryAt time.Duration
	var check func()
	check = func() {
		if h.now >= retryAt && !isDone() {
			retryAt = h.now + proposalInterval
			retry()
		}
		if isDone() {
			onDone()
		} else if h.now < deadline {
			h.scheduleOn(&tracker.host, checkInterval, check)
		}
	}
	h.scheduleOn(&tracker.host, h.oneWayDelay, check)
}

func (h *history) confirmAt(tracker *simulatedTracker, deadline time.Duration, onConfirmed func()) {
	firstID := uint64(math.MaxUint64)
	h.waitAt(tracker, deadline, func() { firstID = min(firstID, tracker.replica.StartRead(h.readClock(tracker))) },
		func() bool { return tracker.replica.IsReadFinished(firstID) }, onConfirmed)
}

// runCommand follows the protocol of an operator's command at random trackers, then starts the next.
func (h *history) runCommand() {
	if h.isStopped {
		return
	}
	current, deadline := &command{startedAt: h.now, isRead: h.random.IntN(3) == 0}, h.now+commandTimeout
	h.commands = append(h.commands, current)
	endCommand := func(isSucceeded bool) {
		if current.endedAt == 0 {
			current.endedAt, current.isSucceeded = h.now, isSucceeded
			h.schedule(h.drawDuration(time.Second), h.runCommand)
		}
	}
	h.schedule(h.drawDuration(commandTimeout), func() { endCommand(false) }) // a timeout, or an interrupt
	tracker := pickRandom(h.world, h.trackers)
	if current.isRead {
		h.confirmAt(tracker, deadline, func() {
			current.parent = tracker.ledger.GetNewest()
			endCommand(true)
		})
		return
	}
	h.waitAt(tracker, deadline, func() {}, func() bool { return tracker.replica.CheckWritable() == nil }, func() {
		current.parent = tracker.ledger.GetNewest()
		action := record.ActionPublish
		if h.random.IntN(20) == 0 {
			action = record.ActionRotateKey
		} else if h.mayFork && h.random.IntN(2) == 0 {
			action = record.ActionRenew
		}
		current.signed = h.signRecord(current.parent, action, h.drawMembers(current.parent))
		h.replaceVoters(tracker, &current.signed.State)
		for _, receiver := range []*simulatedTracker{tracker, pickRandom(h.world, h.trackers)} {
			h.submitAt(receiver, current, deadline, endCommand)
		}
	})
}

// submitAt follows the protocol of a tracker that answers a submission.
func (h *history) submitAt(tracker *simulatedTracker, issued *command, deadline time.Duration, endCommand func(isSucceeded bool)) {
	signed := issued.signed
	getOutcome := func() Outcome { return FindOutcome(tracker.ledger.GetNewest(), issued.parent, signed) }
	propose := func() { tracker.replica.Propose(h.readClock(tracker), signed) }
	h.waitAt(tracker, deadline, propose, func() bool { return getOutcome() != OutcomeUndecided }, func() {
		if getOutcome() == OutcomeRejected {
			require.True(h.t, !slices.Contains(h.committed, signed) || h.canLose(tracker.ledger.GetNewest(), signed) || h.canLose(signed, tracker.ledger.GetNewest()), "a committed record is reported as rejected")
			endCommand(false)
			return
		}
		committedAt := h.now
		hasQuorum := func() bool { return h.hasCopies(tracker, signed, committedAt) }
		h.waitAt(tracker, deadline, func() {}, hasQuorum, func() { h.confirmAt(tracker, deadline, func() { endCommand(true) }) })
	})
}

// drawMembers usually keeps the members of parent, and otherwise adds or removes one.
func (h *history) drawMembers(parent *record.Record) []string {
	addresses := slices.Clone(parent.State.Trackers.Addresses)
	if h.random.IntN(25) != 0 {
		return addresses
	}
	address := pickRandom(h.world, h.trackers).address
	if index := slices.Index(addresses, address); index < 0 {
		return append(addresses, address)
	} else if len(addresses) > 1 {
		return slices.Delete(addresses, index, index+1)
	}
	return addresses
}

func pickRandom[T any](w *world, values []T) T { return values[w.random.IntN(len(values))] }

// injectFault starts one random fault, and schedules the next.
func (h *history) injectFault() {
	if h.isStopped {
		return
	}
	h.schedule(h.drawDuration(5*time.Second), h.injectFault)
	if h.now < h.quietUntil {
		return
	}
	tracker, duration := pickRandom(h.world, h.trackers), h.drawDuration(8*time.Second)
	switch h.random.IntN(18) {
	case 0, 1:
		h.restartTracker(tracker, duration)
	case 2:
		tracker.pausedUntil = max(tracker.pausedUntil, h.now+duration)
	case 3:
		h.partitionAtRandom()
	case 4, 5:
		h.healNetwork()
	case 6:
		h.backups[tracker] = tracker.disk
	case 7, 8:
		h.loseDisks(duration, tracker)
	case 9:
		h.loseDisks(duration, h.trackers[h.random.IntN(len(h.trackers)):]...)
		if h.random.IntN(2) == 0 {
			h.stopServersFor(2 * duration)
		}
	case 10:
		h.stopServersFor(duration)
	case 11:
		tracker.ledger.isFull = true
		h.schedule(duration, func() { tracker.ledger.isFull = false })
	case 12:
		tracker.writeTime = 4 * time.Second
		h.schedule(duration, func() { tracker.writeTime = 50 * time.Millisecond })
	case 13:
		tracker.hungUntil = h.now + duration
	case 14:
		h.swapServers()
	default:
		h.prepareTargetedFault()
	}
}

// prepareTargetedFault aims at the moment that random faults rarely hit: a record is committed
// by a bare majority, and only one tracker knows that. The fault cuts that tracker off, and
// takes the memory or the disks of the others. The trackers that have missed the record return.
func (h *history) prepareTargetedFault() {
	for _, server := range h.servers {
		server.side = 0
	}
	members := h.getNewestCommitted().State.Trackers.Addresses
	for _, tracker := range h.trackers {
		tracker.side = 0
	}
	for _, index := range h.random.Perm(len(members))[:(len(members)-1)/2] {
		h.findTracker(members[index]).side = 1
	}
	h.partitionBySide()
	h.quietUntil = h.now + 15*time.Second
	h.onCommit = func(ledger *memoryLedger) {
		if h.onCommit = nil; !h.isStopped {
			h.schedule(0, func() { h.isolateCommitter(ledger) })
		}
	}
}

func (h *history) isolateCommitter(ledger *memoryLedger) {
	h.partitionBySide()
	areServersDown := h.random.IntN(3) == 0
	for _, tracker := range h.trackers {
		hasMissedRecord := tracker.side == 1
		switch tracker.side = 0; {
		case &tracker.ledger == ledger:
			tracker.side = 1
		case hasMissedRecord && h.random.IntN(2) == 0:
		case !hasMissedRecord && h.random.IntN(2) == 0:
			h.loseDisks(time.Second, tracker)
		default:
			h.restartTracker(tracker, time.Second)
		}
	}
	for _, server := range h.servers {
		if areServersDown {
			server.side = 2
		}
	}
	h.quietUntil = h.now + 8*time.Second
	h.schedule(8*time.Second, h.healNetwork)
}

// stopServersFor stops all servers, or a random number of them.
func (h *history) stopServersFor(downtime time.Duration) {
	for _, server := range h.servers[h.random.IntN(2)*h.random.IntN(len(h.servers)):] {
		server.isDown = true
		h.schedule(downtime, func() { h.startServer(server) })
	}
}

func (h *history) restartTracker(tracker *simulatedTracker, downtime time.Duration) {
	tracker.isDown = true
	tracker.isMountCurrent = tracker.isMountCurrent && tracker.startCount%2 == 0 // Every other restart is a reboot.
	h.schedule(downtime/time.Duration(1+h.random.IntN(20)), func() {
		if tracker.isDown {
			h.startTracker(tracker)
		}
	})
}

// partitionAtRandom cuts between two sides, in both directions or in one.
func (h *history) partitionAtRandom() {
	for _, tracker := range h.trackers {
		tracker.side = h.random.IntN(2)
	}
	for _, server := range h.servers {
		server.side = h.random.IntN(2)
	}
	if h.partitionBySide(); h.random.IntN(4) == 0 {
		h.isCut = func(from, to *host) bool { return from.side > to.side }
	}
}

// loseDisks wipes or restores trackers. They detect a restore unless survivesSnapshots holds.
func (h *history) loseDisks(downtime time.Duration, trackers ...*simulatedTracker) {
	if !slices.ContainsFunc(h.servers, func(server *simulatedServer) bool { return server.ledger.GetNewest() != nil }) {
		return // no command has succeeded, and the group would have to be formed again
	}
	isUndetected := h.survivesSnapshots()
	// A record without a quorum may now remain on one absent tracker, while the others continue without it.
	for _, tracker := range trackers {
		for _, held := range append(slices.Clone(tracker.ledger.history), h.records[string(tracker.acceptorState.GetPendingEnvelope())]) {
			if !slices.ContainsFunc(h.servers, func(server *simulatedServer) bool { return server.ledger.GetNewest().Includes(held) }) {
				h.forgotten = append(h.forgotten, held)
			}
		}
	}
	h.replaceDisks(downtime, trackers...)
	for _, tracker := range trackers {
		tracker.isLost = tracker.isLost || !isUndetected
	}
}

// replaceDisks restarts trackers with empty disks, or with backups that they cannot detect.
func (h *history) replaceDisks(downtime time.Duration, trackers ...*simulatedTracker) {
	for _, tracker := range trackers {
		h.restartTracker(tracker, downtime)
		backup, hasBackup := h.backups[tracker]
		if tracker.disk = h.newDisk(); hasBackup && h.random.IntN(3) != 0 {
			tracker.ledger.history, tracker.acceptorState, tracker.isLost = backup.ledger.history, backup.acceptorState, backup.isLost
		}
	}
}

func (h *history) isEverythingWitnessed() bool {
	newest := h.getNewestCommitted()
	hasPending := func(tracker *simulatedTracker) bool {
		return record.ComparePositions(h.records[string(tracker.acceptorState.GetPendingEnvelope())], newest) > 0 || !tracker.replica.writes.isEmpty()
	}
	return !slices.ContainsFunc(h.trackers, hasPending) &&
		h.isServerMajority(func(server *simulatedServer) bool { return server.ledger.GetNewest() == newest })
}

// listOperations keeps a command without a result only if last descends from its record. It
// keeps every read, except that of a record which a lost disk has cost the history of last.
func (h *history) listOperations(last *record.Record) (operations []porcupine.Operation, succeededCount int) {
	for _, issued := range h.commands {
		operation := porcupine.Operation{Input: issued, Call: int64(issued.startedAt), Return: int64(issued.endedAt)}
		if issued.isSucceeded && (!issued.isRead || !h.canLose(last, issued.parent)) {
			succeededCount++
		} else if operation.Return = math.MaxInt64; issued.signed == nil || !h.isDescendant(last, issued.signed) {
			continue
		}
		operations = append(operations, operation)
	}
	return operations, succeededCount
}

// requireLinearizable requires that one chain of committed records explains every result.
func (h *history) requireLinearizable() (succeededCount int) {
	require.True(h.t, slices.ContainsFunc(record.ListHeads(h.committed...), func(last *record.Record) bool {
		var operations []porcupine.Operation
		operations, succeededCount = h.listOperations(last)
		return porcupine.CheckOperations(registerModel, operations)
	}), "the history is not linearizable")
	return succeededCount
}

// startHistory returns a working group with running clients and faults.
func startHistory(t *testing.T, seed uint64) *history {
	t.Helper()
	memberCount := []int{1, 2, 3, 5}[seed%4]
	h := &history{world: newWorld(t, seed, memberCount+1, 5+3*int(seed/4%2)), backups: map[*simulatedTracker]disk{}}
	h.formGroup(h.trackers[:memberCount]...)
	h.commands = []*command{{signed: h.getNewestCommitted(), endedAt: h.now, isSucceeded: true}}
	h.oneWayDelay, h.maxJitter = h.drawDuration(60*time.Millisecond), 1+h.drawDuration(150*time.Millisecond)
	for _, tracker := range h.trackers {
		h.backups[tracker] = tracker.disk
		tracker.writeTime = pickRandom(h.world, []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond})
	}
	h.lossRate = pickRandom(h.world, []float64{0, 0, 0.02, 0.1})
	for range clientCount {
		h.runCommand()
	}
	h.injectFault()
	return h
}

// stopFaults returns once every fault and command has ended.
func (h *history) stopFaults() {
	h.isStopped, h.lossRate = true, 0
	h.healNetwork()
	h.runFor(commandTimeout + 10*time.Second)
}

func runHistory(t *testing.T, seed uint64) (succeededCount int, isForked bool) {
	t.Helper()
	h := startHistory(t, seed)
	h.runFor(faultDuration)
	h.stopFaults()
	if h.isForked() {
		succeededCount = h.requireLinearizable()
		h.requireLosslessRecovery()
		return succeededCount, true
	}
	newest := h.servers[0].ledger.GetNewest()
	var members []*simulatedTracker
	for _, address := range newest.State.Trackers.Addresses {
		members = append(members, h.findTracker(address))
	}
	h.requireWritable(members...)
	last := &command{startedAt: h.now, parent: newest, signed: h.signRecord(newest, record.ActionPublish, listAddresses(members)), isSucceeded: true}
	require.True(t, h.commitRecord(last.signed, 5*time.Second, members...), "the group does not resume unaided")
	last.endedAt, h.commands = h.now, append(h.commands, last)
	h.requireConverged(last.signed)
	return h.requireLinearizable(), false
}

func (h *history) requireConverged(expected *record.Record) {
	h.runFor(3 * time.Second)
	for _, server := range h.servers {
		require.Same(h.t, expected, server.ledger.GetNewest())
	}
}

func TestRandomHistoriesAreLinearizable(t *testing.T) {
	succeededCount, forkedCount := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			count, isForked := runHistory(t, seed)
			if succeededCount += count; isForked {
				forkedCount++
			}
		})
	}
	t.Logf("%d commands succeeded in %d histories, of which %d needed a recovery", succeededCount, *historyCount, forkedCount)
	require.GreaterOrEqual(t, uint64(succeededCount), 10**historyCount, "too few commands succeed to test anything")
}
