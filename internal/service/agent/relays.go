package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent/agentpb"
)

const (
	// maxRelayCount limits the relays that every round asks.
	maxRelayCount = 3
	// probesPerRound is the number of peers that a round of the search for a relay asks for the first time.
	probesPerRound = 8
)

// relayFinder finds the peers that reach nodes which this one cannot, in a fleet that is too large to ask at once.
// It selects only whom to ask, and so has no effect on which answers count. It is safe for concurrent use.
type relayFinder struct {
	mutex sync.Mutex
	// unreachable has the name hashes of the peers whose last exchange has failed.
	unreachable map[uint64]bool
	relays      []relay // newest answeredAt first
	// unprobed are the rest of the current pass over all peers, and lastProbes the new ones of the last round.
	unprobed, lastProbes []topology.Member
}

// relay is a peer that has had an answer of an unreachable node from answeredAt.
type relay struct {
	peer       topology.Member
	answeredAt time.Time
}

// recordExchange applies the response to a request that was sent after requestedAt. It is nil if the exchange has failed.
func (f *relayFinder) recordExchange(peer topology.Member, response *agentpb.GossipResponse, requestedAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.unreachable == nil {
		f.unreachable = map[uint64]bool{}
	}
	if nameHash := xxhash.Sum64String(peer.Name); response == nil {
		f.unreachable[nameHash] = true
	} else {
		delete(f.unreachable, nameHash)
	}
	found := relay{peer: peer}
	for _, relayed := range response.GetAnswers() {
		if answeredAt := getAnswerTime(relayed, requestedAt); f.unreachable[relayed.GetNameHash()] && answeredAt.After(found.answeredAt) {
			found.answeredAt = answeredAt
		}
	}
	index := slices.IndexFunc(f.relays, func(known relay) bool { return known.peer.Name == peer.Name })
	if index >= 0 {
		f.relays = slices.Delete(f.relays, index, index+1)
	}
	if !found.answeredAt.IsZero() {
		f.relays = append(f.relays, found)
		slices.SortStableFunc(f.relays, func(a, b relay) int { return b.answeredAt.Compare(a.answeredAt) })
		f.relays = f.relays[:min(len(f.relays), maxRelayCount)]
	}
}

// listRelays returns the peers with the newest answers of unreachable nodes.
func (f *relayFinder) listRelays() (peers []topology.Member) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, known := range f.relays {
		peers = append(peers, known.peer)
	}
	return peers
}

// selectProbes returns the targets of one round of a pass over peers, which it reorders. Each peer
// is a target twice in sequence, since only its second response has the answers that it has collected.
func (f *relayFinder) selectProbes(peers []topology.Member) []topology.Member {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.unprobed) == 0 {
		f.unprobed = samplePeers(peers, len(peers))
	}
	repeated := slices.DeleteFunc(slices.Clone(f.lastProbes), func(peer topology.Member) bool { return f.unreachable[xxhash.Sum64String(peer.Name)] })
	count := min(probesPerRound, len(f.unprobed))
	f.lastProbes, f.unprobed = f.unprobed[:count], f.unprobed[count:]
	return append(repeated, f.lastProbes...)
}
