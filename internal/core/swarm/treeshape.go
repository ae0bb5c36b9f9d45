package swarm

import (
	"cmp"
	"slices"
	"strconv"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/format/topology"
)

// parentsPerRack is how many servers of a rack are tried as a parent before
// the rack itself is skipped.
const parentsPerRack = 2

// A treeShape derives the tree of one stripe from the membership by rendezvous
// hashing, so that all nodes agree on it without a message.
//
// The tree is a path through the racks, site by site, because then no rack
// sends a piece twice. It branches only at an origin in a site's core, which
// has no uplink, and where the site links allow no path.
type treeShape struct {
	fleet       *topology.Fleet
	stripeIndex int
	root        topology.Member // zero if the fleet has no origin
}

func newTreeShape(fleet *topology.Fleet, stripeIndex int) treeShape {
	shape := treeShape{fleet: fleet, stripeIndex: stripeIndex}
	if index := slices.IndexFunc(fleet.Members(), func(member topology.Member) bool { return member.IsOrigin }); index >= 0 {
		shape.root = fleet.Members()[index]
	}
	return shape
}

// sortByHash returns items in the stripe's order, with the one called rootName first.
func sortByHash[Item comparable](shape treeShape, items []Item, rootName string, getName func(Item) string) []Item {
	keys := make(map[Item]uint64, len(items))
	for _, item := range items {
		if name := getName(item); name != rootName {
			keys[item] = scheduler.ComputeRank(strconv.Itoa(shape.stripeIndex) + "/" + name)
		}
	}
	return slices.SortedFunc(slices.Values(items), func(a, b Item) int { return cmp.Compare(keys[a], keys[b]) })
}

// listImporters returns the servers at location, the preferred importer first.
func (shape treeShape) listImporters(location topology.Location) []string {
	var names []string
	for _, member := range shape.fleet.ListRackMembers(location) {
		names = append(names, member.Name)
	}
	return sortByHash(shape, names, shape.root.Name, func(name string) string { return name })
}

// listRacks returns every rack, in a depth-first walk along the site links.
func (shape treeShape) listRacks() []topology.Location {
	sites := sortByHash(shape, shape.fleet.Sites(), shape.root.Site, func(site string) string { return site })
	var racks []topology.Location
	isVisited := map[string]bool{}
	var visitSite func(site string)
	visitSite = func(site string) {
		if isVisited[site] {
			return
		}
		isVisited[site] = true
		racks = append(racks, sortByHash(shape, shape.fleet.ListRacks(site), shape.root.String(), topology.Location.String)...)
		for _, next := range sites {
			if shape.fleet.AreLinked(site, next) {
				visitSite(next)
			}
		}
	}
	for _, site := range sites {
		visitSite(site)
	}
	return racks
}

// listParents returns the servers that the rack at location may import from,
// the preferred one first: those of the preceding racks in its own or a linked
// site, nearest first. The list wraps around, which closes the path into a ring
// when the root is gone, so that any holder feeds all the other racks.
func (shape treeShape) listParents(location topology.Location) []string {
	racks := shape.listRacks()
	position := slices.Index(racks, location)
	if position < 0 {
		return nil
	}
	racks = slices.Concat(racks[position+1:], racks[:position])
	slices.Reverse(racks)
	// A core has no uplink to spare, so it precedes every rack of another site.
	if index := slices.Index(racks, shape.root.Location); index >= 0 && shape.root.IsCore() {
		if firstRemote := slices.IndexFunc(racks[:index], func(rack topology.Location) bool { return rack.Site != location.Site }); firstRemote >= 0 {
			racks = slices.Insert(slices.Delete(racks, index, index+1), firstRemote, shape.root.Location)
		}
	}
	var parents []string
	for _, rack := range racks {
		if rack.Site == location.Site || shape.fleet.AreLinked(rack.Site, location.Site) {
			importers := shape.listImporters(rack)
			parents = append(parents, importers[:min(len(importers), parentsPerRack)]...)
		}
	}
	return parents
}
