package pull

import (
	"cmp"
	"net/url"
	"slices"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/topology"
)

const (
	// guestSite is the one site of a pull's fleet, so that one scheduler sees every holder.
	guestSite = "pull"
	// A pull uses maxRackSourceCount holders in each of maxSourceRackCount racks, and as many more of both after each stall.
	maxSourceRackCount = 4
	maxRackSourceCount = 4
)

// mapLocation returns the location in a pull's fleet of a machine at location.
func mapLocation(location topology.Location) topology.Location {
	if location.IsCore() {
		return topology.Location{Site: guestSite}
	}
	return topology.Location{Site: guestSite, Rack: url.PathEscape(location.Site) + ":" + url.PathEscape(location.Rack)}
}

// buildSelf returns the pull as a member of its fleet. Without a rack, it has one of its own.
func buildSelf(name string, location topology.Location) topology.Member {
	if location.IsCore() {
		return topology.Member{Name: name, Location: topology.Location{Site: guestSite, Rack: "self"}}
	}
	return topology.Member{Name: name, Location: mapLocation(location)}
}

// buildFleet returns the fleet of a guest, as package swarm describes it. site is its real one.
func buildFleet(self topology.Member, site string, peers, sources []topology.Member) *topology.Fleet {
	members := []topology.Member{self}
	for index, member := range slices.Concat(peers, sources) {
		members = append(members, topology.Member{
			Name: member.Name, Address: member.Address, Location: mapLocation(member.Location), IsOrigin: index >= len(peers), IsDistant: member.Site != site,
		})
	}
	return topology.NewFleet(members, nil)
}

// selectPeers returns those of the site's other pulls that share a scheduler with the one at location. They all
// select the same sources: a rack with a holder is on its own, and the other racks form groups as those of agents do.
func selectPeers(location topology.Location, peers, holders []topology.Member) []topology.Member {
	hasHolder := map[topology.Location]bool{}
	for _, holder := range holders {
		hasHolder[holder.Location] = true
	}
	racks := []topology.Location{location}
	if !hasHolder[location] {
		importers := slices.DeleteFunc(slices.Clone(peers), func(peer topology.Member) bool { return hasHolder[peer.Location] })
		racks = scheduler.ListGroupRacks(topology.NewFleet(append(importers, topology.Member{Location: location}), nil), location, tuning.GetDefaults().MaxGroupRackCount)
	}
	return slices.DeleteFunc(slices.Clone(peers), func(peer topology.Member) bool { return !slices.Contains(racks, peer.Location) })
}

// limitSources bounds the subscriptions of a pull at each distance from location. Pulls with equal arguments get equal results.
func limitSources(sources []topology.Member, location topology.Location, seed string, stallCount int) []topology.Member {
	computeRank := func(name string) uint64 { return scheduler.ComputeRank(seed + name) }
	sources = slices.SortedFunc(slices.Values(sources), func(a, b topology.Member) int {
		return cmp.Or(cmp.Compare(computeRank(a.String()), computeRank(b.String())), cmp.Compare(computeRank(a.Name), computeRank(b.Name)))
	})
	rackCounts, sourceCounts := map[int]int{}, map[topology.Location]int{}
	return slices.DeleteFunc(sources, func(source topology.Member) bool {
		distance := computeDistance(location, source)
		if sourceCounts[source.Location] == 0 {
			if rackCounts[distance]++; rackCounts[distance] > maxSourceRackCount*(1+stallCount) {
				return true
			}
		}
		sourceCounts[source.Location]++
		return sourceCounts[source.Location] > maxRackSourceCount*(1+stallCount)
	})
}
