package locality

import "slices"

// maxHomeCount is how many clusters of its label an outlier is compared with, nearest by address first.
const maxHomeCount = 3

// locateOutliers finds the uplink that each outlier among clusters, which divide one segment, is behind. A train cannot tell
// a slow port from an uplink of its own, but a ping to a cluster crosses the queue of that cluster's uplink only from outside.
func (p *planner) locateOutliers(clusters []*cluster) {
	shared := slices.DeleteFunc(slices.Clone(clusters), func(current *cluster) bool { return len(listReachableNodes(current.nodes)) < 2 })
	if p.isAwaiting || len(shared) < 2 {
		return
	}
	var flows, pings []link
	candidates, controls := map[*cluster][]*cluster{}, map[*cluster]link{}
	for _, outlier := range clusters {
		if !outlier.isOutlier || !outlier.nodes[0].isReachable || len(pings)+3*maxHomeCount > MaxPingCount {
			continue
		}
		candidates[outlier] = selectHomes(outlier, shared)
		for _, home := range candidates[outlier] {
			if controls[home] == (link{}) {
				from, to := listReachableNodes(home.nodes), listReachableNodes(shared[(slices.Index(shared, home)+1)%len(shared)].nodes)
				controls[home] = link{getPinger(from), getPinger(to)}
				flows, pings = append(flows, link{from[0], to[0]}), append(pings, controls[home])
			}
			pings = append(pings, link{outlier.nodes[0], controls[home][0]}, link{controls[home][0], outlier.nodes[0]})
		}
	}
	if len(pings) == 0 {
		return
	}
	// The control crosses the queues of two uplinks, and the ping of an outsider one of those.
	listPossibleHomes := func(delays queueDelays, outlier *cluster) []*cluster {
		return slices.DeleteFunc(slices.Clone(candidates[outlier]), func(home *cluster) bool {
			a, b, control := outlier.nodes[0], controls[home][0], delays[controls[home]]
			return control > minQueueDelay && min(delays[link{a, b}], delays[link{b, a}]) > max(minQueueDelay, control/4)
		})
	}
	delays := p.measureUnderLoad(computeKey("outliers", pings), flows, pings, func(delays queueDelays) bool {
		return slices.ContainsFunc(clusters, func(outlier *cluster) bool { return len(listPossibleHomes(delays, outlier)) < len(candidates[outlier]) })
	})
	for outlier, homes := range candidates {
		possible := listPossibleHomes(delays, outlier)
		if outlier.isOutlier = len(possible) > 0 || len(homes) == 0; len(possible) == 1 {
			outlier.home = possible[0]
		}
	}
}

// selectHomes returns the clusters of shared with the label of outlier that are around it in the order of addresses.
func selectHomes(outlier *cluster, shared []*cluster) []*cluster {
	homes := slices.DeleteFunc(slices.Clone(shared), func(current *cluster) bool { return !sharesLabel(outlier.nodes, current.nodes) })
	index, _ := slices.BinarySearchFunc(homes, outlier, func(a, b *cluster) int { return compareAddresses(a.nodes[0], b.nodes[0]) })
	first := max(min(index-(maxHomeCount+1)/2, len(homes)-maxHomeCount), 0)
	return homes[first:min(first+maxHomeCount, len(homes))]
}
