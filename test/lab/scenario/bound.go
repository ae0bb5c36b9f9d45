package scenario

import (
	"math"
	"slices"
	"sort"
	"time"
)

// maxBoundSiteCount limits the sites whose every subset is examined. Beyond it,
// only single sites and their complements are, which gives a weaker bound.
const maxBoundSiteCount = 12

// ComputeBound returns a time within which no distributor can bring sizeBytes from
// the origin to every server. Like a floor, it ignores headers and delays.
func (t Topology) ComputeBound(sizeBytes int64) time.Duration {
	return t.ComputeMaxRate().computeDuration(sizeBytes)
}

// ComputeMaxRate returns an upper bound of the rate at which every server can receive
// the origin's bytes. It depends on the topology alone. Only hosts copy bytes, so a
// rate must satisfy two conditions:
//
//   - Every cut between the origin and a server carries it.
//   - Every rack and every set of sites can be supplied by its own hosts' ports and its inward links.
func (t Topology) ComputeMaxRate() Rate { return t.searchMaxRate(Layout.canSupplySites) }

// ComputeSingleCopyBound is ComputeBound for a distributor that sends one copy into each site, transit included.
func (t Topology) ComputeSingleCopyBound(sizeBytes int64) time.Duration {
	return t.ComputeMaxSingleCopyRate().computeDuration(sizeBytes)
}

// ComputeMaxSingleCopyRate is ComputeMaxRate without transit: each site is supplied by the hosts of its linked sites.
func (t Topology) ComputeMaxSingleCopyRate() Rate {
	return min(t.ComputeMaxRate(), t.searchMaxRate(Layout.canSupplyFromLinkedSites))
}

// searchMaxRate returns the highest rate that the racks and canSupplySites accept. A site's
// surplus is the most by which the egress of its racks and its core can exceed their ingress.
func (t Topology) searchMaxRate(canSupplySites func(layout Layout, rate Rate, surpluses []Rate, originSiteIndex int) bool) Rate {
	layout := t.BuildLayout()
	originRate, _ := t.GetPortRate(OriginName)
	limit := originRate
	racks := make([]rackCapacity, len(layout.Racks))
	originSiteIndex := slices.Index(layout.Sites, t.Origin)
	isOriginAtCore := originSiteIndex >= 0
	for index, rack := range layout.Racks {
		capacity := rackCapacity{Rack: rack, hasOrigin: rack.Name == t.Origin}
		for _, server := range rack.Servers {
			portRate, _ := t.GetPortRate(server)
			capacity.uploadRate, limit = capacity.uploadRate+portRate, min(limit, portRate)
		}
		if capacity.hasOrigin {
			capacity.uploadRate, originSiteIndex = capacity.uploadRate+originRate, rack.SiteIndex
		}
		if t.HasRackPool {
			capacity.uploadRate = min(capacity.uploadRate, t.GetRackPoolRate())
		}
		if !capacity.hasOrigin || len(layout.Racks) > 1 {
			limit = min(limit, rack.UplinkRate)
		}
		racks[index] = capacity
	}
	isFeasible := func(rate Rate) bool {
		surpluses := make([]Rate, len(layout.Sites))
		if isOriginAtCore {
			surpluses[originSiteIndex] = originRate
		}
		for _, rack := range racks {
			ingress, surplus := rack.computeBalance(rate)
			if ingress > rack.UplinkRate {
				return false
			}
			surpluses[rack.SiteIndex] += surplus
		}
		return canSupplySites(layout, rate, surpluses, originSiteIndex)
	}
	return Rate(sort.Search(int(limit), func(rate int) bool { return !isFeasible(Rate(rate + 1)) }))
}

type rackCapacity struct {
	Rack

	uploadRate Rate // of all its hosts together
	hasOrigin  bool
}

// computeBalance returns the least ingress with which the servers receive rate,
// and the most by which the rack's egress can then exceed its ingress.
func (r rackCapacity) computeBalance(rate Rate) (ingress, surplus Rate) {
	spareRate := r.uploadRate - Rate(len(r.Servers))*rate
	if ingress = max(0, -spareRate); !r.hasOrigin {
		ingress = max(ingress, rate)
	}
	return ingress, min(r.UplinkRate-ingress, spareRate)
}

// canSupplySites reports whether the links into each set of sites cover its
// deficit, and carry rate unless the set contains the origin.
func (l Layout) canSupplySites(rate Rate, surpluses []Rate, originSiteIndex int) bool {
	for _, set := range listSiteSets(len(l.Sites)) {
		hasSite := func(index int) bool { return set&(1<<index) != 0 }
		var cutRate, surplus Rate
		for _, link := range l.SiteLinks {
			if hasSite(link.A) != hasSite(link.B) {
				cutRate += link.Rate
			}
		}
		for index, siteSurplus := range surpluses {
			if hasSite(index) {
				surplus += siteSurplus
			}
		}
		if cutRate+surplus < 0 || (!hasSite(originSiteIndex) && cutRate < rate) {
			return false
		}
	}
	return true
}

// canSupplyFromLinkedSites reports whether, for each set of sites, the hosts of their
// linked sites can export what the set must import, and those outside it one copy to each of its parts.
func (l Layout) canSupplyFromLinkedSites(rate Rate, surpluses []Rate, originSiteIndex int) bool {
	for _, set := range listSiteSets(len(l.Sites)) {
		linkRates := make([]Rate, len(l.Sites)) // from each site to those of the set
		for _, link := range l.SiteLinks {
			linkRates[link.A] += link.Rate * Rate(set>>link.B&1)
			linkRates[link.B] += link.Rate * Rate(set>>link.A&1)
		}
		var balance, outsideRate Rate
		for index, surplus := range surpluses {
			importRate := max(-surplus, 0)
			if index != originSiteIndex {
				if importRate > rate {
					return false
				}
				importRate = rate
			}
			exportRate := min(surplus+importRate, linkRates[index])
			if balance += exportRate; set&(1<<index) != 0 {
				balance -= importRate
			} else {
				outsideRate += exportRate
			}
		}
		if balance < 0 || (set&(1<<originSiteIndex) == 0 && outsideRate < rate*Rate(l.countComponents(set))) {
			return false
		}
	}
	return true
}

// countComponents returns the number of connected components among the sites of set.
func (l Layout) countComponents(set uint64) (componentCount int) {
	for ; set != 0; componentCount++ {
		for previous, component := uint64(0), set&-set; previous != component; set &^= component {
			previous = component
			for _, link := range l.SiteLinks {
				if ends := uint64(1)<<link.A | 1<<link.B; ends&component != 0 {
					component |= ends & set
				}
			}
		}
	}
	return componentCount
}

// listSiteSets returns non-empty sets of site indexes as bit masks.
func listSiteSets(siteCount int) []uint64 {
	all := uint64(math.MaxUint64) >> (64 - siteCount)
	sets := []uint64{all}
	if siteCount > maxBoundSiteCount {
		for index := range siteCount {
			sets = append(sets, 1<<index, all&^(1<<index))
		}
		return sets
	}
	for set := uint64(1); set < all; set++ {
		sets = append(sets, set)
	}
	return sets
}
