package agent

import (
	"slices"
	"sync"

	"rackswarm/internal/format/topology"
)

// Each round without any answer makes the next try searchGrowthCount more peers, up to maxSearchCount.
const (
	searchGrowthCount = 4
	maxSearchCount    = 32
)

// peerSearch selects the peers of the periodic gossip. While random ones answer, it adds none to those.
// Otherwise it repeats the last peer that has answered, and if that is silent too, tries every peer in turn. It is safe for concurrent use.
type peerSearch struct {
	peers *peerDirectory

	mutex sync.Mutex
	// responders has the last peer that has answered, or none.
	responders []topology.Member
	// needsResponder is set from the start of a round until another peer answers.
	needsResponder       bool
	unansweredRoundCount int
	untriedPeers         []topology.Member // those of this rack first
}

// startRound returns the peers of a round.
func (s *peerSearch) startRound() []topology.Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	targets := s.peers.selectPeriodicTargets()
	if s.needsResponder && !slices.ContainsFunc(targets, s.isResponder) {
		targets = append(targets, s.responders...)
	}
	if searchCount := min(searchGrowthCount*s.unansweredRoundCount, maxSearchCount); searchCount > 0 {
		if len(s.untriedPeers) == 0 {
			rackPeers, remotePeers := s.peers.listPeers()
			s.untriedPeers = slices.Concat(samplePeers(rackPeers, len(rackPeers)), samplePeers(remotePeers, len(remotePeers)))
		}
		searchCount = min(searchCount, len(s.untriedPeers))
		targets, s.untriedPeers = append(targets, s.untriedPeers[:searchCount]...), s.untriedPeers[searchCount:]
	}
	s.needsResponder, s.unansweredRoundCount = true, s.unansweredRoundCount+1
	return targets
}

func (s *peerSearch) recordAnswer(peer topology.Member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unansweredRoundCount, s.untriedPeers = 0, nil; !s.isResponder(peer) {
		s.responders, s.needsResponder = []topology.Member{peer}, false
	}
}

// listResponders returns the last peer that has answered, or none.
func (s *peerSearch) listResponders() []topology.Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.responders
}

// isResponder requires the mutex.
func (s *peerSearch) isResponder(peer topology.Member) bool {
	return len(s.responders) > 0 && s.responders[0].Name == peer.Name
}
