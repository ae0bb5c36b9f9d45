package locality

import (
	"math"
	"slices"
)

// dissolveUnprovenSets makes sole nodes of the sets that divide a label or a site without a proven bottleneck between them.
// A chain of slow ports or busy hosts divides a flat network into such sets.
func (p *planner) dissolveUnprovenSets(sets [][]*node, labels labelSizes) (kept [][]*node) {
	previous, isUnproven := map[any]int{}, make([]bool, len(sets))
	for index, set := range sets {
		if isSole(set) {
			continue
		}
		for _, nodes := range groupBy(set, getLabel) {
			for _, key := range []any{nodes[0].Location, nodes[0].Site} {
				other, isDivided := previous[key]
				if isDivided && other != index && !labels.areWholeRacks(sets[other], set) && !p.proveBottleneck(sets[other], set, minNearRatio) {
					isUnproven[other], isUnproven[index] = true, true
				}
				previous[key] = index
			}
		}
	}
	for index, set := range sets {
		if isUnproven[index] {
			kept = append(kept, listSingletons(set)...)
		} else {
			kept = append(kept, set)
		}
	}
	return kept
}

// proveBottleneck reports whether the network between a and b, and no port or host, limits their paths to 1/minRatio of those inside them.
// The same senders and receivers run trains across, then inside, then across again. So neither a port that is slow in
// one direction nor a load that starts or ends can pass, and a fast train across joins the sets.
func (p *planner) proveBottleneck(a, b []*node, minRatio float64) bool {
	if compareAddresses(a[0], b[0]) > 0 {
		a, b = b, a
	}
	controls := []link{p.selectControl(a), p.selectControl(b)}
	if slices.Contains(controls, link{}) {
		return false
	}
	across := listProbes(KindTrain, []link{{controls[0][0], controls[1][1]}, {controls[1][0], controls[0][1]}})
	key := computeKey("bottleneck", controls)
	inside := listProbes(KindTrain, slices.DeleteFunc(controls, func(control link) bool { return control[0] == control[1] }))
	const minAttemptCount = 2 // before a failure
	isUndecided := func(attempts []Attempt) bool {
		return len(attempts) < minAttemptCount && computeRateRatio(attempts) < minRateRatio
	}
	return computeRateRatio(p.requestTrial(Trial{[][]Probe{across, inside, across}, key}, isUndecided, repeatDelays)) >= minRatio
}

// selectControl returns the sender and the receiver of the fastest train inside set, or zero if none can be repeated.
// A sole node, which routers or a load have shown to be alone, is both.
func (p *planner) selectControl(set []*node) (control link) {
	if isSole(set) && set[0].isReachable {
		return link{set[0], set[0]}
	}
	bestRate := 0.0
	visitPathsBetween(listSingletons(set), func(from *node, known edge) {
		if known.BytesPerSecond > bestRate && from.isReachable && known.peer.isReachable && p.canAttempt(known.backoff) {
			if control, bestRate = (link{from, known.peer}), known.BytesPerSecond; known.sender != from.Name {
				control = link{known.peer, from}
			}
		}
	})
	if bestRate == 0 { // Routers alone have delimited set.
		p.requestChain(set[:min(len(set), maxPairCount)], compareAddresses, true)
	}
	return control
}

// computeRateRatio returns the rate inside in the best attempt whose trains across were all saturated, over the highest rate across.
func computeRateRatio(attempts []Attempt) float64 {
	insideRate, acrossRate := 0.0, 1.0
	for _, attempt := range attempts {
		lowestRate := math.Inf(1)
		for _, result := range attempt[1] {
			lowestRate = min(lowestRate, result.BytesPerSecond)
		}
		for _, result := range slices.Concat(attempt[0], attempt[2]) {
			if acrossRate = max(acrossRate, result.BytesPerSecond); !result.IsSaturated {
				lowestRate = 0
			}
		}
		insideRate = max(insideRate, lowestRate)
	}
	return insideRate / acrossRate
}
