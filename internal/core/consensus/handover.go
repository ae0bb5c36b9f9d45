package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"rackswarm/internal/core/consensus/consensuspb"
)

// A voter that stops cleanly first lets the leader replace it, or passes on the leadership.
//
// If it is one of three voters and another is absent, a reboot would stop the group until that one returns: the disk
// may come back as a snapshot, which lacks a command that the two have confirmed. So the voter retires. It gives up its
// ID and marks its disk as unverified, after which no command can be confirmed without the remaining voter, its
// custodian. For as long as the custodian keeps its own ID, it has every command, and may found a cluster with either on any disk.

// handover is the state of a process that is about to stop.
type handover struct {
	startedAt  time.Time // zero until StartHandover
	isFinished bool
	// retiredIdentity is nil unless the voter has retired.
	retiredIdentity *consensuspb.Identity
}

// StartHandover announces that the process will stop. It keeps voting, but joins no further cluster.
func (r *Replica) StartHandover(now time.Time) {
	r.now, r.handover.startedAt = now, now
	r.reviewMembers()
}

// IsHandedOver reports whether the group gains nothing from a later stop.
func (r *Replica) IsHandedOver() bool { return r.handover.isFinished }

func (r *Replica) isStopping() bool { return !r.handover.startedAt.IsZero() }

// tryHandover performs the next step, and reports whether none remains.
func (r *Replica) tryHandover() (isFinished bool) {
	if r.handover.retiredIdentity != nil {
		retirement := r.identity.GetRetirement()
		custodian := r.peers.findByVoterID(retirement.GetCustodianId())
		return !r.isAnswering(custodian) || custodian.status.GetIdentity().GetRetirement().GetVoterId() == retirement.GetVoterId()
	}
	if r.CheckWritable() != nil {
		return true
	}
	if isChanging, isRemoved := r.checkMemberChange(); isChanging || isRemoved {
		return !isChanging
	}
	if custodian := r.findCustodian(); custodian != nil {
		r.tryRetirement(custodian.voterID)
		return false
	}
	return !r.isLeader() || !r.transferLeadership()
}

// checkMemberChange reports whether a leading tracker has yet to select the voters for this stop, and whether it has left this one out.
func (r *Replica) checkMemberChange() (isChanging, isRemoved bool) {
	if r.isLeader() {
		return r.isTracker() && !r.IsSettled(), false
	}
	leader := r.peers.findByVoterID(r.node.BasicStatus().Lead)
	if r.isTracker() || !r.isAnswering(leader) || leader.status.GetNodeName() != "" {
		return false, false
	}
	isChanging = !leader.polledAt.After(r.handover.startedAt) || !leader.status.GetIsSettled()
	return isChanging, !hasVoterID(leader.status.GetConfiguration().GetVoters(), r.identity.GetVoterId())
}

// findCustodian returns the other running voter of three, if the third has been silent for the status timeout. Otherwise it returns nil.
func (r *Replica) findCustodian() (custodian *peer) {
	sets := r.log.listVoterSets()
	if len(sets) > 1 || len(sets[0]) != minVoterCount || len(r.getConfiguration().GetAwaited()) > 0 {
		return nil
	}
	absentCount := 0
	for _, voter := range sets[0] {
		switch known := r.peers.byAddress[r.resolveAddress(voter)]; {
		case voter.GetId() == r.identity.GetVoterId(), known == nil:
		case r.now.Sub(known.usableAt) > r.computeStatusTimeout():
			absentCount++
		case r.isAnswering(known) && known.voterID == voter.GetId() && !known.isStopping():
			custodian = known
		}
	}
	if absentCount != 1 {
		return nil
	}
	return custodian
}

// tryRetirement retires the voter if custodianID leads, or has stored the whole log of this leader.
func (r *Replica) tryRetirement(custodianID uint64) {
	lastIndex, _ := r.log.getLast()
	if status := r.node.Status(); status.Lead != custodianID && (status.RaftState != raft.StateLeader || status.Progress[custodianID].Match < lastIndex) {
		return
	}
	r.handover.retiredIdentity = r.identity
	r.config.Logger.Info("retired from the cluster, so that it continues after a reboot although a member is absent")
	r.becomeIdle(min(r.identity.GetDiskState(), consensuspb.DiskState_DISK_STATE_UNVERIFIED))
	r.editIdentity(func(next *consensuspb.Identity) {
		next.Retirement = &consensuspb.Retirement{VoterId: r.handover.retiredIdentity.GetVoterId(), CustodianId: custodianID}
	})
}

// acceptCustody stores the retirement of known, if that names this voter.
func (r *Replica) acceptCustody(known *peer) {
	retirement := known.status.GetIdentity().GetRetirement()
	if retirement.GetCustodianId() != r.identity.GetVoterId() || retirement.GetVoterId() == r.identity.GetRetirement().GetVoterId() {
		return
	}
	if slices.ContainsFunc(r.getConfiguration().GetVoters(), func(voter *consensuspb.Voter) bool {
		return voter.GetId() == retirement.GetVoterId() && r.findPeer(voter) == known
	}) {
		r.editIdentity(func(next *consensuspb.Identity) { next.Retirement = retirement })
	}
}

// tryFoundingAsCustodian founds a cluster once the members that answer are available, and reports false if the other rules apply.
// The custodian keeps its ID until then: while it is idle, another founder could confirm commands in a cluster that only names it.
func (r *Replica) tryFoundingAsCustodian() (isCustodian bool) {
	retirement, sets := r.identity.GetRetirement(), r.log.listVoterSets()
	if retirement.GetCustodianId() != r.identity.GetVoterId() || len(sets) > 1 || !hasVoterID(sets[0], retirement.GetVoterId()) {
		return false
	}
	participants, absent := r.listParticipants(sets[0])
	own := r.getStatus()
	others := slices.DeleteFunc(participants, func(found participant) bool { return found.getID() == r.identity.GetVoterId() })
	isAhead := func(found participant) bool {
		return found.status.GetGroupId() == own.GetGroupId() && compareLogEnds(found.status, own) > 0
	}
	remainingCount, _, _ := r.countVoters()
	switch r.founding.err = errElecting; {
	case remainingCount > 1, slices.ContainsFunc(others, isAhead):
		return false
	case len(others) == 0:
		r.founding.err = newMinorityError(sets[0], absent)
	case !slices.ContainsFunc(others, func(found participant) bool { return !found.status.GetIsAvailable() }):
		r.leaveCluster("it is the custodian of a retired member, and a member has returned")
		participants, _ = r.listParticipants(sets[0])
		r.continueLog(&foundingPlan{voters: sets[0], participants: participants})
	}
	return true
}
