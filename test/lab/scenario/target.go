package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// TargetPrefix and a seed name a rollout on a generated network of the largest supported shapes.
const TargetPrefix = "target/"

// The ranges of such a network.
const (
	maxTargetSiteCount = 25
	maxTargetRackCount = 500 // in the origin's site, and in all other sites together
	maxTargetRoundTrip = 150 * time.Millisecond
	targetLocalRate    = 25e9
	minTargetLinkRate  = 1e9
	maxTargetLinkRate  = 10e9
	targetReleaseSize  = 60e9
	targetFaultShare   = 0.02
	targetJoinShare    = 0.1
)

var targetRackSizes = []int{2, 2, 2, 4, 4, 4, 8, 8, 16, 40}

// generateTarget replaces the network, the release size and the steps of s with
// those that seed determines. An odd seed adds faults to the network of the seed before it.
func (s *Scenario) generateTarget(seed uint64) {
	random, t := rand.New(rand.NewPCG(seed/2, 0)), &s.Topology
	t.Sites, t.UplinkRate, t.SiteGraph = 1+random.IntN(maxTargetSiteCount), targetLocalRate, "mesh"
	t.RelativeRates, t.RoundTrips = map[string]float64{OriginName: 1, "s*-r*-*": 1}, map[string]Duration{}
	t.RackCounts = []int{1 + random.IntN(maxTargetRackCount)}
	for index := 1; index < t.Sites; index++ {
		link := fmt.Sprintf("s%d:s%d", 1+random.IntN(index), index+1)
		t.RackCounts, t.SiteLinks = append(t.RackCounts, 1+random.IntN(maxTargetRackCount/(t.Sites-1))), append(t.SiteLinks, link)
		t.RelativeRates[link] = (minTargetLinkRate + random.Float64()*(maxTargetLinkRate-minTargetLinkRate)) / targetLocalRate
		t.RoundTrips[link] = Duration{time.Duration(random.Int64N(int64(maxTargetRoundTrip)))}
	}
	for range t.BuildLayout().Racks {
		t.RackSizes = append(t.RackSizes, targetRackSizes[random.IntN(len(targetRackSizes))])
	}
	s.Description, s.Release.Size, s.Timeout = "A rollout on a large generated network", targetReleaseSize, Duration{time.Hour}
	s.Steps = []Step{{Action: "publish", Release: "v1"}}
	if seed%2 == 1 {
		s.addTargetFaults(random)
	}
	s.Steps = append(s.Steps,
		Step{Action: "wait", Release: "v1", Nodes: []string{"s1-*"}, Except: append([]string{"@faulty"}, s.Fleet.Offline...)},
		Step{Action: "wait", Release: "v1", Except: []string{"@faulty"}})
}

// addTargetFaults kills, pauses and slows servers and a whole rack, starts empty servers, and cuts a site link for a minute.
func (s *Scenario) addTargetFaults(random *rand.Rand) {
	faults := []Step{{Action: "kill"}, {Action: "pause"}, {Action: "set-rate", Share: 0.05}}
	layout := s.Topology.BuildLayout()
	for index := range faults {
		faults[index].Nodes = []string{layout.Racks[random.IntN(len(layout.Racks))].Name + "-*"}
		faults[index].AfterFloors, faults[index].Label = 0.15, "faulty"
	}
	for _, rack := range layout.Racks {
		for _, server := range rack.Servers {
			if draw, fault := random.Float64(), &faults[random.IntN(len(faults))]; draw < targetFaultShare {
				fault.Nodes = append(fault.Nodes, server)
			} else if draw < targetFaultShare+targetJoinShare {
				s.Fleet.Offline = append(s.Fleet.Offline, server)
			}
		}
	}
	s.Steps = slices.Concat(s.Steps, faults, []Step{{Action: "start", Except: []string{"@faulty"}}})
	if len(layout.SiteLinks) > 0 {
		links := []string{layout.SiteLinks[random.IntN(len(layout.SiteLinks))].Name}
		s.Steps = append(s.Steps, Step{Action: "set-rate", Links: links}, Step{Action: "set-rate", Links: links, Share: 1, After: Duration{time.Minute}})
	}
}
