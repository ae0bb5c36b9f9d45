package locality

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// minRateRatio is how many times as fast as its uplink a rack must be inside for a train to show it.
	minRateRatio = 3
	// minNearRatio is how many times as fast as the far paths a near one is.
	minNearRatio = 2
)

// splitSegment divides segment by rate. isFlat is set if its site has no other.
func (p *planner) splitSegment(segment []*node, isFlat bool, labels labelSizes) [][]*node {
	probeCount, singletons := len(p.plan.Probes), listSingletons(segment)
	p.requestChain(segment, compareLabels, true)
	p.requestChain(segment, compareAddresses, true)
	scale := measureScale(singletons)
	if len(p.plan.Probes) == probeCount && scale.farRate == 0 && isFlat {
		// If neither order has two members of one rack in a row, every path so far is equally slow.
		p.requestChain(segment, func(a, b *node) int { return cmp.Compare(xxhash.Sum64String(a.Name), xxhash.Sum64String(b.Name)) }, true)
	}
	if len(p.plan.Probes) > probeCount || scale.farRate == 0 {
		return [][]*node{segment}
	}
	sets := joinNearSets(singletons, scale.judgePath)
	for _, siblings := range groupBy(sets, findSite) {
		// In a flat site with one cluster, the other nodes have slow ports, and repeated trains would only load those.
		if sharedCount := p.searchSite(siblings, scale, labels); sharedCount > 1 || !isFlat {
			p.repeatTrains(slices.DeleteFunc(siblings, labels.isWholeRack))
		}
	}
	if !p.isAwaiting {
		// A node that is near no other of its site may be in a rack of another, and one moves only if it is far from its own.
		p.partitionNodes(sets, search{judgePath: scale.judgePath, hasTrains: true, needsComparison: func(a, b []*node) bool {
			switch {
			case findSite(a) == findSite(b):
				return false
			case isSole(a) || isSole(b):
				return isSole(a) != isSole(b)
			default:
				return sharesSite(a, b)
			}
		}}, searchWidths)
	}
	if p.isAwaiting {
		return sets
	}
	// Where routers delimit the racks, the sole nodes beside one cluster have slow ports, and belong to it whatever their labels.
	sets = dissolveSlowSets(sets, scale)
	if isRouted := !isFlat || labels.hasMembersOutside(segment); isRouted && len(slices.DeleteFunc(slices.Clone(sets), isSole)) <= 1 {
		return [][]*node{segment}
	}
	if sets = p.confirmJoins(sets, scale); p.isAwaiting {
		return sets
	}
	return p.dissolveUnprovenSets(sets, labels)
}

// dissolveSlowSets makes sole nodes of each slow set that is not far faster inside than outward, such as two servers with slow ports.
func dissolveSlowSets(sets [][]*node, scale rateScale) (kept [][]*node) {
	indexes, outwardRates := indexSets(sets), make([]float64, len(sets))
	visitPathsBetween(sets, func(from *node, known edge) {
		for _, index := range []int{indexes[from], indexes[known.peer]} {
			outwardRates[index] = max(outwardRates[index], known.BytesPerSecond)
		}
	})
	for index, set := range sets {
		if rate := measureScale(listSingletons(set)).topRate; minRateRatio*rate <= scale.topRate && rate < minRateRatio*outwardRates[index] {
			kept = append(kept, listSingletons(set)...)
		} else {
			kept = append(kept, set)
		}
	}
	return kept
}

func sharesSite(a, b []*node) bool {
	sites := map[string]bool{}
	for _, current := range a {
		sites[current.Site] = true
	}
	return slices.ContainsFunc(b, func(current *node) bool { return sites[current.Site] })
}

func isSole(set []*node) bool { return len(set) == 1 }

// searchSite requests the trains that could join two of sets, which are those of one site and segment.
// It returns how many of them have several nodes.
func (p *planner) searchSite(sets [][]*node, scale rateScale, labels labelSizes) int {
	probeCount, shared := len(p.plan.Probes), slices.DeleteFunc(slices.Clone(sets), isSole)
	rules := search{judgePath: scale.judgePath, hasTrains: true, needsComparison: func(a, b []*node) bool {
		return !labels.areWholeRacks(a, b)
	}}
	// Slow ports cut a chain into many sets, which join before any is compared with the sole nodes.
	p.partitionNodes(shared, rules, searchWidths[:1])
	switch {
	case len(p.plan.Probes) > probeCount:
	case len(shared) > 1:
		p.partitionNodes(sets, rules, searchWidths)
	default: // Nothing suggests a second rack, so the sole nodes probably have slow ports, which a wide search would fill.
		p.partitionNodes(sets, rules, searchWidths[:1])
		if len(shared) == 1 {
			p.requestFromSoleNodes(sets, shared[0], scale)
		}
	}
	return len(shared)
}

// requestFromSoleNodes requests a train from each sole node of sets that is not known to be far from shared.
func (p *planner) requestFromSoleNodes(sets [][]*node, shared []*node, scale rateScale) {
	indexes := indexSets([][]*node{shared})
	isFarFromShared := func(known edge) bool {
		_, isShared := indexes[known.peer]
		return isShared && scale.judgePath(known.path) == verdictFar
	}
	for index, set := range sets {
		if first := index % len(shared); isSole(set) && !slices.ContainsFunc(set[0].edges, isFarFromShared) {
			p.requestBetween(set, shared[first:min(first+maxPairCount, len(shared))], true)
		}
	}
}

func sharesLabel(a, b []*node) bool {
	sizes := countLabels(a)
	return slices.ContainsFunc(b, func(current *node) bool { return sizes[current.Location] > 0 })
}

// repeatTrains measures one path between each two adjacent sets again, so that a division heals if other traffic has caused it.
func (p *planner) repeatTrains(sets [][]*node) {
	indexes, isRepeated := indexSets(sets), make([]bool, len(sets))
	visitPathsBetween(sets, func(from *node, known edge) {
		if index := indexes[from]; known.BytesPerSecond > 0 && indexes[known.peer] == index+1 && !isRepeated[index] {
			isRepeated[index] = true
			p.repeatProbe(from, known.peer, true)
		}
	})
}

// A rateScale judges the paths of one segment.
type rateScale struct {
	topRate float64
	farRate float64 // of a fast one of the far paths, since other traffic slows most; 0 if there is none
}

func measureScale(singletons [][]*node) (scale rateScale) {
	visitPathsBetween(singletons, func(_ *node, known edge) { scale.topRate = max(scale.topRate, known.BytesPerSecond) })
	var farRates []float64
	visitPathsBetween(singletons, func(_ *node, known edge) {
		if scale.judgePath(known.path) == verdictFar {
			farRates = append(farRates, known.BytesPerSecond)
		}
	})
	if slices.Sort(farRates); len(farRates) > 0 {
		scale.farRate = farRates[len(farRates)*9/10]
	}
	return scale
}

func (s rateScale) judgePath(known *path) verdict {
	switch {
	case known.IsSaturated && minRateRatio*known.BytesPerSecond <= s.topRate:
		return verdictFar
	case known.BytesPerSecond > minNearRatio*s.farRate:
		return verdictNear
	default:
		return verdictUnclear
	}
}
