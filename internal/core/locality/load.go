package locality

import (
	"slices"
	"time"
)

const (
	// MaxPingCount bounds the pings of one trial, and its flows.
	MaxPingCount = 256
	// minQueueDelay is the least added round trip that shows a queue.
	minQueueDelay = time.Millisecond
)

// loadRepeatDelays are longer than repeatDelays, since a load fills uplinks.
var loadRepeatDelays = []time.Duration{2 * time.Minute, 15 * time.Minute}

// A link is the two ends of a probe.
type link [2]*node

// queueDelays holds what a load has added to the round trip of each ping that succeeded.
type queueDelays map[link]time.Duration

// getDelay returns the delay between a and b, or 0.
func (d queueDelays) getDelay(a, b *node) time.Duration { return max(d[link{a, b}], d[link{b, a}]) }

func listProbes(kind Kind, links []link) (probes []Probe) {
	for _, ends := range links {
		probes = append(probes, newProbe(kind, ends[0], ends[1]))
	}
	return probes
}

// measureUnderLoad runs pings during flows, and again after them. A queue forms only at the tightest link of each flow, so it marks
// that link as a router would. The result is that of the last two attempts, and empty unless hasFinding has made a second one necessary.
func (p *planner) measureUnderLoad(key trialKey, flows, pings []link, hasFinding func(queueDelays) bool) queueDelays {
	const maxAttemptCount = 6
	isUndecided := func(attempts []Attempt) bool {
		last := attempts[max(len(attempts)-2, 0):]
		isSuspected := slices.ContainsFunc(last, func(attempt Attempt) bool { return hasFinding(computeDelays(pings, attempt, attempt)) })
		return isSuspected && len(attempts) < maxAttemptCount && (len(last) == 1 || !hasFinding(computeDelays(pings, last[0], last[1])))
	}
	steps := [][]Probe{slices.Concat(listProbes(KindPing, pings), listProbes(KindFlow, flows)), listProbes(KindPing, pings)}
	attempts := p.requestTrial(Trial{steps, key}, isUndecided, loadRepeatDelays)
	if len(attempts) < 2 {
		return nil
	}
	return computeDelays(pings, attempts[len(attempts)-2], attempts[len(attempts)-1])
}

// computeDelays returns what the load has added in both of two attempts. A delay is zero unless it far exceeds the jitter without a load.
func computeDelays(pings []link, first, second Attempt) queueDelays {
	const minJitterRatio = 4
	delays, jitters := queueDelays{}, []time.Duration(nil)
	for index, ping := range pings {
		results := []Result{first[0][index], second[0][index], first[1][index], second[1][index]}
		if !slices.ContainsFunc(results, func(result Result) bool { return result.Outcome != OutcomeMeasured }) {
			delays[ping] = min(results[0].RoundTrip, results[1].RoundTrip) - max(results[2].RoundTrip, results[3].RoundTrip)
			jitters = append(jitters, (results[2].RoundTrip - results[3].RoundTrip).Abs())
		}
	}
	slices.Sort(jitters)
	for ping, delay := range delays {
		if delay < minJitterRatio*jitters[len(jitters)/2] {
			delays[ping] = 0
		}
	}
	return delays
}

// computeRackKey returns the key of a trial among racks, which stays valid when its probers leave.
func computeRackKey(name string, racks []*rack) trialKey {
	for _, current := range racks {
		name += "\n" + current.String()
	}
	return computeKey(name, nil)
}

// hasHiddenBottleneck reports whether trains have divided racks into several clusters with no routers between them.
// Only such a network gets a load: routers tell the rest, and a flat network has no shared link.
func hasHiddenBottleneck(racks []*rack) bool {
	var sets [][]*node
	for _, siblings := range groupBy(racks, func(current *rack) *cluster { return current.cluster }) {
		if nodes := siblings[0].cluster.nodes; !isSole(nodes) {
			sets = append(sets, nodes)
		}
	}
	return findMinHopCount(sets) <= maxRackHopCount
}

// selectLoadedRacks returns those of racks that have a prober, in the order of their addresses.
func selectLoadedRacks(racks []*rack) []*rack {
	loaded := slices.DeleteFunc(slices.Clone(racks), func(current *rack) bool { return len(current.listProbers()) == 0 })
	slices.SortFunc(loaded, func(a, b *rack) int { return compareAddresses(a.nodes[0], b.nodes[0]) })
	return loaded
}

// listProbers omits the outliers of r, whose ports are slow.
func (r *rack) listProbers() []*node {
	indexes := indexSets([][]*node{r.cluster.nodes})
	return slices.DeleteFunc(listReachableNodes(r.nodes), func(current *node) bool {
		_, isInCluster := indexes[current]
		return !isInCluster
	})
}

func listReachableNodes(nodes []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(current *node) bool { return !current.isReachable })
}

// getPinger returns a node of set other than the first, whose port carries the flows, if there is one.
func getPinger(set []*node) *node { return set[min(1, len(set)-1)] }

func listProberSets(racks []*rack) (sets [][]*node) {
	for _, current := range racks {
		sets = append(sets, current.listProbers())
	}
	return sets
}
