package scheduler

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
)

// A waitingOffer is an offer of another site that no rack has had room for yet.
type waitingOffer struct {
	piece      uint
	sourceName string
	receivedAt time.Time

	hasCloserHolder bool
}

// makeOffer offers one piece to a remote site. It uses a rack with unreplicated pieces only if canUseSeed is set.
func (p *pass) makeOffer(state *groupContent, canUseSeed bool) bool {
	if state.waitingCount >= min(state.OfferLimit, MaxWindow) {
		return false
	}
	t := p.chooseSource(&state.receiver, func(source *rackContent) bool {
		return (canUseSeed || !source.hasUnreplicatedPieces) && !p.isReservedSeed(source, state)
	})
	if t == nil {
		return false
	}
	t.site = state.site
	sendOffer := func(t *transfer) {
		p.startTransfer(t)
		state.waitingCount++
		update := state.site.getUpdate()
		update.Offers = append(update.Offers, &swarmpb.Offer{Lease: t.encodeLease(), HasCloserHolder: t.hasCloserHolder})
	}
	if sendOffer(t); state.waitingCount+computeBatchSize(MaxWindow) <= min(state.OfferLimit, MaxWindow) {
		p.extendBatch(t, sendOffer)
	}
	return true
}

// queueOffer keeps an offer of site until a rack has room.
func (s *Scheduler) queueOffer(site *remoteGroup, offer *swarmpb.Offer) {
	lease := offer.GetLease()
	if c := s.contentsByID[lease.GetContent()]; c != nil && uint(lease.GetPiece()) < c.pieceCount {
		if state := c.findGroup(site); state != nil && len(state.offers) < MaxWindow && s.findRemoteGroup(lease.GetSource()) == site {
			state.offers = append(state.offers, waitingOffer{
				piece: uint(lease.GetPiece()), sourceName: lease.GetSource(), receivedAt: s.now, hasCloserHolder: offer.GetHasCloserHolder(),
			})
			c.isChanged = true
			return
		}
	}
	site.addResult(&swarmpb.Result{Lease: lease, Status: swarmpb.Status_STATUS_DECLINED})
}

// acceptOffer leases to a rack the best offer that it needs.
func (p *pass) acceptOffer(state *rackContent) bool {
	// A rack with unreplicated pieces is not the site's copy, so another rack would import the same piece.
	hasBetterImporter := state.hasUnreplicatedPieces && !p.isStalled && slices.ContainsFunc(p.content.racks, func(other *rackContent) bool {
		return other.IsDownloading && !other.hasUnreplicatedPieces && p.canRelay(other)
	})
	if hasBetterImporter {
		return false
	}
	best, bestIndex := p.chooseOffer(state, func(remote *groupContent) bool { return p.canTryIdleSite(state, remote) })
	if best == nil && p.hasIngressRoom(state) {
		acceptsDistant := p.isStalled || (p.bypass.isActive && p.countDistantImports() < max(int(p.Tuning.InitialWindow), p.bypass.usedCount))
		best, bestIndex = p.chooseOffer(state, func(remote *groupContent) bool { return remote.isNearest || acceptsDistant })
	}
	if best == nil {
		return false
	}
	offer := best.offers[bestIndex]
	first := &transfer{
		content: p.content, receiver: &state.receiver, piece: offer.piece, sourceName: offer.sourceName, site: best.site, hasCloserHolder: offer.hasCloserHolder,
	}
	if !p.leasePiece(state, first) {
		return false
	}
	endIndex := bestIndex + 1
	for _, next := range best.offers[endIndex:min(bestIndex+computeBatchSize(state.rack.ingress.computeSize()), len(best.offers))] {
		if next.sourceName != offer.sourceName || !p.needsPiece(state, next.piece) || !p.canExtendBatch(first, next.piece) {
			break
		}
		p.issueLease(state, first.copyForPiece(next.piece))
		endIndex++
	}
	best.offers = slices.Delete(best.offers, bestIndex, endIndex)
	return true
}

// chooseOffer returns the site and the index of the best offer for state's rack, or nil.
func (p *pass) chooseOffer(state *rackContent, isEligible func(*groupContent) bool) (best *groupContent, bestIndex int) {
	// A bypass needs one distant import, since those from a slow nearest site could fill the window.
	prefersNearest := !p.bypass.isActive || p.countDistantImports() > 0
	for _, remote := range p.sites {
		if len(remote.offers) == 0 || remote.site.countFreeSlots(p.now) == 0 || !isEligible(remote) || !p.hasPathRoom(state, supplier{site: remote.site}) {
			continue
		}
		for index, offer := range remote.offers {
			isNeeded := p.needsPiece(state, offer.piece) && !p.hasHealthierSite(state, remote, offer.piece)
			if isNeeded && (best == nil || cmp.Or(
				compareTrueFirst(remote.isNearest == prefersNearest, best.isNearest == prefersNearest),
				compareTrueFirst(!remote.relayMonitor.isBypassed, !best.relayMonitor.isBypassed),
				p.compareBypassingSites(remote.site, best.site),
				p.compareStripes(remote, offer.piece, best, best.offers[bestIndex].piece),
				compareTrueFirst(state.sourceCounts[offer.sourceName] > 0, state.sourceCounts[best.offers[bestIndex].sourceName] > 0),
				cmp.Compare(remote.site.link.estimateWait(state.expectedSize), best.site.link.estimateWait(state.expectedSize)),
			) < 0) {
				best, bestIndex = remote, index
			}
		}
	}
	return best, bestIndex
}

// needsPiece reports whether state's rack needs piece from another site.
func (c *content) needsPiece(state *rackContent, piece uint) bool {
	return piece < state.KnownCount && !c.advertised.Pieces.Test(piece) && state.NeedsPiece(piece) && !state.pending.Test(piece)
}

// countDistantImports returns the running imports from sites that are not nearest.
func (c *content) countDistantImports() (transferCount int) {
	for _, remote := range c.sites {
		if !remote.isNearest && remote.site.link.transferCount > 0 {
			for _, state := range c.racks {
				transferCount += state.getPath(supplier{site: remote.site}).transferCount
			}
		}
	}
	return transferCount
}

// declineOffers returns the offers that the site no longer needs, or has had no room for.
func (s *Scheduler) declineOffers(c *content) {
	for _, state := range c.sites {
		state.declineOffers(c, func(offer waitingOffer) bool {
			isNeeded := c.advertised.IsDownloading && !c.advertised.Pieces.Test(offer.piece) && c.isSourceSite(state)
			return !isNeeded || s.now.Sub(offer.receivedAt) > 2*s.computeLeadTime(state.site)
		})
	}
}

func (state *groupContent) declineOffers(c *content, shouldDecline func(waitingOffer) bool) {
	state.offers = slices.DeleteFunc(state.offers, func(offer waitingOffer) bool {
		isDeclined := shouldDecline(offer)
		if isDeclined {
			lease := &swarmpb.Lease{Content: c.id, Piece: uint32(offer.piece), Source: offer.sourceName}
			state.site.addResult(&swarmpb.Result{Lease: lease, Status: swarmpb.Status_STATUS_DECLINED})
		}
		return isDeclined
	})
}

// requestOffers sets how many offers each site may keep waiting here: what this
// site will accept from it within the lead time, and what it has room for now.
func (s *Scheduler) requestOffers(c *content) {
	freeCount := 0
	for _, state := range c.racks {
		if state.IsDownloading && state.coveredCount < state.KnownCount {
			freeCount += state.rack.ingress.countFreeSlots(s.now)
		}
	}
	s.chooseSourceGroups(c)
	for _, state := range c.sites {
		site := state.site
		state.requestedCount = 0
		if c.advertised.IsDownloading && c.isSourceSite(state) {
			leadBytes := site.link.getRate(s.now) * s.computeLeadTime(site).Seconds()
			state.requestedCount = min(int(math.Round(leadBytes/max(site.link.lastBytes, 1)))+min(freeCount, site.countFreeSlots(s.now)), MaxWindow)
			if !s.isSibling(site) { // its groups share the link
				state.requestedCount = (state.requestedCount*bits.OnesCount8(^c.getDeferredStripes(state)) + stripeCount - 1) / stripeCount
			}
			if slices.Contains(site.bypassedContents, c.id) { // compareBypassingSites needs offers of each
				state.requestedCount = max(state.requestedCount, int(s.Tuning.InitialWindow))
			}
			if state.requestedCount == 0 && slices.ContainsFunc(c.racks, func(r *rackContent) bool { return s.canTryIdleSite(r, state) }) {
				state.requestedCount = 1
			}
		}
		if state.requestedCount > 0 || state.OfferLimit > 0 {
			state.offersRequestedAt = s.now
		}
		state.hasRequestedOffers = s.now.Sub(state.offersRequestedAt) < s.Tuning.SessionTimeout
	}
}

func (s *Scheduler) computeLeadTime(site *remoteGroup) time.Duration {
	return s.Tuning.OfferLeadTime + site.baseLatency + 2*(s.computeBatchInterval()-s.Tuning.BatchInterval)
}
