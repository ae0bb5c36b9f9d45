package scheduler

import (
	"math"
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
	unique  *bitset.BitSet // covered by exactly one such rack

	// Samples, OverdueTime apart, of what the site and its nearest sites held. The older is first.
	localSamples, nearbySamples [2]*bitset.BitSet
	sampledAt                   time.Time

	sentCount, receivedCount int // transfers out of and into the racks that are not scarce

	progressAt    time.Time // latest check at which the site was importing or needed nothing
	fallbackUntil time.Time // until then, every site and source is acceptable
}

func newDemand(now time.Time, pieceCount uint) demand {
	newSet := func() *bitset.BitSet { return bitset.New(pieceCount) }
	return demand{
		advertised: pieceset.Holding{Pieces: newSet()}, covered: newSet(), unique: newSet(), progressAt: now,
		localSamples: [2]*bitset.BitSet{newSet(), newSet()}, nearbySamples: [2]*bitset.BitSet{newSet(), newSet()},
	}
}

// updateDemand recomputes which pieces the site has, and which it needs from other sites.
func (s *Scheduler) updateDemand(c *content) {
	c.version++
	advertised := &c.advertised
	advertised.KnownCount, advertised.IsDownloading = 0, false
	needsDelta, hasBase := false, false
	for _, state := range c.racks {
		advertised.IsDownloading = advertised.IsDownloading || state.IsDownloading
		advertised.KnownCount = max(advertised.KnownCount, state.KnownCount)
		needsDelta, hasBase = needsDelta || (state.IsDownloading && state.HasBase), hasBase || state.HasBase
	}
	advertised.HasBase = hasBase
	if advertised.IsDownloading {
		advertised.HasBase = needsDelta && !s.now.Before(c.fallbackUntil)
	}

	isOverloaded := float64(c.sentCount-c.receivedCount) > s.Tuning.InitialWindow*float64(len(c.racks))
	isExhausted := !s.candidates.Collect(c.nearbySamples[0], 0, advertised.KnownCount, 0, c.covered)
	covered, unique, unneeded := c.covered.Words(), c.unique.Words(), advertised.Pieces.Words()
	for index := range covered {
		var once, twice, lacking, overdue, entering uint64
		for _, state := range c.racks {
			word := state.Pieces.Words()[index] | state.pending.Words()[index]
			if !state.isScarce && (state.HasBase || !c.needsDelta()) {
				once, twice = once|word, twice|once&word
			}
			if state.IsDownloading {
				lacking |= ^word
				entering |= state.pending.Words()[index]
				if (isOverloaded || (isExhausted && state.rack.isIdle())) && s.canUseMoreSources(c, state) {
					overdue |= c.localSamples[0].Words()[index] &^ word
				}
			}
		}
		covered[index], unique[index] = once, once&^twice
		if unneeded[index] = once &^ (overdue &^ entering); advertised.IsDownloading {
			unneeded[index] |= ^lacking
		}
	}
	// Removes the bits of the last word that are beyond the piece count.
	advertised.Pieces.Words()[len(unneeded)-1] &= math.MaxUint64 >> (-c.pieceCount % 64)
}

func (d *demand) needsDelta() bool { return d.advertised.HasBase && d.advertised.IsDownloading }

// canUseMoreSources is false for a rack that its own ports limit, or that yields to the racks with the delta base.
func (s *Scheduler) canUseMoreSources(c *content, state *rackContent) bool {
	return !s.isCongested(state.rack) && (state.HasBase || !c.needsDelta())
}

// checkDemand samples what is nearby, and widens the search for sources if the site is idle.
func (s *Scheduler) checkDemand(c *content) {
	if !c.advertised.IsDownloading || slices.ContainsFunc(c.racks, func(state *rackContent) bool { return state.pending.Any() }) {
		c.progressAt = s.now
	}
	if s.now.Sub(c.progressAt) > s.Tuning.StallTimeout || s.isNearbySiteOverloaded(c) {
		c.fallbackUntil = s.now.Add(s.Tuning.FallbackPeriod)
	}
	if s.now.Sub(c.sampledAt) < s.Tuning.OverdueTime {
		return
	}
	c.sampledAt = s.now
	slices.Reverse(c.localSamples[:])
	slices.Reverse(c.nearbySamples[:])
	local, nearby := c.localSamples[1].ClearAll(), c.nearbySamples[1].ClearAll()
	for _, state := range c.racks {
		if !state.isScarce {
			local.InPlaceUnion(state.Pieces)
		}
	}
	for _, state := range s.listNearestSites(c) {
		if state.site.link.hasRoom(s.now) {
			nearby.InPlaceUnion(state.Pieces)
		}
	}
}

// isNearbySiteOverloaded reports whether a rack is idle although a nearest site,
// whose link has room, has long had pieces that this site needs. Under a cap on
// site links it is false, because no scheduler paces the links that a route passes through.
func (s *Scheduler) isNearbySiteOverloaded(c *content) bool {
	isIdle := slices.ContainsFunc(c.racks, func(state *rackContent) bool {
		return state.IsDownloading && state.rack.isIdle() && s.canUseMoreSources(c, state)
	})
	return isIdle && s.Limits.SiteLinkBitsPerSecond == 0 &&
		s.candidates.Collect(c.nearbySamples[0], 0, c.advertised.KnownCount, 0, c.advertised.Pieces, c.covered)
}

// listNearestSites returns the sites that share c and are linked to this one
// directly, or through sites that cannot relay it.
func (s *Scheduler) listNearestSites(c *content) []*siteContent {
	if len(s.Fleet.SiteLinks()) == 0 {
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
	if len(s.Fleet.SiteLinks()) == 0 {
		return s.Fleet.Sites()
	}
	var names []string
	for _, link := range s.Fleet.SiteLinks() {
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
