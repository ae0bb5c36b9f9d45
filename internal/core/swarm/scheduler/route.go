package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// slowSupplierFactor multiplies StallTimeout once a nearest site has proved to be merely slow.
const slowSupplierFactor = 10

// A stallDetector decides when a site's nearest sites have failed to supply a content.
type stallDetector struct {
	importExpectedAt time.Time
	// isStalled makes every site and source acceptable, although pieces then cross other sites.
	isStalled bool
	// hasRecovered is set once a nearest site has ended a stall.
	hasRecovered bool
}

func (d *stallDetector) checkStall(now time.Time, needsPieces bool, timeout time.Duration) {
	if !needsPieces {
		d.importExpectedAt, d.isStalled = now, false
	}
	if d.hasRecovered {
		timeout *= slowSupplierFactor
	}
	d.isStalled = d.isStalled || now.Sub(d.importExpectedAt) > timeout
}

func (d *stallDetector) recordProgress(nextExpectedAt time.Time, isFromNearestSite bool) {
	d.importExpectedAt = nextExpectedAt
	if d.isStalled && isFromNearestSite {
		d.isStalled, d.hasRecovered = false, true
	}
}

// listNearestSites returns the sites that share c and are linked to this one directly, or
// through sites that cannot relay it. It searches once per CheckInterval, and when c.sites has changed.
func (s *Scheduler) listNearestSites(c *content) []*groupContent {
	if len(s.Fleet.ListSiteLinks()) == 0 {
		return c.sites
	}
	if cache := &c.nearestCache; s.now.Sub(cache.searchedAt) >= s.Tuning.CheckInterval || !slices.Equal(cache.candidates, c.sites) {
		*cache = nearestCache{searchedAt: s.now, candidates: append(cache.candidates[:0], c.sites...), nearest: s.searchNearestSites(c)}
	}
	return c.nearestCache.nearest
}

type nearestCache struct {
	searchedAt          time.Time
	candidates, nearest []*groupContent
}

func (s *Scheduler) searchNearestSites(c *content) []*groupContent {
	canRelay := func(name string) bool {
		return !c.isSiteBypassed(name) &&
			slices.ContainsFunc(s.remoteGroups, func(site *remoteGroup) bool { return site.siteName == name && s.canGroupRelay(c, site) })
	}
	isLinked := func(name string) bool { return name == s.Self.Site || s.Fleet.AreLinked(s.Self.Site, name) }
	throughRelays := s.searchSites(canRelay)
	throughOthers := s.searchSites(func(name string) bool { return !canRelay(name) })
	// A route around a cut link crosses the relays, so a site behind them is never nearest.
	return s.selectBypassingSites(c, slices.DeleteFunc(slices.Clone(c.sites), func(state *groupContent) bool {
		name := state.site.siteName
		return !isLinked(name) && (throughOthers[name] == "" || throughRelays[name] != "")
	}))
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

// searchSites returns the sites that are reachable through those for which
// canPass is true, each with the first site on a shortest route to it.
func (s *Scheduler) searchSites(canPass func(name string) bool) map[string]string {
	firstHops := map[string]string{s.Self.Site: ""}
	for queue := []string{s.Self.Site}; len(queue) > 0; queue = queue[1:] {
		for _, name := range s.listLinkedSites(queue[0]) {
			if _, isReached := firstHops[name]; !isReached {
				if firstHops[name] = cmp.Or(firstHops[queue[0]], name); canPass(name) {
					queue = append(queue, name)
				}
			}
		}
	}
	return firstHops
}
