package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
)

const (
	// minVoterCount is the size to which origins and servers fill a group of fewer trackers.
	minVoterCount = 3
	// stabilityDelay is the time after which a voter has stored the commit index of a change, with its next write or probe.
	stabilityDelay = 3 * probeInterval
	// maxSettlingTime bounds the time for which a search for voters delays the confirmation of commands.
	maxSettlingTime = 6 * time.Second
	// maxPreparationTime replaces it while an invited node answers, since its disk may be slow.
	maxPreparationTime = 20 * time.Second
)

// leadMembers makes the next change of members, if one is due.
func (r *Replica) leadMembers() {
	configuration := r.getConfiguration()
	mayLackMembers := func(voter *consensuspb.Voter) bool {
		known := r.findPeer(voter)
		return !r.isSelf(voter) && (known == nil || !known.status.GetIsVoting())
	}
	if len(configuration.GetPrevious())+len(configuration.GetAwaited()) > 0 || slices.ContainsFunc(configuration.GetVoters(), mayLackMembers) {
		r.stableSince = r.now
	}
	if r.CheckWritable() != nil || len(configuration.GetPrevious()) > 0 {
		return
	}
	r.collectAwaited()
	voters := r.renewVoters(configuration.GetVoters())
	isSettled := true
	if r.isTracker() {
		voters, isSettled = r.selectVoters(voters)
	}
	isEqual := slices.EqualFunc(voters, configuration.GetVoters(), func(a, b *consensuspb.Voter) bool { return proto.Equal(a, b) })
	if set := &r.candidates; isSettled && isEqual {
		set.unsettledSince = time.Time{}
	} else if set.unsettledSince.IsZero() {
		set.unsettledSince = r.now
	}
	if !isEqual && r.hasUsableMajority(voters) && r.hasUsableMajority(configuration.GetVoters()) {
		r.proposeVoters(voters)
	} else if !r.isTracker() {
		r.transferLeadership()
	}
}

// isSettled reports whether the leader has no change of members to make, or has tried for maxSettlingTime.
func (r *Replica) isSettled() bool {
	since, timeout := r.candidates.unsettledSince, maxSettlingTime
	if len(r.getConfiguration().GetVoters()) == 1 && slices.ContainsFunc(r.candidates.invited, r.isPreparing) {
		timeout = maxPreparationTime
	}
	if !since.IsZero() && r.now.Sub(since) > timeout {
		return true
	}
	return since.IsZero() && r.candidates.reviewed == r.getConfiguration() && r.hasTrackersOfHead()
}

func (r *Replica) hasTrackersOfHead() bool {
	trackers := slices.DeleteFunc(slices.Clone(r.getConfiguration().GetVoters()), func(voter *consensuspb.Voter) bool { return voter.GetNodeName() != "" })
	return slices.EqualFunc(trackers, listTrackerVoters(r.getHead()), isSameMember)
}

// IsSettled reports whether the members are those that the head calls for. A command is
// confirmed only then, so that it is on two disks wherever the fleet has a second node.
func (r *Replica) IsSettled() bool {
	configuration := r.getConfiguration()
	switch {
	case r.CheckWritable() != nil || len(configuration.GetPrevious()) > 0:
		return false
	case r.hasTrackersOfHead() && len(configuration.GetVoters()) >= minVoterCount:
		return true
	case r.isLeader():
		return r.isSettled() || !r.isTracker()
	default:
		leader := r.peers.findByVoterID(r.node.BasicStatus().Lead)
		return leader != nil && leader.status.GetIsSettled() && leader.status.GetAppliedIndex() >= r.log.appliedIndex
	}
}

// describeAvailable returns member with the ID of the idle process that answers for it, or nil.
func (r *Replica) describeAvailable(member *consensuspb.Voter) *consensuspb.Voter {
	known := r.findPeer(member)
	if known == nil || !known.status.GetIsAvailable() || findVoter(r.getConfiguration().GetAwaited(), member) != nil {
		return nil
	}
	return &consensuspb.Voter{Address: known.address, NodeName: member.GetNodeName(), Id: known.status.GetIdentity().GetVoterId()}
}

// renewVoters returns voters with the IDs of the processes that have succeeded theirs, and with their present addresses.
func (r *Replica) renewVoters(voters []*consensuspb.Voter) (renewed []*consensuspb.Voter) {
	for _, voter := range voters {
		if successor := r.describeAvailable(voter); successor != nil && !hasVoterID(slices.Concat(voters, renewed), successor.GetId()) {
			voter = successor
		} else if address := r.resolveAddress(voter); address != voter.GetAddress() {
			voter = &consensuspb.Voter{Address: address, NodeName: voter.GetNodeName(), Id: voter.GetId(), IsPlaceholder: voter.GetIsPlaceholder()}
		}
		renewed = append(renewed, voter)
	}
	return renewed
}

// isUsable reports whether member has answered without a disk error within the status timeout, or has not been polled for that long.
// A member that is about to stop is not usable.
func (r *Replica) isUsable(member *consensuspb.Voter) bool {
	known := r.peers.byAddress[r.resolveAddress(member)]
	if r.isSelf(member) || known == nil {
		return true
	}
	if known.isStopping() || known.hasFailed && r.candidates.byName[member.GetNodeName()] == nil { // Its stream has ended too.
		return false
	}
	return r.now.Sub(known.usableAt) < r.computeStatusTimeout() && (known.status == nil || known.status.GetNodeName() == member.GetNodeName())
}

// hasUsableMajority reports whether a majority of voters could commit the change to them.
func (r *Replica) hasUsableMajority(voters []*consensuspb.Voter) bool {
	usableCount := 0
	for _, voter := range voters {
		if known := r.findPeer(voter); r.isSelf(voter) || known != nil && known.voterID == voter.GetId() && !known.status.GetHasDiskError() {
			usableCount++
		}
	}
	return 2*usableCount > len(voters)
}

// selectVoters returns the trackers that the head names, and the nodes that fill the group. isSettled is false while an invitation is open.
func (r *Replica) selectVoters(current []*consensuspb.Voter) (voters []*consensuspb.Voter, isSettled bool) {
	isSettled = true
	for _, named := range listTrackerVoters(r.getHead()) {
		if voter := cmp.Or(findVoter(current, named), r.describeAvailable(named)); voter != nil && !hasVoterID(voters, voter.GetId()) {
			voters = append(voters, voter)
		} else {
			isSettled = false
		}
	}
	slotCount := max(minVoterCount-len(voters), 0)
	nodes := slices.DeleteFunc(slices.Clone(current), func(voter *consensuspb.Voter) bool {
		return voter.GetNodeName() == "" || r.hasLeftFleet(voter)
	})
	r.inviteCandidates(nodes, slotCount)
	var added []*consensuspb.Voter
	isOverdue := false
	for _, invited := range r.candidates.invited {
		added = append(added, r.describeAvailable(&consensuspb.Voter{NodeName: invited.Name}))
		isOverdue = isOverdue || r.now.Sub(r.candidates.invitedAt[invited.InstanceID]) > r.computeStatusTimeout()
	}
	if slices.Contains(added, nil) { // One change adds all of them, unless the others may be many that cannot be dialed.
		added, isSettled = slices.DeleteFunc(added, func(voter *consensuspb.Voter) bool { return voter == nil || !isOverdue }), false
	}
	nodes = slices.Concat(r.rankNodes(nodes)[:min(len(nodes), max(slotCount-len(added), 0))], added)
	slices.SortFunc(nodes, func(a, b *consensuspb.Voter) int { return cmp.Compare(a.GetNodeName(), b.GetNodeName()) })
	return slices.Concat(voters, nodes), isSettled
}

// hasLeftFleet reports whether a node that does not answer has been removed from the membership.
func (r *Replica) hasLeftFleet(voter *consensuspb.Voter) bool {
	return r.log.state.Members.IsRemoved(voter.GetNodeName()) && r.findPeer(voter) == nil
}

func (r *Replica) proposeVoters(voters []*consensuspb.Voter) {
	if r.now.Sub(r.changedAt) < retryInterval && len(r.log.listVoterSets()) > 1 || r.now.Equal(r.changedAt) {
		return
	}
	r.changedAt, r.stableSince = r.now, r.now
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointImplicit.Enum(), Context: mustMarshal(&consensuspb.VoterSet{Voters: voters})}
	for _, voter := range voters {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(voter.GetId())})
	}
	for _, previous := range r.getConfiguration().GetVoters() {
		if !hasVoterID(voters, previous.GetId()) {
			change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(previous.GetId())})
		}
	}
	_ = r.node.ProposeConfChange(change) // Raft drops it while another change is in progress.
}

// transferLeadership makes the leader hand over to another tracker that has caught up, and reports whether there is one.
func (r *Replica) transferLeadership() (hasSuccessor bool) {
	if r.node.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	var successorID uint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		known := r.peers.findByVoterID(id)
		isTracker := r.isAnswering(known) && known.status.GetNodeName() == "" && !known.isStopping()
		if isTracker && known.status.GetIsVoting() && progress.Match >= r.log.appliedIndex {
			successorID = max(successorID, id)
		}
	})
	if successorID != raft.None {
		r.node.TransferLeader(successorID)
	}
	return successorID != raft.None
}
