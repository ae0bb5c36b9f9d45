package tracker

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

// The servers are the witnesses of the group's records. A command waits until half
// of them have stored its record, and trackers that have all restarted wait until
// more than half of them have answered. The two sets intersect. consensus.Copies has the quorum.

const (
	// The wait for connected servers ends once none has stored the record for
	// witnessStallTimeout, and after witnessTimeout at the latest.
	witnessStallTimeout = time.Second
	witnessTimeout      = 3 * time.Second
	// witnessPollDelayPerNode keeps the passes over the nodes to a small share of a core.
	witnessPollDelayPerNode = 20 * time.Microsecond
	// memberPollDelay separates the polls of the members while too few servers can store a record.
	memberPollDelay = 25 * time.Millisecond
)

// witnessProbe is the last probe of checkWitnesses. A report with its number was made after sentAt.
type witnessProbe struct {
	number uint64
	sentAt time.Time
}

// witnessState is what a tracker knows about the records on the disk of one node.
type witnessState struct {
	storedPosition record.Position
	// hasAnswered is set by a report that left the tracker nothing to learn, and probeNumber is that of the last one.
	hasAnswered bool
	probeNumber uint64
	// hasLostDisk is set for a node that had no record, until a working group has supplied one.
	hasLostDisk bool
	// isStalled is set when a wait ends without the node, until it stores a record.
	isStalled bool
}

// updateWitness applies the last report of an admitted session. It requires t.mutex.
func (t *Tracker) updateWitness(current *session) {
	witness := &current.node.witness
	if current.storedPosition != witness.storedPosition {
		witness.storedPosition, witness.isStalled = current.storedPosition, false
	}
	if witness.storedPosition == (record.Position{}) {
		witness.hasLostDisk = true
	} else if t.group.GetView().WriteError == nil {
		witness.hasLostDisk = false
	}
	if current.base != nil && t.classifyRecord(current) == relationIncluded {
		witness.hasAnswered, witness.probeNumber = true, max(witness.probeNumber, current.report.probeNumber)
	}
}

// listWitnesses returns the servers, or the origins of a fleet without servers. It requires t.mutex.
func (t *Tracker) listWitnesses() []*node {
	var servers, origins []*node
	for _, entry := range t.listEntries() {
		switch {
		case entry.GetIsRemoved():
		case entry.GetIsOrigin():
			origins = append(origins, t.getOrCreateNode(entry.GetName()))
		default:
			servers = append(servers, t.getOrCreateNode(entry.GetName()))
		}
	}
	if len(servers) == 0 {
		return origins
	}
	return servers
}

func (t *Tracker) countWitnesses() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.listWitnesses())
}

// checkReach returns an error if proposed could now reach neither a quorum nor any witness.
// To commit it would have no effect, except to fork the history if a tracker then loses its disk.
func (t *Tracker) checkReach(proposed *record.Record) error {
	var copies consensus.Copies
	for _, member := range t.group.GetView().Members {
		if member.Role == consensus.RoleUnreachable && slices.Contains(proposed.State.Trackers.Addresses, member.Address) {
			copies.LaggingAddresses = append(copies.LaggingAddresses, member.Address)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, witnesses := time.Now(), t.listWitnesses()
	if slices.ContainsFunc(witnesses, func(known *node) bool { return known.isReachable(now) }) {
		return nil
	}
	copies.WitnessCount = max(len(witnesses), t.group.GetView().PeerWitnessCount)
	for _, known := range t.nodes {
		copies.StoredNodeCount += int(countIf(known.isReachable(now)))
	}
	return copies.CheckQuorum()
}

// waitForCopies returns once committed is witnessed, or has a quorum and is on every server that can store it, or after witnessTimeout.
func (t *Tracker) waitForCopies(ctx context.Context, committed *record.Record) consensus.Copies {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	previousCount, progressAt := 0, time.Now()
	for {
		copies, pendingCount := t.countCopies(committed, time.Since(progressAt) > witnessStallTimeout)
		if copies.IsWitnessed() {
			return copies
		}
		if copies.StoredWitnessCount > previousCount {
			previousCount, progressAt = copies.StoredWitnessCount, time.Now()
		}
		pollDelay := time.Millisecond + time.Duration(copies.WitnessCount)*witnessPollDelayPerNode
		if pendingCount == 0 || ctx.Err() != nil {
			if copies.LaggingAddresses = t.group.ListLagging(committed); copies.CheckQuorum() == nil || ctx.Err() != nil {
				return copies
			}
			pollDelay += memberPollDelay
		}
		wakeup.Sleep(ctx, pollDelay)
	}
}

// countCopies counts as pending the witnesses that are expected to store committed.
// With hasStalled, it first stops expecting those that have not.
func (t *Tracker) countCopies(committed *record.Record, hasStalled bool) (copies consensus.Copies, pendingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasStored := func(known *node) bool {
		position := known.witness.storedPosition
		return position.Compare(committed.State.Position) >= 0 && t.findRecord(position).Includes(committed)
	}
	for _, known := range t.nodes {
		if hasStored(known) {
			copies.StoredNodeCount++
		}
	}
	now := time.Now()
	for _, known := range t.listWitnesses() {
		if copies.WitnessCount++; hasStored(known) {
			copies.StoredWitnessCount++
			continue
		}
		known.witness.isStalled = known.witness.isStalled || hasStalled
		if !known.witness.isStalled && known.owner != nil && known.owner.isLive(now) {
			pendingCount++
		}
	}
	copies.WitnessCount = max(copies.WitnessCount, t.group.GetView().PeerWitnessCount)
	return copies, pendingCount
}

// checkWitnesses is consensus.Config.CheckWitnesses.
func (t *Tracker) checkWitnesses(since time.Time, minWitnessCount int) (witnessCount int, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if since.After(t.witnessProbe.sentAt) {
		t.observation.probeNumber++
		t.witnessProbe = witnessProbe{number: t.observation.probeNumber, sentAt: time.Now()}
		t.reconcileRequests.Notify()
	}
	// A node whose record has just been adopted may know more witnesses.
	isAboutToJoin := func(candidate *session) bool { return t.classifyRecord(candidate) == relationIncluded }
	if !t.isCaughtUp() || slices.ContainsFunc(t.unadmitted, isAboutToJoin) {
		return 0, errCatchingUp
	}
	return len(t.listWitnesses()), cmp.Or(t.checkUnambiguous(), t.checkAnswers(t.witnessProbe.number, minWitnessCount))
}

// checkAnswers returns an error unless the ledger includes the records that a majority of the
// witnesses had after the probe with probeNumber. It requires t.mutex.
func (t *Tracker) checkAnswers(probeNumber uint64, minWitnessCount int) error {
	witnesses, answerCount, validCount := t.listWitnesses(), 0, 0
	for _, known := range witnesses {
		if known.witness.hasAnswered && known.witness.probeNumber >= probeNumber {
			answerCount++
			validCount += int(countIf(!known.witness.hasLostDisk || t.ledger.GetNewest() == nil))
		}
	}
	witnessCount := max(len(witnesses), minWitnessCount)
	if 2*validCount > witnessCount || answerCount == witnessCount {
		return nil
	}
	return fmt.Errorf("only %d of %d servers have answered from an intact disk; start the others, or run `rackswarm trackers recover`", validCount, witnessCount)
}

// checkUnambiguous returns an error if a member's loopback address may denote another
// tracker on that tracker's host, where it would resume the same group. It requires t.mutex.
func (t *Tracker) checkUnambiguous() error {
	members := t.ledger.GetNewest().GetState().Trackers.Addresses
	if !slices.ContainsFunc(members, trackerpb.IsLoopbackAddress) {
		return nil
	}
	own, configured := t.listTrackerAddresses()
	for _, other := range configured {
		_, port, _ := net.SplitHostPort(other)
		isMatch := func(member string) bool {
			_, memberPort, _ := net.SplitHostPort(member)
			return trackerpb.IsLoopbackAddress(member) && memberPort == port
		}
		if !slices.Contains(own, other) && !trackerpb.IsLoopbackAddress(other) && slices.ContainsFunc(members, isMatch) {
			return fmt.Errorf("a member has a loopback address, which may also denote the tracker at %q; run `rackswarm trackers recover` with every tracker", other)
		}
	}
	return nil
}
