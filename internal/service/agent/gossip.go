package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/service/trackergroup"
	"rackswarm/internal/service/transport"
)

// GossipPath is the HTTP path of the exchange of records between peers.
const GossipPath = "/v1/gossip"

const (
	// maxGossipRequestSize and maxGossipResponseSize leave room for an address and a member list.
	maxGossipRequestSize  = record.MaxEnvelopeSize + 1<<10
	maxGossipResponseSize = record.MaxEnvelopeSize + 16<<20
	// maxWholeOfferSize is the size in bytes up to which an envelope costs less than the second call that a patch may need.
	maxWholeOfferSize = 8 << 10
	// gossipTimeout allows for a TLS handshake behind piece traffic on an uplink.
	gossipTimeout = 3 * time.Second
	// gossipInterval is the mean time between exchanges while no tracker is connected, or while the node knows of
	// a second history, whose recovery may omit its tracker.
	gossipInterval = 4 * time.Second
	// connectedGossipInterval applies otherwise. These exchanges deliver a
	// record that a connected tracker lacks or withholds.
	connectedGossipInterval = 2 * time.Minute
)

// trackerSession is the part of trackerclient.Session that gossip uses.
type trackerSession interface {
	WatchCaughtUp() <-chan struct{}
	WatchRecordConfirmed() <-chan struct{}
	IsConnected() bool
	ListFleetTrackerAddresses() []string
}

// gossip spreads records between peers and decides when the node has caught up.
//
// An exchange is one call after which both sides hold the newer of their two
// records, unless those conflict. A node without a tracker offers each new record to a few peers at
// once, and every node makes a periodic exchange with a random peer, which
// repairs what those offers missed. No connection is kept for gossip, and a
// rollout with a tracker causes none.
type gossip struct {
	ledger  *record.Ledger
	session trackerSession
	peers   *peerDirectory
	// callPeer calls handleRequest at address.
	callPeer func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error)
	// listUnlistedPeers is exchange.Exchange.ListUnlistedPeers.
	listUnlistedPeers func() []topology.Member
	// confirm is confirmer.confirm.
	confirm trackergroup.ConfirmFunc
	logger  *slog.Logger

	// catchUp closes caughtUp, and recordConfirmed once it has caught up with a record in the ledger.
	caughtUp, recordConfirmed chan struct{}
	hasLoggedConflict         atomic.Bool
	// lastCaller is the address of a peer, for a node that has no member list.
	lastCaller atomic.Pointer[string]
}

// newGossip returns a gossip without callPeer, confirm and listUnlistedPeers.
func newGossip(ledger *record.Ledger, session trackerSession, peers *peerDirectory, logger *slog.Logger) *gossip {
	return &gossip{
		ledger: ledger, session: session, peers: peers, logger: logger, caughtUp: make(chan struct{}), recordConfirmed: make(chan struct{}),
	}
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
			g.ledger.RetryStore()
			if !g.session.IsConnected() || len(g.ledger.ListForks()) > 0 || rand.N(connectedGossipInterval) < gossipInterval {
				targets = g.peers.search.startRound()
			}
			if !g.session.IsConnected() { // A node that has joined since may be the only one with a tracker.
				targets = append(targets, samplePeers(g.listUnlistedPeers(), 1)...)
			}
		}
		for _, target := range targets {
			exchanges.Go(func() {
				if g.exchangeRecords(ctx, target) != nil {
					g.peers.search.recordAnswer(target)
				}
			})
		}
	}
}

// exchangeRecords returns the peer's response once the ledger is at least as
// new as the peer's, or nil if the exchange failed. An empty peer.Name matches any other node.
func (g *gossip) exchangeRecords(ctx context.Context, peer topology.Member) *agentpb.GossipResponse {
	ctx, cancel := context.WithTimeout(ctx, gossipTimeout)
	defer cancel()
	request := &agentpb.GossipRequest{
		Address: g.peers.getSelf().Address, NeedsMembers: g.peers.isAlone(),
		TrackerAddresses: g.session.ListFleetTrackerAddresses(),
	}
	if !g.session.IsConnected() {
		request.MembersDigest = new(g.peers.getMembersDigest())
	}
	response, err := g.offerRecord(ctx, peer.Address, request)
	if name := response.GetNodeName(); err == nil && (name == g.peers.selfName || name != peer.Name && peer.Name != "") {
		err = fmt.Errorf("node %q answered, expected %q", name, peer.Name)
	}
	if err == nil {
		err = g.acceptEnvelope(response.GetEnvelope())
	}
	if err == nil && request.GetNeedsMembers() {
		err = g.peers.adoptMembers(response)
	} else if err == nil && len(response.GetMembers()) > 0 && !g.session.IsConnected() {
		err = g.peers.extendSwarmMembers(response)
	}
	if err != nil {
		g.logger.Debug("gossip exchange failed", "address", peer.Address, "error", err)
		return nil
	}
	return response
}

// offerRecord sends request with the newest record. A large one goes as a patch against
// itself, then as one against the peer's record, and whole only if the peer can apply neither.
func (g *gossip) offerRecord(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
	newest := g.ledger.GetNewest()
	for base, attempt := newest, 0; len(newest.GetEnvelope()) > maxWholeOfferSize && base != nil && attempt < 2; attempt++ {
		if request.Envelope = newest.EncodePatch(base); !record.IsPatch(request.GetEnvelope()) {
			break
		}
		response, err := g.callPeer(ctx, address, request)
		if err != nil || response.GetHasAppliedPatch() {
			return response, err
		}
		base = g.ledger.FindByDigest(response.GetNewestDigest())
	}
	request.Envelope = newest.GetEnvelope()
	return g.callPeer(ctx, address, request)
}

func (g *gossip) handleRequest(ctx context.Context, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
	if err := transport.CheckPeerIsNode(ctx); err != nil {
		return nil, err
	}
	if err := g.checkCaller(request); err != nil {
		return nil, transport.NewStatusError(http.StatusConflict, "%v", err)
	}
	var offered *record.Record // nil unless the request has a patch
	if record.IsPatch(request.GetEnvelope()) {
		if offered, _ = g.ledger.Verify(request.GetEnvelope()); offered == nil { // The caller's last attempt shows any error.
			return &agentpb.GossipResponse{NodeName: g.peers.selfName, NewestDigest: new(g.ledger.GetNewest().GetDigest())[:]}, nil
		}
		request.Envelope = offered.Envelope
	}
	response := &agentpb.GossipResponse{NodeName: g.peers.selfName, HasAppliedPatch: offered != nil}
	if err := g.acceptEnvelope(request.GetEnvelope()); errors.Is(err, record.ErrOtherFleet) {
		return nil, transport.NewStatusError(http.StatusConflict, "%v", err)
	} else if errors.Is(err, record.ErrInvalid) || errors.Is(err, record.ErrForked) {
		// The response shows the caller the fork, or replaces its invalid record.
		g.logger.Debug("gossip record refused", "error", err)
	} else if err != nil {
		return nil, transport.NewStatusError(http.StatusInsufficientStorage, "%v", err)
	}
	if newest := g.ledger.GetNewest(); !bytes.Equal(newest.GetEnvelope(), request.GetEnvelope()) {
		response.Envelope = newest.EncodePatch(offered)
	}
	if request.GetNeedsMembers() || request.MembersDigest != nil && g.session.IsConnected() && request.GetMembersDigest() != computeMembersDigest(g.peers.getFleet()) {
		g.peers.encodeMembers(response)
	}
	g.lastCaller.Store(new(request.GetAddress()))
	return response, nil
}

// checkCaller refuses an exchange with a peer that shares no tracker with this node, unless both have a record.
// The peers of a host that has moved to another fleet still call its address.
func (g *gossip) checkCaller(request *agentpb.GossipRequest) error {
	own, others := g.session.ListFleetTrackerAddresses(), request.GetTrackerAddresses()
	sharesTracker := len(others) == 0 || slices.ContainsFunc(own, func(address string) bool { return slices.Contains(others, address) })
	if sharesTracker || g.ledger.GetNewest() != nil && len(request.GetEnvelope()) > 0 {
		return nil
	}
	return g.logConflict(fmt.Errorf("%w: peer %s has the trackers %q, and this node %q", record.ErrOtherFleet, request.GetAddress(), others, own))
}

func (g *gossip) acceptEnvelope(envelope []byte) error {
	if len(envelope) == 0 {
		return nil
	}
	_, err := g.ledger.Accept(envelope)
	return g.logConflict(err)
}

// logConflict returns err, and logs the first that wraps record.ErrForked.
func (g *gossip) logConflict(err error) error {
	if errors.Is(err, record.ErrForked) && !g.hasLoggedConflict.Swap(true) {
		g.logger.Warn("record from peer not accepted", "error", err)
	}
	return err
}

// addJitter returns between a half and one and a half of interval.
func addJitter(interval time.Duration) time.Duration { return interval/2 + rand.N(interval) }
