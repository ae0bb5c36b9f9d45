package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
)

// maxDuplicateShare bounds the pieces that a site imports again for speed alone.
const maxDuplicateShare = 0.03

// demand is what a site tells the others about one content.
type demand struct {
	// advertised has the pieces that the site does not need. Its OfferLimit is unused.
	advertised pieceset.Holding
	version    int // increases whenever advertised may have changed

	covered *bitset.BitSet // held or being imported by a rack that counts as the site's copy
	unique  *bitset.BitSet // covered by exactly one such rack, and needed by another rack or site

	// samples are what the racks held at two times, OverdueTime apart. The older is first.
	samples   [2]*bitset.BitSet
	sampledAt time.Time

	duplicateCount uint // imports of pieces that the site had already

	expectedAt    time.Time // of the next import, if the site is not stalled
	fallbackUntil time.Time // until then, every site and source is acceptable
}

func newDemand(now time.Time, pieceCount uint) demand {
	newSet := func() *bitset.BitSet { return bitset.New(pieceCount) }
	return demand{
		advertised: pieceset.Holding{Pieces: newSet()}, covered: newSet(), unique: newSet(), expectedAt: now,
		samples: [2]*bitset.BitSet{newSet(), newSet()},
	}
}

// updateDemand recomputes what the site has, and what it needs from other sites.
func (s *Scheduler) updateDemand(c *content) {
	c.version++
	advertised := &c.advertised
	advertised.KnownCount, advertised.IsDownloading, advertised.BaseRank = 0, false, 0
	advertised.HasSeed = slices.ContainsFunc(c.racks, func(state *rackContent) bool { return state.isScarce })
	downloadingRank := 0
	for _, state := range c.racks {
		advertised.KnownCount, advertised.BaseRank = max(advertised.KnownCount, state.KnownCount), max(advertised.BaseRank, state.BaseRank)
		if state.IsDownloading {
			advertised.IsDownloading, downloadingRank = true, max(downloadingRank, state.BaseRank)
		}
	}
	if advertised.IsDownloading {
		if advertised.BaseRank = downloadingRank; s.now.Before(c.fallbackUntil) {
			advertised.BaseRank = 0
		}
	}
	c.updateCoverage()

	// The site needs what a rack lacks, unless another rack will pass it on in time.
	isExhausted := !slices.ContainsFunc(c.sites, func(state *siteContent) bool { return state.isNearest && !c.covered.IsSuperSet(state.Pieces) })
	canDuplicate := float64(c.duplicateCount) < maxDuplicateShare*float64(c.pieceCount) || s.now.Before(c.fallbackUntil)
	unneeded := c.covered
	if advertised.IsDownloading {
		unneeded = c.scratch.SetAll()
	}
	unneeded.Copy(advertised.Pieces)
	for _, state := range c.racks {
		if state.IsDownloading {
			acceptsOverdue := isExhausted && canDuplicate && state.rack.isIdle(s.now) && c.hasBestBase(&state.receiver)
			c.requestMissingPieces(state, acceptsOverdue)
		}
	}
	for _, state := range c.racks {
		if state.IsDownloading && !state.isScarce {
			advertised.Pieces.InPlaceUnion(state.pending)
		}
	}
}

func (c *content) updateCoverage() {
	covered, unique := c.covered.Words(), c.unique.Words()
	for index := range covered {
		var once, twice, needed uint64
		for _, state := range c.racks {
			word := state.getCoveredWord(index)
			if !state.isScarce && c.hasBestBase(&state.receiver) {
				once, twice = once|word, twice|once&word
			}
			if !state.isScarce && state.IsDownloading {
				needed |= ^word
			}
		}
		for _, state := range c.sites {
			if state.OfferLimit > 0 {
				needed |= ^state.getCoveredWord(index)
			}
		}
		covered[index], unique[index] = once, once&^twice&needed
	}
}

// requestMissingPieces withdraws from the advertisement what a rack lacks and the site does not cover.
func (d *demand) requestMissingPieces(state *rackContent, acceptsOverdue bool) {
	unneeded := d.advertised.Pieces.Words()
	for index, expected := range d.covered.Words() {
		if acceptsOverdue {
			expected &^= d.samples[0].Words()[index]
		}
		unneeded[index] &= expected | state.Pieces.Words()[index] | state.pending.Words()[index]
	}
}

// hasBestBase reports whether no downloading rack of the site has a closer delta base than r.
func (d *demand) hasBestBase(r *receiver) bool {
	return !d.advertised.IsDownloading || r.BaseRank >= d.advertised.BaseRank
}

// checkDemand samples what the racks hold, and widens the search for sources if the site is stalled.
func (s *Scheduler) checkDemand(c *content) {
	if !slices.ContainsFunc(c.racks, func(state *rackContent) bool { return state.IsDownloading && state.firstMissing < state.KnownCount }) {
		c.expectedAt = s.now
	}
	if s.now.Sub(c.expectedAt) > s.Tuning.StallTimeout {
		c.fallbackUntil = s.now.Add(s.Tuning.FallbackPeriod)
	}
	if s.now.Sub(c.sampledAt) < max(s.Tuning.OverdueTime, 2*s.timeout) {
		return
	}
	c.sampledAt = s.now
	slices.Reverse(c.samples[:])
	local := c.samples[1].ClearAll()
	for _, state := range c.racks {
		if !state.isScarce {
			local.InPlaceUnion(state.Pieces)
		}
	}
}

// listNearestSites returns the sites that share c and are linked to this one
// directly, or through sites that cannot relay it.
func (s *Scheduler) listNearestSites(c *content) []*siteContent {
	if len(s.Fleet.ListSiteLinks()) == 0 {
		return c.sites
	}
	reached := s.searchSites(func(name string) bool {
		state := c.findSite(s.findSiteByName(name))
		return state == nil || state.isSuspended()
	})
	return slices.DeleteFunc(slices.Clone(c.sites), func(state *siteContent) bool { return reached[state.site.name] == "" })
}

// listLinkedSites includes the sites without members.
func (s *Scheduler) listLinkedSites(name string) []string {
	if len(s.Fleet.ListSiteLinks()) == 0 {
		return s.Fleet.ListSites()
	}
	var names []string
	for _, link := range s.Fleet.ListSiteLinks() {
		if link.A == name {
			names = append(names, link.B)
		} else if link.B == name {
			names = append(names, link.A)
		}
	}
	return names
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
	nearest := s.listNearestSites(c)
	for _, state := range c.sites {
		site := state.site
		state.isNearest, state.requestedCount = slices.Contains(nearest, state), 0
		if c.advertised.IsDownloading && (state.isNearest || s.now.Before(c.fallbackUntil)) {
			leadBytes := site.link.getRate(s.now) * s.computeLeadTime(site).Seconds()
			state.requestedCount = min(int(math.Round(leadBytes/max(site.link.lastBytes, 1)))+min(freeCount, site.countFreeSlots(s.now)), MaxWindow)
		}
	}
}

func (s *Scheduler) computeLeadTime(site *remoteSite) time.Duration {
	return s.Tuning.OfferLeadTime + site.baseLatency + 2*(s.computeBatchInterval()-s.Tuning.BatchInterval)
}
