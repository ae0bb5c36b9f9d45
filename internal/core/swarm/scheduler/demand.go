package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
)

// maxOwedShare bounds the overdue exports that count as load, relative to the completed ones.
const maxOwedShare = 0.25

// demand is what a site tells the others about one content.
type demand struct {
	// advertised has the pieces that the site does not need. Its OfferLimit is unused.
	advertised pieceset.Holding
	version    int // increases whenever advertised may have changed

	covered *bitset.BitSet // held or being imported by a rack that counts as the site's copy
	unique  *bitset.BitSet // covered by exactly one such rack

	// samples are what the racks held at two times, OverdueTime apart. The older is first.
	samples   [2]*bitset.BitSet
	sampledAt time.Time

	sentCount, receivedCount int // transfers out of the racks without a seed, and into any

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
	unneeded := c.covered
	if advertised.IsDownloading {
		unneeded = c.scratch.SetAll()
	}
	unneeded.Copy(advertised.Pieces)
	for _, state := range c.racks {
		if state.IsDownloading {
			acceptsOverdue := isExhausted && state.rack.isIdle() && s.canUseMoreSources(c, state)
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
		var once, twice uint64
		for _, state := range c.racks {
			if !state.isScarce && c.hasBestBase(&state.receiver) {
				word := state.Pieces.Words()[index] | state.pending.Words()[index]
				once, twice = once|word, twice|once&word
			}
		}
		covered[index], unique[index] = once, once&^twice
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

// canUseMoreSources is false for a rack that its own ports limit, or that yields to the racks with the delta base.
func (s *Scheduler) canUseMoreSources(c *content, state *rackContent) bool {
	return !s.isCongested(state.rack) && c.hasBestBase(&state.receiver)
}

// checkDemand samples what the racks hold, and widens the search for sources if the site is stalled.
func (s *Scheduler) checkDemand(c *content) {
	if !c.advertised.IsDownloading {
		c.expectedAt = s.now
	}
	if s.now.Sub(c.expectedAt) > s.Tuning.StallTimeout {
		c.fallbackUntil = s.now.Add(s.Tuning.FallbackPeriod)
	}
	if s.now.Sub(c.sampledAt) < max(s.Tuning.OverdueTime, 2*s.timeout) {
		return
	}
	c.sampledAt, c.advertised.IsOverloaded = s.now, c.advertised.IsOverloaded || s.isOverloaded(c)
	slices.Reverse(c.samples[:])
	local := c.samples[1].ClearAll()
	for _, state := range c.racks {
		if !state.isScarce {
			local.InPlaceUnion(state.Pieces)
		}
	}
}

// isOverloaded reports whether the site must send more than it receives, as the hub of a star does.
// What other sites wait for counts only in part, since their own links may be the cause.
func (s *Scheduler) isOverloaded(c *content) bool {
	var owedCount uint
	for _, state := range c.sites {
		if state.OfferLimit > 0 {
			owedCount += c.samples[0].DifferenceCardinality(state.Pieces)
		}
	}
	demandCount := float64(c.sentCount) + min(float64(owedCount), float64(c.sentCount)*maxOwedShare)
	return demandCount > s.Tuning.OverloadRatio*float64(c.receivedCount)+s.Tuning.InitialWindow*float64(len(c.racks))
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
	// No scheduler paces the links that a route passes through, so under a cap only a stall justifies one.
	needsDistantSites := s.now.Before(c.fallbackUntil) ||
		(s.Limits.SiteLinkBitsPerSecond == 0 && slices.ContainsFunc(nearest, func(state *siteContent) bool { return state.IsOverloaded }))
	for _, state := range c.sites {
		site := state.site
		state.isNearest, state.requestedCount = slices.Contains(nearest, state), 0
		if c.advertised.IsDownloading && (state.isNearest || needsDistantSites) {
			leadBytes := site.link.getRate(s.now) * s.computeLeadTime(site).Seconds()
			state.requestedCount = min(int(math.Round(leadBytes/max(site.link.lastBytes, 1)))+min(freeCount, site.countFreeSlots(s.now)), MaxWindow)
			if !state.isNearest { // a probe of its latency
				state.requestedCount = max(state.requestedCount, 1)
			}
		}
	}
}

func (s *Scheduler) computeLeadTime(site *remoteSite) time.Duration {
	return s.Tuning.OfferLeadTime + site.baseLatency + 2*(s.computeBatchInterval()-s.Tuning.BatchInterval)
}
