package locality

import (
	"math"
	"slices"

	"rackswarm/internal/format/topology"
)

// maxRackHopCount is the number of routers between two containers of one rack: their two hosts.
const maxRackHopCount = 2

// labelSizes holds the number of measured members of each labeled rack.
type labelSizes map[topology.Location]int

func getLabel(current *node) topology.Location { return current.Location }

// findSite returns the site label of most of nodes.
func findSite(nodes []*node) string {
	site, _ := findPlurality(nodes, func(current *node) string { return current.Site })
	return site
}

func countLabels(nodes []*node) labelSizes {
	sizes := labelSizes{}
	for _, current := range nodes {
		sizes[current.Location]++
	}
	return sizes
}

// isWholeRack reports whether set is all of one labeled rack with several members.
func (l labelSizes) isWholeRack(set []*node) bool {
	label := set[0].Location
	return len(set) > 1 && len(set) == l[label] && !slices.ContainsFunc(set, func(current *node) bool { return current.Location != label })
}

func (l labelSizes) areWholeRacks(a, b []*node) bool { return l.isWholeRack(a) && l.isWholeRack(b) }

// hasMembersOutside reports whether a label of set has further members.
func (l labelSizes) hasMembersOutside(set []*node) bool {
	sizes := countLabels(set)
	return slices.ContainsFunc(set, func(current *node) bool { return sizes[current.Location] < l[current.Location] })
}

// findSegments divides the measured nodes by the routers between them. No rack extends beyond its segment.
func (p *planner) findSegments(nodes []*node) [][]*node {
	p.requestChain(nodes, compareLabels, false)
	p.requestChain(nodes, compareAddresses, false)
	if p.isAwaiting {
		return nil
	}
	nodes = slices.DeleteFunc(nodes, func(current *node) bool { return len(current.edges) == 0 })
	singletons := listSingletons(nodes)
	rules := newHopSearch(max(maxRackHopCount, findMinHopCount(singletons)))
	labels := countLabels(nodes)
	rules.needsComparison = func(a, b []*node) bool { return !labels.areWholeRacks(a, b) }
	return p.partitionNodes(singletons, rules, searchWidths)
}

func newHopSearch(maxHopCount int) search {
	return search{needsComparison: func(_, _ []*node) bool { return true }, judgePath: func(known *path) verdict {
		if known.HopCount <= maxHopCount {
			return verdictNear
		}
		return verdictFar
	}}
}

// findMinHopCount returns the lowest hop count between two of sets, or math.MaxInt.
func findMinHopCount(sets [][]*node) int {
	hopCount := math.MaxInt
	visitPathsBetween(sets, func(_ *node, known edge) { hopCount = min(hopCount, known.HopCount) })
	return hopCount
}
