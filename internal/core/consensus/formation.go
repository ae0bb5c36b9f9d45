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

const (
	// formationDelay is the least time for which a member leaves the formation to each member before it.
	formationDelay = 500 * time.Millisecond
	// WitnessLease saves a command one round trip. An absent leader may still commit with
	// the acknowledgement of a process that has since lost its disk, so a formation asks
	// the servers no sooner than this after that process has ended. A record that half
	// of them store within this time of its signing is therefore final. Any other needs a read.
	WitnessLease = 2 * time.Second
)

// IsWitnessed reports whether a record on storedCount of serverCount servers is on one
// of every majority of them, and so survives the loss of every tracker's disk.
func IsWitnessed(storedCount, serverCount int) bool { return 2*storedCount >= serverCount }

// Errors of CheckWritable.
var (
	ErrNoGroup   = errors.New("the fleet has no tracker group yet; the first command that changes the fleet forms it")
	ErrNotMember = errors.New("the tracker is not a member of the group")
	errElecting  = errors.New("the tracker group is electing a leader")
)

// founder is an available member whose state a formation takes into account.
type founder struct {
	address     string
	status      *consensuspb.Status
	firstSeenAt time.Time
}

// tryFormation starts a new cluster if enough members are in none.
//
// A voter ID joins one cluster at most, and an address has one voter ID at a time. The
// new cluster starts only once every founder has joined it. So no earlier one can
// commit, and the founders' statuses, made while they were in none, include whatever
// an earlier one has committed. Of two concurrent formations, one at most completes.
func (r *Replica) tryFormation() {
	founders, err := r.listFounders()
	if r.formationError = err; err != nil {
		r.formationAt = time.Time{}
		return
	}
	if r.formationError = errElecting; r.formationAt.IsZero() {
		r.formationAt = r.now.Add(r.drawFormationDelay())
	}
	if !r.now.Before(r.formationAt) {
		r.formCluster(founders)
	}
}

// drawFormationDelay leaves the formation to the members before this one that answer, even if
// they are not available yet. Two concurrent formations would each take the other's founders.
func (r *Replica) drawFormationDelay() (delay time.Duration) {
	for _, address := range r.ListAddresses() {
		if r.ownAddresses[address] {
			break
		}
		if r.findPeer(address) != nil {
			delay += formationDelay + time.Duration(r.config.Random.Int64N(int64(formationDelay)))
		}
	}
	return delay
}

func (r *Replica) formCluster(founders []founder) {
	voterIDs := map[string]uint64{}
	for _, address := range r.ListAddresses() {
		voterIDs[address] = r.generateID() // an absent member counts towards the size of a majority
	}
	var awaitedIDs []uint64
	for _, member := range founders {
		id := member.status.GetVoterId()
		if voterIDs[member.address] = id; id != r.voterID {
			awaitedIDs = append(awaitedIDs, id)
		}
	}
	// A pending record may have been committed, so it precedes an offer to form the group.
	// The operator has taken it into account in an offer to recover it.
	adopted := r.offer
	if pending := r.listPending(founders); len(pending) > 0 && !r.isRecovering() {
		adopted = pending[0]
	}
	storage, err := newFirstLog(voterIDs, r.GetNewest(), adopted)
	if err != nil {
		panic(err) // the indexes are constant
	}
	r.joinCluster(r.generateID(), storage)
	r.cluster.awaitedIDs = awaitedIDs
	_ = r.cluster.node.Campaign() // fails only for a message that is not local
	r.runCluster()
}

// listPending returns the distinct children of the newest record that founders have accepted.
func (r *Replica) listPending(founders []founder) []*record.Record {
	var distinct []*record.Record
	for _, member := range founders {
		pending := r.decodePending(member.status.GetBallot())
		if pending != nil && !slices.ContainsFunc(distinct, func(other *record.Record) bool { return other.Digest == pending.Digest }) {
			distinct = append(distinct, pending)
		}
	}
	return distinct
}

// canJoin reports whether the member with status would join a cluster of this process.
func (r *Replica) canJoin(status *consensuspb.Status) bool {
	return status.GetIsAvailable() && status.GetIsRecovery() == r.isRecovering() && slices.Equal(status.GetAddresses(), r.ListAddresses())
}

// listFounders returns the members with which to form a cluster now, or why there can be none.
func (r *Replica) listFounders() ([]founder, error) {
	addresses := r.ListAddresses()
	ownAddress, isMember := r.findOwnAddress()
	if err := r.checkFitness(); err != nil {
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
	var founders []founder
	var absentAddresses []string
	newest := r.GetNewest().GetState().Position
	for _, address := range addresses {
		known := r.findPeer(address)
		switch {
		case address == ownAddress:
			founders = append(founders, founder{address, r.getStatus(), r.startedAt})
		case known == nil || hasProcess(founders, known.status):
			absentAddresses = append(absentAddresses, address)
		case known.status.GetHasLeader() && !r.isRecovering():
			return nil, errors.New("the tracker is catching up with the leader")
		case r.canJoin(known.status) && record.DecodePosition(known.status.GetPosition()).Compare(newest) <= 0:
			founders = append(founders, founder{address, known.status, known.firstSeenAt})
		}
	}
	switch {
	case 2*len(absentAddresses) >= len(addresses):
		return nil, fmt.Errorf("the tracker group has no majority: %d of %d members are required, and %s cannot be reached",
			len(addresses)/2+1, len(addresses), strings.Join(absentAddresses, ", "))
	case 2*len(founders) <= len(addresses):
		return nil, errElecting
	case r.isRecovering():
		return founders, nil
	case len(founders) < len(addresses) && len(r.listPending(founders)) > 1:
		// Raft's terms cannot rank the two: they start anew when enough disks are lost.
		return nil, explainAbsence("two records are pending, and one may be committed", absentAddresses)
	default:
		return founders, r.checkKnowledge(founders, len(addresses), absentAddresses)
	}
}

// explainAbsence returns the error of a formation that needs more members because of cause.
func explainAbsence(cause string, absentAddresses []string) error {
	if len(absentAddresses) == 0 {
		return errElecting // the others are about to leave their cluster
	}
	return fmt.Errorf("%s, so the group waits for %s; if that is lost for good, run `rackswarm trackers recover`", cause, strings.Join(absentAddresses, ", "))
}

func hasProcess(founders []founder, status *consensuspb.Status) bool {
	return slices.ContainsFunc(founders, func(other founder) bool { return bytes.Equal(other.status.GetTokenDigest(), status.GetTokenDigest()) })
}

// checkKnowledge returns an error unless founders are known to hold every committed record.
func (r *Replica) checkKnowledge(founders []founder, memberCount int, absentAddresses []string) error {
	var currentCount, completeCount int
	var lastStart time.Time
	for _, member := range founders {
		if member.status.GetIsCurrent() {
			currentCount++
		}
		if member.status.GetBallot().GetIsComplete() {
			completeCount++
		}
		if member.firstSeenAt.After(lastStart) {
			lastStart = member.firstSeenAt
		}
	}
	// This many members include one of every majority.
	overlapCount := memberCount - memberCount/2
	if currentCount >= overlapCount {
		return nil
	}
	// An absent member may share a record with nothing but a lost disk. If every
	// founder has lost its disk, the servers are all that is left to ask.
	if completeCount > 0 && completeCount < overlapCount && len(founders) < memberCount {
		return explainAbsence("a tracker has lost its disk", absentAddresses)
	}
	if len(founders) < memberCount {
		lastStart = lastStart.Add(WitnessLease)
	}
	// A disk that looks complete may be a snapshot.
	if err := r.config.CheckWitnesses(lastStart); err != nil {
		return fmt.Errorf("the trackers have restarted, and cannot confirm that their newest record is the fleet's: %w", err)
	}
	return nil
}
