package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/topology"
)

// podSizeFactor is how many times as many racks a pod's group may have, since each of its groups imports a copy over the spine.
const podSizeFactor = 4

// A Group is the racks that share one scheduler: a whole site, a pod, or a part of a large site or pod.
type Group struct {
	Name  string // the site's, then ":POD" for a pod, then "/0" or "/1" for each split
	Racks []topology.Location
}

// ListGroups splits the racks of site by pod, and then by successive bits of a hash of their names, until no group
// has more than maxRackCount. So every node computes the same groups, and a new rack changes only its own.
func ListGroups(fleet *topology.Fleet, site string, maxRackCount int) (groups []Group) {
	racksByPod := listPods(fleet.ListRacks(site))
	if len(racksByPod) <= 1 {
		return splitGroup(Group{Name: site, Racks: fleet.ListRacks(site)}, 1<<63, maxRackCount)
	}
	for _, pod := range slices.Sorted(maps.Keys(racksByPod)) {
		limit := maxRackCount
		if pod != "" {
			limit *= podSizeFactor
		}
		groups = append(groups, splitGroup(Group{Name: formatPodName(site, pod), Racks: racksByPod[pod]}, 1<<63, limit)...)
	}
	return groups
}

func formatPodName(site, pod string) string { return site + ":" + pod }

// listPods returns racks by pod. The core, and each rack that shares its pod with no other, are under "".
// A core beside a sole pod is omitted, since every piece enters that pod once anyway.
func listPods(racks []topology.Location) map[string][]topology.Location {
	rackCounts := map[string]int{}
	for _, rack := range racks {
		rackCounts[rack.GetPod()]++
	}
	racksByPod := map[string][]topology.Location{}
	for _, rack := range racks {
		pod := rack.GetPod()
		if rackCounts[pod] == 1 {
			pod = ""
		}
		racksByPod[pod] = append(racksByPod[pod], rack)
	}
	if rest := racksByPod[""]; len(racksByPod) == 2 && len(rest) == 1 && rest[0].IsCore() {
		delete(racksByPod, "")
	}
	return racksByPod
}

func splitGroup(group Group, mask uint64, maxRackCount int) []Group {
	switch {
	case len(group.Racks) == 0:
		return nil
	case len(group.Racks) <= maxRackCount || mask == 0:
		return []Group{group}
	}
	halves := [2]Group{{Name: group.Name + "/0"}, {Name: group.Name + "/1"}}
	for _, location := range group.Racks {
		half := &halves[min(ComputeRank(location.Rack)&mask, 1)]
		half.Racks = append(half.Racks, location)
	}
	return append(splitGroup(halves[0], mask>>1, maxRackCount), splitGroup(halves[1], mask>>1, maxRackCount)...)
}

// ListGroupRacks returns the racks in the group of location, or none if fleet has no member there.
func ListGroupRacks(fleet *topology.Fleet, location topology.Location, maxRackCount int) []topology.Location {
	for _, group := range ListGroups(fleet, location.Site, maxRackCount) {
		if slices.Contains(group.Racks, location) {
			return group.Racks
		}
	}
	return nil
}

// canGroupRelay reports whether group has or downloads c, or may be electing a scheduler.
func (s *Scheduler) canGroupRelay(c *content, group *remoteGroup) bool {
	if !group.inventory.HasSnapshot() {
		return s.now.Sub(group.connectedAt) < s.Tuning.SessionTimeout+s.timeout
	}
	state := c.findGroup(group)
	return state != nil && !state.isSuspended()
}

// chooseSourceGroups decides from which groups this one imports c: from a few of its own
// site and, if it is the site's entry group, from a few of each nearest site.
func (s *Scheduler) chooseSourceGroups(c *content) {
	relaysBySite := map[string][]*groupContent{}
	nearest := s.listNearestSites(c)
	for _, state := range c.sites {
		state.isNearest, state.otherStripes = false, 0
	}
	for _, state := range nearest {
		if state.isNearest = state.site.isWholeSite(); !state.isNearest && !state.isSuspended() {
			relaysBySite[state.site.siteName] = append(relaysBySite[state.site.siteName], state)
		}
	}
	for _, relays := range relaysBySite {
		slices.SortFunc(relays, func(a, b *groupContent) int { return cmp.Compare(a.site.name, b.site.name) })
	}
	siblings := relaysBySite[s.Self.Site]
	c.entryGroup = s.chooseEntryGroup(c, siblings)
	// A site with a complete group needs no other site.
	c.isEntryGroup = c.advertised.HasSeed || (c.entryGroup == nil && !slices.ContainsFunc(siblings, func(state *groupContent) bool { return !state.IsDownloading }))
	for siteName, relays := range relaysBySite {
		if siteName == s.Self.Site {
			s.chooseParents(c, relays)
		} else {
			s.chooseExporters(c, relays)
		}
	}
	for _, state := range c.sites {
		state.isPermitted = c.isEntryGroup || state.site.siteName == s.Self.Site
		state.isNearest = state.isNearest && state.isPermitted
	}
}

// chooseEntryGroup returns the one of siblings that imports c from other sites, or nil for this group.
// It prefers a seed, then a delta base, then the group whose stall in that role is oldest.
func (s *Scheduler) chooseEntryGroup(c *content, siblings []*groupContent) (entry *groupContent) {
	best, bestName := &c.advertised, s.groupName
	for _, state := range siblings {
		if cmp.Or(
			compareTrueFirst(state.HasSeed, best.HasSeed), compareTrueFirst(hasBase(state.Holding), hasBase(best)),
			cmp.Compare(state.EntryStallCount, best.EntryStallCount), cmp.Compare(state.site.name, bestName),
		) < 0 {
			entry, best, bestName = state, state.Holding, state.site.name
		}
	}
	return entry
}

// checkEntryRole passes the role of the entry group on if no other site supplies this group, which may be unable to reach them.
func (s *Scheduler) checkEntryRole(c *content) {
	const maxEntryTimeoutDoublings = 3
	timeout, highestCount := s.Tuning.StallTimeout+s.Tuning.InitialLatency, s.entryStallCount
	hasEntryFailure := HasCap(s.caps) && c.hasEntryFailure()
	for _, state := range c.sites {
		if s.isSibling(state.site) {
			highestCount = max(highestCount, state.EntryStallCount)
			continue
		}
		timeout = max(timeout, tuning.ScaleDuration(state.site.link.latency, s.Tuning.LateFactor))
		// Every lease advances pacedUntil, also without a cap, so failing ones would extend timeout without end.
		if link := state.site.link; link.capBitsPerSecond > 0 && !hasEntryFailure {
			timeout = max(timeout, link.pacedUntil.Sub(c.enteredAt)+s.Tuning.StallTimeout)
		}
	}
	hasOtherSite := s.groupName != s.Self.Site && len(s.Fleet.ListSites()) > 1
	knownCount := c.advertised.KnownCount
	switch {
	case !c.isEntryGroup || !hasOtherSite || c.advertised.HasSeed || !c.advertised.IsDownloading || knownCount == 0 || c.covered.Rank(knownCount-1) == knownCount:
		c.enteredAt = s.now
	case s.now.Sub(c.enteredAt) > timeout<<min(c.entryStallCount, maxEntryTimeoutDoublings):
		c.enteredAt, c.entryStallCount, s.entryStallCount = s.now, c.entryStallCount+1, highestCount+1
	}
}

// hasEntryFailure reports whether a lease from another site has failed since c.enteredAt.
func (c *content) hasEntryFailure() bool {
	return slices.ContainsFunc(c.sites, func(remote *groupContent) bool {
		return !remote.isSibling && slices.ContainsFunc(c.racks, func(state *rackContent) bool {
			used := state.paths[supplier{site: remote.site}]
			return used != nil && used.failedAt.After(c.enteredAt)
		})
	})
}

// recordEntry accounts for a completed import of c from group.
func (s *Scheduler) recordEntry(c *content, group *remoteGroup) {
	if c.isEntryGroup && group != nil && !s.isSibling(group) {
		c.enteredAt, s.entryStallCount = s.now, 0
	}
}

// hasBase reports whether a group has a delta base. It advertises no rank while it accepts any source.
func hasBase(h *pieceset.Holding) bool { return h.BaseRank > 0 || len(h.SourceSites) > 0 }

// isSibling reports whether group, which may be nil, is another group of this site.
func (s *Scheduler) isSibling(group *remoteGroup) bool {
	return group != nil && group.siteName == s.Self.Site
}

func (site *remoteGroup) isWholeSite() bool { return site.name == site.siteName }

// isAtSpine reports whether the group is the part of a site with pods that is in none.
func (site *remoteGroup) isAtSpine() bool { return site.name == formatPodName(site.siteName, "") }

// needsProgress reports whether group is told of each piece of c. The others learn only when
// the download starts and ends, so that a scheduler's work per piece does not grow with the fleet.
func (s *Scheduler) needsProgress(c *content, group *remoteGroup) bool {
	state := c.findGroup(group)
	return (group.isWholeSite() && s.groupName == s.Self.Site) || (state != nil && state.isPartner())
}

// isPartner reports whether pieces move between the remote group and this one.
func (state *groupContent) isPartner() bool { return state.isNearest || state.hasRequestedOffers }
