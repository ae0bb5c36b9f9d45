package origin

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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
	// minDiskFailureDuration is how long the disk must be unusable before the pins end, since no refill can follow them.
	minDiskFailureDuration = 30 * time.Second
	// unpinTimeout limits how long endPins delays a shutdown.
	unpinTimeout = surveyTimeout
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

// forgetDeletions ends the consents and the deletedDigests of the releases that are complete again, or no longer retained.
func (o *Origin) forgetDeletions() {
	for _, digests := range []*sync.Map{&o.consentedDigests, &o.deletedDigests} {
		for key := range digests.Range {
			digest := key.(manifest.Digest)
			isRetained := func(retained replica.Holding) bool { return retained.ManifestDigest == digest }
			if o.isComplete(digest) || !slices.ContainsFunc(o.plan.Load().ListRetained(), isRetained) {
				digests.Delete(digest)
			}
		}
	}
}

// diskFailure has the time since which the disk is unusable, or zero.
type diskFailure struct{ startTime time.Time }

// selectPinnable records the state of the disk at the time now. It returns missingDigests, or nil after minDiskFailureDuration.
func (f *diskFailure) selectPinnable(missingDigests []manifest.Digest, isUnusable bool, now time.Time) []manifest.Digest {
	if f.startTime = cmp.Or(f.startTime, now); !isUnusable {
		f.startTime = time.Time{}
	} else if now.Sub(f.startTime) >= minDiskFailureDuration {
		return nil
	}
	return missingDigests
}

// pinTable has the manifest digests that each server is to keep from an eviction, by address.
type pinTable map[string][]manifest.Digest

// selectPins pins those of missingDigests that only servers have, and whose loss no operator has accepted. A server that
// lacks space loses its pin once another copy was pinned in previous, which precedes holdings. If every holder lacks space, the release is among blockingDigests.
func selectPins(missingDigests []manifest.Digest, holdings []peerHolding, previous pinTable) (pins pinTable, blockingDigests []manifest.Digest) {
	pins = pinTable{}
	for _, digest := range missingDigests {
		holders := slices.DeleteFunc(slices.Clone(holdings), func(holding peerHolding) bool { return holding.ManifestDigest != digest })
		if slices.ContainsFunc(holders, func(holder peerHolding) bool { return holder.hasConsent() || holder.peer.IsOrigin && holder.IsComplete }) {
			continue
		}
		wasPinned := func(holder peerHolding) bool { return slices.Contains(previous[holder.peer.Address], digest) }
		holders = slices.DeleteFunc(holders, func(holder peerHolding) bool { return !holder.IsComplete })
		slices.SortFunc(holders, func(a, b peerHolding) int { return cmp.Compare(a.peer.Name, b.peer.Name) })
		holders = slices.CompactFunc(holders, func(a, b peerHolding) bool { return a.peer.Address == b.peer.Address })
		holders = slices.Concat(slices.DeleteFunc(slices.Clone(holders), func(holder peerHolding) bool { return !wasPinned(holder) }), slices.DeleteFunc(holders, wasPinned))
		var selected, fullHolders []peerHolding
		for _, holder := range holders {
			if holder.NodeLacksSpace && len(fullHolders) < maxPinCount {
				fullHolders = append(fullHolders, holder)
			} else if !holder.NodeLacksSpace && len(selected) < maxPinCount {
				selected = append(selected, holder)
			}
		}
		if len(fullHolders) > 0 && !slices.ContainsFunc(selected, wasPinned) {
			if len(selected) == 0 {
				blockingDigests = append(blockingDigests, digest)
			} else {
				fullHolders = slices.DeleteFunc(fullHolders, func(holder peerHolding) bool { return !wasPinned(holder) })
			}
			selected = append(selected, fullHolders...)
		}
		for _, holder := range selected {
			pins[holder.peer.Address] = append(pins[holder.peer.Address], digest)
		}
	}
	return pins, blockingDigests
}

// pinSurvey has the addresses of the nodes that have listed a release in a survey. It is nil if no release is missing.
type pinSurvey map[string]bool

func newPinSurvey(holdings []peerHolding) pinSurvey {
	survey := pinSurvey{}
	for _, holding := range holdings {
		survey[holding.peer.Address] = true
	}
	return survey
}

// omitsServer reports whether the server at address may have a last copy that selectPins has not seen, and so must keep its pins.
func (s pinSurvey) omitsServer(address string) bool { return s != nil && !s[address] }

// listUnconfirmed returns those of blockingDigests that are still missing, and that a server which s omits has among pins. They keep blocking.
func (s pinSurvey) listUnconfirmed(blockingDigests, missingDigests []manifest.Digest, pins pinTable) (digests []manifest.Digest) {
	for address, pinned := range pins {
		for _, digest := range pinned {
			if s.omitsServer(address) && slices.Contains(blockingDigests, digest) && slices.Contains(missingDigests, digest) && !slices.Contains(digests, digest) {
				digests = append(digests, digest)
			}
		}
	}
	return digests
}

// renewPins replaces previous, which is its last result, with the selectPins for missingDigests. It returns the pins that are in effect.
func (o *Origin) renewPins(ctx context.Context, missingDigests []manifest.Digest, previous pinTable) pinTable {
	var pins pinTable
	var blockingDigests []manifest.Digest
	var survey pinSurvey
	if missingDigests = slices.DeleteFunc(slices.Clone(missingDigests), o.isEvictedWithConsent); len(missingDigests) > 0 {
		holdings := o.surveyAllPeers(ctx)
		pins, blockingDigests = selectPins(missingDigests, holdings, previous)
		survey = newPinSurvey(holdings)
		blockingDigests = append(blockingDigests, survey.listUnconfirmed(*o.blockingDigests.Load(), missingDigests, previous)...)
	}
	if ctx.Err() != nil {
		return previous
	}
	o.blockingDigests.Store(&blockingDigests)
	if len(pins) > 0 && len(previous) == 0 {
		defer o.config.Logger.Info("servers keep rollback releases until their refill", "server_count", len(pins))
	}
	if granted := o.requestPins(ctx, pins, previous, survey); ctx.Err() == nil {
		return granted
	}
	return pins
}

// requestPins replaces every pin of this origin, also one of an earlier process, with pins, except on the servers
// that survey omits. It returns those that are in effect.
func (o *Origin) requestPins(ctx context.Context, pins, previous pinTable, survey pinSurvey) pinTable {
	requesterID := manifest.ComputeDigest([]byte("refill pins of " + o.config.NodeName)).GetContentID()
	var mutex sync.Mutex
	granted := pinTable{}
	for _, isUnpinning := range []bool{false, true} { // The new pins precede the end of the old ones.
		o.callPeers(ctx, false, func(ctx context.Context, server topology.Member) {
			digests := pins[server.Address]
			if _, isUnpinned := o.unpinnedAddresses.Load(server.Address); isUnpinning != (len(digests) == 0) || isUnpinning && isUnpinned {
				return
			}
			o.unpinnedAddresses.Delete(server.Address)
			if survey.omitsServer(server.Address) || replica.RequestPin(ctx, o.config.Dialer, server.Address, requesterID, digests) != nil {
				digests = previous[server.Address] // The next round repeats the request, or the pin lapses.
			} else if isUnpinning {
				o.unpinnedAddresses.Store(server.Address, true)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if len(digests) > 0 {
				granted[server.Address] = digests
			}
		})
	}
	return granted
}

// endPins follows the end of ctx, since a stopped origin cannot move pins. It leaves those of
// blockingDigests, because their servers would evict the last copies before a restart resumes the refill.
func (o *Origin) endPins(ctx context.Context, pins pinTable) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unpinTimeout)
	defer cancel()
	blockingDigests, remaining := *o.blockingDigests.Load(), pinTable{}
	for address, digests := range pins {
		remaining[address] = slices.DeleteFunc(slices.Clone(digests), func(digest manifest.Digest) bool { return !slices.Contains(blockingDigests, digest) })
	}
	o.requestPins(ctx, remaining, nil, nil)
}

// hasNewlyBlockedServer reports whether a server of pins lacks space, and has a pinned release that is not among blockingDigests.
func (o *Origin) hasNewlyBlockedServer(ctx context.Context, pins pinTable) bool {
	if len(pins) == 0 {
		return false
	}
	var isBlocked atomic.Bool
	blockingDigests := *o.blockingDigests.Load()
	o.callPeers(ctx, false, func(ctx context.Context, server topology.Member) {
		if !slices.ContainsFunc(pins[server.Address], func(digest manifest.Digest) bool { return !slices.Contains(blockingDigests, digest) }) {
			return
		}
		if holdings, _ := replica.FetchHoldings(ctx, o.config.Dialer, server.Address, ""); len(holdings) > 0 && holdings[0].NodeLacksSpace { // The next round repeats it.
			isBlocked.Store(true)
		}
	})
	return isBlocked.Load()
}

// runLeases asks the servers to keep the rollback releases that the origin has yet to refill, until ctx ends.
func (o *Origin) runLeases(ctx context.Context) {
	var leasedDigests []manifest.Digest
	var pins pinTable
	var requestTime time.Time
	var delay time.Duration
	var failure diskFailure
	for ctx.Err() == nil {
		o.shortages.forgetShortages(o.isComplete)
		o.forgetDeletions()
		var missingDigests []manifest.Digest
		for _, missing := range o.listMissingReleases() {
			if !o.shortages.isLasting(missing.ManifestDigest) {
				missingDigests = append(missingDigests, missing.ManifestDigest)
			}
		}
		pinnableDigests := failure.selectPinnable(missingDigests, o.config.HasUnusableDisk(), time.Now())
		// The delay starts short, since servers may start after the origin.
		if hasChanged := !slices.Equal(missingDigests, leasedDigests); hasChanged || len(leasedDigests) > 0 && time.Since(requestTime) >= delay {
			if delay = min(2*delay, leaseRenewalInterval); hasChanged {
				delay = minSurveyDelay
			}
			leasedDigests, requestTime = missingDigests, time.Now()
			o.callPeers(ctx, false, func(ctx context.Context, server topology.Member) {
				_ = replica.RequestLease(ctx, o.config.Dialer, server.Address, o.requesterID, leasedDigests) // The next round repeats it.
			})
			pins = o.renewPins(ctx, pinnableDigests, pins)
		} else if o.hasNewlyBlockedServer(ctx, pins) {
			pins = o.renewPins(ctx, pinnableDigests, pins)
		}
		waitCtx, cancel := context.WithTimeout(ctx, minSurveyDelay)
		o.deletions.Wait(waitCtx)
		cancel()
	}
	if len(pins) > 0 {
		o.endPins(ctx, pins)
	}
}
