package scheduler

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/topology"
)

// A Group is the racks that share one scheduler: a whole site, or a part of a large one.
type Group struct {
	Name  string // the site's, followed by "/0" or "/1" for each split
	Racks []topology.Location
}

// ListGroups splits the racks of site by successive bits of a hash of their names, until no group has more
// than maxRackCount. So every node computes the same groups, and a new rack changes only its own.
func ListGroups(fleet *topology.Fleet, site string, maxRackCount int) []Group {
	return splitGroup(Group{Name: site, Racks: fleet.ListRacks(site)}, 1<<63, maxRackCount)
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
func (s *Scheduler) canGroupRelay(c *content, group *remoteSite) bool {
	if !group.inventory.HasSnapshot() {
		return s.now.Sub(group.connectedAt) < s.Tuning.SessionTimeout+s.timeout
	}
	state := c.findSite(group)
	return state != nil && !state.isSuspended()
}

// chooseSourceGroups decides from which groups this one imports c: from a few of its own
// site and, if it is the site's entry group, from one group of each nearest site.
func (s *Scheduler) chooseSourceGroups(c *content) {
	relaysBySite := map[string][]*siteContent{}
	nearest := s.listNearestSites(c)
	for _, state := range c.sites {
		state.isNearest = false
	}
	for _, state := range nearest {
		if state.isNearest = state.site.isWholeSite(); !state.isNearest && !state.isSuspended() {
			relaysBySite[state.site.siteName] = append(relaysBySite[state.site.siteName], state)
		}
	}
	// The entry group is the one with the seed. Without one, it is the first, unless another is complete.
	isEntryGroup := c.advertised.HasSeed || !slices.ContainsFunc(relaysBySite[s.Self.Site], func(state *siteContent) bool {
		return state.HasSeed || !state.IsDownloading || state.site.name < s.groupName
	})
	for siteName, relays := range relaysBySite {
		slices.SortFunc(relays, func(a, b *siteContent) int { return cmp.Compare(a.site.name, b.site.name) })
		if siteName == s.Self.Site {
			s.chooseSiblings(c, relays)
		} else {
			relays[ComputeRank(s.Self.Site)>>32%uint64(len(relays))].isNearest = true
		}
	}
	for _, state := range c.sites {
		state.isPermitted = isEntryGroup || state.site.siteName == s.Self.Site
		state.isNearest = state.isNearest && state.isPermitted
	}
}

// isSibling reports whether group, which may be nil, is another group of this site.
func (s *Scheduler) isSibling(group *remoteSite) bool {
	return group != nil && group.siteName == s.Self.Site
}

func (site *remoteSite) isWholeSite() bool { return site.name == site.siteName }

// needsProgress reports whether group is told of each piece of c. The others learn only when
// the download starts and ends, so that a scheduler's work per piece does not grow with the fleet.
func (s *Scheduler) needsProgress(c *content, group *remoteSite) bool {
	state := c.findSite(group)
	return (group.isWholeSite() && s.groupName == s.Self.Site) || (state != nil && state.isPartner())
}

// isPartner reports whether pieces move between the remote group and this one.
func (state *siteContent) isPartner() bool { return state.isNearest || state.hasRequestedOffers }
