package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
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
	// maxDirectRequestCount bounds the concurrent requests to servers that have yet to answer.
	maxDirectRequestCount = 32
	// catchUpWarningInterval separates the log lines of a node that cannot catch up.
	catchUpWarningInterval = time.Minute
	firstCatchUpWarning    = 10 * time.Second
)

// catchUp closes g.caughtUp once the ledger is known to be current. A process cannot tell an old disk from a
// recent one, so it catches up at every start. Nodes that have all lost their disks agree that there is
// no record, so a node that has caught up without one does so again when it receives one.
func (g *gossip) catchUp(ctx context.Context) {
	hasRecord := g.waitForEvidence(ctx, g.session.WatchCaughtUp())
	if ctx.Err() != nil {
		return
	}
	g.logger.Info("caught up with the fleet")
	if close(g.caughtUp); !hasRecord {
		g.waitForRecord(ctx)
		g.waitForEvidence(ctx, g.session.WatchRecordConfirmed())
	}
	if ctx.Err() != nil {
		return
	}
	close(g.recordConfirmed)
	// Peers do not end the loss of a disk: a later poll would count this node as a holder of what they lack.
	select {
	case <-g.session.WatchGroupConfirmed():
	case <-ctx.Done():
	}
	if wakeup.IsClosed(g.session.WatchGroupConfirmed()) {
		g.continuity.MarkConfirmed()
	}
}

func (g *gossip) waitForRecord(ctx context.Context) {
	if changed := g.ledger.WatchChanges(); g.ledger.GetNewest() == nil {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// waitForEvidence returns once trackerAnswer is closed, or the ledger includes the records that a quorum of the
// voters have had since this process started. A peer that has caught up does not suffice, since it may have been cut off since.
func (g *gossip) waitForEvidence(ctx context.Context, trackerAnswer <-chan struct{}) (hasRecord bool) {
	// A tracker's answer ends the round in progress.
	roundContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer startTask(ctx, func(ctx context.Context) {
		select {
		case <-trackerAnswer:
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
		if poll := g.buildPoll(); poll.CheckQuorum() == nil && (hasCaughtUpAnswer || answeredRoundCount >= coldStartRoundCount) {
			return poll.Newest.Position != record.Position{}
		}
		if delay = catchUpDelay; answerCount == 0 || answeredRoundCount > 2*coldStartRoundCount {
			delay = gossipInterval
		}
		if time.Now().After(warnAt) && roundContext.Err() == nil {
			warnAt = time.Now().Add(catchUpWarningInterval)
			g.logger.Warn("not activating until caught up", "reason", g.explainCatchUp())
		}
	}
	return wakeup.IsClosed(g.session.WatchRecordConfirmed())
}

// buildPoll describes the nodes, this one included, that have answered since the process started.
func (g *gossip) buildPoll() witness.Poll {
	nodes := append(g.describeMembers(), g.describeUnknownOrigins(g.startedAt, g.startedAt)...)
	return witness.Poll{Nodes: nodes, Newest: g.ledger.GetNewest().GetState()} // Read last: it includes the records of every answer.
}

// describeMembers returns the nodes of buildPoll that are in the membership.
func (g *gossip) describeMembers() (nodes []witness.Node) {
	fleet := g.peers.getFleet()
	for _, member := range fleet.ListMembers() {
		found := g.merged.findAnswer(member.Name)
		if g.peers.isSelf(member) {
			found = answer{answeredAt: g.startedAt, hasLostDisk: g.continuity.HasStartedStale || g.continuity.HasStartedEmpty && !g.wasFleetNew(g.session.CountEmptyNodes())}
		}
		nodes = append(nodes, witness.Node{
			Name: member.Name, IsOrigin: member.IsOrigin, IsEphemeral: g.session.IsEphemeral(member.Name), IsRemoved: member.IsOrigin && g.successors.isRemoved(fleet, member.Name),
			HasAnswered: !found.answeredAt.Before(g.startedAt), HasLostRecords: found.hasLostDisk, IsContinuous: !found.continuousAt.Before(g.startedAt),
		})
	}
	return nodes
}

// listAwaitedPeers returns the peers whose answers poll lacks.
func (g *gossip) listAwaitedPeers(poll witness.Poll) []topology.Member {
	return g.findPeers(poll.ListAwaited())
}

func (g *gossip) findPeers(names []string) (peers []topology.Member) {
	for _, name := range names {
		peer, isKnown := g.peers.getFleet().FindMember(name)
		if isKnown && !g.peers.isSelf(peer) {
			peers = append(peers, peer)
		}
		// Either address of an origin that has moved may be the later one.
		if joined, isJoined := g.successors.findJoined(name); isJoined && joined.Address != peer.Address && !g.peers.isSelf(joined) {
			peers = append(peers, joined)
		}
	}
	return peers
}

// explainCatchUp says what a node that has not caught up is waiting for.
func (g *gossip) explainCatchUp() string {
	if g.peers.isAlone() {
		return reasonCatchingUp + ", and the node knows no peer"
	}
	if err := g.buildPoll().CheckQuorum(); err != nil {
		return fmt.Sprintf("%s; without a tracker, %v", reasonCatchingUp, err)
	}
	return reasonCatchingUp
}

// runCatchUpRound asks rack peers first, since their answers may include those of other racks.
func (g *gossip) runCatchUpRound(ctx context.Context) (answerCount int, hasCaughtUpAnswer bool) {
	if address := g.lastCaller.Load(); address != nil && g.peers.isAlone() {
		g.exchangeRecords(ctx, topology.Member{Address: *address})
	}
	rackPeers, remotePeers := g.peers.selectCatchUpSample(g.ledger.GetNewest().GetState().Voters.WitnessNames)
	answerCount, hasCaughtUpAnswer = g.exchangeWithAll(ctx, rackPeers)
	for poll := g.buildPoll(); !hasCaughtUpAnswer || poll.CheckQuorum() != nil; {
		// A running fleet collects no answers to pass on, so the node asks the voters itself while that adds any.
		awaited := g.listAwaitedPeers(poll)
		previousCount, missing := len(awaited), slices.DeleteFunc(awaited, func(peer topology.Member) bool { return slices.Contains(remotePeers, peer) })
		missingCount := 1
		if hasCaughtUpAnswer {
			missingCount = maxDirectRequestCount
		}
		addedCount, isCaughtUp := g.exchangeWithAll(ctx, append(remotePeers, samplePeers(missing, missingCount)...))
		answerCount, hasCaughtUpAnswer, remotePeers = answerCount+addedCount, hasCaughtUpAnswer || isCaughtUp, nil
		if poll = g.buildPoll(); !hasCaughtUpAnswer || len(g.listAwaitedPeers(poll)) >= previousCount {
			break
		}
	}
	return answerCount, hasCaughtUpAnswer
}

// exchangeWithAll waits for every exchange, so that the ledger holds the newest of all answers.
func (g *gossip) exchangeWithAll(ctx context.Context, peers []topology.Member) (answerCount int, hasCaughtUpAnswer bool) {
	responses, requestedAt := make([]*agentpb.GossipResponse, len(peers)), time.Now()
	var exchanges sync.WaitGroup
	for index, peer := range peers {
		exchanges.Go(func() { responses[index] = g.exchangeRecords(ctx, peer) })
	}
	exchanges.Wait()
	for _, response := range responses {
		if response != nil {
			answerCount++
			g.merged.addAnswers(response, requestedAt, response.GetHasLostDisk() && !g.wasFleetNew(int(response.GetEmptyNodeCount())))
			hasCaughtUpAnswer = hasCaughtUpAnswer || response.GetIsCaughtUp()
		}
	}
	return answerCount, hasCaughtUpAnswer
}

// wasFleetNew reports whether a node that has known emptyNodeCount nodes without a record was there before the first command.
func (g *gossip) wasFleetNew(emptyNodeCount int) bool {
	return 2*emptyNodeCount > len(g.peers.getFleet().ListMembers())
}

func (g *gossip) hasLostDisk() bool {
	return g.continuity.HasStartedEmpty && !wakeup.IsClosed(g.session.WatchGroupConfirmed())
}

func (g *gossip) hasStaleDisk() bool {
	return g.continuity.HasStartedStale && !wakeup.IsClosed(g.session.WatchGroupConfirmed())
}

// isCaughtUp is false for a server while its first record is not confirmed. An origin activates nothing, and stays ready.
func (g *gossip) isCaughtUp() bool {
	return wakeup.IsClosed(g.recordConfirmed) || wakeup.IsClosed(g.caughtUp) && (g.ledger.GetNewest() == nil || g.peers.getSelf().IsOrigin)
}
