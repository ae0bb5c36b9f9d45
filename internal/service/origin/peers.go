package origin

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

// peerHolding is a release that peer retains.
type peerHolding struct {
	replica.Holding

	peer topology.Member
}

func (h peerHolding) hasConsent() bool { return h.peer.IsOrigin && h.IsEvictedWithConsent }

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

// listReplicated implements piecestore.Options.ListReplicated.
func (o *Origin) listReplicated(ctx context.Context) (manifestDigests []manifest.Digest) {
	holdings, state := o.surveyAllPeers(ctx), o.config.Ledger.GetLiveState()
	for _, holding := range holdings {
		if (holding.hasConsent() || holding.IsCurrentIn(state) && holding.IsComplete && holding.IsLasting) && !slices.Contains(manifestDigests, holding.ManifestDigest) {
			manifestDigests = append(manifestDigests, holding.ManifestDigest)
		}
	}
	return manifestDigests
}

// confirmReplicated implements piecestore.Options.ConfirmReplicated.
func (o *Origin) confirmReplicated(ctx context.Context, manifestDigest manifest.Digest) (endEviction func()) {
	holdings := slices.DeleteFunc(o.surveyAllPeers(ctx), func(holding peerHolding) bool { return holding.ManifestDigest != manifestDigest })
	if slices.ContainsFunc(holdings, peerHolding.hasConsent) {
		return o.beginConsentedEviction(manifestDigest)
	}
	var askedAddresses []string
	for _, holding := range holdings {
		if !holding.IsComplete || !holding.IsLasting || slices.Contains(askedAddresses, holding.peer.Address) {
			continue
		}
		endEviction = o.replicas.ConfirmCopy(ctx, holding.peer.Address, &holding.Holding, func(current replica.Holding) bool { return current.IsLasting })
		if askedAddresses = append(askedAddresses, holding.peer.Address); endEviction != nil || len(askedAddresses) == replica.MaxVerifierCount {
			break
		}
	}
	return endEviction
}
