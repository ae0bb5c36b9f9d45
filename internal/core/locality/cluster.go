package locality

import "slices"

// A cluster is a set of nodes between which no bottleneck was found.
type cluster struct {
	nodes        []*node
	site         string // the label of most of them, unless correctSites has replaced it
	segmentIndex int
	// isOutlier is set for a sole node that is slow to reach from the rest of its segment, which its own port may cause.
	isOutlier bool
	home      *cluster // of an outlier, if a load has excluded the other clusters of its label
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
			clusters = append(clusters, &cluster{nodes: set, site: findSite(set), segmentIndex: index, isOutlier: isSole(set) && len(sets) > 1})
		}
		p.locateOutliers(clusters[len(clusters)-len(sets):])
	}
	if !p.isAwaiting {
		correctSites(clusters)
		for _, siblings := range groupBy(clusters, func(current *cluster) string { return current.site }) {
			p.confirmRacks(slices.DeleteFunc(siblings, func(current *cluster) bool { return current.isOutlier }))
		}
	}
	return clusters
}

// confirmRacks sets isRack for each cluster with several labels, by comparing it with the next of its site.
func (p *planner) confirmRacks(siblings []*cluster) {
	for index, current := range siblings {
		if _, largestCount := findPlurality(current.nodes, getLabel); largestCount == len(current.nodes) || len(siblings) == 1 {
			continue
		}
		next := siblings[(index+1)%len(siblings)]
		current.isRack = p.proveBottleneck(current.nodes, next.nodes, minRateRatio, current.segmentIndex != next.segmentIndex)
	}
}
