package agent

import (
	"context"
	"sync"
	"time"

	"rackswarm/internal/agent/agentpb"
	"rackswarm/internal/topology"
)

const (
	// catchUpDelay is how long a node waits for a tracker before it first asks its peers.
	catchUpDelay = time.Second
	// coldStartRoundCount is the number of consecutive rounds that replaces a
	// caught-up answer. Each round merges the records of more nodes.
	coldStartRoundCount = 3
)

// catchUp closes g.caughtUp once the ledger is known to be current. A process
// cannot tell an old disk from a recent one, so it catches up at every start.
// One of these suffices:
//
//   - the answer of a tracker that has caught up;
//   - a round of exchanges, with the origins and a sample of peers, in which a
//     caught-up node answers;
//   - coldStartRoundCount consecutive rounds that a quorum answers, for a fleet
//     that restarts as a whole with every tracker down.
func (g *gossip) catchUp(ctx context.Context) {
	// A tracker's answer ends the round in progress.
	roundContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer startTask(ctx, func(ctx context.Context) {
		select {
		case <-g.session.CaughtUp():
			cancel()
		case <-ctx.Done():
		}
	}).stop()

	delay, quorumRoundCount := catchUpDelay, 0
	for quorumRoundCount < coldStartRoundCount && sleepUnlessDone(roundContext, addJitter(delay)) {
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

// runCatchUpRound waits for every exchange, so that the ledger holds the newest
// of all answers. A quorum is a majority of the sample and this node together,
// with at least one answer, which is from another rack if the sample has one.
func (g *gossip) runCatchUpRound(ctx context.Context) (hasCaughtUpAnswer, hasQuorum bool) {
	if address := g.lastCaller.Load(); address != nil && g.peers.isAlone() {
		g.exchangeRecords(ctx, *address)
	}
	sample := g.peers.selectCatchUpSample()
	responses := make([]*agentpb.GossipResponse, len(sample))
	var exchanges sync.WaitGroup
	for index, peer := range sample {
		exchanges.Go(func() { responses[index] = g.exchangeRecords(ctx, peer.Address) })
	}
	exchanges.Wait()

	var answered []topology.Member
	for index, response := range responses {
		if response != nil {
			answered = append(answered, sample[index])
			hasCaughtUpAnswer = hasCaughtUpAnswer || response.GetIsCaughtUp()
		}
	}
	isMajority := len(answered) > 0 && 2*(len(answered)+1) > len(sample)+1
	return hasCaughtUpAnswer, isMajority && g.peers.hasRemoteRack(answered) == g.peers.hasRemoteRack(sample)
}

func (g *gossip) isCaughtUp() bool { return isClosed(g.caughtUp) }
