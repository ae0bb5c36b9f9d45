package pull

import (
	"math/rand/v2"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

// computeDistance orders the holders for a machine at location: its rack, its site, and the rest. Origins follow the servers
// at the same distance, since rollouts need them. That of the own site does not if the pull has a rack, since such pulls share a copy.
func computeDistance(location topology.Location, holder topology.Member) (distance int) {
	for _, isFarther := range []bool{holder.Location != location || location.IsCore(), holder.Site != location.Site} {
		if isFarther {
			distance += 2
		}
	}
	if holder.IsOrigin && (location.IsCore() || holder.Site != location.Site) {
		distance++
	}
	return distance
}

// selectSources returns those of keptSources and of the reachable holders of digest that are at the 1 + stallCount shortest distances from location.
func selectSources(nodes []fleetstatus.NodeStatus, digest manifest.Digest, location topology.Location, stallCount int, keptSources ...topology.Member) (sources []topology.Member) {
	var distances []int
	for _, source := range keptSources {
		sources, distances = append(sources, source), append(distances, computeDistance(location, source))
	}
	for index := range nodes {
		if node := &nodes[index]; node.IsReachable && !node.IsDuplicate && slices.Contains(node.Report.HeldDigests, digest) {
			sources, distances = append(sources, node.Member), append(distances, computeDistance(location, node.Member))
		}
	}
	slices.Sort(distances)
	distances = slices.Compact(distances)
	return slices.DeleteFunc(sources, func(source topology.Member) bool {
		return slices.Index(distances, computeDistance(location, source)) > stallCount
	})
}

// countDistances returns the number of distinct distances of sources from location.
func countDistances(location topology.Location, sources []topology.Member) int {
	distances := map[int]bool{}
	for _, source := range sources {
		distances[computeDistance(location, source)] = true
	}
	return len(distances)
}

// listUnreachableSources returns those of sources that the trackers do not reach. This machine may still reach them.
func listUnreachableSources(sources []topology.Member, nodes []fleetstatus.NodeStatus) []topology.Member {
	isReachable := make(map[string]bool, len(nodes))
	for index := range nodes {
		isReachable[nodes[index].Name] = isReachable[nodes[index].Name] || nodes[index].IsReachable
	}
	return slices.DeleteFunc(slices.Clone(sources), func(source topology.Member) bool { return isReachable[source.Name] })
}

// selectNextSource returns a random one of the origins, or of the servers, among sources with the lowest of requestCounts, which it increments.
func selectNextSource(sources []topology.Member, isOrigin bool, requestCounts map[string]int) (source topology.Member, isFound bool) {
	sources = slices.DeleteFunc(slices.Clone(sources), func(source topology.Member) bool { return source.IsOrigin != isOrigin })
	if len(sources) == 0 {
		return source, false
	}
	rand.Shuffle(len(sources), func(a, b int) { sources[a], sources[b] = sources[b], sources[a] })
	source = slices.MinFunc(sources, func(a, b topology.Member) int { return requestCounts[a.Name] - requestCounts[b.Name] })
	requestCounts[source.Name]++
	return source, true
}

// selectOfferedRelease returns requested, unless a node has holdings of its manifest only under other IDs. Files that
// are published again can get another ID, and a node offers their pieces only under its own.
func selectOfferedRelease(requested *record.Release, holdings []replica.Holding) *record.Release {
	if len(holdings) == 0 || slices.ContainsFunc(holdings, func(holding replica.Holding) bool { return holding.GetID() == requested.GetID() }) {
		return requested
	}
	offered := *requested
	offered.DraftDigest = holdings[0].DraftDigest
	return &offered
}

// findLowestCap returns the lowest cap, in bits per second, on a path from sources to location, or 0 if there is none.
func findLowestCap(limits record.Limits, sources []topology.Member, location topology.Location) (lowest int64) {
	applyCap := func(bitsPerSecond int64, isOnPath bool) {
		if isOnPath && bitsPerSecond > 0 && (lowest == 0 || bitsPerSecond < lowest) {
			lowest = bitsPerSecond
		}
	}
	for _, source := range sources {
		applyCap(limits.RackEgressBitsPerSecond, source.Location != location && !source.IsCore())
		applyCap(limits.RackIngressBitsPerSecond, source.Location != location)
		applyCap(limits.SiteLinkBitsPerSecond, source.Site != location.Site)
	}
	return lowest
}
