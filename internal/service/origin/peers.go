package origin

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/support/parallel"
)

const (
	// holdingsTimeout bounds one request to a peer, and surveyTimeout those to all peers.
	holdingsTimeout   = 3 * time.Second
	surveyTimeout     = 2 * holdingsTimeout
	surveyWorkerCount = 64
	// Up to maxVerifierCount nodes are asked in turn to reread a release, each at minVerifiedBytesPerSecond or faster.
	maxVerifierCount          = 3
	minVerifiedBytesPerSecond = 100e6
)

// peerHolding is a release that peer retains.
type peerHolding struct {
	replica.Holding

	peer topology.Member
}

func (h peerHolding) hasConsent() bool { return h.peer.IsOrigin && h.IsEvictedWithConsent }

// callPeers runs call concurrently for the other origins, or for the servers, as far as surveyTimeout allows.
func (o *Origin) callPeers(ctx context.Context, asksOrigins bool, call func(context.Context, topology.Member)) {
	peers := slices.DeleteFunc(o.config.ListPeers(), func(peer topology.Member) bool { return peer.IsOrigin != asksOrigins })
	// Otherwise one unreachable site would take every worker.
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_ = parallel.RunJobs(ctx, surveyWorkerCount, len(peers), func(_, index int) error { // It fails only at the timeout.
		ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
		defer cancel()
		call(ctx, peers[index])
		return nil
	})
}

// surveyPeers returns the holdings of the other origins, or of the servers, that answer in time.
func (o *Origin) surveyPeers(ctx context.Context, asksOrigins bool) []peerHolding {
	answers, _ := o.surveyPeersWithErrors(ctx, asksOrigins)
	return answers
}

// surveyPeersWithErrors is surveyPeers with an error for each peer that was asked and has not answered.
func (o *Origin) surveyPeersWithErrors(ctx context.Context, asksOrigins bool) (answers []peerHolding, failures []error) {
	var mutex sync.Mutex
	o.callPeers(ctx, asksOrigins, func(ctx context.Context, peer topology.Member) {
		holdings, err := replica.FetchHoldings(ctx, o.config.Dialer, peer.Address, "")
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures = append(failures, fmt.Errorf("node %q does not answer: %w", peer.Name, err))
		}
		for _, holding := range holdings {
			answers = append(answers, peerHolding{holding, peer})
		}
	})
	return answers, failures
}

// surveyAllPeers returns the holdings of the other origins, and then those of the servers.
func (o *Origin) surveyAllPeers(ctx context.Context) []peerHolding {
	return append(o.surveyPeers(ctx, true), o.surveyPeers(ctx, false)...)
}

// listReplicated implements piecestore.Options.ListReplicated.
func (o *Origin) listReplicated(ctx context.Context) (manifestDigests []manifest.Digest) {
	holdings, state := o.surveyAllPeers(ctx), o.config.Ledger.GetLiveState()
	for _, holding := range holdings {
		channel := state.GetChannel(holding.Channel)
		newest := cmp.Or(channel.Staged, channel.Active)
		isCurrent := newest != nil && holding.RecordPosition.Compare(newest.Position) >= 0
		if (holding.hasConsent() || isCurrent && holding.IsComplete && holding.IsLasting) && !slices.Contains(manifestDigests, holding.ManifestDigest) {
			manifestDigests = append(manifestDigests, holding.ManifestDigest)
		}
	}
	return manifestDigests
}

// confirmReplicated implements piecestore.Options.ConfirmReplicated. The lease pins the other copy,
// so two origins that ask each other do not both evict the release.
func (o *Origin) confirmReplicated(ctx context.Context, manifestDigest manifest.Digest) bool {
	holdings := slices.DeleteFunc(o.surveyAllPeers(ctx), func(holding peerHolding) bool { return holding.ManifestDigest != manifestDigest })
	if slices.ContainsFunc(holdings, peerHolding.hasConsent) {
		o.consentedDigests.Store(manifestDigest, true)
		return true
	}
	var askedAddresses []string
	for _, holding := range holdings {
		if !holding.IsComplete || !holding.IsLasting || slices.Contains(askedAddresses, holding.peer.Address) {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, surveyTimeout+time.Duration(holding.SizeBytes/minVerifiedBytesPerSecond)*time.Second)
		isGranted, _ := replica.RequestVerifiedLease(callCtx, o.config.Dialer, holding.peer.Address, o.getVerifiedLeaseID(manifestDigest), manifestDigest) // Another node may answer.
		cancel()
		if isGranted && holding.peer.IsOrigin {
			o.pinnedOriginAddresses.Store(manifestDigest, holding.peer.Address)
		}
		if askedAddresses = append(askedAddresses, holding.peer.Address); isGranted || len(askedAddresses) == maxVerifierCount {
			return isGranted
		}
	}
	return false
}

func (o *Origin) getVerifiedLeaseID(manifestDigest manifest.Digest) uint64 {
	return o.requesterID ^ manifestDigest.GetContentID()
}

// endOriginPin follows the deletion of a release, and turns the pin of confirmReplicated on another origin into a plain lease.
// That origin now finds no other copy here, so it evicts its own only with an operator's consent, which the pin would override.
func (o *Origin) endOriginPin(ctx context.Context, manifestDigest manifest.Digest) {
	if address, isPinned := o.pinnedOriginAddresses.LoadAndDelete(manifestDigest); isPinned {
		ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
		defer cancel()
		_ = replica.RequestLease(ctx, o.config.Dialer, address.(string), o.getVerifiedLeaseID(manifestDigest), []manifest.Digest{manifestDigest}) // Otherwise the pin lapses.
	}
}
