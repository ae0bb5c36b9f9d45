package tracker

import (
	"cmp"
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
	// unlistedNodeName stands for each node that the table lacks.
	unlistedNodeName = "nodes that only other members know"
)

// witnessState is what a tracker knows about the records on the disk of one node.
type witnessState struct {
	storedPosition record.Position
	// unstoredPosition is as in trackerpb.Inventory.
	unstoredPosition record.Position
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
	// hasConnected is set once it has had a session, and hasClosedSession if the last one ended before any timeout.
	hasConnected, hasClosedSession bool
}

// updateWitness applies the last report of an admitted session. It requires t.mutex.
func (t *Tracker) updateWitness(current *session) {
	state := &current.node.witness
	state.storedPosition, state.unstoredPosition = current.storedPosition, current.unstoredPosition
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

// proposeVoters returns the voters that should follow those of state, and whether the next record may name them. It requires t.mutex.
func (t *Tracker) proposeVoters(state record.State, now time.Time) (voters record.Voters, canReplace bool) {
	var candidates []witness.Candidate
	copies := t.buildCopies(state, func(entry *trackerpb.Member, known *node) (hasStored, hasExited bool) {
		isReachable := known.isReachable(now)
		isAvailable := isReachable && known.witness.storedPosition.Compare(known.witness.missedPosition) >= 0
		if !entry.IsEphemeral() {
			candidates = append(candidates, witness.Candidate{Member: entry.ToTopologyMember(), IsAvailable: isAvailable && !t.classifyRecord(known.owner).isConflict()})
		}
		return isAvailable, known.mayHaveExited() || isReachable && !isAvailable
	})
	voters = witness.SelectVoters(state.Voters, candidates)
	isListComplete := len(candidates) >= t.group.GetView().PeerNodeCount
	return voters, !voters.IsEmpty() && isListComplete && copies.CanReplaceVoters() && t.hasReplacedVoters(state)
}

// hasReplacedVoters reports whether a quorum of the previous voters of state is known to have stored their replacement. It requires t.mutex.
func (t *Tracker) hasReplacedVoters(state record.State) bool {
	return state.PreviousVoters.IsEmpty() || t.confirmedVotersPosition == state.VotersPosition ||
		t.buildCopies(state, func(_ *trackerpb.Member, known *node) (hasStored, hasExited bool) {
			return t.hasStoredFrom(known, state.VotersPosition), false
		}).CheckPreviousVoters() == nil
}

// hasStoredFrom reports whether a node has stored the committed record at position, or a later one. It requires t.mutex.
func (t *Tracker) hasStoredFrom(known *node, position record.Position) bool {
	stored := cmp.Or(known.witness.storedPosition, record.DecodePosition(known.lastReport.details.GetRecordPosition()))
	return stored.Compare(position) >= 0 && t.ledger.FindEntry(stored) != nil
}

// hasCopies is consensus.Config.HasCopies.
func (t *Tracker) hasCopies(position record.Position) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.buildCopies(t.ledger.GetNewest().GetState(), func(_ *trackerpb.Member, known *node) (hasStored, hasExited bool) {
		return t.hasStoredFrom(known, position), known.witness.hasClosedSession
	}).CheckDurable() == nil
}

// isAwaitedByCommands reports whether member is an origin, or a voter or witness of the newest record.
func (t *Tracker) isAwaitedByCommands(member topology.Member) bool {
	newest := t.ledger.GetNewest()
	return member.IsOrigin || newest != nil && (newest.State.Voters.HasName(member.Name) || slices.Contains(newest.State.Voters.WitnessNames, member.Name))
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
	var probed map[string]processState
	state := committed.State
	if dropped := t.findDroppedVoters(committed); !dropped.IsEmpty() { // They must store each record without voters.
		state.PreviousVoters, state.VotersPosition = dropped, state.Position
	}
	for deadline := time.Now().Add(witnessTimeout); ; {
		hasTimedOut := !time.Now().Before(deadline)
		copies, nodeCount := t.countCopies(committed, state, probed, hasTimedOut)
		err := copies.CheckDurable()
		// A recovery is the way out for a fleet whose servers are gone, so one node suffices for it.
		if committed.State.Action == record.ActionRecoverGroup && !errors.Is(err, witness.ErrNoCopy) {
			err = nil
		}
		switch {
		case err != nil && probed == nil && (hasTimedOut || !copies.HasAwaitedNodes()):
			probed = t.probeVoters(ctx, state)
		case err == nil && (hasTimedOut || copies.IsComplete()):
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.confirmedVotersPosition = state.VotersPosition
			return nil
		case hasTimedOut:
			return err
		case !wakeup.Sleep(ctx, time.Millisecond+time.Duration(nodeCount)*witnessPollDelayPerNode):
			return ctx.Err()
		}
	}
}

// findDroppedVoters returns the last named voters before committed, if that names none. An operator's program of an earlier
// version drops them, but a process with an older record or membership still relies on them. It must not be called with t.mutex held.
func (t *Tracker) findDroppedVoters(committed *record.Record) record.Voters {
	if !committed.GetState().Voters.IsEmpty() {
		return record.Voters{}
	}
	var removedByRecords []string
	for _, entry := range slices.Backward(t.ledger.ListEntries()) {
		switch {
		case entry.Position.Compare(committed.GetState().Position) > 0:
		case entry.HasVoters:
			voters := entry.Load().State.Voters.OmitNames(removedByRecords)
			t.mutex.Lock()
			removed := slices.DeleteFunc(slices.Concat(voters.OriginNames, voters.ServerNames), func(name string) bool { return !t.replica.IsRemoved(name) })
			t.mutex.Unlock()
			return voters.OmitNames(removed)
		case entry.Action == record.ActionRemoveNode: // Their tombstones may have been compacted.
			removedByRecords = append(removedByRecords, entry.Load().State.RemovedNames...)
		case entry.Action == record.ActionRecoverGroup:
			return record.Voters{}
		}
	}
	return record.Voters{}
}

// countCopies takes the state of committed with any dropped voters, and probed from probeVoters. It also sets missedPosition if hasTimedOut.
func (t *Tracker) countCopies(committed *record.Record, state record.State, probed map[string]processState, hasTimedOut bool) (copies *witness.Copies, nodeCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	includesCommitted := func(position record.Position) bool {
		return position.Compare(state.Position) >= 0 && t.findRecord(position).Includes(committed)
	}
	return t.buildCopies(state, func(entry *trackerpb.Member, known *node) (hasStored, hasExited bool) {
		name := entry.GetName()
		if hasStored = includesCommitted(known.witness.storedPosition); hasTimedOut && !hasStored {
			known.witness.missedPosition = state.Position
		}
		// No Poll relies on the exit of a node that is no voter, so a sample stands for those.
		process, isProbed := probed[name]
		isExempt := !isVoter(state, name) && (entry.IsEphemeral() || probed != nil && !isProbed)
		return hasStored, known.mayHaveExited() && (process == processEnded || isExempt) || process == processSuspended || includesCommitted(known.witness.unstoredPosition)
	}), len(t.nodes)
}

// buildCopies adds every known node, with the fields of witness.Holder that inspectNode returns. It requires t.mutex.
func (t *Tracker) buildCopies(state record.State, inspectNode func(*trackerpb.Member, *node) (hasStored, hasExited bool)) *witness.Copies {
	if t.confirmedVotersPosition == state.VotersPosition {
		state.PreviousVoters = record.Voters{}
	}
	copies, now := witness.NewCopies(state), time.Now()
	for entry, known := range t.iterateMembers() {
		hasStored, hasExited := inspectNode(entry, known)
		copies.AddNode(witness.Holder{
			Name: entry.GetName(), IsOrigin: entry.GetIsOrigin(), IsEphemeral: entry.IsEphemeral(), IsReachable: known.isReachable(now),
			HasStored: hasStored, HasStoredVoters: state.PreviousVoters.HasName(entry.GetName()) && t.hasStoredFrom(known, state.VotersPosition),
			HasExited: hasExited || entry.GetHasDeparted() && !known.isConnected(now), IsColocated: len(state.Trackers.Addresses) <= 1 && t.isOnTrackerHost(entry),
		})
	}
	for _, name := range slices.Concat(state.Voters.ServerNames, state.Voters.OriginNames, state.PreviousVoters.ServerNames, state.PreviousVoters.OriginNames) {
		if t.replica.IsRemoved(name) {
			copies.AddNode(witness.Holder{Name: name, IsEphemeral: true, HasExited: true})
		}
	}
	for range t.group.GetView().PeerNodeCount - t.countLastingNodes() {
		copies.AddNode(witness.Holder{Name: unlistedNodeName})
	}
	return copies
}
