package tracker

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// witnessProbe is the last probe of checkWitnesses. A report with its number was made after sentAt.
type witnessProbe struct {
	number uint64
	sentAt time.Time
}

// checkWitnesses is consensus.Config.CheckWitnesses.
func (t *Tracker) checkWitnesses(resumption consensus.Resumption) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if resumption.Since.After(t.witnessProbe.sentAt) {
		t.observation.probeNumber++
		t.witnessProbe = witnessProbe{number: t.observation.probeNumber, sentAt: time.Now()}
		t.reconcileRequests.Notify()
	}
	// A node whose record has just been adopted may know more nodes.
	isAboutToJoin := func(candidate *session) bool { return t.classifyRecord(candidate) == relationIncluded }
	if !t.isCaughtUp() || slices.ContainsFunc(t.unadmitted, isAboutToJoin) {
		return errCatchingUp
	}
	check := func(poll witness.Poll) error {
		poll.HasOwnDisks = resumption.HasOwnDisks
		return poll.CheckResumption(resumption.HasIntactDisks)
	}
	if resumption.NeedsOriginRecords {
		check = witness.Poll.CheckOriginRecords
	}
	return cmp.Or(t.checkUnambiguous(), t.checkAnswers(resumption.PeerNodeCount, check, func(state witnessState) bool {
		return state.probeNumber >= t.witnessProbe.number
	}))
}

// checkAnswers applies check to the answers for which isRecent is true. It requires t.mutex.
func (t *Tracker) checkAnswers(peerNodeCount int, check func(witness.Poll) error, isRecent func(witnessState) bool) error {
	// The table of a node with a record may name more nodes.
	if now := time.Now(); slices.ContainsFunc(t.listSessions(), func(open *session) bool {
		return open.node != nil && open.base == nil && open.storedPosition != record.Position{} && open.isLive(now)
	}) {
		return errCatchingUp
	}
	poll := t.buildPoll(isRecent)
	for range peerNodeCount - t.countLastingNodes() {
		poll.Nodes = append(poll.Nodes, witness.Node{Name: unlistedNodeName})
	}
	if err := check(poll); errors.Is(err, witness.ErrNoNode) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w; start the missing nodes, or run `rackswarm trackers recover`", err)
	}
	// Nodes with empty disks cannot tell a tracker without a table that they are not the whole fleet.
	if t.hasMembership || !t.ledger.GetNewest().HasGroup() || t.knowsIntactNode() {
		return nil
	}
	return errors.New("no node has answered from an intact disk; start one, or run `rackswarm trackers recover`")
}

// buildPoll requires t.mutex.
func (t *Tracker) buildPoll(isRecent func(witnessState) bool) witness.Poll {
	poll, now := witness.Poll{Newest: t.ledger.GetNewest().GetState()}, time.Now()
	for entry, known := range t.iterateMembers() {
		poll.Nodes = append(poll.Nodes, witness.Node{
			Name: entry.GetName(), IsOrigin: entry.GetIsOrigin(), IsEphemeral: entry.IsEphemeral(), IsContinuous: known.witness.isContinuous,
			IsOptional:     (entry.GetHasDeparted() || entry.IsEphemeral()) && !known.isConnected(now),
			HasAnswered:    !known.witness.answeredAt.IsZero() && isRecent(known.witness),
			HasLostRecords: known.witness.hasLostDisk || known.witness.hasStaleDisk,
		})
	}
	return poll
}

// knowsIntactNode reports whether any node has answered from a disk that was not empty. It requires t.mutex.
func (t *Tracker) knowsIntactNode() bool {
	for _, known := range t.nodes {
		if !known.witness.answeredAt.IsZero() && !known.witness.hasLostDisk {
			return true
		}
	}
	return false
}

// detectStaleDisk must precede the storing of a record from a node. A sole member stores each record
// before any node does, so a later one proves that its disk is old, even if it is a snapshot of the block device.
func (t *Tracker) detectStaleDisk(adopted *record.Record) {
	t.learnOwnAddress()
	members, newest := t.group.GetView().Members, t.ledger.GetNewest()
	if len(members) == 1 && members[0].IsSelf && newest.HasGroup() && !newest.Includes(adopted) && adopted.Includes(newest) {
		t.continuity.MarkStale()
		t.hasLostDisk.Store(true)
		t.isDiskConfirmed.Store(false)
	}
}

// learnOwnAddress tells the group at which addresses the nodes reach a tracker that cannot dial itself. It must not be called with t.mutex held.
func (t *Tracker) learnOwnAddress() {
	if !t.ledger.GetNewest().HasGroup() || slices.ContainsFunc(t.group.GetView().Members, func(member consensus.Member) bool { return member.IsSelf }) {
		return
	}
	t.mutex.Lock()
	addresses, _ := t.listTrackerAddresses()
	t.mutex.Unlock()
	for _, address := range addresses {
		t.group.AddOwnAddress(address)
	}
}

// confirmDisk ends hasLostDisk, for later processes too, once the disk has caught up with a leader. It also stores mountFile.
func (t *Tracker) confirmDisk() {
	if !t.group.GetView().MayHaveOldDisk {
		t.mountFile.storeOnce()
	}
	if t.group.GetView().HasCaughtUp && !t.isDiskConfirmed.Swap(true) {
		t.continuity.MarkConfirmed()
		t.hasLostDisk.Store(false)
		t.reconcileRequests.Notify()
	}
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
