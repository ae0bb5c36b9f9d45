package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// RandomPrefix and a seed name a rollout on a generated network.
const RandomPrefix = "random/"

// The ranges of a generated network.
const (
	maxRandomSiteCount   = 8
	maxRandomRackCount   = 10
	maxRandomRackSize    = 40
	minRandomRoundTrip   = time.Millisecond
	maxRandomRoundTrip   = 100 * time.Millisecond
	randomUplinkRate     = 200e6
	randomRolloutSeconds = 40 // at the bound
)

// rateSpreads are the factors by which a rate may differ from nominal, either way. One slow
// uplink bounds most networks with the widest spread; with a narrow one, every link matters.
var rateSpreads = []float64{1, 1.25, 2, 10}

// generateRollout replaces the network, the release size and the steps of s with those that seed determines.
func (s *Scenario) generateRollout(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	drawFactor := func() float64 { return math.Pow(rateSpreads[seed%uint64(len(rateSpreads))], 2*random.Float64()-1) }

	t := &s.Topology
	t.Sites, t.UplinkRate, t.SiteGraph = 1+random.IntN(maxRandomSiteCount), randomUplinkRate, "mesh"
	t.RelativeRates, t.RoundTrips = map[string]float64{OriginName: portRateFactor * drawFactor()}, map[string]Duration{}
	// Half of the graphs are trees, and many have only small sites.
	extraLinkProbability, maxRackCount := 2*random.Float64()-1, 1+random.IntN(maxRandomRackCount)
	for b := range t.Sites {
		t.RackCounts = append(t.RackCounts, 1+random.IntN(maxRackCount))
		for range t.RackCounts[b] {
			t.RackSizes = append(t.RackSizes, 1+random.IntN(maxRandomRackSize))
		}
		parent := random.IntN(max(b, 1)) // keeps the graph connected
		for a := range b {
			if a == parent || random.Float64() < extraLinkProbability {
				t.SiteLinks = append(t.SiteLinks, fmt.Sprintf("s%d:s%d", a+1, b+1))
			}
		}
	}
	layout := t.BuildLayout()
	for _, link := range layout.SiteLinks {
		t.RelativeRates[link.Name] = siteLinkRateFactor * drawFactor()
		t.RoundTrips[link.Name] = Duration{minRandomRoundTrip + time.Duration(random.Int64N(int64(maxRandomRoundTrip-minRandomRoundTrip)))}
	}
	for _, rack := range layout.Racks {
		t.RelativeRates[rack.Name] = drawFactor()
		for _, server := range rack.Servers {
			t.RelativeRates[server] = portRateFactor * drawFactor()
		}
	}
	originRack := layout.Racks[random.IntN(len(layout.Racks))]
	if t.Origin = originRack.Name; random.IntN(2) == 0 {
		t.Origin = layout.Sites[originRack.SiteIndex]
	}

	s.Description, s.Fleet.AgentThreads = "A rollout on a generated network", 1
	s.Release.Size = Size(t.ComputeMaxSingleCopyRate() * randomRolloutSeconds / 8)
	s.Steps = []Step{{Action: "publish", Release: "v1"}, {Action: "wait", Release: "v1"}}
}
