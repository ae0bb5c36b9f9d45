package locality

import (
	"math"
	"slices"
)

// A neighbor is the cluster at the end of a path.
type neighbor struct {
	index    int
	hopCount int
}

// correctSites moves each cluster that has fewer routers towards a cluster of another site than towards
// any of its own, and as many as that one has towards any of its own. That is a whole rack with a wrong site label.
func correctSites(clusters []*cluster) {
	sets := make([][]*node, len(clusters))
	for index, current := range clusters {
		sets[index] = current.nodes
	}
	nearestOwn := slices.Repeat([]neighbor{{hopCount: math.MaxInt}}, len(clusters))
	nearestOther, indexes := slices.Clone(nearestOwn), indexSets(sets)
	visitPathsBetween(sets, func(from *node, known edge) {
		a, b, nearest := indexes[from], indexes[known.peer], nearestOther
		if clusters[a].site == clusters[b].site {
			nearest = nearestOwn
		} else if known.RoundTrip > roundTripNoise { // A tunnel may hide the routers between two sites.
			return
		}
		for _, ends := range [][2]int{{a, b}, {b, a}} {
			if known.HopCount < nearest[ends[0]].hopCount {
				nearest[ends[0]] = neighbor{index: ends[1], hopCount: known.HopCount}
			}
		}
	})
	sites := make([]string, len(clusters))
	for index, current := range clusters {
		own, other := nearestOwn[index].hopCount, nearestOther[index]
		isAsNearAsARack := slices.Contains([]int{other.hopCount, math.MaxInt}, nearestOwn[other.index].hopCount)
		if sites[index] = current.site; other.hopCount < own && own < math.MaxInt && isAsNearAsARack {
			sites[index] = clusters[other.index].site
		}
	}
	for index, current := range clusters {
		current.site = sites[index]
	}
}
