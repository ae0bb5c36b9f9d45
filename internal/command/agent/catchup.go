package agent

import (
	"context"
	"sync"
	"time"

	"rackswarm/internal/command/agent/agentpb"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

const (
	// catchUpDelay is how long a node waits for a tracker before it first asks its peers.
	catchUpDelay = time.Second
	// connectedCatchUpDelay applies instead while a tracker is connected but is
	// still catching up itself. When a whole fleet starts, the handshakes of every
	// node's rounds would fill the uplinks (journal/record-gossip.md).
	connectedCatchUpDelay = 15 * time.Second
	// coldStartRoundCount is the number of consecutive rounds that replaces a
	// caught-up answer. Each round merges the records of more nodes.
	coldStartRoundCount = 3
)

// catchUp closes g.caughtUp once the ledger is known to be current. A process
// cannot tell an old disk from a recent one, so it catches up at every start.
// One of these suffices:
//
//   - the answer of a tracker that has caught up;
//   - a round of exchanges, with a sample of rack mates and then of the fleet,
//     in which a caught-up node answers;
//   - coldStartRoundCount consecutive rounds that a quorum answers, for a fleet
//     that restarts as a whole with every tracker down.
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

	startedAt, delay, quorumRoundCount := time.Now(), catchUpDelay, 0
	for quorumRoundCount < coldStartRoundCount && wakeup.Sleep(roundContext, addJitter(delay)) {
		if g.session.IsConnected() && time.Since(startedAt) < connectedCatchUpDelay {
			continue
		}
		hasCaughtUpAnswer, hasQuorum := g.runCatchUpRound(roundContext)
		if hasCaughtUpAnswer {
			break
		}
		if hasQuorum {
			delay, quorumRoundCount = catchUpDelay, quorumRoundCount+1
		} else {
			delay, quorumRoundCount = min(2*delay, gossipInterval), 0
		}
	}
	if ctx.Err() == nil {
		g.logger.Info("caught up with the fleet")
		close(g.caughtUp)
	}
}

// runCatchUpRound leaves the rack only if no rack mate has caught up. A quorum
// is a majority of the sample and this node together, with at least one answer,
// which is from another rack if the sample has one.
func (g *gossip) runCatchUpRound(ctx context.Context) (hasCaughtUpAnswer, hasQuorum bool) {
	if address := g.lastCaller.Load(); address != nil && g.peers.isAlone() {
		g.exchangeRecords(ctx, *address)
	}
	mates, remotePeers := g.peers.selectCatchUpSample()
	mateCount, hasCaughtUpAnswer := g.exchangeWithAll(ctx, mates)
	if hasCaughtUpAnswer {
		return true, false
	}
	remoteCount, hasCaughtUpAnswer := g.exchangeWithAll(ctx, remotePeers)
	answerCount := mateCount + remoteCount
	isMajority := answerCount > 0 && 2*(answerCount+1) > len(mates)+len(remotePeers)+1
	return hasCaughtUpAnswer, isMajority && (remoteCount > 0 || len(remotePeers) == 0)
}

// exchangeWithAll waits for every exchange, so that the ledger holds the newest of all answers.
func (g *gossip) exchangeWithAll(ctx context.Context, peers []topology.Member) (answerCount int, hasCaughtUpAnswer bool) {
	responses := make([]*agentpb.GossipResponse, len(peers))
	var exchanges sync.WaitGroup
	for index, peer := range peers {
		exchanges.Go(func() { responses[index] = g.exchangeRecords(ctx, peer.Address) })
	}
	exchanges.Wait()
	for _, response := range responses {
		if response != nil {
			answerCount++
			hasCaughtUpAnswer = hasCaughtUpAnswer || response.GetIsCaughtUp()
		}
	}
	return answerCount, hasCaughtUpAnswer
}

func (g *gossip) isCaughtUp() bool { return isClosed(g.caughtUp) }
