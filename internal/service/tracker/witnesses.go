package tracker

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// witnessTimeout is the time after which a node that has not stored a record counts as down.
	witnessTimeout = 3 * time.Second
	// witnessPollDelayPerNode keeps the passes over the nodes to a small share of a core.
	witnessPollDelayPerNode = 10 * time.Microsecond
	// witnessLeadPerNode delays a record to the other nodes, whose reports would precede those that a command awaits.
	witnessLeadPerNode = 10 * time.Microsecond
)

// witnessState is what a tracker knows about the records on the disk of one node.
type witnessState struct {
	storedPosition record.Position
	// missedPosition is that of the last record which the node has not stored within witnessTimeout.
	missedPosition record.Position
	// answeredAt and probeNumber are those of the last report that left the tracker nothing to learn.
	answeredAt  time.Time
	probeNumber uint64
	// hasLostDisk is set for a node that had no record, until a working group has supplied one.
	hasLostDisk bool
	// hasStaleDisk is the same for a node that may have lost its last records, but has its membership table.
	hasStaleDisk bool
	isContinuous bool // as in trackerpb.Hello
	// hasExited is set if the last session ended before any timeout, as it does when a process dies.
	hasExited bool
}

// updateWitness applies the last report of an admitted session. It requires t.mutex.
func (t *Tracker) updateWitness(current *session) {
	state := &current.node.witness
	state.storedPosition = current.storedPosition
	if state.storedPosition == (record.Position{}) {
		state.hasLostDisk = true
	} else if t.group.GetView().WriteError == nil {
		state.hasLostDisk, state.hasStaleDisk = false, false
	}
	if current.base != nil && t.classifyRecord(current) == relationIncluded {
		state.answeredAt, state.probeNumber = current.report.receivedAt, max(state.probeNumber, current.report.probeNumber)
	}
}

// iterateMembers yields the entry and the node of each name that is not removed. It requires t.mutex.
func (t *Tracker) iterateMembers() iter.Seq2[*trackerpb.Member, *node] {
	return func(yield func(*trackerpb.Member, *node) bool) {
		for _, entry := range t.listEntries() {
			if !entry.GetIsRemoved() && !yield(entry, t.getOrCreateNode(entry.GetName())) {
				return
			}
		}
	}
}

// countLastingNodes counts the members that are not ephemeral. It requires t.mutex.
func (t *Tracker) countLastingNodes() (count int) {
	for _, entry := range t.listEntries() {
		count += int(countIf(!entry.GetIsRemoved() && !entry.IsEphemeral()))
	}
	return count
}

// countNodes is trackergroup.Config.CountNodes.
func (t *Tracker) countNodes() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.countLastingNodes()
}

// selectWitnesses returns trackerpb.Head.WitnessNames. It requires t.mutex.
func (t *Tracker) selectWitnesses(now time.Time) []string {
	var candidates []witness.Candidate
	for entry, known := range t.iterateMembers() {
		if known.isReachable(now) && !t.classifyRecord(known.owner).isConflict() && known.witness.storedPosition.Compare(known.witness.missedPosition) >= 0 {
			candidates = append(candidates, witness.Candidate{Member: entry.ToTopologyMember(), IsEphemeral: entry.IsEphemeral()})
		}
	}
	return witness.SelectNames(t.ledger.GetNewest().GetState().WitnessNames, candidates)
}

// isAwaitedByCommands reports whether member is an origin, or a witness of the newest record.
func (t *Tracker) isAwaitedByCommands(member topology.Member) bool {
	newest := t.ledger.GetNewest()
	return member.IsOrigin || newest != nil && slices.Contains(newest.State.WitnessNames, member.Name)
}

// serveWitnessesFirst wakes the writers of the nodes that a command awaits, and holds all other sessions for a moment.
func (t *Tracker) serveWitnessesFirst(ctx context.Context) {
	t.mutex.Lock()
	for _, open := range t.listSessions() {
		if t.isAwaitedByCommands(open.member) {
			open.wake.Notify()
		}
	}
	t.mutex.Unlock()
	lead := t.scaleByNodeCount(witnessLeadPerNode).Truncate(time.Millisecond)
	t.sessionGate.Lock()
	defer t.sessionGate.Unlock()
	wakeup.Sleep(ctx, lead)
}

// checkAnyNodeReachable returns an error if a record could now reach no node. To commit
// it would have no effect, except to fork the history if a tracker then loses its disk.
func (t *Tracker) checkAnyNodeReachable() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, known := range t.nodes {
		if known.isReachable(time.Now()) {
			return nil
		}
	}
	return witness.ErrNoCopy
}

// waitForCopies returns once committed is durable, and either has all the copies that it awaits or witnessTimeout has passed.
func (t *Tracker) waitForCopies(ctx context.Context, committed *record.Record) error {
	for deadline := time.Now().Add(witnessTimeout); ; {
		hasTimedOut := !time.Now().Before(deadline)
		copies, nodeCount := t.countCopies(committed, hasTimedOut)
		err := copies.CheckDurable()
		// A recovery is the way out for a fleet whose servers are gone, so one node suffices for it.
		if committed.State.Action == record.ActionRecoverGroup && !errors.Is(err, witness.ErrNoCopy) {
			err = nil
		}
		switch {
		case hasTimedOut || err == nil && copies.IsComplete():
			return err
		case !wakeup.Sleep(ctx, time.Millisecond+time.Duration(nodeCount)*witnessPollDelayPerNode):
			return ctx.Err()
		}
	}
}

// countCopies also sets missedPosition if hasTimedOut.
func (t *Tracker) countCopies(committed *record.Record, hasTimedOut bool) (copies witness.Copies, nodeCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	copies.WitnessNames = committed.State.WitnessNames
	now := time.Now()
	for entry, known := range t.iterateMembers() {
		position := known.witness.storedPosition
		hasStored := position.Compare(committed.State.Position) >= 0 && t.findRecord(position).Includes(committed)
		copies.AddNode(witness.Holder{
			Name: entry.GetName(), IsOrigin: entry.GetIsOrigin(), IsEphemeral: entry.IsEphemeral(),
			HasStored: hasStored, IsReachable: known.isReachable(now), HasExited: entry.GetHasDeparted() || known.witness.hasExited,
			IsColocated: len(committed.State.Trackers.Addresses) <= 1 && t.isOnTrackerHost(entry),
		})
		if hasTimedOut && !hasStored {
			known.witness.missedPosition = committed.State.Position
		}
	}
	for range t.group.GetView().PeerNodeCount - t.countLastingNodes() {
		copies.AddNode(witness.Holder{})
	}
	return copies, len(t.nodes)
}
