package locality

import (
	"cmp"
	"slices"
)

// maxPodCount bounds the measured pods of a site, since each has a scheduler that talks to every other.
const maxPodCount = 64

// findPods sets the pod of the racks whose labels name none. A pod needs no proof of a bottleneck,
// since it costs next to nothing where there is none.
func (p *planner) findPods(racks []*rack, labels labelSizes) {
	racks = slices.DeleteFunc(slices.Clone(racks), func(current *rack) bool { return current.GetPod() != "" })
	for _, siblings := range groupBy(racks, func(current *rack) string { return current.Site }) {
		if len(siblings) < 3 {
			continue
		}
		pods := p.groupByHopCount(siblings)
		if len(pods) == 1 {
			pods = p.groupByQueueDelay(siblings)
		}
		if len(pods) == 1 {
			pods = groupByLabelOrCluster(siblings, labels)
		}
		pods = slices.DeleteFunc(pods, func(pod []*rack) bool { return len(pod) == 1 || len(pod) == len(siblings) })
		if len(pods) <= maxPodCount {
			namePods(pods)
		}
	}
}

// groupByHopCount joins the racks of one site that have the fewest routers between them.
func (p *planner) groupByHopCount(racks []*rack) [][]*rack {
	// No path is near yet, so this only requests one from each rack to the next.
	sets, probeCount := listRackNodes(racks), len(p.plan.Probes)
	if p.partitionNodes(sets, newHopSearch(-1), searchWidths[:1]); len(p.plan.Probes) > probeCount {
		return [][]*rack{racks}
	}
	indexes := indexSets(p.partitionNodes(sets, newHopSearch(findMinHopCount(sets)), searchWidths))
	return groupBy(racks, func(current *rack) int { return indexes[current.nodes[0]] })
}

func listRackNodes(racks []*rack) (sets [][]*node) {
	for _, current := range racks {
		sets = append(sets, current.nodes)
	}
	return sets
}

// groupByQueueDelay joins the racks of one site between which no queue forms while each sends to a distant one.
// The uplinks have queues unless a shared link is tighter, so two such pods with a queue between them show that link.
func (p *planner) groupByQueueDelay(racks []*rack) [][]*rack {
	const minRackCount = 4
	whole, loaded := [][]*rack{racks}, selectLoadedRacks(racks)
	if p.isAwaiting || len(loaded) < minRackCount || len(loaded) > MaxPingCount || !hasHiddenBottleneck(racks) {
		return whole
	}
	sets := listProberSets(loaded)
	var flows, pings []link
	for index, set := range sets {
		flows = append(flows, link{set[0], sets[(index+len(sets)/2)%len(sets)][0]})
		for _, other := range sets[index+1 : min(index+1+MaxPingCount/len(sets), len(sets))] {
			pings = append(pings, link{getPinger(set), getPinger(other)})
		}
	}
	delays := p.measureUnderLoad(computeRackKey("pods", loaded), flows, pings, func(delays queueDelays) bool { return findPodIndexes(pings, delays) != nil })
	podIndexes := findPodIndexes(pings, delays)
	if podIndexes == nil {
		return whole
	}
	return groupBy(racks, func(current *rack) any {
		for _, member := range current.nodes {
			if index, isPinger := podIndexes[member]; isPinger {
				return index
			}
		}
		return current
	})
}

// findPodIndexes returns the connected components of the pings without a queue, or nil unless a queue separates two that have several nodes.
func findPodIndexes(pings []link, delays queueDelays) map[*node]int {
	indexes, sizes := map[*node]int{}, map[int]int{}
	for _, ping := range pings {
		for _, end := range ping {
			indexes[end] = cmp.Or(indexes[end], len(indexes)+1)
		}
	}
	for _, ping := range pings {
		if delay, isMeasured := delays[ping]; isMeasured && delay < minQueueDelay {
			kept, replaced := indexes[ping[0]], indexes[ping[1]]
			for member, index := range indexes {
				if index == replaced {
					indexes[member] = kept
				}
			}
		}
	}
	for _, index := range indexes {
		sizes[index]++
	}
	if !slices.ContainsFunc(pings, func(ping link) bool {
		a, b := indexes[ping[0]], indexes[ping[1]]
		return a != b && min(sizes[a], sizes[b]) > 1 && delays[ping] > 2*minQueueDelay
	}) {
		return nil
	}
	return indexes
}

// groupByLabelOrCluster joins the racks that one label covers, so that a piece still enters the
// labeled rack once, and the whole labeled racks that appear to be one.
func groupByLabelOrCluster(racks []*rack, labels labelSizes) [][]*rack {
	return groupBy(racks, func(current *rack) any {
		switch label, nodeCount := findPlurality(current.nodes, getLabel); {
		case current.cluster.isRack:
			return current.cluster
		case nodeCount > 1 && nodeCount == len(current.nodes) && nodeCount < labels[label]:
			return label
		default:
			return current
		}
	})
}

// namePods keeps the name that most members of a pod have, so that a new or removed server moves no other.
func namePods(pods [][]*rack) {
	isTaken := map[string]bool{"": true}
	for _, pod := range pods {
		var nodes []*node
		for _, current := range pod {
			nodes = append(nodes, current.nodes...)
		}
		name, _ := findPlurality(nodes, func(member *node) string { return GetMeasuredPod(member.Measured.Location) })
		for index := 0; isTaken[name] && index < len(nodes); index++ {
			name = generateName(nodes[index])
		}
		isTaken[name] = true
		for _, current := range pod {
			current.pod = name
		}
	}
}
