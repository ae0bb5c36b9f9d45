package scheduler

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// A source is a member that can send pieces of one content out of its rack.
type source struct {
	holder

	state      *rackContent
	end        uint    // above its highest piece
	uplinkWait float64 // seconds that a further transfer would take
	portCost   float64 // orders the members of one rack
}

// isPreferred reports whether src's capacity should be used before any other: it
// has first copies, or it needs no uplink.
func (src *source) isPreferred() bool { return src.state.isScarce || src.IsCore() }

func (src *source) isReliable() bool { return src.isHealthy() && src.uploads.failureCount == 0 }

// A pass assigns the transfers of one content.
type pass struct {
	*Scheduler
	*content

	isUrgent  bool     // a far larger content is active too
	mustYield bool     // a far smaller one has at least the bytes of one piece in flight
	sources   []source // with room, the shortest wait first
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
	p.collectSources()
	var racks []*rackContent
	var receivers []destination
	var downloadingCount float64
	for _, state := range c.racks {
		if state.IsDownloading {
			downloadingCount++
			if p.hasIngressRoom(state) {
				state.backlog = int(c.unique.IntersectionCardinality(state.Pieces) + c.unique.IntersectionCardinality(state.pending))
				racks = append(racks, state)
				receivers = append(receivers, destination{&state.receiver, func() bool { return p.leaseFromRack(state, false) }})
			}
		}
	}
	for _, state := range c.sites {
		if state.OfferLimit > 0 {
			state.waitingCount = int(state.pending.DifferenceCardinality(state.Pieces))
			receivers = append(receivers, destination{&state.receiver, func() bool { return p.makeOffer(state) }})
		}
	}
	computeBacklogShare := func(state *rackContent) float64 { return float64(state.backlog) / state.rack.ingress.computeSize() }
	compareBacklogs := func(a, b *rackContent) int { return cmp.Compare(computeBacklogShare(a), computeBacklogShare(b)) }

	serveInTurn(racks, compareBacklogs, func(state *rackContent) bool {
		return computeBacklogShare(state) < s.Tuning.ImportShare/downloadingCount && !p.isBehind(state) && p.leaseNewPiece(state)
	})
	serveInTurn(receivers, func(a, b destination) int {
		return cmp.Or(cmp.Compare(b.BaseRank, a.BaseRank), cmp.Compare(a.coveredCount, b.coveredCount))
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

// hasEgressRoom admits one transfer at a time from a suspected member.
func (p *pass) hasEgressRoom(src *source) bool {
	hasUplinkRoom := src.rack.egress.hasRoom(p.now) && (!p.mustYield || !src.rack.exceedsEgressShare(p.Tuning.YieldShare))
	return src.uploads.hasRoom(p.now) && (src.isHealthy() || src.uploads.transferCount == 0) && (hasUplinkRoom || src.IsCore())
}

// isBehind reports whether state's rack does not keep up with the pieces that its
// site has. The other racks would wait for any new piece that it brought in.
func (p *pass) isBehind(state *rackContent) bool {
	return p.candidates.Collect(p.samples[0], state.firstMissing, state.KnownCount, 0, state.Pieces, state.pending)
}

func (p *pass) collectSources() {
	for _, state := range p.content.racks {
		for _, h := range state.sources {
			if last, isFound := h.Pieces.PreviousSet(p.pieceCount - 1); isFound {
				p.sources = append(p.sources, source{holder: h, state: state, end: last + 1})
			}
		}
	}
	p.sortSources()
}

func (p *pass) sortSources() {
	p.sources = slices.DeleteFunc(p.sources, func(src source) bool { return !p.hasEgressRoom(&src) })
	for index := range p.sources {
		src := &p.sources[index]
		src.uplinkWait, src.portCost = src.rack.egress.estimateWait(src.state.expectedSize), src.uploads.estimateWait(src.state.expectedSize)
		if p.isCongested(src.rack) {
			src.portCost = float64(src.uploads.transferCount)
		}
	}
	slices.SortStableFunc(p.sources, func(a, b source) int {
		return cmp.Or(
			compareTrueFirst(a.isReliable(), b.isReliable()), compareTrueFirst(a.isPreferred(), b.isPreferred()),
			cmp.Compare(a.uplinkWait, b.uplinkWait), cmp.Compare(a.portCost, b.portCost),
		)
	})
}

// choosePiece returns the rarest piece that src can send to r. A piece that no other
// rack or site has comes first, so a slow source spends its capacity on first copies.
func (p *pass) choosePiece(src *source, r *receiver, isRemote bool) (piece uint, isFound bool) {
	if !p.hasBestBase(r) && src.rack.exceedsEgressShare(p.Tuning.PlainShare) {
		return 0, false
	}
	// A source without the base, or a suspected one, sends only what no better source has.
	excluded := []*bitset.BitSet{r.Pieces, r.pending}
	if r.BaseRank > src.BaseRank && (isRemote || p.advertised.BaseRank > 0) {
		excluded = append(excluded, p.getPiecesAboveRank(src.BaseRank))
	}
	if !src.isHealthy() && !p.now.Before(p.fallbackUntil) {
		for _, other := range p.listOtherReceivers(r, &src.state.receiver) {
			excluded = append(excluded, other.Pieces)
		}
	}
	if !p.candidates.Collect(src.Pieces, r.firstMissing, min(src.end, r.KnownCount), p.Tuning.LookaheadWordCount, excluded...) {
		return 0, false
	}
	others := p.listOtherReceivers(r, &src.state.receiver)
	if isRemote { // the holders nearest to the receiver matter most
		slices.Reverse(others)
	}
	for _, other := range others {
		p.candidates.Avoid(other.Pieces, other.pending)
	}
	if src.member == src.state.seed {
		p.candidates.Avoid(src.state.Pieces)
	}
	return p.candidates.GetFirst(), true
}

// getPiecesAboveRank returns the pieces that some holder with a closer base than baseRank can supply.
func (p *pass) getPiecesAboveRank(baseRank int) *bitset.BitSet {
	pieces := p.piecesAboveRank[baseRank]
	if pieces != nil {
		return pieces
	}
	pieces = bitset.New(p.pieceCount)
	for _, state := range p.content.racks {
		for _, h := range state.sources {
			if h.BaseRank > baseRank {
				pieces.InPlaceUnion(h.Pieces)
			}
		}
	}
	for _, state := range p.sites {
		if state.BaseRank > baseRank {
			pieces.InPlaceUnion(state.Pieces)
		}
	}
	p.piecesAboveRank[baseRank] = pieces
	return pieces
}

// leaseNewPiece leases to a rack a piece from a scarce rack or from another site.
func (p *pass) leaseNewPiece(state *rackContent) bool {
	isLeased := p.hasBestBase(&state.receiver) && (p.leaseFromRack(state, true) || p.acceptOffer(state))
	if isLeased {
		state.backlog++
	}
	return isLeased
}

// leaseFromRack leases to a rack one piece from another rack of the site that is scarce, or from one that is not.
func (p *pass) leaseFromRack(state *rackContent, isScarce bool) bool {
	if !p.hasIngressRoom(state) {
		return false
	}
	for index := range p.sources {
		src := &p.sources[index]
		if src.state == state || src.state.isScarce != isScarce {
			continue
		}
		if piece, isFound := p.choosePiece(src, &state.receiver, false); isFound {
			return p.leasePiece(state, &transfer{piece: piece, sourceName: src.Name, source: src.member})
		}
	}
	return false
}

func (p *pass) leasePiece(state *rackContent, t *transfer) bool {
	if t.importer = p.chooseImporter(state, t); t.importer == nil {
		return false
	}
	t.content, t.receiver = p.content, &state.receiver
	p.startTransfer(t)
	directive := p.getDirective(t.importer)
	lease := t.encodeLease()
	lease.QueueBudgetBytes = state.rack.ingress.computeQueueBudget()
	directive.Leases = append(directive.Leases, lease)
	if !state.isScarce {
		p.covered.Set(t.piece)
	}
	p.advertised.Pieces.Set(t.piece)
	if t.source != nil {
		p.sortSources()
	}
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

// chooseImporter returns the importer with the lowest cost for t, or nil if none has room.
func (p *pass) chooseImporter(state *rackContent, t *transfer) *member {
	var best *member
	lowestCost := 0.0
	lagTolerance := float64(state.rack.ingress.transferCount) + state.rack.ingress.computeSize()
	pairedIndex := int(ComputeRank(t.sourceName) >> 32 % uint64(len(state.importers)))
	for index, h := range state.importers {
		// A member that lacks much of what its rack has is slow, or busy with catching up.
		lagCost := max(float64(state.coveredCount)-float64(h.Pieces.Count())-lagTolerance, 0)
		cost := h.imports.estimateWait(state.expectedSize) + lagCost
		switch {
		case p.isUrgent: // a connection delivers in order
			cost = p.sumTransferBytes(func(other *transfer) bool { return other.importer == h.member && other.sourceName == t.sourceName })
		case p.isCongested(state.rack): // every port must carry its share
			cost = float64(h.imports.transferCount + h.uploads.transferCount)
		case index == pairedIndex: // the pieces of one source share one warm connection
			cost /= p.Tuning.PairingBias
		}
		if h.imports.hasRoom(p.now) && t.piece < h.KnownCount && !h.Pieces.Test(t.piece) && (best == nil || cost < lowestCost) {
			best, lowestCost = h.member, cost
		}
	}
	return best
}
