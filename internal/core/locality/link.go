package locality

import (
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
)

const (
	// maxSiteCount bounds the sites between all pairs of which a path is measured.
	maxSiteCount = 64
	// A path with more routers may be that through a transit site unless its round trip is
	// shorter than the two parts' by roundTripNoise and by the share roundTripTolerance.
	roundTripNoise     = 2 * time.Millisecond
	roundTripTolerance = 0.1
	// minTellingRoundTrip is the round trip of both parts from which their sum alone shows a transit site.
	minTellingRoundTrip = 10 * time.Millisecond
)

// findSiteLinks returns the pairs of sites between which no other site lies, or none for a full mesh.
// A path is dropped only for two shorter ones, so the sites stay connected.
func (p *planner) findSiteLinks(racks []*rack, nodes []*node) topology.SiteLinkSet {
	probers := p.selectSiteProbers(racks, nodes)
	if len(probers) < 3 || len(probers) > maxSiteCount {
		return ""
	}
	sites := slices.Sorted(maps.Keys(probers))
	var links []topology.SiteLink
	hasShortPath := false
	for index, a := range sites {
		for _, b := range sites[:index] {
			p.requestProbe(probers[a], probers[b], false)
			p.repeatProbe(probers[a], probers[b], false)
			hasShortPath = hasShortPath || p.getPath(probers[a], probers[b]).RoundTrip < minTellingRoundTrip
			if !slices.ContainsFunc(sites, func(transit string) bool { return p.isTransit(probers[a], probers[transit], probers[b]) }) {
				links = append(links, topology.SiteLink{A: a, B: b})
			}
		}
	}
	if hasShortPath && !p.isAwaiting && hasHiddenBottleneck(racks) {
		links = p.dropLinksByQueueDelay(links, racks)
	}
	if set := topology.NewSiteLinkSet(links); 2*len(links) < len(sites)*(len(sites)-1) && set.Validate() == nil {
		return set
	}
	return ""
}

// selectSiteProbers returns one node of each site: the one with the most paths to other sites, which keeps the choice stable.
func (p *planner) selectSiteProbers(racks []*rack, nodes []*node) map[string]*node {
	probers, bestScores := map[string]*node{}, map[string]int{}
	considerNode := func(candidate *node, site string) {
		if candidate.Site != site {
			return
		}
		score := 1
		for _, known := range candidate.edges {
			if known.peer.Site != site {
				score++
			}
		}
		if !candidate.isReachable {
			score = 0
		}
		if probers[site] == nil || score > bestScores[site] {
			probers[site], bestScores[site] = candidate, score
		}
	}
	for _, current := range racks {
		for _, member := range current.nodes {
			considerNode(member, current.Site)
		}
	}
	for _, member := range nodes {
		if member.IsCore() && probers[member.Site] == nil {
			considerNode(member, member.Site)
		}
	}
	return probers
}

// isTransit reports whether the path between a and b appears to cross the site of transit.
func (p *planner) isTransit(a, transit, b *node) bool {
	whole, first, second := p.getPath(a, b), p.getPath(a, transit), p.getPath(transit, b)
	if min(whole.sampleCount, first.sampleCount, second.sampleCount) == 0 {
		return false
	}
	sum := first.RoundTrip + second.RoundTrip
	tolerance := time.Duration(roundTripTolerance * float64(sum))
	switch addedCount := p.countHops(a, b) - max(p.countHops(a, transit), p.countHops(transit, b)); {
	case addedCount > 0:
		return whole.RoundTrip >= sum-tolerance-roundTripNoise
	case addedCount == 0: // A tunnel hides the routers.
		return min(first.RoundTrip, second.RoundTrip) >= max(minTellingRoundTrip, tolerance) && (whole.RoundTrip-sum).Abs() < tolerance/2
	default:
		return false
	}
}

// countHops counts a node at the core as if it were behind a rack's router.
func (p *planner) countHops(a, b *node) int {
	hopCount := p.getPath(a, b).HopCount
	for _, end := range []*node{a, b} {
		if end.IsCore() && hopCount > 0 {
			hopCount++
		}
	}
	return hopCount
}
