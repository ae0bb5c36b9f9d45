package locality

import (
	"cmp"
	"fmt"
	"slices"
)

// confirmJoins requests a long train for each near path between two labels, if sets may be racks. A policer lets a
// short one pass at the rate of the ports. It returns the sets that such trains connect.
func (p *planner) confirmJoins(sets [][]*node, scale rateScale) (kept [][]*node) {
	if len(slices.DeleteFunc(slices.Clone(sets), isSole)) < 2 {
		return sets
	}
	for _, set := range sets {
		isConfirmed := func(known *path) verdict {
			if known.isLong {
				return scale.judgePath(known)
			}
			return verdictUnclear
		}
		parts := joinNearSets(groupBy(set, getLabel), isConfirmed)
		visitPathsBetween(parts, func(from *node, known edge) {
			if scale.judgePath(known.path) == verdictNear {
				p.isAwaiting = p.addProbe(from, known.peer, KindLongTrain) || p.isAwaiting
			}
		})
		kept = append(kept, parts...)
	}
	return kept
}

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
				if isDivided && other != index && !labels.areWholeRacks(sets[other], set) && !p.proveBottleneck(sets[other], set, minNearRatio, false) {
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
// The same senders and receivers run trains across and inside in turn. So neither a port that is slow in
// one direction nor a load that starts or ends can pass, and a fast train across joins the sets.
func (p *planner) proveBottleneck(a, b []*node, minRatio float64, isRouted bool) bool {
	if compareAddresses(a[0], b[0]) > 0 {
		a, b = b, a
	}
	controls := []link{p.selectControl(a), p.selectControl(b)}
	if slices.Contains(controls, link{}) || (isSole(a) && isSole(b)) {
		return false
	}
	across := listProbes(KindTrain, []link{{controls[0][0], controls[1][1]}, {controls[1][0], controls[0][1]}})
	key := computeKey(fmt.Sprint("bottleneck", isRouted), controls)
	inside := listProbes(KindTrain, slices.DeleteFunc(controls, func(control link) bool { return control[0] == control[1] }))
	steps := [][]Probe{across, inside, across}
	if !isRouted { // Nothing else separates a and b.
		steps = append(steps, inside, across)
	}
	const minAttemptCount = 3 // before a failure
	isUndecided := func(attempts []Attempt) bool {
		return len(attempts) < minAttemptCount && computeRateRatio(attempts) < minRateRatio
	}
	return computeRateRatio(p.requestTrial(Trial{steps, key}, isUndecided, repeatDelays)) >= minRatio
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

// computeRateRatio returns the lowest rate inside, in the best attempt with a saturated train in each step across, over the highest rate across.
func computeRateRatio(attempts []Attempt) float64 {
	compareRates := func(a, b Result) int { return cmp.Compare(a.BytesPerSecond, b.BytesPerSecond) }
	lacksSaturation := func(step []Result) bool {
		return !slices.ContainsFunc(step, func(result Result) bool { return result.IsSaturated })
	}
	insideRate, acrossRate := 0.0, 1.0
	for _, attempt := range attempts {
		var steps [2][][]Result // across, and inside
		for index, step := range attempt {
			steps[index%2] = append(steps[index%2], step)
		}
		if acrossRate = max(acrossRate, slices.MaxFunc(slices.Concat(steps[0]...), compareRates).BytesPerSecond); !slices.ContainsFunc(steps[0], lacksSaturation) {
			insideRate = max(insideRate, slices.MinFunc(slices.Concat(steps[1]...), compareRates).BytesPerSecond)
		}
	}
	return insideRate / acrossRate
}
