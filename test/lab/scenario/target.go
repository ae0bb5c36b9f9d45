package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// TargetPrefix and a seed, with an optional shape between them, name a rollout on a large generated network.
const TargetPrefix = "target/"

// The ranges of such a network.
const (
	minTargetRackSize, maxTargetRackSize   = 2, 40
	minTargetRoundTrip, maxTargetRoundTrip = 10 * time.Millisecond, 150 * time.Millisecond
	minTargetLinkRate, maxTargetLinkRate   = 1e9, 10e9
	targetLocalRate                        = 25e9
	// The sites form a tree, with one further link for each sitesPerExtraLink of them.
	sitesPerExtraLink = 6
	// remoteLargestSiteShare is the share of the networks whose origin is not in the largest site.
	remoteLargestSiteShare = 0.25
	targetFaultShare       = 0.02
	targetJoinShare        = 0.1
	targetOutage           = time.Minute
)

var (
	// targetSizeWeights make the sizes of sites and racks uneven.
	targetSizeWeights = []int{0, 1, 1, 2, 2, 4, 4, 8, 16, 40}
	targetSlowShares  = []float64{0.01, 0.05, 0.25}
)

// A targetShape is the size of a generated network. One site has half of its racks.
type targetShape struct {
	releaseSize                       Size
	siteCount, rackCount, serverCount int
}

// targetShapes holds the shapes by their part of a scenario's name.
var targetShapes = map[string]targetShape{
	"":       {60e9, 25, 1000, 10_000},
	"1TB/":   {1e12, 25, 250, 2000},
	"sites/": {60e9, 25, 120, 400},
	"small/": {60e9, 6, 24, 100},
}

// generateTarget replaces the network, the release size and the steps of s with
// those that seed determines. An odd seed adds faults to the network of the seed before it.
func (s *Scenario) generateTarget(shape targetShape, seed uint64) {
	random, t := rand.New(rand.NewPCG(seed/2, 0)), &s.Topology
	t.Sites, t.UplinkRate, t.SiteGraph = shape.siteCount, targetLocalRate, "mesh"
	t.RelativeRates, t.RoundTrips = map[string]float64{OriginName: 1, "s*-r*-*": 1}, map[string]Duration{}
	for index := 1; index < t.Sites; index++ {
		t.addTargetLink(random, index)
	}
	for range t.Sites / sitesPerExtraLink {
		t.addTargetLink(random, 1+random.IntN(t.Sites-1))
	}
	largestIndex := 0
	if random.Float64() < remoteLargestSiteShare {
		largestIndex = 1 + random.IntN(t.Sites-1)
	}
	t.RackCounts = slices.Insert(divideUnevenly(random, shape.rackCount/2, t.Sites-1, 2, shape.rackCount), largestIndex, shape.rackCount/2)
	t.RackSizes = divideUnevenly(random, shape.serverCount, shape.rackCount, minTargetRackSize, maxTargetRackSize)
	s.Description, s.Release.Size = "A rollout on a large generated network", shape.releaseSize
	s.Timeout = Duration{2 * Rate(minTargetLinkRate).computeDuration(int64(shape.releaseSize))}
	s.Steps = []Step{{Action: "publish", Release: "v1"}}
	if seed%2 == 1 {
		s.addTargetFaults(random, shape.serverCount)
	}
	s.Steps = append(s.Steps, Step{Action: "wait", Release: "v1", Except: []string{"@faulty"}})
}

// addTargetLink links the site at siteIndex to a random earlier one.
func (t *Topology) addTargetLink(random *rand.Rand, siteIndex int) {
	link := fmt.Sprintf("s%d:s%d", 1+random.IntN(siteIndex), siteIndex+1)
	t.SiteLinks = append(t.SiteLinks, link)
	t.RelativeRates[link] = (minTargetLinkRate + random.Float64()*(maxTargetLinkRate-minTargetLinkRate)) / targetLocalRate
	t.RoundTrips[link] = Duration{minTargetRoundTrip + time.Duration(random.Int64N(int64(maxTargetRoundTrip-minTargetRoundTrip)))}
}

// divideUnevenly returns partCount random sizes from minSize to maxSize whose sum is total.
func divideUnevenly(random *rand.Rand, total, partCount, minSize, maxSize int) []int {
	sizes := slices.Repeat([]int{minSize}, partCount)
	var weightedIndexes []int
	for remaining := total - partCount*minSize; remaining > 0; {
		for index := range sizes {
			weightedIndexes = append(weightedIndexes, slices.Repeat([]int{index}, targetSizeWeights[random.IntN(len(targetSizeWeights))])...)
		}
		for drawCount := remaining; drawCount > 0 && len(weightedIndexes) > 0; drawCount-- {
			if index := weightedIndexes[random.IntN(len(weightedIndexes))]; sizes[index] < maxSize {
				sizes[index], remaining = sizes[index]+1, remaining-1
			}
		}
	}
	return sizes
}

// A serverPool hands out each server of a layout at most once.
type serverPool struct {
	racks  []Rack   // in random order
	names  []string // in random order
	isUsed map[string]bool
}

func newServerPool(random *rand.Rand, layout Layout) *serverPool {
	pool := &serverPool{isUsed: map[string]bool{}}
	for _, index := range random.Perm(len(layout.Racks)) {
		pool.racks, pool.names = append(pool.racks, layout.Racks[index]), append(pool.names, layout.Racks[index].Servers...)
	}
	random.Shuffle(len(pool.names), func(a, b int) { pool.names[a], pool.names[b] = pool.names[b], pool.names[a] })
	return pool
}

// takeServers returns whole racks with up to rackServerCount servers, and then single servers up to serverCount in all.
func (p *serverPool) takeServers(rackServerCount, serverCount int) (names []string) {
	takeIfUnused := func(limit int, candidates ...string) {
		if len(names)+len(candidates) <= limit && !slices.ContainsFunc(candidates, func(name string) bool { return p.isUsed[name] }) {
			for _, name := range candidates {
				names, p.isUsed[name] = append(names, name), true
			}
		}
	}
	for _, rack := range p.racks {
		takeIfUnused(max(rackServerCount, minTargetRackSize), rack.Servers...)
	}
	for _, name := range p.names {
		takeIfUnused(serverCount, name)
	}
	return names
}

// addTargetFaults kills, pauses and slows servers: whole racks, the busiest relays and random ones, a third each.
// It then kills a tracker, cuts a site link, and starts empty servers and racks before and after that outage.
func (s *Scenario) addTargetFaults(random *rand.Rand, serverCount int) {
	layout := s.Topology.BuildLayout()
	pool := newServerPool(random, layout)
	faults := []Step{{Action: "kill"}, {Action: "pause"}, {Action: "set-rate", Share: targetSlowShares[random.IntN(len(targetSlowShares))]}}
	countPerFault := max(int(math.Ceil(targetFaultShare*float64(serverCount)/float64(len(faults)))), 2)
	thirdCount := (countPerFault + 2) / 3
	var chosen []string
	for index := range faults {
		faults[index].Label, faults[index].Nodes = "faulty", pool.takeServers(thirdCount, countPerFault-thirdCount)
		chosen = append(chosen, faults[index].Nodes...)
	}
	for _, index := range random.Perm(len(faults)) {
		relayFault := faults[index]
		relayFault.Nodes, relayFault.Except, relayFault.RelayCount, relayFault.AfterFloors = []string{"@relays"}, append([]string{"@faulty"}, chosen...), thirdCount, 0.15
		s.Steps = append(s.Steps, relayFault, faults[index])
	}
	newJoinStep := func() Step {
		joinCount := int(targetJoinShare * float64(serverCount) / 2)
		step := Step{Action: "start", IsJoin: true, Nodes: pool.takeServers(joinCount/3, joinCount)}
		s.Fleet.Offline = append(s.Fleet.Offline, step.Nodes...)
		return step
	}
	links := []string{layout.SiteLinks[random.IntN(len(layout.SiteLinks))].Name}
	s.Fleet.Trackers = 3
	s.Steps = append(s.Steps,
		Step{Action: "kill", Nodes: []string{"tracker-1"}, AfterFloors: 0.05}, newJoinStep(),
		Step{Action: "set-rate", Links: links, AfterFloors: 0.1}, Step{Action: "set-rate", Links: links, Share: 1, After: Duration{targetOutage}},
		newJoinStep())
}
