package agent

import (
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// successorSet corrects the origins of a membership that only a tracker updates, since voters that are
// only origins are no quorum without those that have joined since. It is safe for concurrent use.
type successorSet struct {
	mutex sync.Mutex
	// joined has the last GossipResponse.JoinedOrigins of each origin, by its name.
	joined map[string]joinedOriginList
	// voters has the last entry of GossipResponse.Voters for each name.
	voters map[string]topology.Member
	// removedNames are the nodes that records from peers have removed while fleet was the membership.
	removedNames []string
	fleet        *topology.Fleet
}

type joinedOriginList struct {
	origins    []topology.Member
	receivedAt time.Time
}

func (s *successorSet) setJoined(senderName string, origins []*trackerpb.Member, now time.Time) {
	list := joinedOriginList{receivedAt: now}
	for _, origin := range origins {
		list.origins = append(list.origins, origin.ToTopologyMember())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.joined == nil {
		s.joined = map[string]joinedOriginList{}
	}
	s.joined[senderName] = list
}

// addVoters stores those of received that are among voters.
func (s *successorSet) addVoters(received []*trackerpb.Member, voters record.Voters) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.voters == nil {
		s.voters = map[string]topology.Member{}
	}
	for _, voter := range received {
		if voters.HasName(voter.GetName()) {
			s.voters[voter.GetName()] = voter.ToTopologyMember()
		}
	}
}

// findJoined returns the voter called name, or else that origin from the latest list that has it.
func (s *successorSet) findJoined(name string) (found topology.Member, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found, isFound = s.voters[name]; isFound {
		return found, true
	}
	var receivedAt time.Time
	for _, list := range s.joined {
		for _, origin := range list.origins {
			if origin.Name == name && list.receivedAt.After(receivedAt) {
				found, isFound, receivedAt = origin, true, list.receivedAt
			}
		}
	}
	return found, isFound
}

// listJoinedNames returns the sorted names in the lists for which isValid is true.
func (s *successorSet) listJoinedNames(isValid func(senderName string, receivedAt time.Time) bool) (names []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for senderName, list := range s.joined {
		if isValid(senderName, list.receivedAt) {
			for _, origin := range list.origins {
				names = append(names, origin.Name)
			}
		}
	}
	return record.MergeNames(names)
}

// addRemoved adds the nodes that next has removed since previous, which was the newest record while fleet was the membership.
func (s *successorSet) addRemoved(fleet *topology.Fleet, previous, next record.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fleet != fleet {
		s.fleet, s.removedNames = fleet, nil
	}
	if !next.Voters.IsEmpty() {
		s.removedNames = record.MergeNames(s.removedNames, next.RemovedNames, slices.DeleteFunc(slices.Clone(previous.Voters.OriginNames), next.Voters.HasName))
	}
}

// isRemoved is false for a fleet that is later than the removal, since the node may have joined again.
func (s *successorSet) isRemoved(fleet *topology.Fleet, name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fleet == fleet && slices.Contains(s.removedNames, name)
}

// listSoleOriginVoters returns the names of the voters, if those are only origins.
func (g *gossip) listSoleOriginVoters() []string {
	if voters := g.ledger.GetNewest().GetState().Voters; len(voters.ServerNames) == 0 {
		return voters.OriginNames
	}
	return nil
}

// listKnownVoters returns GossipResponse.Voters.
func (g *gossip) listKnownVoters() (voters []*trackerpb.Member) {
	for _, name := range g.listSoleOriginVoters() {
		if member, isKnown := g.peers.getFleet().FindMember(name); isKnown {
			voters = append(voters, trackerpb.NewMember(member))
		}
	}
	return voters
}

// listJoinedOrigins returns the known origins that are no voters and not removed, if the voters are only origins.
func (g *gossip) listJoinedOrigins() (origins []*trackerpb.Member) {
	if voterNames := g.listSoleOriginVoters(); len(voterNames) > 0 {
		fleet := g.peers.getFleet()
		for _, member := range fleet.ListMembers() {
			if member.IsOrigin && !slices.Contains(voterNames, member.Name) && !g.successors.isRemoved(fleet, member.Name) {
				origins = append(origins, trackerpb.NewMember(member))
			}
		}
	}
	return origins
}

// describeUnknownOrigins returns the origins that have joined while this node had no tracker. Beside the voters, it uses the lists since listedSince
// of the origins that have answered since answeredSince. Call it after reading the other answers, each of which follows its list.
func (g *gossip) describeUnknownOrigins(listedSince, answeredSince time.Time) (nodes []witness.Node) {
	fleet := g.peers.getFleet()
	isValid := func(senderName string, receivedAt time.Time) bool {
		return !receivedAt.Before(listedSince) && !g.merged.findAnswer(senderName).answeredAt.Before(answeredSince)
	}
	addOrigins := func(names []string) {
		for _, name := range names {
			if _, isKnown := fleet.FindMember(name); !isKnown || g.successors.isRemoved(fleet, name) && name != g.peers.selfName {
				found := g.merged.findAnswer(name)
				nodes = append(nodes, witness.Node{Name: name, IsOrigin: true, HasAnswered: !found.answeredAt.Before(answeredSince), HasLostRecords: found.hasLostDisk})
			}
		}
	}
	voterNames := g.listSoleOriginVoters()
	addOrigins(voterNames)
	addOrigins(slices.DeleteFunc(g.successors.listJoinedNames(isValid), func(name string) bool { return slices.Contains(voterNames, name) }))
	return nodes
}
