package agent

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

// A running agent that has lost the trackers' leader may be behind a partition, and miss a rollback. It switches without a grant
// only while a quorum of the voters answers. Most servers suffice if too few trackers may be running to commit a record.

const (
	// maxAnswerAge is how long an answer counts, and answerRefreshAge when it is requested again.
	maxAnswerAge     = time.Minute
	answerRefreshAge = 45 * time.Second
	// The first fastRoundCount rounds of requests are fastRoundInterval apart, and later ones gossipInterval.
	fastRoundCount    = 15
	fastRoundInterval = time.Second
	// A fleet of up to smallFleetSize nodes is asked at once. In a larger one, the answers are relayed.
	smallFleetSize = 32
	// A round asks one awaited voter, and one more after every voterIncrementRoundCount rounds, up to maxVotersPerRound.
	// Without peers that collect answers too, the first answers would otherwise expire before the last arrive.
	voterIncrementRoundCount = 3
	maxVotersPerRound        = 8
	// collectionPeriod is the time in which a peer asks every voter on behalf of others.
	collectionPeriod = gossipInterval * record.MaxVoterCount / maxVotersPerRound
	// maxCollectionDepth bounds the relays between a server and the voters, so that collectors do not sustain each other.
	maxCollectionDepth = 4
	// probeDepth is the collection depth of a request that searches for a relay. Its recipient asks the voters, but starts no search of its own.
	probeDepth = 2
)

// isolationDetector decides agentstate.Inputs.IsIsolated.
type isolationDetector struct {
	gossip *gossip
	// hasSilentMajority is trackerclient.Session.HasSilentMajority.
	hasSilentMajority func() bool
	// lostAt is when the agent last had the controller, or nil while it has it.
	lostAt atomic.Pointer[time.Time]
	// verifiedAt is the latest argument of requestAnswersSince, or nil.
	verifiedAt atomic.Pointer[time.Time]
	// isNeeded is set while a switch depends on the result.
	isNeeded atomic.Bool
	wake     wakeup.Signal
	finder   relayFinder
}

func newIsolationDetector(g *gossip, hasSilentMajority func() bool) *isolationDetector {
	d := &isolationDetector{gossip: g, hasSilentMajority: hasSilentMajority, wake: wakeup.NewSignal()}
	d.lostAt.Store(&g.startedAt)
	return d
}

// checkIsolation reports whether the agent is isolated. It is false unless hasPendingSwitch is set.
func (d *isolationDetector) checkIsolation(hasController, hasPendingSwitch bool) bool {
	if hasController {
		d.lostAt.Store(nil)
	} else {
		d.lostAt.CompareAndSwap(nil, new(time.Now()))
	}
	isNeeded := !hasController && hasPendingSwitch
	if wasNeeded := d.isNeeded.Swap(isNeeded); isNeeded && !wasNeeded {
		d.wake.Notify()
	}
	return isNeeded && !d.hasEnoughAnswers(d.buildPoll(maxAnswerAge, nil))
}

// requestAnswersSince makes run collect the answers that hasAnswersSince needs.
func (d *isolationDetector) requestAnswersSince(verifiedAt time.Time) {
	for latest := d.verifiedAt.Load(); latest == nil || latest.Before(verifiedAt); latest = d.verifiedAt.Load() {
		d.verifiedAt.CompareAndSwap(latest, &verifiedAt)
		d.wake.Notify()
	}
}

// hasAnswersSince reports whether the answers permit the switch to a release that has been verified since verifiedAt.
func (d *isolationDetector) hasAnswersSince(verifiedAt time.Time) bool {
	return d.hasEnoughAnswers(d.buildPoll(maxAnswerAge, &verifiedAt))
}

// buildPoll counts only the answers within maxAge and since lostAt. While the trackers
// may be committing records, they must also follow verifiedAt, unless that is nil.
func (d *isolationDetector) buildPoll(maxAge time.Duration, verifiedAt *time.Time) witness.Poll {
	g, since := d.gossip, time.Now().Add(-maxAge)
	if verifiedAt != nil && verifiedAt.After(since) && d.hasSilentMajority() {
		since = *verifiedAt
	}
	listedSince := since
	if lostAt := d.lostAt.Load(); lostAt != nil {
		if listedSince = *lostAt; lostAt.After(since) {
			since = *lostAt
		}
	}
	poll := witness.Poll{Nodes: g.describeMembers()}
	for index := range poll.Nodes {
		if node := &poll.Nodes[index]; node.Name == g.peers.selfName {
			node.HasLostRecords, node.IsContinuous = false, wakeup.IsClosed(g.session.WatchGroupConfirmed()) && !g.session.WasSuspended()
		} else {
			found := g.merged.findAnswer(node.Name)
			node.HasAnswered, node.IsContinuous = !found.answeredAt.Before(since), !found.continuousAt.Before(since)
		}
	}
	poll.Nodes = append(poll.Nodes, g.describeUnknownOrigins(listedSince, since)...)
	poll.Newest = g.ledger.GetNewest().GetState()
	return poll
}

func (d *isolationDetector) hasEnoughAnswers(poll witness.Poll) bool {
	serverCount, answerCount := 0, 0
	for _, node := range poll.Nodes {
		if !node.IsOrigin {
			if serverCount++; node.HasAnswered {
				answerCount++
			}
		}
	}
	return 2*answerCount > serverCount && !d.hasSilentMajority() || poll.CheckQuorum() == nil
}

// run requests answers while they are needed, so that they precede the end of the download. It calls onChange
// whenever the result of checkIsolation may have changed, and returns when ctx ends.
func (d *isolationDetector) run(ctx context.Context, onChange func()) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	exchanges.Go(func() { d.collectRequestedAnswers(ctx) })
	var responders responderTracker
	for d.wake.Wait(ctx) {
		for roundCount := 0; d.isNeeded.Load() && ctx.Err() == nil; roundCount++ {
			targets := d.selectTargets(roundCount)
			if len(targets) == 0 {
				roundCount = -1
			} else {
				targets = responders.addSoleResponder(targets)
			}
			for peer, collectionDepth := range d.selectCollectionDepths(targets, roundCount) {
				exchanges.Go(func() {
					if d.requestAnswer(ctx, peer, collectionDepth) {
						responders.last.Store(&peer)
						onChange()
					}
				})
			}
			interval := fastRoundInterval
			if roundCount >= fastRoundCount {
				interval = gossipInterval
			}
			sleepContext, cancel := context.WithTimeout(ctx, addJitter(interval))
			d.wake.Wait(sleepContext)
			cancel()
			onChange()
		}
	}
}

// collectionDepths has the targets of a round, each with the argument of requestAnswer.
type collectionDepths map[topology.Member]uint32

// addTargets keeps the greater depth of a peer that is a target already.
func (c collectionDepths) addTargets(peers []topology.Member, collectionDepth uint32) {
	for _, peer := range peers {
		c[peer] = max(c[peer], collectionDepth)
	}
}

// selectCollectionDepths returns the requests of the round of run that follows roundCount others. In a large fleet, it adds the
// known relays to targets. Only if the fast rounds have found no quorum does it search for others, and let its targets do so.
func (d *isolationDetector) selectCollectionDepths(targets []topology.Member, roundCount int) collectionDepths {
	depths, peers := collectionDepths{}, slices.Concat(d.gossip.peers.listPeers())
	isLargeFleet := len(peers) >= smallFleetSize
	switch {
	case roundCount <= 0:
		depths.addTargets(targets, 0)
	case isLargeFleet && roundCount < fastRoundCount:
		depths.addTargets(targets, 1)
	default:
		depths.addTargets(targets, maxCollectionDepth)
	}
	if isLargeFleet && len(targets) > 0 {
		if depths.addTargets(d.finder.listRelays(), maxCollectionDepth); roundCount >= fastRoundCount {
			depths.addTargets(d.finder.selectProbes(peers), probeDepth)
		}
	}
	return depths
}

// responderTracker finds the only peer that a server can reach. Random rounds would ask it too seldom for recent answers.
type responderTracker struct {
	last         atomic.Pointer[topology.Member] // that has answered
	previousName string                          // of last, at the start of the previous round
}

// addSoleResponder must be called once for each round. It adds the last responder to targets, unless that has changed in the previous round.
func (r *responderTracker) addSoleResponder(targets []topology.Member) []topology.Member {
	if last := r.last.Load(); last != nil {
		if last.Name == r.previousName && !slices.Contains(targets, *last) {
			targets = append(targets, *last)
		}
		r.previousName = last.Name
	}
	return targets
}

// selectTargets returns the peers of the round that follows roundCount others. Some have answered already, and relay the answers of others.
func (d *isolationDetector) selectTargets(roundCount int) []topology.Member {
	poll := d.buildPoll(answerRefreshAge, d.verifiedAt.Load())
	if d.hasEnoughAnswers(poll) || !d.gossip.isCaughtUp() { // The catch-up collects answers itself.
		return nil
	}
	rackPeers, remotePeers := d.gossip.peers.listPeers()
	if len(rackPeers)+len(remotePeers) < smallFleetSize {
		return slices.Concat(rackPeers, remotePeers, d.gossip.listAwaitedPeers(poll))
	}
	voterCount := min(1+roundCount/voterIncrementRoundCount, maxVotersPerRound)
	voters := slices.Concat(samplePeers(d.gossip.listAwaitedPeers(poll), voterCount), samplePeers(d.gossip.findPeers(poll.ListCoverCandidates()), 1))
	return slices.Concat(voters, samplePeers(rackPeers, sampleSize), samplePeers(remotePeers, divideRandomly(sampleSize, len(rackPeers)+1)))
}

// collectRequestedAnswers asks other racks and the voters on behalf of the peers that reach too few of those themselves. It returns when ctx ends.
func (d *isolationDetector) collectRequestedAnswers(ctx context.Context) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	roundCount, lastRoundAt := 0, time.Time{}
	for d.gossip.answersRequested.Wait(ctx) {
		forwardLimit := d.gossip.forwardLimit.Swap(0)
		if d.isNeeded.Load() && len(d.selectTargets(0)) > 0 {
			continue // run asks them.
		}
		if roundCount++; time.Since(lastRoundAt) > collectionPeriod {
			roundCount = 0
		}
		lastRoundAt = time.Now()
		for peer, collectionDepth := range d.selectCollectionRequests(roundCount, forwardLimit) {
			exchanges.Go(func() { d.requestAnswer(ctx, peer, collectionDepth) })
		}
		wakeup.Sleep(ctx, gossipInterval)
	}
}

// selectCollectionRequests returns the requests of the round of collectRequestedAnswers that directly follows roundCount others.
func (d *isolationDetector) selectCollectionRequests(roundCount int, forwardLimit uint32) collectionDepths {
	depths, peers, poll := collectionDepths{}, slices.Concat(d.gossip.peers.listPeers()), d.buildPoll(collectionPeriod, nil)
	awaitedCount := min(2*roundCount, maxVotersPerRound)
	switch {
	case forwardLimit == 0 || d.hasEnoughAnswers(d.buildPoll(firstMaxAnswerDelay, nil)):
	case len(peers) >= smallFleetSize: // Requests that are forwarded to every peer would multiply, and every recipient would ask the origins.
		awaitedCount = maxVotersPerRound
		if depths.addTargets(d.finder.listRelays(), forwardLimit); forwardLimit >= probeDepth && roundCount > 1 && !d.hasEnoughAnswers(poll) {
			depths.addTargets(d.finder.selectProbes(peers), probeDepth)
		}
	case roundCount > 0:
		depths.addTargets(peers, forwardLimit)
	}
	depths.addTargets(d.selectCollectionTargets(poll, awaitedCount), 0)
	return depths
}

// selectCollectionTargets returns the peers that a collection asks for their own answers, with up to awaitedCount voters that poll lacks.
func (d *isolationDetector) selectCollectionTargets(poll witness.Poll, awaitedCount int) []topology.Member {
	rackPeers, targets := d.gossip.peers.listPeers()
	// The origins and the witnesses are the smallest quorum.
	voters := slices.DeleteFunc(slices.Concat(rackPeers, targets), func(peer topology.Member) bool {
		return !peer.IsOrigin && !slices.Contains(poll.Newest.Voters.WitnessNames, peer.Name) || time.Since(d.gossip.merged.findAnswer(peer.Name).answeredAt) < gossipInterval
	})
	if poll.CheckQuorum() != nil {
		voters = append(voters, samplePeers(d.gossip.listAwaitedPeers(poll), awaitedCount)...)
	}
	if targets = slices.DeleteFunc(targets, func(peer topology.Member) bool { return peer.IsOrigin }); len(targets) >= smallFleetSize {
		targets = samplePeers(targets, 1)
	}
	return append(targets, voters...)
}

func (d *isolationDetector) requestAnswer(ctx context.Context, peer topology.Member, collectionDepth uint32) (hasAnswered bool) {
	requestedAt := time.Now()
	response := d.gossip.exchangeAnswers(ctx, peer, maxAnswerAge, collectionDepth)
	if d.finder.recordExchange(peer, response, requestedAt); response != nil {
		d.gossip.merged.addAnswers(response, requestedAt, response.GetHasLostDisk())
	}
	return response != nil
}
