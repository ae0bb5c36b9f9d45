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
	// formationDelay is how long a member leaves the formation to each member before it.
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
// A voter ID joins one cluster at most, and an address has one voter ID at a time.
// So once a majority of the members have joined the new cluster, no earlier one
// can commit, and their statuses, made while they were in none, include whatever
// an earlier one has committed. Of two concurrent formations, one at most gets a majority.
func (r *Replica) tryFormation() {
	founders, err := r.listFounders()
	if r.formationError = err; err != nil {
		r.formableSince = time.Time{}
		return
	}
	if r.formationError = errElecting; r.formableSince.IsZero() {
		r.formableSince = r.now
	}
	rank := slices.IndexFunc(founders, func(other founder) bool { return other.status.GetVoterId() == r.voterID })
	if r.now.Sub(r.formableSince) >= time.Duration(rank)*formationDelay {
		r.formCluster(founders)
	}
}

func (r *Replica) formCluster(founders []founder) {
	voterIDs, term := map[string]uint64{}, uint64(0)
	for _, address := range r.ListAddresses() {
		voterIDs[address] = r.generateID() // an absent member counts towards the size of a majority
	}
	for _, member := range founders {
		voterIDs[member.address], term = member.status.GetVoterId(), max(term, member.status.GetBallot().GetTerm())
	}
	storage, err := newFirstLog(term+1, voterIDs, r.GetNewest(), r.selectAdopted(founders))
	if err != nil {
		panic(err) // the indexes are constant
	}
	r.joinCluster(r.generateID(), storage)
	_ = r.cluster.node.Campaign() // fails only for a message that is not local
	r.runCluster()
}

// selectAdopted returns the record that the new cluster commits first, or nil. A
// pending record of the highest accepted term may have been committed, so it precedes
// an offer to form the group. An offer to recover it is a child of that record.
func (r *Replica) selectAdopted(founders []founder) *record.Record {
	var adopted *record.Record
	var adoptedTerm uint64
	for _, member := range founders {
		ballot := member.status.GetBallot()
		if term := ballot.GetAcceptedTerm(); term > adoptedTerm || term == adoptedTerm && adopted == nil {
			adopted, adoptedTerm = r.decodePending(ballot), term
		}
	}
	if adopted == nil || r.isRecovering() {
		return r.offer
	}
	return adopted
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
	default:
		return founders, r.checkKnowledge(founders, len(addresses), absentAddresses)
	}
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
		if len(absentAddresses) == 0 {
			return errElecting
		}
		return fmt.Errorf("a tracker has lost its disk, and needs %s to catch up; if that is lost too, run `rackswarm trackers recover`",
			strings.Join(absentAddresses, ", "))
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
