package agent

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/command/agent/agentpb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/transport"
)

// GossipPath is the HTTP path of the exchange of records between peers.
const GossipPath = "/v1/gossip"

const (
	// maxGossipRequestSize and maxGossipResponseSize leave room for an address and a member list.
	maxGossipRequestSize  = record.MaxEnvelopeSize + 1<<10
	maxGossipResponseSize = record.MaxEnvelopeSize + 16<<20
	// gossipTimeout allows for a TLS handshake behind piece traffic on an uplink.
	gossipTimeout = 3 * time.Second
	// gossipInterval is the mean time between exchanges while no tracker is connected.
	gossipInterval = 4 * time.Second
	// connectedGossipInterval applies otherwise. These exchanges deliver a
	// record that a connected tracker lacks or withholds.
	connectedGossipInterval = 2 * time.Minute
)

// trackerSession is the part of trackerclient.Session that gossip uses.
type trackerSession interface {
	WatchCaughtUp() <-chan struct{}
	IsConnected() bool
}

// gossip spreads records between peers and decides when the node has caught up.
//
// An exchange is one call after which both sides hold the newer of their two
// records. A node without a tracker offers each new record to a few peers at
// once, and every node makes a periodic exchange with a random peer, which
// repairs what those offers missed. No connection is kept for gossip, and a
// rollout with a tracker causes none.
type gossip struct {
	ledger  *record.Ledger
	session trackerSession
	peers   *peerDirectory
	// callPeer calls handleRequest at address.
	callPeer func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error)
	logger   *slog.Logger

	caughtUp chan struct{} // closed by catchUp
	// lastCaller is the address of a peer, for a node that has no member list.
	lastCaller atomic.Pointer[string]
}

// run gossips until ctx ends.
func (g *gossip) run(ctx context.Context) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	changed := g.ledger.WatchChanges()
	timer := time.NewTimer(addJitter(gossipInterval))
	defer timer.Stop()
	for {
		var targets []topology.Member
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = g.ledger.WatchChanges()
			if !g.session.IsConnected() {
				targets = g.peers.selectOfferTargets()
			}
		case <-timer.C:
			timer.Reset(addJitter(gossipInterval))
			if !g.session.IsConnected() || rand.N(connectedGossipInterval) < gossipInterval {
				targets = g.peers.selectPeriodicTargets()
			}
		}
		for _, target := range targets {
			exchanges.Go(func() { g.exchangeRecords(ctx, target.Address) })
		}
	}
}

// exchangeRecords returns the peer's response once the ledger is at least as
// new as the peer's, or nil if the exchange failed.
func (g *gossip) exchangeRecords(ctx context.Context, address string) *agentpb.GossipResponse {
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	request := &agentpb.GossipRequest{Envelope: g.getNewestEnvelope(), Address: g.peers.getSelf().Address, NeedsMembers: g.peers.isAlone()}
	response, err := g.callPeer(ctx, address, request)
	if err == nil {
		err = g.acceptEnvelope(response.GetEnvelope())
	}
	if err == nil && request.GetNeedsMembers() {
		err = g.peers.adoptMembers(response)
	}
	if err != nil {
		g.logger.Debug("gossip exchange failed", "address", address, "error", err)
		return nil
	}
	return response
}

func (g *gossip) handleRequest(_ context.Context, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
	// Read first: a record that arrives during catch-up must not be missing from a caught-up response.
	response := &agentpb.GossipResponse{IsCaughtUp: g.isCaughtUp() && g.ledger.GetStoreError() == nil}
	if err := g.acceptEnvelope(request.GetEnvelope()); errors.Is(err, record.ErrInvalid) {
		// The caller may hold a record of a revoked key, which the response replaces.
		g.logger.Debug("gossip record refused", "error", err)
	} else if err != nil {
		return nil, transport.NewStatusError(http.StatusInsufficientStorage, "%v", err)
	}
	if newest := g.getNewestEnvelope(); !bytes.Equal(newest, request.GetEnvelope()) {
		response.Envelope = newest
	}
	if request.GetNeedsMembers() {
		g.peers.encodeMembers(response)
	}
	g.lastCaller.Store(new(request.GetAddress()))
	return response, nil
}

func (g *gossip) acceptEnvelope(envelope []byte) error {
	if len(envelope) == 0 {
		return nil
	}
	_, err := g.ledger.Accept(envelope)
	return err
}

func (g *gossip) getNewestEnvelope() []byte {
	if newest := g.ledger.GetNewest(); newest != nil {
		return newest.Envelope
	}
	return nil
}

// addJitter returns between a half and one and a half of interval.
func addJitter(interval time.Duration) time.Duration { return interval/2 + rand.N(interval) }
