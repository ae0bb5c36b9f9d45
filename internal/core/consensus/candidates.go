package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/topology"
)

// rejectionTimeout is how long a process that has not accepted an invitation gets no other.
const rejectionTimeout = time.Minute

// Candidate is an origin or a server that is connected to this tracker.
type Candidate struct {
	Name, Address         string
	Location              topology.Location
	IsOrigin, IsEphemeral bool
	// MachineID is equal for the processes of one machine, and 0 if it is unknown.
	MachineID uint64
	// InstanceID differs for each process.
	InstanceID uint64
	// HasLog is set if the node is a voter, or has been one.
	HasLog bool
}

// Nodes is what a tracker knows about the origins and servers.
type Nodes struct {
	Candidates []Candidate
	// MachineID is that of this tracker.
	MachineID uint64
	// AreCollected is set once the nodes have had time to connect since the start, and to supply their records.
	AreCollected bool
}

// candidateSet is the state of the search for voters.
type candidateSet struct {
	Nodes

	byName map[string]*Candidate
	// invited are those that the leader polls because they should become voters, and invitedAt the start of each invitation.
	invited    []*Candidate
	invitedAt  map[uint64]time.Time // by InstanceID
	rejectedAt map[uint64]time.Time // by InstanceID
	// unsettledSince is zero while the leader has no change of members to make.
	unsettledSince time.Time
	// reviewed is the configuration to which invited applies, or nil.
	reviewed *consensuspb.Configuration
}

// SetNodes replaces what a tracker knows about the nodes.
func (r *Replica) SetNodes(now time.Time, nodes Nodes) {
	set := &r.candidates
	r.now, set.Nodes, set.byName, set.reviewed = now, nodes, make(map[string]*Candidate, len(nodes.Candidates)), nil
	for index := range nodes.Candidates {
		set.byName[nodes.Candidates[index].Name] = &nodes.Candidates[index]
	}
	r.reviewMembers()
}

// resolveAddress returns where to poll member. A tracker knows the new address of a node before the log does.
func (r *Replica) resolveAddress(member *consensuspb.Voter) string {
	if candidate := r.candidates.byName[member.GetNodeName()]; candidate != nil {
		return candidate.Address
	}
	return member.GetAddress()
}

// isPreparing reports whether invited answers, and so will be available once its disk has stored an identity.
func (r *Replica) isPreparing(invited *Candidate) bool {
	known := r.findPeer(&consensuspb.Voter{NodeName: invited.Name})
	return known != nil && !known.status.GetHasDiskError()
}

func (r *Replica) isConnectedWithoutLog(member *consensuspb.Voter) bool {
	candidate := r.candidates.byName[member.GetNodeName()]
	return candidate != nil && !candidate.HasLog
}

// listCandidateAddresses returns those of the invited nodes. Without a leader, it returns those of the nodes with a log, which may be more advanced.
func (r *Replica) listCandidateAddresses() (addresses []string) {
	if r.isLeader() {
		for _, invited := range r.candidates.invited {
			addresses = append(addresses, invited.Address)
		}
	} else if !r.hasLeader() {
		for _, candidate := range r.candidates.Candidates {
			if candidate.HasLog && len(addresses) < maxCallerCount {
				addresses = append(addresses, candidate.Address)
			}
		}
	}
	return addresses
}

// computePenalty is lowest for the best voter beside others. In order, a voter should
// be on a machine of its own, an origin, and not ephemeral. A node may be nil if it is not connected.
func (s *candidateSet) computePenalty(node *Candidate, others []*Candidate) (penalty int) {
	if node == nil {
		return 0 // Nothing is known against it.
	}
	sharesMachine := func(other *Candidate) bool { return other != nil && other != node && other.MachineID == node.MachineID }
	if node.MachineID != 0 && (node.MachineID == s.MachineID || slices.ContainsFunc(others, sharesMachine)) {
		penalty += 4
	}
	if !node.IsOrigin {
		penalty += 2
	}
	if node.IsEphemeral {
		penalty++
	}
	return penalty
}

// unusablePenalty is above every result of computePenalty.
const unusablePenalty = 8

// computeVoterPenalty counts a shared machine against the later of two voters, and is highest for one that does not answer.
func (r *Replica) computeVoterPenalty(voter *consensuspb.Voter, earlier []*consensuspb.Voter) int {
	if !r.isUsable(voter) {
		return unusablePenalty
	}
	return r.candidates.computePenalty(r.candidates.byName[voter.GetNodeName()], r.listCandidates(earlier))
}

// listCandidates has nil for each of voters that is not connected.
func (r *Replica) listCandidates(voters []*consensuspb.Voter) (candidates []*Candidate) {
	for _, voter := range voters {
		candidates = append(candidates, r.candidates.byName[voter.GetNodeName()])
	}
	return candidates
}

// rankNodes returns the voters that are no trackers, the best first.
func (r *Replica) rankNodes(nodes []*consensuspb.Voter) []*consensuspb.Voter {
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *consensuspb.Voter) int {
		return cmp.Compare(r.computeVoterPenalty(a, nil), r.computeVoterPenalty(b, nil))
	})
}

// inviteCandidates selects those that should fill the free slots, or else one that is better than the worst of nodes.
func (r *Replica) inviteCandidates(nodes []*consensuspb.Voter, slotCount int) {
	set, previousTimes := &r.candidates, r.candidates.invitedAt
	if set.rejectedAt == nil {
		set.rejectedAt = map[uint64]time.Time{}
	}
	maps.DeleteFunc(set.rejectedAt, func(_ uint64, rejectedAt time.Time) bool { return r.now.Sub(rejectedAt) > rejectionTimeout })
	for _, invited := range set.invited {
		timeout := r.computeStatusTimeout()
		if r.isPreparing(invited) {
			timeout = max(timeout, maxPreparationTime)
		}
		if r.now.Sub(previousTimes[invited.InstanceID]) > timeout && r.describeAvailable(&consensuspb.Voter{NodeName: invited.Name}) == nil {
			set.rejectedAt[invited.InstanceID] = r.now
		}
	}
	set.invited, set.invitedAt, set.reviewed = nil, map[uint64]time.Time{}, r.getConfiguration()
	kept, maxPenalty := r.rankNodes(nodes)[:min(len(nodes), slotCount)], unusablePenalty
	if last := len(kept) - 1; len(kept) == slotCount && slotCount > 0 {
		kept, maxPenalty = kept[:last], r.computeVoterPenalty(kept[last], kept[:last])
	}
	for selected := r.listCandidates(kept); len(selected) < slotCount; {
		best := r.findBestCandidate(selected, maxPenalty)
		if best == nil {
			return
		}
		selected, set.invited = append(selected, best), append(set.invited, best)
		set.invitedAt[best.InstanceID] = cmp.Or(previousTimes[best.InstanceID], r.now)
	}
}

// findBestCandidate returns a node that is no member, with a penalty below maxPenalty beside selected, or nil.
// Among equal ones, it prefers a rack without a voter, and then the lowest name.
func (r *Replica) findBestCandidate(selected []*Candidate, maxPenalty int) (best *Candidate) {
	set, members := &r.candidates, slices.Concat(r.getConfiguration().GetVoters(), r.getConfiguration().GetAwaited())
	bestRank := 2 * maxPenalty
	for index := range set.Candidates {
		candidate := &set.Candidates[index]
		rank := 2 * set.computePenalty(candidate, selected)
		if slices.ContainsFunc(selected, func(other *Candidate) bool { return other != nil && other.Location == candidate.Location }) {
			rank++
		}
		if rank > bestRank || rank == bestRank && (best == nil || candidate.Name > best.Name) {
			continue
		}
		_, isRejected := set.rejectedAt[candidate.InstanceID]
		if !isRejected && !slices.Contains(selected, candidate) && findVoter(members, &consensuspb.Voter{NodeName: candidate.Name}) == nil {
			best, bestRank = candidate, rank
		}
	}
	return best
}
