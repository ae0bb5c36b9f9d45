package scheduler

import (
	"cmp"
	"math"
	"slices"
)

const (
	// blockedRateShare is the share of a waiting rack's rate below which its suppliers count as blocked.
	blockedRateShare = 0.1
	// maxProbeShare bounds the pieces that a site imports again only to learn that rate.
	maxProbeShare = 0.02
)

// checkBlockedRacks samples what the racks hold, and decides which of them are blocked.
func (s *Scheduler) checkBlockedRacks(c *content) {
	isSampleDue := s.now.Sub(c.sampledAt) >= max(s.Tuning.OverdueTime, 2*s.timeout)
	if isSampleDue {
		slices.Reverse(c.samples[:])
		c.sampledAt = s.now
		c.samples[1].ClearAll()
	}
	hasOtherCopy := slices.ContainsFunc(c.sites, func(remote *groupContent) bool { return remote.HasSeed || remote.Pieces.IsSuperSet(c.samples[0]) })
	for _, state := range c.racks {
		if isSampleDue && !state.hasUnreplicatedPieces && c.advertised.IsDownloading {
			c.samples[1].InPlaceUnion(state.Pieces)
		}
		wasBlocked := state.isBlocked
		state.isBlocked = (wasBlocked || isSampleDue || !state.IsDownloading) && hasOtherCopy && !state.hasUnreplicatedPieces &&
			slices.ContainsFunc(c.racks, func(waiter *rackContent) bool {
				return (wasBlocked || s.isLateSource(state, waiter)) && s.blocksRack(c, state, waiter)
			})
		if state.isBlocked && !wasBlocked { // its transfers fill the windows of the waiters
			s.cancelLeasesFrom(c, state.rack)
		}
	}
}

// isLateSource reports whether the transfers from source to waiter are slow, or its members are unreliable.
func (s *Scheduler) isLateSource(source, waiter *rackContent) bool {
	return waiter.getPath(supplier{rack: source.rack}).isSlowerThan(s.now, s.Tuning.OverdueTime) || len(source.sources) == 0 ||
		slices.ContainsFunc(source.sources, func(h holder) bool { return !h.isReliableSource() })
}

// blocksRack reports whether waiter has long lacked pieces of supplier, and their holders send next to
// nothing. A waiter that never had a fast source is assumed to be as fast as supplier was, until a probe has shown otherwise.
func (s *Scheduler) blocksRack(c *content, supplier, waiter *rackContent) bool {
	expectedRate := waiter.rack.ingress.peakRate
	if float64(c.probePieceCount) < maxProbeShare*float64(c.pieceCount) {
		expectedRate = max(expectedRate, cmp.Or(supplier.rack.ingress.capacity, math.Inf(1)))
	}
	// The waiter will import in place of supplier, which needs the best base, and gains nothing if its own ingress is the limit.
	if !waiter.IsDownloading || (waiter.isLate && supplier.IsDownloading) || !c.hasBestBase(&waiter.receiver) || supplier.rack.egress.getRate(s.now) > blockedRateShare*expectedRate {
		return false
	}
	overdue := c.scratch
	if supplier.Pieces.Copy(overdue); supplier.IsDownloading {
		overdue.InPlaceIntersection(c.samples[0])
	}
	if overdue.InPlaceDifference(waiter.GetUnneeded()); overdue.None() {
		return false
	}
	supplyRate := 0.0
	for _, state := range c.racks {
		if state.Pieces.IsSuperSet(overdue) {
			supplyRate += state.rack.egress.getRate(s.now)
		}
	}
	return supplyRate <= blockedRateShare*expectedRate
}

// canImport reports whether state's rack may import pieces that are new to the site. A rack also counts as
// blocked if its waiter is the slow one, so it stops importing only while the relaying racks supply it.
func (s *Scheduler) canImport(c *content, state *rackContent) bool {
	if c.canRelay(state) || c.isStalled {
		return true
	}
	supplyRate := 0.0
	for _, other := range c.racks {
		if c.canRelay(other) && !other.hasUnreplicatedPieces {
			supplyRate += other.rack.egress.getRate(s.now)
		}
	}
	return c.hasBestBase(&state.receiver) && supplyRate <= blockedRateShare*state.rack.ingress.peakRate
}

// canUseBlockedRack reports whether state's rack may import from blocked, which could otherwise never show a rate again.
// The transfer must leave room for other sources, and end before theirs.
func (p *pass) canUseBlockedRack(state, blocked *rackContent) bool {
	used, egress, remainingTime := state.getPath(supplier{rack: blocked.rack}), &blocked.rack.egress, state.estimateRemainingTime()
	// Retries would keep the last pieces from being requested elsewhere. Blocking a rack cancels its transfers, which counts as one failure.
	if used.failureCount > 1 && p.now.Sub(used.failedAt) < pathEvidenceLifetime && remainingTime < p.Tuning.MaxQueueTime {
		return false
	}
	canWait := p.Tuning.LateFactor*float64(egress.transferCount) < state.rack.ingress.computeSize() && remainingTime > 2*egress.latency
	return canWait || (state.isIdle && (p.isStalled || !used.isSlowerThan(p.now, p.Tuning.MaxQueueTime)))
}
