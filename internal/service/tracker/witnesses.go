package tracker

import (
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
// more than half of them have answered. The two sets intersect.

const (
	// The wait for connected servers ends once none has stored the record for
	// witnessStallTimeout, and after witnessTimeout at the latest.
	witnessStallTimeout = time.Second
	witnessTimeout      = 3 * time.Second
	// witnessPollDelayPerNode keeps the passes over the nodes to a small share of a core.
	witnessPollDelayPerNode = 20 * time.Microsecond
)

// witnessState is what a tracker knows about the records on the disk of one node.
type witnessState struct {
	storedPosition record.Position
	// answeredAt is the time of the last report that left the tracker nothing to learn.
	answeredAt time.Time
	// hasLostDisk is set for a node that had no record, until a working group has supplied one.
	hasLostDisk bool
	// isStalled is set when a wait ends without the node, until it stores a record.
	isStalled bool
}

// updateWitness applies a message of the node. It requires t.mutex.
func (t *Tracker) updateWitness(current *session, message *trackerpb.NodeMessage, now time.Time) {
	witness := &current.node.witness
	if inventory := message.GetInventory(); inventory != nil {
		position := record.DecodePosition(inventory.GetRecordPosition())
		if position != witness.storedPosition || message.GetHello() != nil {
			witness.isStalled = false
			t.requestSibling(current, position)
		}
		witness.storedPosition = position
	}
	if witness.storedPosition == (record.Position{}) {
		witness.hasLostDisk = true
	} else if t.group.GetView().WriteError == nil {
		witness.hasLostDisk = false
	}
	if current.base != nil && !t.hasNewerRecord(current) {
		witness.answeredAt = now
	}
}

// requestSibling asks for the record at position if the ledger has another with its
// sequence number. The pair proves that the fleet has two histories.
func (t *Tracker) requestSibling(current *session, position record.Position) {
	if t.ledger.HasSibling(position) {
		position.Nonce = 0
		current.outbox.RecordsRequest = record.EncodePosition(position)
		current.wake.Notify()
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

// waitForWitnesses returns once enough of the witnesses have stored the record at position, or all that can.
func (t *Tracker) waitForWitnesses(ctx context.Context, position record.Position) (storedCount, witnessCount int) {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	previousCount, progressAt := 0, time.Now()
	for {
		storedCount, pendingCount, witnessCount := t.countCopies(position, time.Since(progressAt) > witnessStallTimeout)
		if storedCount > previousCount {
			previousCount, progressAt = storedCount, time.Now()
		}
		pollDelay := time.Millisecond + time.Duration(witnessCount)*witnessPollDelayPerNode
		if consensus.IsWitnessed(storedCount, witnessCount) || pendingCount == 0 || !wakeup.Sleep(ctx, pollDelay) {
			return storedCount, witnessCount
		}
	}
}

// countCopies counts as pending the witnesses that are expected to store the record at
// position. With hasStalled, it first stops expecting those that have not.
func (t *Tracker) countCopies(position record.Position, hasStalled bool) (storedCount, pendingCount, witnessCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, witnesses := time.Now(), t.listWitnesses()
	for _, known := range witnesses {
		if stored := known.witness.storedPosition; stored.Compare(position) >= 0 && !stored.IsSiblingOf(position) {
			storedCount++
			continue
		}
		known.witness.isStalled = known.witness.isStalled || hasStalled
		if !known.witness.isStalled && known.owner != nil && known.owner.isLive(now) && known.owner.hello.GetRecordVersion() >= record.Version {
			pendingCount++
		}
	}
	return storedCount, pendingCount, len(witnesses)
}

// checkWitnesses is consensus.Config.CheckWitnesses.
func (t *Tracker) checkWitnesses(since time.Time) error {
	if !t.isCaughtUp() {
		return errCatchingUp
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.checkUnambiguous(); err != nil {
		return err
	}
	return t.checkAnswers(since, time.Now())
}

// checkAnswers returns an error unless the ledger includes the records that a majority of the
// witnesses had after since. It probes those that have yet to answer, and requires t.mutex.
func (t *Tracker) checkAnswers(since, now time.Time) error {
	witnesses, answerCount, validCount := t.listWitnesses(), 0, 0
	for _, known := range witnesses {
		if !known.witness.answeredAt.Before(since) {
			answerCount++
			validCount += int(countIf(!known.witness.hasLostDisk || t.ledger.GetNewest() == nil))
		} else if known.owner != nil && now.After(since) && known.owner.report.receivedAt.Before(since) {
			known.owner.sendProbe(now)
		}
	}
	if 2*validCount > len(witnesses) || answerCount == len(witnesses) {
		return nil
	}
	return fmt.Errorf("only %d of %d servers have answered from an intact disk; start the others, or run `rackswarm trackers recover`", validCount, len(witnesses))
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
