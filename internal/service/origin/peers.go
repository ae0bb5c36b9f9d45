package origin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

// peerHolding is a release that peer retains.
type peerHolding struct {
	replica.Holding

	peer topology.Member
}

func (h peerHolding) hasConsent() bool { return h.peer.IsOrigin && h.IsEvictedWithConsent }

func (h peerHolding) hasConsentFor(own *replica.Holding) bool {
	return h.peer.IsOrigin && h.HasConsentFor(own)
}

// canReplace reports whether the peer keeps h as long as this origin would keep own. The activation
// of a release that state has staged may expire both, and another origin keeps its copy until then, unless that needs a lease.
func (h peerHolding) canReplace(own *replica.Holding, state record.State) bool {
	return h.Channel == own.Channel && (h.IsLasting || h.peer.IsOrigin && !h.IsOnlyLeased && !own.IsLasting && state.GetChannel(own.Channel).Staged != nil)
}

// surveyPeers returns the holdings of the other origins, or of the servers, that answer in time.
func (o *Origin) surveyPeers(ctx context.Context, asksOrigins bool) []peerHolding {
	answers, _ := o.surveyPeersWithErrors(ctx, asksOrigins)
	return answers
}

// surveyPeersWithErrors is surveyPeers with an error for each peer that was asked and has not answered.
func (o *Origin) surveyPeersWithErrors(ctx context.Context, asksOrigins bool) (answers []peerHolding, failures []error) {
	var mutex sync.Mutex
	o.config.CallPeers(ctx, asksOrigins, func(ctx context.Context, peer topology.Member) {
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

// listRetainedCopies returns the origin's holdings with manifestDigest, in any channel.
func (o *Origin) listRetainedCopies(manifestDigest manifest.Digest) []replica.Holding {
	return slices.DeleteFunc(o.plan.Load().ListRetained(), func(holding replica.Holding) bool { return holding.ManifestDigest != manifestDigest })
}

// listReplicated implements piecestore.Options.ListReplicated.
func (o *Origin) listReplicated(ctx context.Context) (manifestDigests []manifest.Digest) {
	state, kept := o.config.Ledger.GetLiveState(), map[manifest.Digest][]peerHolding{}
	for _, holding := range o.surveyAllPeers(ctx) {
		if holding.hasConsent() || holding.IsCurrentIn(state) && holding.IsComplete {
			kept[holding.ManifestDigest] = append(kept[holding.ManifestDigest], holding)
		}
	}
	plan := o.plan.Load()
	retained := plan.ListRetained()
	for digest, holdings := range kept {
		isRetained, isReplicated := false, true
		for index := range retained {
			if own := &retained[index]; own.ManifestDigest == digest {
				isRetained, isReplicated = true, isReplicated && slices.ContainsFunc(holdings, func(holding peerHolding) bool {
					return holding.hasConsentFor(own) || holding.canReplace(own, plan.State)
				})
			}
		}
		if !isRetained {
			isReplicated = slices.ContainsFunc(holdings, func(holding peerHolding) bool { return holding.hasConsent() || holding.IsLasting })
		}
		if isReplicated {
			manifestDigests = append(manifestDigests, digest)
		}
	}
	return manifestDigests
}

// confirmReplicated implements piecestore.Options.ConfirmReplicated.
func (o *Origin) confirmReplicated(ctx context.Context, manifestDigest manifest.Digest) (endEviction func()) {
	holdings := slices.DeleteFunc(o.surveyAllPeers(ctx), func(holding peerHolding) bool { return holding.ManifestDigest != manifestDigest })
	retained := slices.DeleteFunc(o.listRetainedCopies(manifestDigest), func(own replica.Holding) bool {
		return slices.ContainsFunc(holdings, func(holding peerHolding) bool { return holding.hasConsentFor(&own) })
	})
	if len(retained) == 0 && slices.ContainsFunc(holdings, peerHolding.hasConsent) {
		return o.beginConsentedEviction(manifestDigest)
	}
	if len(retained) == 0 { // The store's policy retains it as a delta base, or is ahead of the plan.
		return o.confirmPeerCopy(ctx, holdings, func(holding peerHolding) bool { return holding.IsLasting })
	}
	endEviction, _ = replica.ConfirmEachChannel(retained, func(own *replica.Holding) func() {
		return o.confirmPeerCopy(ctx, holdings, func(holding peerHolding) bool { return holding.canReplace(own, o.plan.Load().State) })
	})
	return endEviction
}

// confirmPeerCopy is replica.Set.ConfirmCopy or ConfirmOriginCopy for the first of holdings for which isKept holds.
func (o *Origin) confirmPeerCopy(ctx context.Context, holdings []peerHolding, isKept func(peerHolding) bool) (endEviction func()) {
	var askedAddresses []string
	for _, holding := range holdings {
		if !holding.IsComplete || !isKept(holding) || slices.Contains(askedAddresses, holding.peer.Address) {
			continue
		}
		confirmCopy := o.replicas.ConfirmCopy
		if holding.peer.IsOrigin {
			confirmCopy = o.replicas.ConfirmOriginCopy
		}
		endEviction = confirmCopy(ctx, holding.peer.Address, &holding.Holding, func(latest replica.Holding) bool { return isKept(peerHolding{latest, holding.peer}) })
		if askedAddresses = append(askedAddresses, holding.peer.Address); endEviction != nil || len(askedAddresses) == replica.MaxVerifierCount {
			break
		}
	}
	return endEviction
}
