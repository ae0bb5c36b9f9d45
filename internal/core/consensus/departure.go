package consensus

import (
	"slices"

	"rackswarm/internal/core/consensus/consensuspb"
)

// checkMembership makes the process leave a cluster that has continued without it, and delete a log that nobody needs.
func (r *Replica) checkMembership() {
	if newest := r.config.Ledger.GetNewest(); r.log != nil && getGroupID(newest) != getGroupID(r.getHead()) && newest.HasGroup() && !r.getHead().Includes(newest) {
		if r.node != nil && r.identity.GetOwnsLog() {
			r.leaveCluster("the group has been recovered")
		}
		if r.node == nil && r.founding.offer == nil {
			voterID := r.identity.GetVoterId() // It has joined no cluster, and the new group may have admitted it already.
			r.deleteLog("the group has been recovered")
			r.editIdentity(func(next *consensuspb.Identity) { next.VoterId = voterID })
		}
	}
	if r.node != nil && r.identity.GetOwnsLog() && r.isReplaced() {
		r.leaveCluster("another process answers at its address")
	}
	if r.node != nil && !r.identity.GetOwnsLog() && r.isAbandoned() {
		r.leaveCluster("the cluster has ended before its first snapshot")
	}
	for _, known := range r.listAnswering() {
		if r.log != nil && known.status.GetIsLeader() && known.status.GetGroupId() == getGroupID(r.getHead()) {
			r.followLeader(known)
		}
	}
}

// followLeader applies the status of another process that leads a cluster of this one's group.
func (r *Replica) followLeader(leader *peer) {
	own, other := r.getConfiguration(), leader.status.GetConfiguration()
	isSameCluster := own.GetClusterId() == other.GetClusterId()
	if isSameCluster && leader.status.GetAppliedIndex() < r.log.appliedIndex || r.node != nil && !r.identity.GetOwnsLog() {
		return
	}
	members := slices.Concat(listVoterSets(other)...)
	if r.node != nil {
		isInferior := !isSameCluster && len(own.GetAwaited()) > 0 && len(other.GetAwaited()) == 0
		isLeftOut := !hasVoterID(members, r.identity.GetVoterId()) && !r.hasLeader() && leader.polledAt.After(r.leaderSeenAt) && leader.polledAt.After(r.joinedAt)
		if !isInferior && !isLeftOut {
			return
		}
		r.leaveCluster("the group has continued without this voter")
	}
	isNeeded := slices.ContainsFunc(slices.Concat(members, other.GetAwaited(), listTrackerVoters(r.GetNewest())), r.isSelf)
	if !isNeeded && leader.status.GetHasStableMembers() && leader.status.GetLastTerm() >= r.getStatus().GetLastTerm() && r.founding.offer == nil {
		r.deleteLog("the process is no member any more")
	}
}

// isReplaced reports whether the address of this tracker's voter leads to another process.
func (r *Replica) isReplaced() bool {
	return r.isTracker() && slices.ContainsFunc(r.getConfiguration().GetVoters(), func(voter *consensuspb.Voter) bool {
		known := r.findPeer(voter)
		return voter.GetId() == r.identity.GetVoterId() && known != nil && known.polledAt.After(r.joinedAt)
	})
}

// isAbandoned reports whether peers have answered since this voter joined its cluster, and none of them has a log of it.
func (r *Replica) isAbandoned() bool {
	peers := r.listAnswering()
	return len(peers) > 0 && !r.hasLeader() && !slices.ContainsFunc(peers, func(known *peer) bool {
		identity := known.status.GetIdentity()
		return identity.GetClusterId() == r.identity.GetClusterId() && identity.GetOwnsLog() || !known.polledAt.After(r.joinedAt)
	})
}
