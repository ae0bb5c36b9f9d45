package agent

import (
	"context"
	"time"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

const (
	// catchUpDelay is how long a node waits for a tracker before it first asks the voters and its peers.
	catchUpDelay = time.Second
	// connectedCatchUpDelay applies instead while a tracker is connected but is
	// still catching up itself. When a whole fleet starts, the handshakes of every
	// node's rounds would fill the uplinks (journal/record-gossip.md).
	connectedCatchUpDelay = 15 * time.Second
	// slowCatchUpTime is exceeded if the tracker has waited for most nodes. They may follow a recovery, which an exchange reveals.
	slowCatchUpTime = 4 * time.Second
	// catchUpWarningInterval separates the log lines of a node that cannot catch up.
	catchUpWarningInterval = time.Minute
	firstCatchUpWarning    = 10 * time.Second
)

// catchUp closes g.caughtUp once the ledger is known to be current. A process cannot tell an old disk from a
// recent one, so it catches up at every start. A tracker without a record confirms only
// that, so a node that has caught up without one does so again when it receives one.
func (g *gossip) catchUp(ctx context.Context) {
	startedAt, hadRecord := time.Now(), g.ledger.GetNewest() != nil
	hasRecord := g.waitForConfirmation(ctx, g.session.WatchCaughtUp())
	if ctx.Err() != nil {
		return
	}
	g.logger.Info("caught up with the fleet")
	if close(g.caughtUp); !hasRecord {
		g.waitForRecord(ctx)
		g.waitForConfirmation(ctx, g.session.WatchRecordConfirmed())
	}
	if ctx.Err() == nil {
		close(g.recordConfirmed)
	}
	if hadRecord && time.Since(startedAt) > slowCatchUpTime {
		for _, peer := range g.peers.selectPeriodicTargets() {
			g.exchangeRecords(ctx, peer)
		}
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

// waitForConfirmation returns once trackerAnswer is closed, or the group has confirmed the ledger through a voter or a peer.
func (g *gossip) waitForConfirmation(ctx context.Context, trackerAnswer <-chan struct{}) (hasRecord bool) {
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

	startedAt := time.Now()
	warnAt := startedAt.Add(firstCatchUpWarning)
	for delay := catchUpDelay; wakeup.Sleep(roundContext, addJitter(delay)); {
		if g.session.IsConnected() && time.Since(startedAt) < connectedCatchUpDelay {
			continue
		}
		g.fetchFirstRecord(roundContext)
		if g.confirm(roundContext, maxRelayLimit) == nil {
			return true
		}
		if delay = min(delay+catchUpDelay/2, gossipInterval); time.Now().After(warnAt) && roundContext.Err() == nil {
			warnAt = time.Now().Add(catchUpWarningInterval)
			g.logger.Warn("not activating until caught up", "reason", g.explainCatchUp())
		}
	}
	return wakeup.IsClosed(g.session.WatchRecordConfirmed())
}

// fetchFirstRecord gives a node with an empty disk the member list and the record of a peer that has called it.
func (g *gossip) fetchFirstRecord(ctx context.Context) {
	if address := g.lastCaller.Load(); address != nil && (g.peers.isAlone() || g.ledger.GetNewest() == nil) {
		g.exchangeRecords(ctx, topology.Member{Address: *address})
	}
}

// explainCatchUp says what a node that has not caught up is waiting for.
func (g *gossip) explainCatchUp() string {
	if g.peers.isAlone() {
		return reasonCatchingUp + ", and the node knows no peer"
	}
	return reasonCatchingUp
}

// isCaughtUp is false for a server while its first record is not confirmed. An origin activates nothing, and stays ready.
func (g *gossip) isCaughtUp() bool {
	return wakeup.IsClosed(g.recordConfirmed) || wakeup.IsClosed(g.caughtUp) && (g.ledger.GetNewest() == nil || g.peers.getSelf().IsOrigin)
}
