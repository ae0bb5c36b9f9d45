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
	// splitPathCount is how many far paths split a label.
	splitPathCount = 3
)

// A cluster is a set of nodes between which no bottleneck was found.
type cluster struct {
	nodes []*node
	site  string // the label of most of them
	// isOutlier is set for a sole node that is slow to reach from the rest of its segment, which its own port may cause.
	isOutlier bool
	// isRack is set if the nodes reach each other far faster than another part of their site.
	isRack bool
}

// findClusters divides the segments by rate. A segment that is exactly one of a site's labeled racks gets no train.
func (p *planner) findClusters(segments [][]*node, labels labelSizes) (clusters []*cluster) {
	sites, segmentCounts := make([]string, len(segments)), map[string]int{}
	for index, segment := range segments {
		sites[index] = findSite(segment)
		segmentCounts[sites[index]]++
	}
	for index, segment := range segments {
		sets, isFlat := [][]*node{segment}, segmentCounts[sites[index]] == 1
		_, largestCount := findPlurality(segment, getLabel)
		canSplit := len(segment) >= 4 && (isFlat || !labels.isWholeRack(segment))
		if canSplit || largestCount < len(segment) {
			sets = p.splitSegment(segment, isFlat, labels)
		}
		for _, set := range sets {
			clusters = append(clusters, &cluster{nodes: set, site: findSite(set), isOutlier: len(set) == 1 && len(sets) > 1})
		}
	}
	if !p.isAwaiting {
		for _, siblings := range groupBy(clusters, func(current *cluster) string { return current.site }) {
			p.confirmRacks(slices.DeleteFunc(siblings, func(current *cluster) bool { return current.isOutlier }))
		}
	}
	return clusters
}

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
		p.partitionNodes(sets, search{judgePath: scale.judgePath, hasTrains: true, countFarPaths: func(a, b []*node) int {
			switch {
			case findSite(a) == findSite(b):
				return 0
			case isSole(a) || isSole(b):
				return countIf(isSole(a) != isSole(b))
			default:
				return splitPathCount * countIf(sharesSite(a, b))
			}
		}}, searchWidths)
	}
	return dissolveSlowSets(sets, scale)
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
	// A busy host or port causes a far path too, so a label is split only by paths that were slow twice.
	visitPathsBetween(shared, func(from *node, known edge) {
		if from.Location == known.peer.Location && known.BytesPerSecond > 0 && known.sampleCount == 1 {
			p.isAwaiting = p.addProbe(from, known.peer, true) || p.isAwaiting
		}
	})
	rules := search{judgePath: scale.judgePath, hasTrains: true, countFarPaths: func(a, b []*node) int {
		if !isSole(a) && !isSole(b) && sharesLabel(a, b) {
			return splitPathCount
		}
		return countIf(!labels.areWholeRacks(a, b))
	}}
	switch {
	case len(p.plan.Probes) > probeCount:
	case len(shared) > 1:
		p.partitionNodes(sets, rules, searchWidths)
	default: // Nothing suggests a second rack, so the sole nodes probably have slow ports, which a wide search would fill.
		p.partitionNodes(sets, rules, searchWidths[:1])
		for _, sole := range sets {
			if len(shared) == 1 && isSole(sole) {
				p.partitionNodes([][]*node{sole, shared[0]}, rules, searchWidths[:1])
			}
		}
	}
	return len(shared)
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

// confirmRacks sets isRack for each cluster with several labels, by comparing it with the next of its site.
func (p *planner) confirmRacks(siblings []*cluster) {
	for index, current := range siblings {
		if _, largestCount := findPlurality(current.nodes, getLabel); largestCount == len(current.nodes) || len(siblings) == 1 {
			continue
		}
		next, outside := siblings[(index+1)%len(siblings)], Train{}
		visitPathsBetween([][]*node{current.nodes, next.nodes}, func(_ *node, known edge) {
			if known.BytesPerSecond > outside.BytesPerSecond {
				outside = known.Train
			}
		})
		if outside.BytesPerSecond == 0 {
			p.requestBetween(current.nodes, next.nodes, 1, true)
		}
		p.repeatTrains([][]*node{current.nodes, next.nodes})
		current.isRack = outside.BytesPerSecond > 0 && minRateRatio*outside.BytesPerSecond <= measureScale(listSingletons(current.nodes)).topRate
		if !current.isRack && outside.BytesPerSecond > 0 { // Its hosts may have been busy.
			p.repeatTrains(listSingletons(current.nodes[:min(len(current.nodes), maxPairCount)]))
		}
	}
}
