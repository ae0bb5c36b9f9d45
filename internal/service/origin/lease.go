package origin

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

const (
	leaseRenewalInterval = replica.LeaseDuration / 6
	// minShortageDuration is how long a refill must fail to fit before its lease ends. The
	// origin keeps the space of a silent publisher's upload for half as long.
	minShortageDuration = time.Minute
	// maxPinCount servers keep a release that no origin has, even if another needs its space.
	maxPinCount = 2
)

// shortageTable remembers the refills that did not fit. It is safe for concurrent use, and the zero value is empty.
type shortageTable struct {
	mutex     sync.Mutex
	shortages map[manifest.Digest]shortage
}

type shortage struct{ firstTime, lastTime time.Time }

func (t *shortageTable) recordShortage(manifestDigest manifest.Digest, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shortages == nil {
		t.shortages = map[manifest.Digest]shortage{}
	}
	t.shortages[manifestDigest] = shortage{cmp.Or(t.shortages[manifestDigest].firstTime, now), now}
}

func (t *shortageTable) forgetShortages(isResolved func(manifest.Digest) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.shortages, func(digest manifest.Digest, _ shortage) bool { return isResolved(digest) })
}

func (t *shortageTable) isLasting(manifestDigest manifest.Digest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	recorded := t.shortages[manifestDigest]
	return recorded.lastTime.Sub(recorded.firstTime) >= minShortageDuration
}

func (o *Origin) isEvictedWithConsent(manifestDigest manifest.Digest) bool {
	_, isPresent := o.consentedDigests.Load(manifestDigest)
	return isPresent
}

// forgetConsents ends the consents for the releases that are complete again, or no longer retained.
func (o *Origin) forgetConsents() {
	for key := range o.consentedDigests.Range {
		digest := key.(manifest.Digest)
		isRetained := func(retained replica.Holding) bool { return retained.ManifestDigest == digest }
		if o.isComplete(digest) || !slices.ContainsFunc(o.plan.Load().ListRetained(), isRetained) {
			o.consentedDigests.Delete(digest)
		}
	}
}

// selectPins returns, by address, which of missingDigests a server is to keep from an eviction. Those are the releases
// that only servers have, and whose loss no operator has accepted. All other servers remain free to make space.
func selectPins(missingDigests []manifest.Digest, holdings []peerHolding) map[string][]manifest.Digest {
	pins, pinCounts := map[string][]manifest.Digest{}, map[manifest.Digest]int{}
	for _, digest := range missingDigests {
		pinCounts[digest] = maxPinCount
	}
	for _, holding := range holdings {
		if holding.hasConsent() || holding.peer.IsOrigin && holding.IsComplete {
			delete(pinCounts, holding.ManifestDigest)
		}
	}
	slices.SortFunc(holdings, func(a, b peerHolding) int { return cmp.Compare(a.peer.Name, b.peer.Name) })
	for _, holding := range holdings {
		if digest, address := holding.ManifestDigest, holding.peer.Address; holding.IsComplete && pinCounts[digest] > 0 && !slices.Contains(pins[address], digest) {
			pins[address], pinCounts[digest] = append(pins[address], digest), pinCounts[digest]-1
		}
	}
	return pins
}

// renewPins replaces previous, which is its last result, with the selectPins for missingDigests.
func (o *Origin) renewPins(ctx context.Context, requesterID uint64, missingDigests []manifest.Digest, previous map[string][]manifest.Digest) (pins map[string][]manifest.Digest) {
	if missingDigests = slices.DeleteFunc(slices.Clone(missingDigests), o.isEvictedWithConsent); len(missingDigests) > 0 {
		pins = selectPins(missingDigests, o.surveyAllPeers(ctx))
	}
	if len(pins) > 0 && len(previous) == 0 {
		defer o.config.Logger.Info("servers keep rollback releases until their refill", "server_count", len(pins))
	}
	o.callPeers(ctx, false, func(ctx context.Context, server topology.Member) {
		if pins[server.Address] != nil || previous[server.Address] != nil {
			_ = replica.RequestPin(ctx, o.config.Dialer, server.Address, requesterID, pins[server.Address]) // The next round repeats it, or it lapses.
		}
	})
	return pins
}

// runLeases asks the servers to keep the rollback releases that the origin has yet to refill, until ctx ends.
func (o *Origin) runLeases(ctx context.Context) {
	var leasedDigests []manifest.Digest
	var pins map[string][]manifest.Digest
	var requestTime time.Time
	var delay time.Duration
	for requesterID := rand.Uint64(); ctx.Err() == nil; {
		o.shortages.forgetShortages(o.isComplete)
		o.forgetConsents()
		var missingDigests []manifest.Digest
		for _, missing := range o.listMissingReleases() {
			if !o.shortages.isLasting(missing.ManifestDigest) {
				missingDigests = append(missingDigests, missing.ManifestDigest)
			}
		}
		// The delay starts short, since servers may start after the origin.
		if hasChanged := !slices.Equal(missingDigests, leasedDigests); hasChanged || len(leasedDigests) > 0 && time.Since(requestTime) >= delay {
			if delay = min(2*delay, leaseRenewalInterval); hasChanged {
				delay = minSurveyDelay
			}
			leasedDigests, requestTime = missingDigests, time.Now()
			o.callPeers(ctx, false, func(ctx context.Context, server topology.Member) {
				_ = replica.RequestLease(ctx, o.config.Dialer, server.Address, requesterID, leasedDigests) // The next round repeats it.
			})
			pins = o.renewPins(ctx, requesterID+1, leasedDigests, pins)
		}
		waitCtx, cancel := context.WithTimeout(ctx, minSurveyDelay)
		o.deletions.Wait(waitCtx)
		cancel()
	}
}
