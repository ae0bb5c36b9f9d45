package origin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

// minShortageDuration is how long a refill must fail to fit before its lease ends. The
// origin keeps the space of a silent publisher's upload for half as long.
const minShortageDuration = time.Minute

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

// forgetDeletions ends the consents and the deletedDigests of the releases that are complete again, or no longer retained.
func (o *Origin) forgetDeletions() {
	if !o.plan.Load().IsCaughtUp {
		return // An earlier plan may omit a retained release.
	}
	if !o.consentFile.mutex.TryLock() {
		return // A slow disk must not delay the leases. The next round repeats the call.
	}
	defer o.consentFile.mutex.Unlock()
	retained := o.plan.Load().ListRetained()
	forgetKeys := func(keys *sync.Map, computeKey func(replica.Holding) manifest.Digest) {
		for key := range keys.Range {
			if !slices.ContainsFunc(retained, func(holding replica.Holding) bool {
				return key == computeKey(holding) && !o.isComplete(holding.ManifestDigest)
			}) {
				keys.Delete(key)
			}
		}
	}
	forgetKeys(&o.consentKeys, computeConsentKey)
	forgetKeys(&o.deletedDigests, func(holding replica.Holding) manifest.Digest { return holding.ManifestDigest })
}

// expectsRefill implements replica.Config.ExpectsRefill. It also selects the leased releases, since servers rely only on leased copies of those.
func (o *Origin) expectsRefill(manifestDigest manifest.Digest) bool {
	return !o.isComplete(manifestDigest) && (o.config.HasUnusableDisk() || !o.shortages.isLasting(manifestDigest))
}

// runLeases asks the servers to keep the rollback releases that the origin has yet to refill, until ctx ends.
func (o *Origin) runLeases(ctx context.Context) {
	var leasedDigests []manifest.Digest
	var requestTime time.Time
	var delay time.Duration
	for ctx.Err() == nil {
		o.shortages.forgetShortages(o.isComplete)
		o.forgetDeletions()
		var missingDigests []manifest.Digest
		for _, missing := range o.listMissingReleases() {
			if o.expectsRefill(missing.ManifestDigest) {
				missingDigests = append(missingDigests, missing.ManifestDigest)
			}
		}
		// The delay starts short, since servers may start after the origin.
		if hasChanged := !slices.Equal(missingDigests, leasedDigests); hasChanged || len(leasedDigests) > 0 && time.Since(requestTime) >= delay {
			if delay = min(2*delay, replica.LeaseRenewalInterval); hasChanged {
				delay = minSurveyDelay
			}
			isFirst := len(leasedDigests) == 0
			leasedDigests, requestTime = missingDigests, time.Now()
			o.config.CallPeers(ctx, false, func(ctx context.Context, server topology.Member) {
				_ = replica.RequestLease(ctx, o.config.Dialer, server.Address, o.requesterID, leasedDigests) // The next round repeats it.
			})
			if isFirst && len(leasedDigests) > 0 {
				o.config.Logger.Info("servers keep rollback releases until their refill", "release_count", len(leasedDigests))
			}
		}
		waitCtx, cancel := context.WithTimeout(ctx, minSurveyDelay)
		o.deletions.Wait(waitCtx)
		cancel()
	}
}
