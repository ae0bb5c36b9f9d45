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
func (t Topology) ComputeMaxRate() Rate {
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
		return layout.canSupplySites(rate, surpluses, originSiteIndex)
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
