package agent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// catchUpDelay is how long a node waits for a tracker before it first asks its peers.
	catchUpDelay = time.Second
	// connectedCatchUpDelay applies instead while a tracker is connected but is
	// still catching up itself. When a whole fleet starts, the handshakes of every
	// node's rounds would fill the uplinks (journal/record-gossip.md).
	connectedCatchUpDelay = 15 * time.Second
	// coldStartRoundCount is the least number of answered rounds that replaces a
	// caught-up answer. It lets a record that few servers hold reach the others.
	coldStartRoundCount = 3
	// catchUpWarningInterval separates the log lines of a node that cannot catch up.
	catchUpWarningInterval = time.Minute
	firstCatchUpWarning    = 10 * time.Second
)

// mergedSet holds the nodes whose newest records the ledger includes, from their own
// answers or through other nodes. It is safe for concurrent use.
type mergedSet struct {
	mutex  sync.Mutex
	hashes map[uint64]bool // of the names
}

func (s *mergedSet) addAnswer(response *agentpb.GossipResponse) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]bool{}
	}
	for _, hash := range append(response.GetMergedNames(), xxhash.Sum64String(response.GetNodeName())) {
		if len(s.hashes) < membership.MaxEntryCount {
			s.hashes[hash] = true
		}
	}
}

func (s *mergedSet) hasNode(name string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hashes[xxhash.Sum64String(name)]
}

func (s *mergedSet) listHashes() []uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.hashes))
}

// catchUp closes g.caughtUp once the ledger is known to be current. A process
// cannot tell an old disk from a recent one, so it catches up at every start.
// One of these suffices:
//
//   - the answer of a tracker that has caught up;
//   - a round of exchanges, with a sample of rack peers and then of the fleet,
//     in which a caught-up node answers;
//   - the records of a majority of the servers, for a fleet that restarts as a whole
//     with every tracker down. A command waits for such a majority to store its record.
func (g *gossip) catchUp(ctx context.Context) {
	// A tracker's answer ends the round in progress.
	roundContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer startTask(ctx, func(ctx context.Context) {
		select {
		case <-g.session.WatchCaughtUp():
			cancel()
		case <-ctx.Done():
		}
	}).stop()

	startedAt, delay, answeredRoundCount := time.Now(), catchUpDelay, 0
	warnAt := startedAt.Add(firstCatchUpWarning)
	for wakeup.Sleep(roundContext, addJitter(delay)) {
		if g.session.IsConnected() && time.Since(startedAt) < connectedCatchUpDelay {
			continue
		}
		answerCount, hasCaughtUpAnswer := g.runCatchUpRound(roundContext)
		if answerCount > 0 {
			answeredRoundCount++
		}
		mergedCount, serverCount := g.countMergedServers()
		hasMajority := 2*mergedCount > serverCount || serverCount == 0
		if hasCaughtUpAnswer || hasMajority && answeredRoundCount >= coldStartRoundCount {
			break
		}
		if delay = catchUpDelay; answerCount == 0 || answeredRoundCount > 2*coldStartRoundCount {
			delay = gossipInterval
		}
		if time.Now().After(warnAt) && roundContext.Err() == nil {
			warnAt = time.Now().Add(catchUpWarningInterval)
			g.logger.Warn("not activating until caught up", "reason", g.explainCatchUp())
		}
	}
	if ctx.Err() == nil {
		g.logger.Info("caught up with the fleet")
		close(g.caughtUp)
	}
}

// countMergedServers counts this node too, if it is a server.
func (g *gossip) countMergedServers() (mergedCount, serverCount int) {
	for _, member := range g.peers.getFleet().ListMembers() {
		if member.IsOrigin {
			continue
		}
		if serverCount++; g.peers.isSelf(member) || g.merged.hasNode(member.Name) {
			mergedCount++
		}
	}
	return mergedCount, serverCount
}

// explainCatchUp says what a node that has not caught up is waiting for.
func (g *gossip) explainCatchUp() string {
	if g.peers.isAlone() {
		return reasonCatchingUp + ", and the node knows no peer"
	}
	mergedCount, serverCount := g.countMergedServers()
	return fmt.Sprintf("%s; without a tracker a majority of the servers must run, and %d of %d have answered", reasonCatchingUp, mergedCount, serverCount)
}

// runCatchUpRound leaves the rack only if no rack peer has caught up.
func (g *gossip) runCatchUpRound(ctx context.Context) (answerCount int, hasCaughtUpAnswer bool) {
	if address := g.lastCaller.Load(); address != nil && g.peers.isAlone() {
		g.exchangeRecords(ctx, topology.Member{Address: *address})
	}
	rackPeers, remotePeers := g.peers.selectCatchUpSample()
	rackCount, hasCaughtUpAnswer := g.exchangeWithAll(ctx, rackPeers)
	if hasCaughtUpAnswer {
		return rackCount, true
	}
	remoteCount, hasCaughtUpAnswer := g.exchangeWithAll(ctx, remotePeers)
	return rackCount + remoteCount, hasCaughtUpAnswer
}

// exchangeWithAll waits for every exchange, so that the ledger holds the newest of all answers.
func (g *gossip) exchangeWithAll(ctx context.Context, peers []topology.Member) (answerCount int, hasCaughtUpAnswer bool) {
	responses := make([]*agentpb.GossipResponse, len(peers))
	var exchanges sync.WaitGroup
	for index, peer := range peers {
		exchanges.Go(func() { responses[index] = g.exchangeRecords(ctx, peer) })
	}
	exchanges.Wait()
	for _, response := range responses {
		if response != nil {
			answerCount++
			g.merged.addAnswer(response)
			hasCaughtUpAnswer = hasCaughtUpAnswer || response.GetIsCaughtUp()
		}
	}
	return answerCount, hasCaughtUpAnswer
}

func (g *gossip) isCaughtUp() bool { return wakeup.IsClosed(g.caughtUp) }
