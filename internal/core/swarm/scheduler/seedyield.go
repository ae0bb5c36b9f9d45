package scheduler

import "slices"

// A rack needs the seed for itself if it fills under starvedWindowShare of its ingress window, or imports over seedRateShare of the seed's rate.
const starvedWindowShare, seedRateShare = 0.5, 0.8

// updateSeedYield decides whether another site yields the seed. A site behind a slower link is always furthest behind, so it would get
// second copies from the seed while the racks wait for first ones. It yields once a rack needs the seed, and until it has nearly all that the racks have.
func (p *pass) updateSeedYield(remote *groupContent) {
	remote.yieldsSeed = p.advertised.HasSeed && !remote.isSibling && (remote.yieldsSeed || slices.ContainsFunc(p.content.racks, p.needsWholeSeed)) &&
		p.covered.DifferenceCardinality(remote.Pieces) > max(2*uint(len(remote.transfers)+remote.OfferLimit), minLeadPieceCount)
}

func (c *content) needsWholeSeed(state *rackContent) bool {
	ingress := &state.rack.ingress
	matchesSeedRate := slices.ContainsFunc(c.racks, func(seed *rackContent) bool {
		return seed.hasUnreplicatedPieces && ingress.peakRate > seedRateShare*seed.rack.egress.peakRate
	})
	return state.IsDownloading && !state.isLate && (matchesSeedRate || !ingress.exceedsShare(starvedWindowShare)) && c.covered.Count() < state.KnownCount
}

func (p *pass) listYieldingSites() (destinations []destination) {
	for _, state := range p.sites {
		if state.yieldsSeed && state.waitingCount < state.OfferLimit {
			destinations = append(destinations, destination{&state.receiver, func() bool { return p.makeOffer(state, true) }})
		}
	}
	return destinations
}

// isLimitedByOfferCount reports whether the offer t is to a yielding site, from a rack with spare rate but little room for transfers.
// The rack's offers then wait for the links to other sites, so its windows must allow for the latency that those have.
func (s *Scheduler) isLimitedByOfferCount(t *transfer) bool {
	const minLoad, maxRateShare = 0.75, 0.85
	if !t.receiver.yieldsSeed {
		return false
	}
	r, state := t.source.rack, t.content.findRack(t.source.rack)
	return state != nil && !state.isLate &&
		(r.egress.exceedsShare(minLoad) || r.computeExportLoad() > minLoad) && r.egress.getRate(s.now) < maxRateShare*r.ingress.peakRate
}
