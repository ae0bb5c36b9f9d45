package scheduler

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/topology"
)

// A pass assigns the transfers of one content.
type pass struct {
	*Scheduler
	*content

	isUrgent        bool // a far larger content is active too
	mustYield       bool // a far smaller one has at least the bytes of one piece in flight
	meanExportCount float64
	// piecesAboveRank caches getPiecesAboveRank.
	piecesAboveRank map[rankQuery]*bitset.BitSet
}

// newPass prepares the pass of c, one of the active contents.
func (s *Scheduler) newPass(c *content, active []*content) *pass {
	urgentBytes := 0.0
	if len(active) > 1 {
		urgentBytes = s.sumTransferBytes(func(t *transfer) bool { return t.lateAt.IsZero() && s.isFarMoreUrgent(t.content, c) })
	}
	return &pass{
		Scheduler: s, content: c, piecesAboveRank: map[rankQuery]*bitset.BitSet{},
		isUrgent: s.isFarMoreUrgent(c, active[len(active)-1]), mustYield: urgentBytes >= c.pieceBytes, meanExportCount: c.computeMeanExportCount(),
	}
}

// assignTransfers fills the windows of the racks and the offer limits of the remote sites, in this order:
//
//  1. Each rack imports its share of the pieces that are new to the site, since it must pass each of them on.
//  2. Racks and remote sites get what the racks have, in the order of compareNeeds.
//  3. Racks that still have room import further new pieces.
//  4. Sites that yield a seed to its racks get what those have left of its quota.
//  5. A rack whose window a slow path has filled tries another rack or site.
func (p *pass) assignTransfers() {
	racks := p.listRacksWithRoom()
	destinations := p.listDestinations(racks)
	serveByPriority(racks, p.compareBacklogs, func(state *rackContent) bool { return p.isBelowImportShare(state) && p.leaseNewPiece(state) })
	serveByPriority(destinations, compareNeeds, func(d destination) bool { return d.startTransfer() })
	serveByPriority(racks, p.compareBacklogs, p.leaseNewPiece)
	serveByPriority(p.listYieldingSites(), compareNeeds, func(d destination) bool { return d.startTransfer() })
	for _, state := range p.content.racks {
		if state.IsDownloading && !slices.Contains(racks, state) && p.canImport(p.content, state) && !p.delaysLastPieces(state) {
			_ = p.leaseBeyondWindow(state) || p.acceptOffer(state)
		}
	}
}

func (p *pass) listRacksWithRoom() (racks []*rackContent) {
	for _, state := range p.content.racks {
		if state.IsDownloading && p.hasIngressRoom(state) {
			state.backlogPieceCount = int(p.unique.IntersectionCardinality(state.Pieces) + p.unique.IntersectionCardinality(state.pending))
			racks = append(racks, state)
		}
	}
	return racks
}

// listDestinations returns racks, and the remote sites that request offers.
func (p *pass) listDestinations(racks []*rackContent) (destinations []destination) {
	for _, state := range racks {
		destinations = append(destinations, destination{&state.receiver, func() bool { return p.leaseFromRack(state, false) }})
	}
	for _, state := range p.sites {
		if state.OfferLimit > 0 {
			state.hasOtherSources = state.hasOtherSources || !p.covered.IsSuperSet(state.Pieces)
			state.waitingCount = int(state.pending.DifferenceCardinality(state.Pieces))
			p.updateSeedYield(state)
			destinations = append(destinations, destination{&state.receiver, func() bool { return p.makeOffer(state, !state.yieldsSeed || state.isIdle) }})
		}
	}
	return destinations
}

// updateSeedYield decides whether another site yields the seed. A site behind a slower link is always furthest behind, so it would get
// second copies from the seed while the racks wait for first ones. It yields until it has nearly all that the racks have.
func (p *pass) updateSeedYield(remote *groupContent) {
	needsSeed := p.covered.Count() < p.advertised.KnownCount && p.hasOtherDownloader(nil)
	remote.yieldsSeed = p.advertised.HasSeed && !remote.isSibling && (remote.yieldsSeed || needsSeed) &&
		p.covered.DifferenceCardinality(remote.Pieces) > max(2*uint(len(remote.transfers)+remote.OfferLimit), minSamplePieceCount)
}

func (p *pass) listYieldingSites() (destinations []destination) {
	for _, state := range p.sites {
		if state.yieldsSeed && state.waitingCount < state.OfferLimit {
			destinations = append(destinations, destination{&state.receiver, func() bool { return p.makeOffer(state, true) }})
		}
	}
	return destinations
}

// compareNeeds puts first a receiver without any transfer, which would otherwise count as stalled,
// then the one with the closest delta base, and then the one that is furthest behind.
func compareNeeds(a, b destination) int {
	return cmp.Or(compareTrueFirst(a.isIdle, b.isIdle), cmp.Compare(b.BaseRank, a.BaseRank), cmp.Compare(a.coveredCount, b.coveredCount))
}

func (state *rackContent) computeBacklogShare() float64 {
	return float64(state.backlogPieceCount) / state.rack.ingress.computeSize()
}

func (p *pass) compareBacklogs(a, b *rackContent) int {
	return cmp.Compare(a.computeBacklogShare()+p.computeCopyCost(a), b.computeBacklogShare()+p.computeCopyCost(b))
}

// isBelowImportShare is false for a late rack, since the others would wait for its new pieces.
func (p *pass) isBelowImportShare(state *rackContent) bool {
	rackCount := 0.0
	for _, other := range p.content.racks {
		if other.IsDownloading || other.isBlocked {
			rackCount++
		}
	}
	// The racks beside an origin can relay to one site. Further sites need their pieces directly.
	siteCount := 0.0
	for _, remote := range p.sites {
		if p.advertised.HasSeed && remote.isNearest && remote.IsDownloading {
			siteCount++
		}
	}
	return state.computeBacklogShare() < p.Tuning.ImportShare/(rackCount+max(siteCount-1, 0)) && p.canRelay(state) && !state.isLate && !p.covered.All()
}

// A destination is a receiver, and the function that starts one transfer to it if possible.
type destination struct {
	*receiver

	startTransfer func() bool
}

// serveByPriority calls serve for the least item, repeatedly, until it has returned false for every item.
func serveByPriority[Item any](items []Item, compare func(a, b Item) int, serve func(Item) bool) {
	for items = slices.Clone(items); len(items) > 0; {
		least := 0
		for index := range items {
			if compare(items[index], items[least]) < 0 {
				least = index
			}
		}
		if !serve(items[least]) {
			items = slices.Delete(items, least, least+1)
		}
	}
}

func (p *pass) hasIngressRoom(state *rackContent) bool {
	return state.rack.ingress.hasRoom(p.now) && (!p.mustYield || !state.rack.ingress.exceedsShare(p.Tuning.YieldShare))
}

// leaseNewPiece leases to a rack a piece from a rack with unreplicated pieces, or from another site.
func (p *pass) leaseNewPiece(state *rackContent) bool {
	previousCount := state.coveredCount
	canImport := p.canImport(p.content, state)
	// A rack without the best delta base gets what the others leave of a seed in its own site, which costs no site link.
	isLeased := ((canImport || !p.hasBestBase(&state.receiver)) && p.leaseFromRack(state, true)) || (canImport && p.acceptOffer(state))
	state.backlogPieceCount += int(state.coveredCount - previousCount)
	return isLeased
}

// leaseBeyondWindow leases one piece from a complete rack that sends nothing, to a rack whose window a slow path has filled.
func (p *pass) leaseBeyondWindow(state *rackContent) bool {
	t := p.chooseSource(&state.receiver, func(other *rackContent) bool {
		return other.isIdleSeed() && p.canTryIdlePath(state, supplier{rack: other.rack}, false)
	})
	return t != nil && p.leasePiece(state, t)
}

func (state *rackContent) isIdleSeed() bool {
	return state.hasSeed && !state.isBlocked && state.rack.egress.transferCount == 0
}

// leaseFromRack leases to a rack one piece from another rack of the site, whose hasUnreplicatedPieces is as given.
func (p *pass) leaseFromRack(state *rackContent, hasUnreplicatedPieces bool) bool {
	if !p.hasIngressRoom(state) {
		return false
	}
	t := p.chooseSource(&state.receiver, func(other *rackContent) bool {
		return other.hasUnreplicatedPieces == hasUnreplicatedPieces && p.hasPathRoom(state, supplier{rack: other.rack}) &&
			(!other.isBlocked || p.canUseBlockedRack(state, other)) && !p.hasHealthierSupplier(state, other)
	})
	if t == nil || !p.leasePiece(state, t) {
		return false
	}
	p.extendBatch(t, func(next *transfer) { p.issueLease(state, next) })
	return true
}

func (p *pass) leasePiece(state *rackContent, t *transfer) bool {
	if t.importer = p.chooseImporter(state, t); t.importer == nil {
		return false
	}
	p.issueLease(state, t)
	return true
}

func (p *pass) issueLease(state *rackContent, t *transfer) {
	p.startTransfer(t)
	directive := p.getDirective(t.importer)
	lease := t.encodeLease()
	weight := 1.0
	if t.isFromGroup() && !slices.ContainsFunc(p.Fleet.ListOrigins(), func(origin topology.Member) bool { return origin.Name == t.sourceName }) {
		weight = p.Tuning.GroupBudgetGain
	}
	lease.QueueBudgetBytes, lease.MinRoundTripUs = state.rack.computeLeaseBudget(weight), p.minRoundTripsUs[p.getSourceSite(t)]
	directive.Leases = append(directive.Leases, lease)
	if t.site != nil && slices.ContainsFunc(p.content.racks, func(other *rackContent) bool { return other.isBlocked }) {
		p.probePieceCount++
	}
	if !state.hasUnreplicatedPieces {
		p.covered.Set(t.piece)
	}
	p.advertised.Pieces.Set(t.piece)
	p.missingByStripe[t.piece%stripeCount]--
}

func (s *Scheduler) sumTransferBytes(isIncluded func(*transfer) bool) (byteCount float64) {
	for t := range s.transfers.iterateAll() {
		if isIncluded(t) {
			byteCount += t.expectedSize
		}
	}
	return byteCount
}
