package scheduler

import (
	"math/bits"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
)

// demand is what a site tells the others about one content.
type demand struct {
	// advertised has the pieces that the site does not need. Its OfferLimit is unused.
	advertised pieceset.Holding
	version    int // increases whenever advertised may have changed

	covered *bitset.BitSet // held or being imported by a rack that counts as the site's copy
	unique  *bitset.BitSet // covered by exactly one such rack, and lacked by a downloading rack or site

	// samples are what the racks held at two times, OverdueTime apart. The older is first.
	samples   [2]*bitset.BitSet
	sampledAt time.Time

	// probePieceCount is how many pieces the site has imported while a rack was blocked.
	probePieceCount uint

	downloadingRank int // highest BaseRank of a downloading rack

	nearestCache nearestCache

	stallDetector
	bypass          bypass
	entryGroup      *groupContent // nil if it is this one
	isEntryGroup    bool          // and may import from other sites
	enteredAt       time.Time     // when a piece last came from another site, or none was expected
	entryStallCount int
	missingByStripe [stripeCount]int
	maxStripeLag    int // in pieces
	// The group accepts lateStripes from any source but the entry group, and missingStripes from that too.
	lateStripes, missingStripes uint8
}

func (s *Scheduler) newDemand(pieceCount uint) demand {
	newSet := func() *bitset.BitSet { return bitset.New(pieceCount) }
	return demand{
		advertised: pieceset.Holding{Pieces: newSet()}, covered: newSet(), unique: newSet(), stallDetector: stallDetector{importExpectedAt: s.now},
		samples: [2]*bitset.BitSet{newSet(), newSet()}, bypass: bypass{tuning: s.Tuning}, enteredAt: s.now,
	}
}

// updateDemand recomputes what the site has, and what it needs from other sites.
func (s *Scheduler) updateDemand(c *content) {
	c.version++
	advertised := &c.advertised
	advertised.KnownCount, advertised.IsDownloading, advertised.BaseRank = 0, false, 0
	advertised.HasSeed = slices.ContainsFunc(c.racks, func(state *rackContent) bool { return state.hasUnreplicatedPieces })
	c.downloadingRank, advertised.SourceSites, advertised.EntryStallCount = 0, nil, s.entryStallCount
	for _, state := range c.racks {
		advertised.KnownCount, advertised.BaseRank = max(advertised.KnownCount, state.KnownCount), max(advertised.BaseRank, state.BaseRank)
		if state.IsDownloading {
			advertised.IsDownloading, c.downloadingRank = true, max(c.downloadingRank, state.BaseRank)
		}
	}
	if advertised.IsDownloading {
		if advertised.BaseRank = c.downloadingRank; c.acceptsAnySource() {
			advertised.BaseRank = 0
		}
	}
	for _, remote := range c.sites {
		if c.downloadingRank > 0 && remote.isNearest {
			advertised.SourceSites = append(advertised.SourceSites, remote.site.name)
		}
	}
	c.updateCoverage()

	// The site needs what a rack lacks, unless another rack will pass it on.
	unneeded := c.covered
	if advertised.IsDownloading {
		unneeded = c.scratch.SetAll()
	}
	unneeded.Copy(advertised.Pieces)
	// Offers that only a slow rack needs would wait for it, and exhaust the site's offer limit.
	hasFastRack := slices.ContainsFunc(c.racks, func(state *rackContent) bool {
		return state.IsDownloading && !state.isSlow && c.hasBestBase(&state.receiver)
	})
	for _, state := range c.racks {
		if state.IsDownloading && (!state.isSlow || !hasFastRack) {
			c.requestMissingPieces(state)
		}
	}
	for _, state := range c.racks {
		if state.IsDownloading && !state.hasUnreplicatedPieces {
			advertised.Pieces.InPlaceUnion(state.pending)
		}
	}
}

func (c *content) updateCoverage() {
	once, twice, needed := c.covered.ClearAll().Words(), c.unique.ClearAll().Words(), c.scratch.ClearAll().Words()
	for _, state := range c.racks {
		held, pending := state.Pieces.Words(), state.pending.Words()
		if !state.hasUnreplicatedPieces && c.canRelay(state) {
			for index, word := range held {
				word |= pending[index]
				once[index], twice[index] = once[index]|word, twice[index]|once[index]&word
			}
		}
		if !state.hasUnreplicatedPieces && state.IsDownloading {
			for index, word := range state.GetUnneeded().Words() {
				needed[index] |= ^word
			}
		}
	}
	for _, state := range c.sites {
		if pending := state.pending.Words(); state.OfferLimit > 0 {
			for index, word := range state.Pieces.Words() {
				needed[index] |= ^(word | pending[index])
			}
		}
	}
	for index, word := range once {
		twice[index] = word &^ twice[index] & needed[index]
	}
}

// requestMissingPieces withdraws from the advertisement what a rack lacks and the site does not cover.
func (d *demand) requestMissingPieces(state *rackContent) {
	unneeded, held, pending := d.advertised.Pieces.Words(), state.GetUnneeded().Words(), state.pending.Words()
	remainingCount := state.computeRequestHorizon()
	for index, expected := range d.covered.Words() {
		needed := ^(expected | held[index] | pending[index])
		for range bits.OnesCount64(needed) - remainingCount {
			needed &^= 1 << (bits.Len64(needed) - 1)
		}
		unneeded[index] &^= needed
		if remainingCount -= bits.OnesCount64(needed); remainingCount == 0 {
			return
		}
	}
}

// hasBestBase reports whether no downloading rack of the site has a closer delta base than r.
func (d *demand) hasBestBase(r *receiver) bool {
	return !d.advertised.IsDownloading || r.BaseRank >= d.advertised.BaseRank
}

// canRelay reports whether the other racks of the site should get pieces through state's rack.
func (d *demand) canRelay(state *rackContent) bool {
	return !state.isBlocked && d.hasBestBase(&state.receiver)
}

// acceptsAnySource reports whether the site imports regardless of distance and delta bases.
func (d *demand) acceptsAnySource() bool { return d.isStalled || d.bypass.isActive }

func (d *demand) isSourceSite(remote *groupContent) bool {
	return remote.isNearest || (remote.isPermitted && d.acceptsAnySource())
}

// needsBypass reports whether the lease t needed acceptsAnySource.
func (c *content) needsBypass(t *transfer) bool {
	remote := c.findGroup(t.site)
	return (remote != nil && !remote.isNearest) || t.hasCloserHolder || (t.isNewToSite() && t.receiver.BaseRank < c.downloadingRank)
}

// checkDemand widens the search for sources if the regular ones are silent or slow.
func (s *Scheduler) checkDemand(c *content) {
	var missingCount uint
	for _, state := range c.racks {
		missingCount += state.countMissingPieces()
	}
	c.checkStall(s.now, missingCount > 0, s.Tuning.StallTimeout)
	s.checkRelays(c)
	hasDistantSource := slices.ContainsFunc(c.sites, func(remote *groupContent) bool {
		// A seed that supplies its own site no faster is the limit itself.
		isAhead := remote.Pieces.DifferenceCardinality(c.advertised.Pieces) >= min(missingCount, minSamplePieceCount)
		return remote.isPermitted && !remote.isNearest && (isAhead || (!remote.IsDownloading && !remote.isSuspended()))
	})
	if c.downloadingRank == 0 && !hasDistantSource {
		missingCount = 0
	}
	c.bypass.checkRate(s.now, missingCount)
	for _, state := range c.racks {
		if state.IsDownloading && c.bypass.activatedAt.Equal(s.now) {
			state.rack.ingress.addTrialSlots()
		}
	}
	for _, remote := range c.sites {
		if c.bypass.activatedAt.Equal(s.now) {
			remote.site.link.addTrialSlots()
		}
	}
}
