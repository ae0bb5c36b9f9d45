package agent

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"math/rand/v2"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

// A switch without a grant needs a confirmation: the tracker group's word that the ledger has every committed
// record. It normally arrives on a tracker's stream. Without one, the node asks a member of the group
// that is an origin or a server, and if it reaches none, a peer that relays the request.

const (
	// streamTimeout is how long a request waits for a tracker that has a leader, before it goes to the voters too.
	// A stream stays open if the tracker's process is suspended, or a proxy stops forwarding.
	streamTimeout = 2 * time.Second
	// relayDelay is how long a round waits for the voters, before it asks peers too.
	relayDelay = time.Second
	// roundTimeout bounds one round of requests, and that of each relay is relayDelay shorter than its caller's.
	roundTimeout = 6 * time.Second
	// maxRelayLimit bounds the relays between a server and a voter.
	maxRelayLimit = 3
	// The time between two rounds doubles from minRoundInterval to gossipInterval.
	minRoundInterval = 250 * time.Millisecond
	// requestLifetime is how long a request of this node's own is pursued. The activator repeats it while it is needed.
	requestLifetime = 3 * gossipInterval
)

var errNoConfirmation = errors.New("no tracker, voter or peer has answered")

// confirmationSession is the part of trackerclient.Session that a confirmer uses.
type confirmationSession interface {
	RequestConfirmation() (number uint64)
	IsConfirmed(number uint64) bool
	WatchConfirmations() <-chan struct{}
	AddConfirmation(number uint64)
	HasLeader() bool
	ListVoterAddresses() []string
	SetVoterAddresses(addresses []string)
}

// confirmer obtains confirmations for this node and its peers. It implements ledgerConfirmer, and is safe for concurrent use.
type confirmer struct {
	session confirmationSession
	ledger  *record.Ledger
	peers   *peerDirectory
	logger  *slog.Logger
	// confirmAsVoter is trackergroup.Group.ConfirmNewest, and isVoter reports whether this node has a log.
	confirmAsVoter func(context.Context) error
	isVoter        func() bool
	// fetchNewest is trackergroup.FetchNewest.
	fetchNewest func(ctx context.Context, address string, request *consensuspb.NewestRequest) (*record.Record, []string, error)

	requests wakeup.Signal
	// last is this node's own last request, or nil.
	last atomic.Pointer[ownRequest]
	// relay is the address of the peer that has relayed the last confirmation, or nil.
	relay atomic.Pointer[string]
}

type ownRequest struct {
	number  uint64
	askedAt time.Time // the last time at which the answer was needed
}

// RequestConfirmation does not block.
func (c *confirmer) RequestConfirmation() (number uint64) {
	number = c.session.RequestConfirmation()
	c.last.Store(&ownRequest{number, time.Now()})
	c.requests.Notify()
	return number
}

// IsConfirmed reports whether the request with number is answered, and otherwise keeps it alive.
func (c *confirmer) IsConfirmed(number uint64) bool {
	if c.session.IsConfirmed(number) {
		return true
	}
	if last := c.last.Load(); last != nil && c.last.CompareAndSwap(last, &ownRequest{last.number, time.Now()}) {
		c.requests.Notify()
	}
	return false
}

// run pursues this node's requests until ctx ends. It calls onRound after each unanswered round, upon which the requester asks again.
func (c *confirmer) run(ctx context.Context, onRound func()) {
	for c.requests.Wait(ctx) {
		for interval := minRoundInterval; ctx.Err() == nil; interval = min(2*interval, gossipInterval) {
			last := c.last.Load()
			if time.Since(last.askedAt) > requestLifetime || c.session.HasLeader() && c.waitForAnswer(ctx, last.number, streamTimeout) {
				break
			}
			// The round starts after this request, so it answers that one too.
			if c.session.IsConfirmed(last.number) || c.runRound(ctx, c.last.Load().number, maxRelayLimit) || c.waitForAnswer(ctx, last.number, addJitter(interval)) {
				break
			}
			if interval == 2*minRoundInterval {
				c.logger.Warn("a switch waits for a confirmation from the tracker group", "voter_addresses", c.session.ListVoterAddresses())
			}
			onRound()
		}
	}
}

// confirm is a trackergroup.ConfirmFunc.
func (c *confirmer) confirm(ctx context.Context, relayLimit uint32) error {
	if relayLimit == 0 && !c.isVoter() && !c.session.HasLeader() {
		return errNoConfirmation
	}
	number := c.session.RequestConfirmation()
	if !c.isVoter() && c.session.HasLeader() && c.waitForAnswer(ctx, number, relayDelay) || c.runRound(ctx, number, min(relayLimit, maxRelayLimit)) {
		return nil
	}
	return errNoConfirmation
}

func (c *confirmer) waitForAnswer(ctx context.Context, number uint64, timeout time.Duration) (isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for changed := c.session.WatchConfirmations(); !c.session.IsConfirmed(number); changed = c.session.WatchConfirmations() {
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// runRound reports whether the request with number, which precedes the call, is answered. With relayLimit 0 it calls no other process.
func (c *confirmer) runRound(ctx context.Context, number uint64, relayLimit uint32) (isAnswered bool) {
	timeout := roundTimeout - time.Duration(maxRelayLimit-relayLimit)*relayDelay
	ctx, cancel := context.WithTimeout(ctx, timeout)
	var calls, voterCalls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	calls.Go(func() {
		c.waitForAnswer(ctx, number, timeout)
		cancel()
	})
	if c.isVoter() {
		voterCalls.Go(func() {
			if c.confirmAsVoter(ctx) == nil {
				c.session.AddConfirmation(number)
			}
		})
	}
	ownAddress := c.peers.getSelf().Address
	for _, address := range c.session.ListVoterAddresses() {
		if relayLimit > 0 && address != ownAddress {
			voterCalls.Go(func() { c.askPeer(ctx, address, number, 0) })
		}
	}
	relayContext, startRelays := context.WithTimeout(ctx, relayDelay)
	defer startRelays()
	var roundCalls sync.WaitGroup
	roundCalls.Go(func() {
		voterCalls.Wait()
		startRelays()
	})
	if <-relayContext.Done(); relayLimit > 0 && ctx.Err() == nil && !c.session.IsConfirmed(number) {
		for _, address := range c.selectRelays(relayLimit) {
			roundCalls.Go(func() {
				if c.askPeer(ctx, address, number, relayLimit-1) {
					c.relay.Store(&address)
				}
			})
		}
	}
	roundCalls.Wait()
	return c.session.IsConfirmed(number)
}

// selectRelays returns the last relay, and random peers inside and outside the rack. Only the first in a sequence
// asks several, an origin and the last peer that has answered gossip, so that a fleet without a majority does not multiply its requests.
func (c *confirmer) selectRelays(relayLimit uint32) (addresses []string) {
	rackPeers, remotePeers := c.peers.listPeers()
	peers := samplePeers(slices.Concat(rackPeers, remotePeers), 1)
	if relayLimit == maxRelayLimit {
		origins := slices.DeleteFunc(slices.Concat(rackPeers, remotePeers), func(peer topology.Member) bool { return !peer.IsOrigin })
		peers = slices.Concat(samplePeers(origins, 1), samplePeers(rackPeers, 2), samplePeers(remotePeers, 1), c.peers.search.listResponders())
	}
	for _, peer := range peers {
		addresses = append(addresses, peer.Address)
	}
	if relay := c.relay.Load(); relay != nil && relayLimit == maxRelayLimit {
		addresses = append(addresses, *relay)
	} else if relay != nil && rand.N(2) == 0 {
		return []string{*relay}
	}
	return record.MergeNames(addresses)
}

// askPeer answers the request with number once the ledger has the confirmed record of the process at address.
func (c *confirmer) askPeer(ctx context.Context, address string, number uint64, relayLimit uint32) (isAnswered bool) {
	confirmed, voterAddresses, err := c.fetchNewest(ctx, address, &consensuspb.NewestRequest{IsConfirmed: true, RelayLimit: relayLimit})
	// A node without a record cannot tell its fleet from another, so it takes the first one only from gossip or a tracker.
	if err != nil || c.ledger.GetNewest() == nil {
		return false
	}
	if _, err := c.ledger.Accept(confirmed.Envelope); err != nil || c.ledger.GetNewest().State.Trackers.ID != confirmed.State.Trackers.ID {
		return false
	}
	c.session.SetVoterAddresses(voterAddresses)
	c.session.AddConfirmation(number)
	return true
}
