package scheduler

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// A source is a member that can send pieces of one content out of its rack.
type source struct {
	holder

	state *rackContent
	end   uint    // above its highest piece
	load  float64 // share of its rack's export quota in use
}

func (src *source) isReliable() bool { return src.isHealthy() && src.uploads.failureCount == 0 }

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

// sortSources drops the sources without room, and puts first the reliable ones,
// then those of the least loaded rack, then those with the fewest uploads.
func (p *pass) sortSources() {
	p.sources = slices.DeleteFunc(p.sources, func(src source) bool { return !p.hasEgressRoom(&src) })
	for index := range p.sources {
		src := &p.sources[index]
		src.load = src.rack.computeExportLoad()
	}
	slices.SortStableFunc(p.sources, func(a, b source) int {
		return cmp.Or(
			compareTrueFirst(a.isReliable(), b.isReliable()),
			cmp.Compare(a.load, b.load),
			cmp.Compare(a.uploads.transferCount, b.uploads.transferCount),
		)
	})
}

// hasEgressRoom admits one transfer at a time from a suspected member.
func (p *pass) hasEgressRoom(src *source) bool {
	return src.uploads.hasRoom(p.now) && (src.isHealthy() || src.uploads.transferCount == 0) &&
		src.rack.egress.hasRoom(p.now) && src.rack.computeExportLoad() < 1
}

// getQuotaShare returns the share of the export quota of src's rack that transfers
// to r may fill. The rest is reserved for the transfers that matter more.
func (p *pass) getQuotaShare(src *source, r *receiver) float64 {
	switch {
	case p.mustYield:
		return p.Tuning.YieldShare
	case r.hasOtherSources, !p.hasBestBase(r), src.state.isScarce:
		return p.Tuning.SharedQuotaShare
	default:
		return 1
	}
}

// choosePiece returns the rarest piece that src can send to r. A piece that no other
// rack or site has comes first, so a slow source spends its capacity on first copies.
func (p *pass) choosePiece(src *source, r *receiver, isRemote bool) (piece uint, isFound bool) {
	if src.rack.computeExportLoad() >= p.getQuotaShare(src, r) {
		return 0, false
	}
	// A source without the base of r sends only what no better source has.
	excluded := []*bitset.BitSet{r.Pieces, r.pending}
	if r.BaseRank > src.BaseRank && (isRemote || p.advertised.BaseRank > 0) {
		excluded = append(excluded, p.getPiecesAboveRank(src.BaseRank))
	}
	if !p.candidates.Collect(src.Pieces, r.firstMissing, min(src.end, r.KnownCount), p.Tuning.LookaheadWordCount, excluded...) {
		return 0, false
	}
	for _, other := range p.listOtherReceivers(r, &src.state.receiver) {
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
