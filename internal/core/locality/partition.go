package locality

import (
	"cmp"
	"slices"
)

const (
	// maxPairCount bounds the members of a set that are tried for one comparison.
	maxPairCount = 4
	// maxTrainCount is the number of paths with a train at which a member takes part in no further search.
	maxTrainCount = 24
)

// searchWidths are how many of the following sets, in address order, each set is compared with.
// A wider stage starts when the narrower ones join no further sets.
var searchWidths = []int{1, 3, 12}

// A verdict is what one path says about its two ends.
type verdict uint8

const (
	verdictUnclear verdict = iota
	verdictNear
	verdictFar
)

// A search divides nodes into sets, within which near paths connect all nodes.
type search struct {
	judgePath func(*path) verdict
	hasTrains bool
	// needsComparison reports whether a far path must separate two sets.
	needsComparison func(a, b []*node) bool
}

// requestChain probes each reachable node's path to the next in the given order.
func (p *planner) requestChain(nodes []*node, compare func(a, b *node) int, hasTrains bool) {
	chain := slices.DeleteFunc(slices.SortedFunc(slices.Values(nodes), compare), func(current *node) bool { return !current.isReachable })
	for index := 1; index < len(chain); index++ {
		p.requestProbe(chain[index-1], chain[index], hasTrains)
	}
}

// partitionNodes joins the initial sets that near paths connect, and requests
// probes between the resulting sets that are not known to be far apart.
func (p *planner) partitionNodes(initial [][]*node, rules search, widths []int) [][]*node {
	sets := joinNearSets(initial, rules.judgePath)
	indexes, isFar := indexSets(sets), map[[2]int]bool{}
	visitPathsBetween(sets, func(from *node, known edge) {
		if rules.judgePath(known.path) == verdictFar {
			isFar[[2]int{indexes[from], indexes[known.peer]}] = true
		}
	})
	probeCount := len(p.plan.Probes)
	for offset := 1; offset <= min(slices.Max(widths), len(sets)/2); offset++ {
		for index := range sets {
			other := (index + offset) % len(sets)
			isRepeated := 2*offset == len(sets) && other < index
			if !isRepeated && !isFar[[2]int{min(index, other), max(index, other)}] && rules.needsComparison(sets[index], sets[other]) {
				p.requestBetween(sets[index], sets[other], rules.hasTrains)
			}
		}
		if len(p.plan.Probes) > probeCount && slices.Contains(widths, offset) {
			break
		}
	}
	return sets
}

// requestBetween requests a new path between a and b, from their least used members.
func (p *planner) requestBetween(a, b []*node, hasTrains bool) {
	a, b = selectProbers(a, hasTrains), selectProbers(b, hasTrains)
	for index := range len(a) * len(b) {
		// Consecutive pairs share no member, if the sets are large enough.
		if p.requestProbe(a[index%len(a)], b[(index+index/len(a))%len(b)], hasTrains) {
			return
		}
	}
}

func selectProbers(set []*node, hasTrains bool) []*node {
	probers := slices.DeleteFunc(slices.Clone(set), func(current *node) bool {
		return !current.isReachable || (hasTrains && current.trainCount >= maxTrainCount)
	})
	slices.SortStableFunc(probers, func(a, b *node) int { return cmp.Compare(a.trainCount, b.trainCount) })
	return probers[:min(len(probers), maxPairCount)]
}

// joinNearSets returns the connected components in address order, each in address order too.
func joinNearSets(initial [][]*node, judgePath func(*path) verdict) (joined [][]*node) {
	indexes, isVisited := indexSets(initial), make([]bool, len(initial))
	for index, first := range initial {
		if isVisited[index] {
			continue
		}
		isVisited[index] = true
		set := slices.Clone(first)
		for position := 0; position < len(set); position++ { // The slice grows.
			for _, known := range set[position].edges {
				if other, isListed := indexes[known.peer]; isListed && !isVisited[other] && judgePath(known.path) == verdictNear {
					isVisited[other], set = true, append(set, initial[other]...)
				}
			}
		}
		slices.SortFunc(set, compareAddresses)
		joined = append(joined, set)
	}
	slices.SortFunc(joined, func(a, b []*node) int { return compareAddresses(a[0], b[0]) })
	return joined
}

func indexSets(sets [][]*node) map[*node]int {
	indexes := map[*node]int{}
	for index, set := range sets {
		for _, current := range set {
			indexes[current] = index
		}
	}
	return indexes
}

func listSingletons(nodes []*node) [][]*node { return slices.Collect(slices.Chunk(nodes, 1)) }

// visitPathsBetween calls visit once for each measured path between two different sets.
func visitPathsBetween(sets [][]*node, visit func(from *node, known edge)) {
	indexes := indexSets(sets)
	for index, set := range sets {
		for _, current := range set {
			for _, known := range current.edges {
				if other, isListed := indexes[known.peer]; isListed && other > index {
					visit(current, known)
				}
			}
		}
	}
}

// groupBy returns the items with equal keys, in the order of their first occurrence.
func groupBy[Item any, Key comparable](items []Item, getKey func(Item) Key) (groups [][]Item) {
	indexes := map[Key]int{}
	for _, item := range items {
		key := getKey(item)
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], groups = len(groups), append(groups, nil)
		}
		groups[indexes[key]] = append(groups[indexes[key]], item)
	}
	return groups
}

// findPlurality returns the most frequent key of nodes, which is not empty, and its frequency. The earliest key wins a tie.
func findPlurality[Key comparable](nodes []*node, getKey func(*node) Key) (key Key, nodeCount int) {
	largest := slices.MaxFunc(groupBy(nodes, getKey), func(a, b []*node) int { return cmp.Compare(len(a), len(b)) })
	return getKey(largest[0]), len(largest)
}
