package scheduler

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// A pass assigns the transfers of one content.
type pass struct {
	*Scheduler
	*content

	isUrgent  bool // a far larger content is active too
	mustYield bool // a far smaller one has at least the bytes of one piece in flight
	// piecesAboveRank caches getPiecesAboveRank.
	piecesAboveRank map[int]*bitset.BitSet
}

// newPass prepares the pass of c, one of the active contents.
func (s *Scheduler) newPass(c *content, active []*content) *pass {
	isFarSmaller := func(a, b *content) bool {
		return a.missingBytes > 0 && a.missingBytes*s.Tuning.UrgentRatio < b.missingBytes
	}
	urgentBytes := 0.0
	if len(active) > 1 {
		urgentBytes = s.sumTransferBytes(func(t *transfer) bool { return t.lateAt.IsZero() && isFarSmaller(t.content, c) })
	}
	return &pass{Scheduler: s, content: c, piecesAboveRank: map[int]*bitset.BitSet{}, isUrgent: isFarSmaller(c, active[len(active)-1]), mustYield: urgentBytes >= c.pieceBytes}
}

// assignTransfers fills the windows of the racks and the offer limits of the remote sites.
//
// A rack must pass on each piece that it brings into the site. So it first takes
// its share of such new pieces, then competes with the remote sites for what
// the other racks have, and takes further new pieces only if it still has room.
func (p *pass) assignTransfers() {
	s, c := p.Scheduler, p.content
	var racks []*rackContent
	var receivers []destination
	var downloadingCount float64
	for _, state := range c.racks {
		if state.IsDownloading || state.isBlocked {
			downloadingCount++
		}
		if state.IsDownloading {
			if p.hasIngressRoom(state) {
				state.backlogPieceCount = int(c.unique.IntersectionCardinality(state.Pieces) + c.unique.IntersectionCardinality(state.pending))
				racks = append(racks, state)
				receivers = append(receivers, destination{&state.receiver, func() bool { return p.leaseFromRack(state, false) }})
			}
		}
	}
	for _, state := range c.sites {
		if state.OfferLimit > 0 {
			state.hasOtherSources = state.hasOtherSources || state.HasSeed || !c.covered.IsSuperSet(state.Pieces)
			state.waitingCount = int(state.pending.DifferenceCardinality(state.Pieces))
			receivers = append(receivers, destination{&state.receiver, func() bool { return p.makeOffer(state) }})
		}
	}
	computeBacklogShare := func(state *rackContent) float64 {
		return float64(state.backlogPieceCount) / state.rack.ingress.computeSize()
	}
	compareBacklogs := func(a, b *rackContent) int { return cmp.Compare(computeBacklogShare(a), computeBacklogShare(b)) }

	serveInTurn(racks, compareBacklogs, func(state *rackContent) bool {
		return computeBacklogShare(state) < s.Tuning.ImportShare/downloadingCount && !p.isBehind(state) && p.leaseNewPiece(state)
	})
	serveInTurn(receivers, func(a, b destination) int {
		return cmp.Or(compareTrueFirst(a.isIdle, b.isIdle), cmp.Compare(b.BaseRank, a.BaseRank), cmp.Compare(a.coveredCount, b.coveredCount))
	}, func(d destination) bool { return d.serve() })
	serveInTurn(racks, compareBacklogs, p.leaseNewPiece)
}

// A destination is a receiver, and the function that starts one transfer to it if possible.
type destination struct {
	*receiver

	serve func() bool
}

// serveInTurn calls serve for the least item, repeatedly, until it has returned false for every item.
func serveInTurn[Item any](items []Item, compare func(a, b Item) int, serve func(Item) bool) {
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

// leaseNewPiece leases to a rack a piece from a scarce rack or from another site.
func (p *pass) leaseNewPiece(state *rackContent) bool {
	isLeased := (p.canRelay(state) || p.isStalled) && (p.leaseFromRack(state, true) || p.acceptOffer(state))
	if isLeased {
		state.backlogPieceCount++
	}
	return isLeased
}

// leaseFromRack leases to a rack one piece from another rack of the site that is scarce, or from one that is not.
func (p *pass) leaseFromRack(state *rackContent, isScarce bool) bool {
	if !p.hasIngressRoom(state) {
		return false
	}
	t := p.chooseSource(&state.receiver, func(other *rackContent) bool {
		// The slow transfers of a blocked rack must leave room for other sources.
		return other.isScarce == isScarce && (!other.isBlocked || other.countTransfersTo(&state.receiver) < max(int(state.rack.ingress.computeSize()/3), 1))
	})
	return t != nil && p.leasePiece(state, t)
}

func (p *pass) leasePiece(state *rackContent, t *transfer) bool {
	if t.importer = p.chooseImporter(state, t); t.importer == nil {
		return false
	}
	p.startTransfer(t)
	directive := p.getDirective(t.importer)
	lease := t.encodeLease()
	lease.QueueBudgetBytes = state.rack.computeLeaseBudget()
	directive.Leases = append(directive.Leases, lease)
	if t.site != nil && slices.ContainsFunc(p.content.racks, func(other *rackContent) bool { return other.isBlocked }) {
		p.probePieceCount++
	}
	if !state.isScarce {
		p.covered.Set(t.piece)
	}
	p.advertised.Pieces.Set(t.piece)
	return true
}

func (s *Scheduler) sumTransferBytes(isIncluded func(*transfer) bool) (byteCount float64) {
	for _, t := range s.transfers {
		if isIncluded(t) {
			byteCount += t.expectedSize
		}
	}
	return byteCount
}
