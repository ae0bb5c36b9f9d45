package locality

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newFlatNetwork returns hosts on one switch, with the labels of two sites.
func newFlatNetwork(random *rand.Rand) *mockNetwork {
	n := newNetwork(0, 0, 0, 0)
	for index := range 3 {
		for range 2 + random.IntN(7) {
			added := n.addHost(index/2, 0, index%2)
			added.site, added.rack = 0, 0
		}
	}
	return n
}

func TestPortsThatAreSlowInOneDirectionMoveNoServer(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 3))
		n := newFlatNetwork(random)
		for _, current := range n.hosts {
			current.ingressRate = []float64{portRate, portRate, portRate / 10, portRate / 30}[random.IntN(4)]
		}
		n.distortResult = func(result *Result) { result.IsSaturated = result.IsSaturated && random.IntN(4) > 0 }
		for _, duration := range []time.Duration{0, time.Hour} {
			n.runSurvey(t, duration)
			require.Empty(t, n.listPlacedNames(), "seed %d after %s", seed, duration)
		}
	}
}

func TestLoadThatStartsOrEndsDuringTheSurveyMovesNoServer(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 4))
		n, changeCount, startsSlow := newFlatNetwork(random), random.IntN(60), seed%2 == 0
		n.distortResult = func(result *Result) {
			if (n.trainCount < changeCount) == startsSlow || random.IntN(8) == 0 {
				result.BytesPerSecond /= 10
			}
		}
		n.runSurvey(t, 0)
		require.Empty(t, n.listPlacedNames(), "seed %d", seed)
	}
}

func TestBurstsThatPassAPolicerJoinNoRacks(t *testing.T) {
	for seed := range uint64(300) {
		random, n := rand.New(rand.NewPCG(seed, 7)), newNetwork(0, 0, 0, 0)
		for index := range 6 {
			for range 1 + random.IntN(4) {
				n.addHost(index/3, 0, index%3)
			}
		}
		n.hidesRouters, n.hasFullBucket = true, func() bool { return random.IntN(3) == 0 }
		for _, duration := range []time.Duration{0, time.Hour} {
			n.runSurvey(t, duration)
			require.Empty(t, n.listPlacedNames(), "seed %d after %s", seed, duration)
		}
	}
}

func TestPlacementsAreWithdrawnOnceTheBottleneckIsGone(t *testing.T) {
	for name, getRack := range map[string]func(*host) string{"one label": getZone, "own labels": getName} {
		n := newNetwork(1, 2, 3, 4).relabelRacks(getRack)
		n.hidesRouters, n.spineRate = true, uplinkRate
		n.runSurvey(t, 0)
		n.requireRealRacks(t, name)
		n.uplinkRate, n.spineRate = 0, 0
		n.runSurvey(t, time.Minute)
		require.Empty(t, n.listPlacedNames(), name)
	}
}

func TestRoutersPlaceMislabeledServersWithSlowPorts(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 6))
		n := newNetwork(3, 1, 2+random.IntN(2), 4)
		for index, current := range n.hosts {
			if index%4 > 1 {
				current.portRate = []float64{portRate, uplinkRate, uplinkRate / 2}[random.IntN(3)]
			}
		}
		switch seed % 3 {
		case 0:
			n.relabelRacks(getZone)
		case 1:
			n.relabelRacks(getName)
		default:
			n.hosts[random.IntN(len(n.hosts))].Location = n.hosts[random.IntN(len(n.hosts))].Location
		}
		n.runSurvey(t, 0)
		n.requireRealRacks(t, "seed %d", seed)
	}
}

func TestHiddenPodsAreFoundByQueueDelay(t *testing.T) {
	for _, layout := range [][3]int{{2, 2, 1}, {3, 4, 1}, {2, 8, 4}, {5, 3, 2}, {8, 20, 10}} {
		for name, getRack := range map[string]func(*host) string{"rack labels": func(current *host) string { return current.Rack }, "one label": getZone} {
			n := newNetwork(1, layout[0], layout[1], 3).relabelRacks(getRack)
			n.hidesRouters, n.spineRate = true, float64(layout[2])*uplinkRate
			n.runSurvey(t, 0)
			n.requireRealRacks(t)
			expected := n.listSets(func(current *host) string { return fmt.Sprint(current.pod) })
			require.Equal(t, expected, n.listSets(func(current *host) string { return current.GetEffectiveLocation().GetPod() }), "%s, %v", name, layout)
		}
	}
}

func TestHiddenChainIsFoundByQueueDelay(t *testing.T) {
	for _, isChain := range []bool{true, false} {
		for _, layout := range [][3]int{{5, 2, 1}, {3, 2, 1}, {4, 3, 2}, {8, 3, 1}} {
			n := newNetwork(layout[0], 1, layout[1], 2)
			n.hidesRouters, n.isChain, n.siteLinkRate = true, isChain, float64(layout[2])*uplinkRate
			n.runSurvey(t, time.Hour)
			expected := "s0:s1 s1:s2 s2:s3 s3:s4 s4:s5 s5:s6 s6:s7"[:countIf(isChain)*(6*layout[0]-7)]
			require.Equal(t, expected, n.formatSiteLinks(), "isChain %t, %v", isChain, layout)
		}
	}
}

func TestServerAloneBehindAHiddenUplinkIsToldFromASlowPort(t *testing.T) {
	n := newNetwork(1, 1, 3, 5)
	n.addHost(0, 0, 3)
	n.relabelRacks(getZone)
	n.hidesRouters, n.hosts[2].portRate = true, uplinkRate
	n.runSurvey(t, 0)
	n.requireRealRacks(t)
}

// Each ping is late at random, and some ports are slow, so that their racks' uplinks have no queue.
func TestNoiseShowsNoPodOrTransitSite(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 5))
		n := newNetwork(1+random.IntN(4), 1, 2+random.IntN(6), 4)
		n.hidesRouters = true
		for _, current := range n.hosts {
			current.portRate = portRate / float64(1+29*countIf(random.IntN(8) == 0))
		}
		n.distortResult = func(result *Result) {
			result.RoundTrip += time.Duration(countIf(random.IntN(10) == 0)*random.IntN(20)) * time.Millisecond
		}
		n.runSurvey(t, time.Hour)
		require.Empty(t, n.listPlacedNames(), "seed %d", seed)
		require.Empty(t, n.siteLinks, "seed %d", seed)
	}
}

func TestRoutedAndFlatNetworksGetNoLoad(t *testing.T) {
	for _, n := range []*mockNetwork{newNetwork(4, 2, 3, 4).relabelRacks(getZone), newFlatNetwork(rand.New(rand.NewPCG(0, 0)))} {
		n.runSurvey(t, time.Hour)
		require.Zero(t, n.flowCount)
	}
}
