package locality

import "slices"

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
	sets := make([][]*node, len(racks))
	for index, current := range racks {
		sets[index] = current.nodes
	}
	// No path is near yet, so this only requests one from each rack to the next.
	probeCount := len(p.plan.Probes)
	if p.partitionNodes(sets, newHopSearch(-1), searchWidths[:1]); len(p.plan.Probes) > probeCount {
		return [][]*rack{racks}
	}
	indexes := indexSets(p.partitionNodes(sets, newHopSearch(findMinHopCount(sets)), searchWidths))
	return groupBy(racks, func(current *rack) int { return indexes[current.nodes[0]] })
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
