package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

// bootstrapDelay is the least time for which a member leaves the bootstrap to each member before it.
const bootstrapDelay = 500 * time.Millisecond

// Errors of CheckWritable.
var (
	ErrNoGroup   = errors.New("the fleet has no tracker group yet; the first command that changes the fleet forms it")
	ErrNotMember = errors.New("the tracker is not a member of the group")
	errElecting  = errors.New("the tracker group is electing a leader")
)

// bootstrapMember is an available member whose state a bootstrap takes into account.
type bootstrapMember struct {
	address     string
	status      *consensuspb.Status
	voterSeenAt time.Time // it has been in no cluster since
}

// tryBootstrap starts a new cluster if enough members are in none.
//
// A voter ID joins one cluster at most, and an address has one voter ID at a time. The
// new cluster starts only once every participant has joined it. So no earlier one can
// commit, and the participants' statuses, made while they were in none, include whatever
// an earlier one has committed. Of two concurrent bootstraps, one at most completes.
func (r *Replica) tryBootstrap() {
	participants, err := r.listBootstrapMembers()
	if r.bootstrapError = err; err != nil {
		r.bootstrapAt = time.Time{}
		return
	}
	if r.bootstrapError = errElecting; r.bootstrapAt.IsZero() {
		r.bootstrapAt = r.now.Add(r.drawBootstrapDelay())
	}
	if !r.now.Before(r.bootstrapAt) {
		r.bootstrapCluster(participants)
	}
}

// drawBootstrapDelay leaves the bootstrap to the members before this one that answer, even if
// they are not available yet. Two concurrent bootstraps would each take the other's participants.
func (r *Replica) drawBootstrapDelay() (delay time.Duration) {
	for _, address := range r.ListAddresses() {
		if r.ownAddresses[address] {
			break
		}
		if r.findPeer(address) != nil {
			delay += bootstrapDelay + time.Duration(r.config.Random.Int64N(int64(bootstrapDelay)))
		}
	}
	return delay
}

func (r *Replica) bootstrapCluster(participants []bootstrapMember) {
	voterIDs := map[string]uint64{}
	for _, address := range r.ListAddresses() {
		voterIDs[address] = r.generateID() // an absent member counts towards the size of a majority
	}
	var awaitedIDs []uint64
	for _, member := range participants {
		id := member.status.GetVoterId()
		if voterIDs[member.address] = id; id != r.voterID {
			awaitedIDs = append(awaitedIDs, id)
		}
	}
	// A pending record may have been committed, so it precedes an offer to form the group.
	// The operator has taken it into account in an offer to recover it.
	head, adopted := r.GetNewest(), r.offer
	if r.isRecovering() {
		head = nil // the participants may have different histories
	} else if pending := r.listPending(participants); len(pending) > 0 {
		adopted = pending[0]
	}
	storage, err := newFirstLog(voterIDs, head, adopted)
	if err != nil {
		panic(err) // the indexes are constant
	}
	r.joinCluster(r.generateID(), storage)
	r.cluster.awaitedIDs = awaitedIDs
	if r.offer != nil || hasOwnDisks(participants, len(voterIDs)) {
		r.cluster.originError = nil
	}
	r.updateOriginError(findLastDeparture(participants))
	_ = r.cluster.node.Campaign() // fails only for a message that is not local
	r.runCluster()
}

// listPending returns the distinct children of the newest record that participants have accepted, and that may be committed.
func (r *Replica) listPending(participants []bootstrapMember) []*record.Record {
	var accepted []*consensuspb.AcceptorState
	for _, member := range participants {
		if state := member.status.GetAcceptorState(); r.decodePending(state) != nil {
			accepted = append(accepted, state)
		}
	}
	var distinct []*record.Record
	for _, state := range accepted {
		pending := r.decodePending(state)
		isSuperseded := slices.ContainsFunc(accepted, func(other *consensuspb.AcceptorState) bool {
			return isAcceptedAfter(other, state) && !isAcceptedAfter(state, other)
		})
		if !isSuperseded && !slices.ContainsFunc(distinct, func(other *record.Record) bool { return other.Digest == pending.Digest }) {
			distinct = append(distinct, pending)
		}
	}
	return distinct
}

// isAcceptedAfter reports whether the leader that has proposed later would have found the record of earlier, had that been
// committed. Terms start anew in each cluster, so only a process that has been in both can order two clusters.
func isAcceptedAfter(later, earlier *consensuspb.AcceptorState) bool {
	if later.GetClusterId() == earlier.GetClusterId() {
		return later.GetTerm() > earlier.GetTerm()
	}
	return slices.Contains(later.GetEarlierClusterIds(), earlier.GetClusterId())
}

// canJoin reports whether known would join a cluster of this process.
func (r *Replica) canJoin(known *peer) bool {
	status := known.status
	return status.GetIsAvailable() && status.GetIsRecovery() == r.isRecovering() && slices.Equal(status.GetAddresses(), r.ListAddresses()) && !r.hasConflictWith(known)
}

// listBootstrapMembers returns the members with which to form a cluster now, or why there can be none.
func (r *Replica) listBootstrapMembers() ([]bootstrapMember, error) {
	addresses := r.ListAddresses()
	ownAddress, isMember := r.findOwnAddress()
	if err := r.CheckDisk(); err != nil {
		return nil, err
	}
	if len(addresses) == 0 {
		return nil, ErrNoGroup
	}
	if !isMember {
		return nil, fmt.Errorf("%w, whose members are %s", ErrNotMember, strings.Join(addresses, ", "))
	}
	if !r.writes.isEmpty() {
		return nil, errElecting
	}
	var participants []bootstrapMember
	var absentAddresses []string
	var conflict error
	newest := r.GetNewest()
	for _, address := range addresses {
		known := r.findPeer(address)
		switch {
		case address == ownAddress:
			participants = append(participants, bootstrapMember{address, r.getStatus(), r.voterCreatedAt})
		case known == nil || hasProcess(participants, known.status):
			absentAddresses = append(absentAddresses, address)
		case r.hasConflictWith(known):
			absentAddresses, conflict = append(absentAddresses, address), record.CheckConflict(newest, known.newest)
		case known.status.GetHasLeader() && !r.isRecovering():
			return nil, errors.New("the tracker is catching up with the leader")
		case r.canJoin(known):
			participants = append(participants, bootstrapMember{address, known.status, known.voterSeenAt})
		}
	}
	switch {
	case 2*len(absentAddresses) >= len(addresses) && conflict != nil:
		return nil, conflict
	case 2*len(absentAddresses) >= len(addresses):
		return nil, fmt.Errorf("the tracker group has no majority: %d of %d members are required, and %s cannot be reached",
			len(addresses)/2+1, len(addresses), strings.Join(absentAddresses, ", "))
	case 2*len(participants) <= len(addresses):
		return nil, errElecting
	case r.isRecovering():
		return participants, nil
	case len(participants) < len(addresses) && len(r.listPending(participants)) > 1:
		return nil, explainAbsence("two records are pending, and one may be committed", absentAddresses)
	default:
		return participants, r.checkQuorumIntersection(participants, len(addresses))
	}
}

// explainAbsence returns the error of a bootstrap that needs more members because of cause.
func explainAbsence(cause string, absentAddresses []string) error {
	if len(absentAddresses) == 0 {
		return errElecting // the others are about to leave their cluster
	}
	return fmt.Errorf("%s, so the group waits for %s; if that is lost for good, run `rackswarm trackers recover`", cause, strings.Join(absentAddresses, ", "))
}

func hasProcess(participants []bootstrapMember, status *consensuspb.Status) bool {
	return slices.ContainsFunc(participants, func(other bootstrapMember) bool {
		return bytes.Equal(other.status.GetTokenDigest(), status.GetTokenDigest())
	})
}

// checkQuorumIntersection returns an error unless participants, or they and the nodes that have
// answered, intersect the holders of every successful command. No disk counts by
// itself, since a process cannot tell its own from a snapshot of the block device.
func (r *Replica) checkQuorumIntersection(participants []bootstrapMember, memberCount int) error {
	currentCount, intactCount := 0, 0
	for _, member := range participants {
		if member.status.GetIsCurrent() {
			currentCount++
		}
		if member.status.GetIsCurrent() || !member.status.GetHasLostDisk() {
			intactCount++
		}
	}
	intersectingCount := countIntersecting(memberCount)
	if currentCount >= intersectingCount && !mayHaveLostMemberChange(participants) {
		return nil
	}
	err := r.config.CheckWitnesses(Resumption{
		Since: findLastDeparture(participants), PeerNodeCount: r.GetPeerNodeCount(),
		HasIntactDisks: intactCount >= intersectingCount, HasOwnDisks: hasOwnDisks(participants, memberCount),
	})
	if err != nil {
		return fmt.Errorf("the trackers have restarted, and cannot confirm that their newest record is the fleet's: %w", err)
	}
	return nil
}

// countIntersecting returns the least number of members that include one of every majority.
func countIntersecting(memberCount int) int { return memberCount - memberCount/2 }

// findLastDeparture returns a time after which the nodes have every confirmed record. A majority of a cluster confirms a
// command after the nodes have stored its record, and one of that majority has left the cluster to be a participant.
func findLastDeparture(participants []bootstrapMember) time.Time {
	return slices.MaxFunc(participants, func(a, b bootstrapMember) int { return a.voterSeenAt.Compare(b.voterSeenAt) }).voterSeenAt
}
