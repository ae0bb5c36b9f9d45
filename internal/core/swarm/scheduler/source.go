package scheduler

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// idleRackCost is added to the load of a rack that sends nothing to a receiver, so that few racks supply each.
const idleRackCost = 0.25

// The cost of a rack rises once it has exported minExcessBytes more than the mean, for a further maxExcessCopies.
const (
	minExcessBytes  = 256 << 20
	maxExcessCopies = 0.05
)

const maxExcludedSetCount = 6

// chooseSource returns a transfer to r from a rack that isEligible accepts, or nil if none has room and a piece.
// It prefers a reliable member, then a rack that is not late, then the least loaded one, then the member with the lowest gatewayCost.
func (p *pass) chooseSource(r *receiver, isEligible func(*rackContent) bool) *transfer {
	racks := slices.DeleteFunc(slices.Clone(p.content.racks), func(state *rackContent) bool {
		isFull := !p.hasEgressRoom(state, r) || state.rack.computeExportLoad() >= p.getQuotaShare(state, r)
		return &state.receiver == r || !isEligible(state) || isFull
	})
	for _, state := range racks {
		state.sourceCost = state.rack.computeExportLoad() + p.computeCopyCost(state)
		if state.countTransfersTo(r) == 0 && !state.isIdleSeed() {
			state.sourceCost += idleRackCost
		}
	}
	slices.SortStableFunc(racks, func(a, b *rackContent) int {
		return cmp.Or(compareTrueFirst(!a.isLate, !b.isLate), cmp.Compare(a.sourceCost, b.sourceCost))
	})
	for _, isReliable := range []bool{true, false} {
		for _, state := range racks {
			if t := p.chooseSourceInRack(state, r, isReliable); t != nil {
				return t
			}
		}
	}
	return nil
}

// hasEgressRoom reports whether state's rack may start a transfer to r. The transfers to slower
// receivers can fill its window, so that does not limit a remote site whose transfers complete in time.
func (p *pass) hasEgressRoom(state *rackContent, r *receiver) bool {
	egress, used := &state.rack.egress, r.paths[supplier{rack: state.rack}]
	if state.isLate && used != nil && used.isSlowerThan(p.now, p.Tuning.OverdueTime) && float64(used.transferCount) >= p.Tuning.WindowReserve {
		return false
	}
	if used == nil || used.latency == 0 || r.OfferLimit == 0 {
		return egress.hasRoom(p.now)
	}
	return egress.hasRoom(p.now) || (!egress.isAtCap(p.now) && !used.isSlowerThan(p.now, egress.targetLatency))
}

// computeMeanExportCount omits the seed's rack, whose exports are not counted, and the late racks, which cannot send their share.
func (c *content) computeMeanExportCount() float64 {
	totalCount, rackCount := 0, 0
	for _, state := range c.racks {
		if !state.hasUnreplicatedPieces && len(state.sources) > 0 && !state.isLate {
			totalCount, rackCount = totalCount+state.exportCount, rackCount+1
		}
	}
	return float64(totalCount) / float64(max(rackCount, 1))
}

// computeCopyCost returns what is added to the load of a rack that has exported more than the others.
// Where uplinks have spare rate, the first few racks would otherwise send every copy.
func (p *pass) computeCopyCost(state *rackContent) float64 {
	excessCount := float64(state.exportCount) - p.meanExportCount - minExcessBytes/p.pieceBytes
	return 2 * idleRackCost * min(max(excessCount/(maxExcessCopies*float64(p.pieceCount)), 0), 1)
}

func (state *rackContent) countTransfersTo(r *receiver) (transferCount int) {
	for _, h := range state.sources {
		transferCount += r.sourceCounts[h.Name]
	}
	return transferCount
}

// getQuotaShare returns the share of the export quota of state's rack that transfers
// to r may fill. The rest is reserved for the transfers that have no alternative or are behind.
func (p *pass) getQuotaShare(state *rackContent, r *receiver) float64 {
	switch {
	case p.mustYield:
		return p.Tuning.YieldShare
	case r.isIdle: // it would count as stalled
		return 1
	case r.yieldsSeed && p.hasOtherDownloader(state): // which must get the seed's pieces from this rack
		return p.Tuning.SharedQuotaShare
	case r.HasSeed, r.hasOtherSources && r.coveredCount >= state.coveredCount, state.hasUnreplicatedPieces:
		return p.Tuning.SharedQuotaShare
	case !p.hasBestBase(r): // it finishes last, and has no other source
		return (1 + p.Tuning.SharedQuotaShare) / 2
	default:
		return 1
	}
}

// hasOtherDownloader reports whether a rack other than excluded is downloading c, and is not late.
func (c *content) hasOtherDownloader(excluded *rackContent) bool {
	return slices.ContainsFunc(c.racks, func(state *rackContent) bool { return state != excluded && state.IsDownloading && !state.isLate })
}

func (p *pass) chooseSourceInRack(state *rackContent, r *receiver, isReliable bool) *transfer {
	var best *holder
	var lowestCost gatewayCost
	share := gatewayShareGain * state.rack.computeExportQuota() / state.rack.flowCount
	for index, h := range state.sources {
		if h.isReliableSource() != isReliable || !h.hasUploadRoom(p.now) {
			continue
		}
		cost := computeGatewayCost(&h.uploads, r.sourceCounts, h.Name, share, share)
		if r.OfferLimit > 0 && !r.isSibling {
			cost = p.computeDistantCost(&h.uploads, r.sourceCounts, h.Name, state.rack.computeExportQuota())
			// One port may be too slow for the flows to several sites and to its rack peers.
			fairCount := gatewayShareGain * max(float64(state.rack.egress.transferCount)/float64(len(state.sources)), share)
			cost.excessCount = max(cost.excessCount, h.uploads.transferCount-int(fairCount))
		}
		if (best == nil || cost.compare(lowestCost) < 0) && p.collectCandidates(h, r, 0) {
			best, lowestCost = &state.sources[index], cost
		}
	}
	if best == nil {
		return nil
	}
	piece := p.choosePiece(state, *best, r)
	return &transfer{
		content: p.content, receiver: r, piece: piece, sourceName: best.Name, source: best.member,
		hasCloserHolder: (r.BaseRank > best.BaseRank || len(r.SourceSites) > 0) && p.getPiecesAboveRank(r, best.BaseRank).Test(piece),
	}
}

// collectCandidates reports whether source has any piece for r. A source without the
// delta base of r sends only what r cannot get from a holder of a closer base.
func (p *pass) collectCandidates(source holder, r *receiver, wordCount int) bool {
	excluded := p.appendExcludedSets(make([]*bitset.BitSet, 0, maxExcludedSetCount), source, r)
	return p.candidates.CollectPieces(source.Pieces, r.firstMissing, min(r.KnownCount, source.EndPiece), wordCount, excluded...)
}

// collectDistantCandidates replaces the candidates if r is so far behind that the rare pieces are beyond the lookahead.
func (p *pass) collectDistantCandidates(state *rackContent, source holder, r *receiver) {
	end, excluded := min(r.KnownCount, source.EndPiece), p.appendExcludedSets(make([]*bitset.BitSet, 0, maxExcludedSetCount), source, r)
	switch {
	case source.member == state.seed && state.IsDownloading && end == p.pieceCount && r.OfferLimit == 0:
		// The rack peers of the seed fetch its first pieces, so its port would send those twice.
		if p.candidates.CollectLastPieces(source.Pieces, end, append(excluded, p.covered, state.Pieces)...); p.candidates.CountWords() == 0 {
			p.collectCandidates(source, r, p.Tuning.LookaheadWordCount)
		}
	case state.hasUnreplicatedPieces && r.OfferLimit == 0:
		if !p.candidates.CollectPieces(source.Pieces, r.firstMissing, end, p.Tuning.LookaheadWordCount, append(excluded, p.covered)...) {
			p.collectCandidates(source, r, p.Tuning.LookaheadWordCount)
		}
	case r.DeferredStripes != 0 && source.IsIncomplete():
		p.candidates.CollectLastPieces(source.Pieces, end, excluded...)
	}
}

func (p *pass) appendExcludedSets(excluded []*bitset.BitSet, source holder, r *receiver) []*bitset.BitSet {
	if excluded = append(excluded, r.Pieces, r.pending); r.Skipped != nil {
		excluded = append(excluded, r.Skipped)
	}
	if r.DeferredStripes != 0 && (!r.isSibling || !p.findRack(source.rack).hasSpareEgress()) {
		excluded = append(excluded, p.getStripePieces(r.DeferredStripes))
	}
	if source.IsDistant && !p.acceptsAnySource() { // A piece crosses the site link once.
		excluded = append(excluded, p.covered)
	}
	if r.BaseRank > source.BaseRank && !p.acceptsAnySource() {
		excluded = append(excluded, p.getPiecesAboveRank(r, source.BaseRank))
	}
	return excluded
}

// choosePiece returns the rarest piece that source, in state's rack, can send to r. A piece that
// no other rack or site has comes first, so a slow source spends its capacity on first copies.
func (p *pass) choosePiece(state *rackContent, source holder, r *receiver) uint {
	p.collectCandidates(source, r, p.Tuning.LookaheadWordCount)
	if p.candidates.CountWords() == p.Tuning.LookaheadWordCount {
		p.collectDistantCandidates(state, source, r)
	}
	for _, other := range p.listOtherReceivers(r, &state.receiver) {
		p.candidates.ExcludeHeld(other.Pieces, other.pending)
	}
	if source.member == state.seed {
		p.candidates.ExcludeHeld(state.Pieces)
	}
	return p.candidates.GetFirst()
}

// A rankQuery is the arguments of getPiecesAboveRank.
type rankQuery struct {
	receiver *receiver
	baseRank int
}

// getPiecesAboveRank returns the pieces that some holder with a closer base than baseRank can supply to r.
func (p *pass) getPiecesAboveRank(r *receiver, baseRank int) *bitset.BitSet {
	pieces := p.piecesAboveRank[rankQuery{r, baseRank}]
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
	isRemote := slices.ContainsFunc(p.sites, func(state *groupContent) bool { return &state.receiver == r })
	for _, state := range p.sites {
		if state.BaseRank > baseRank && (slices.Contains(r.SourceSites, state.site.name) || (!isRemote && state.isNearest)) {
			pieces.InPlaceUnion(state.Pieces)
		}
	}
	p.piecesAboveRank[rankQuery{r, baseRank}] = pieces
	return pieces
}
