package locality

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/topology"
)

// runWithAndWithoutRouters runs test on a routed network, and on one that hides its routers.
func runWithAndWithoutRouters(t *testing.T, build func() *mockNetwork, test func(t *testing.T, n *mockNetwork)) {
	t.Helper()
	for name, hidesRouters := range map[string]bool{"routed": false, "bridged": true} {
		t.Run(name, func(t *testing.T) {
			n := build()
			n.hidesRouters = hidesRouters
			n.runSurvey(t, 0)
			test(t, n)
		})
	}
}

func TestCorrectLabelsStandAndCostFewTrains(t *testing.T) {
	runWithAndWithoutRouters(t, func() *mockNetwork { return newNetwork(4, 1, 3, 40) }, func(t *testing.T, n *mockNetwork) {
		t.Helper()
		n.runSurvey(t, time.Hour)
		require.Empty(t, n.listPlacedNames())
		require.Empty(t, n.siteLinks)
		require.LessOrEqual(t, n.uplinkTrainCount, 12)
		if !n.hidesRouters {
			require.Zero(t, n.trainCount)
		}
	})
}

func TestWrongLabelsAreCorrected(t *testing.T) {
	for name, relabel := range map[string]func(*mockNetwork){
		"one label for three racks": func(n *mockNetwork) { n.relabelRacks(getZone) },
		"a label for each server":   func(n *mockNetwork) { n.relabelRacks(getName) },
		"wrong rack":                func(n *mockNetwork) { n.hosts[20].Rack = "p0-r1" },
		"wrong site":                func(n *mockNetwork) { n.hosts[20].Site = "s0" },
		"misspelled rack":           func(n *mockNetwork) { n.hosts[20].Rack = "P0-R0" },
		"swapped servers": func(n *mockNetwork) {
			n.hosts[0].Location, n.hosts[35].Location = n.hosts[35].Location, n.hosts[0].Location
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutRouters(t, func() *mockNetwork {
				n := newNetwork(2, 1, 3, 6)
				relabel(n)
				return n
			}, func(t *testing.T, n *mockNetwork) {
				t.Helper()
				n.requireRealRacks(t)
				require.LessOrEqual(t, n.roundCount, 8)
			})
		})
	}
}

func TestOnlyTheMislabeledServerMoves(t *testing.T) {
	runWithAndWithoutRouters(t, func() *mockNetwork {
		n := newNetwork(2, 1, 3, 6)
		n.hosts[20].Location = n.hosts[0].Location
		return n
	}, func(t *testing.T, n *mockNetwork) {
		t.Helper()
		require.Equal(t, []string{n.hosts[20].Name}, n.listPlacedNames())
		require.Equal(t, n.hosts[21].Location, n.hosts[20].Measured.Location)
	})
}

func TestMachinesWithOnlyTheirOwnPortsKeepTheirLabels(t *testing.T) {
	for name, getRack := range map[string]func(*host) string{"one label": getZone, "own labels": getName} {
		for _, layout := range [][2]int{{1, 40}, {40, 1}} {
			t.Run(fmt.Sprint(name, layout), func(t *testing.T) {
				runWithAndWithoutRouters(t, func() *mockNetwork {
					n := newNetwork(1, 1, layout[0], layout[1]).relabelRacks(getRack)
					n.uplinkRate = portRate
					for index, current := range n.hosts {
						current.portRate = []float64{portRate, portRate, portRate / 2, portRate / 10}[index*7%4]
					}
					return n
				}, func(t *testing.T, n *mockNetwork) {
					t.Helper()
					require.Less(t, n.trainCount, 3*len(n.hosts))
					n.runSurvey(t, time.Hour)
					require.Empty(t, n.listPlacedNames())
				})
			})
		}
	}
}

func TestSlowPortsLeaveServersInTheirRacks(t *testing.T) {
	runWithAndWithoutRouters(t, func() *mockNetwork {
		n := newNetwork(1, 1, 3, 8)
		n.hosts[3].portRate, n.hosts[4].portRate, n.hosts[8].portRate = uplinkRate/10, uplinkRate, uplinkRate
		return n
	}, func(t *testing.T, n *mockNetwork) {
		t.Helper()
		require.Empty(t, n.listPlacedNames())
	})
}

// A train between two racks whose uplinks are as fast as a port does not show that their servers share those.
func TestWholeRacksJoinOnlyAsAPod(t *testing.T) {
	n := newNetwork(1, 1, 3, 6)
	n.hidesRouters = true
	for _, current := range n.hosts[:12] {
		current.rack = 0
	}
	n.runSurvey(t, time.Hour)
	first, second := n.hosts[0].Measured.Location, n.hosts[6].Measured.Location
	require.Equal(t, []string{"p0-r0", "p0-r1"}, []string{GetRackName(first), GetRackName(second)})
	require.NotEmpty(t, first.GetPod())
	require.Equal(t, first.GetPod(), second.GetPod())
}

func TestBusyHostsCauseNoPlacement(t *testing.T) {
	for seed := range uint64(50) {
		random, n := rand.New(rand.NewPCG(seed, 0)), newNetwork(2, 1, 3, 8)
		n.hidesRouters = true
		n.distortResult = func(result *Result) {
			if result.RoundTrip += time.Duration(random.IntN(20)) * time.Millisecond; random.IntN(3) == 0 {
				result.BytesPerSecond, result.IsSaturated = result.BytesPerSecond/(1+50*random.Float64()), random.IntN(4) == 0
			}
		}
		n.runSurvey(t, 0)
		require.Empty(t, n.listPlacedNames(), "seed %d", seed)
	}
}

func TestRacksAreFoundOnceBusyHostsRecover(t *testing.T) {
	for name, slowTrainCount := range map[string]int{"one slow train": 1, "all trains inside the racks slow": 8} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(1, 1, 4, 3).relabelRacks(getName)
			n.distortResult = func(result *Result) {
				if result.BytesPerSecond > 0 && n.trainCount <= slowTrainCount {
					result.BytesPerSecond = uplinkRate
				}
			}
			n.runSurvey(t, repeatDelays[0])
			n.requireRealRacks(t)
		})
	}
}

func TestSlowPortsOnAFlatNetworkMoveNoServer(t *testing.T) {
	for seed := range uint64(300) {
		random, n := rand.New(rand.NewPCG(seed, 2)), newNetwork(2, 1, 2, 4)
		for _, current := range n.hosts {
			current.site, current.rack = 0, 0
			current.portRate = []float64{portRate, portRate, portRate, portRate / 10, portRate / 30}[random.IntN(5)]
		}
		n.distortResult = func(result *Result) { result.IsSaturated = result.IsSaturated && random.IntN(4) > 0 }
		n.runSurvey(t, 0)
		require.Empty(t, n.listPlacedNames(), "seed %d", seed)
	}
}

func TestMislabeledServerJoinsTheOnlyRackOfItsSite(t *testing.T) {
	runWithAndWithoutRouters(t, func() *mockNetwork {
		n := newNetwork(2, 1, 1, 6)
		n.hosts[8].Site = "s0"
		return n
	}, func(t *testing.T, n *mockNetwork) {
		t.Helper()
		n.requireRealRacks(t)
	})
}

func TestWholeRackWithAWrongSiteIsMoved(t *testing.T) {
	for index := range 12 {
		rackCount, rackIndex := 2+index/6, index%6
		n := newNetwork(3, 1, rackCount, 4)
		n.siteRoundTrip = 20 * time.Millisecond
		for _, current := range n.hosts[4*rackIndex:][:4] {
			current.Location = topology.Location{Site: fmt.Sprint("s", (current.site+1)%3), Rack: "misplaced"}
		}
		n.runSurvey(t, 0)
		n.requireRealRacks(t, "rack %d, with %d in each site", rackIndex, rackCount)
		require.Len(t, n.listPlacedNames(), 4)
	}
}

func TestNoResultWaitsForARetry(t *testing.T) {
	n := newNetwork(1, 1, 3, 6).relabelRacks(getZone)
	n.hosts[8].isDown, n.roundDuration = true, time.Hour
	n.runSurvey(t, 0)
	n.requireRealRacks(t)
}

func TestLargeCloudWithSlowPortsNeedsFewTrains(t *testing.T) {
	n := newNetwork(1, 1, 1, 10_000)
	for index, current := range n.hosts {
		current.portRate = []float64{portRate, portRate, portRate / 10, portRate / 10, portRate / 10}[index%5]
	}
	n.runSurvey(t, time.Hour)
	require.Empty(t, n.listPlacedNames())
	require.Less(t, n.trainCount, 4*len(n.hosts))
}

func TestPodsAreFoundByHopCount(t *testing.T) {
	for name, getRack := range map[string]func(*host) string{"rack labels": func(current *host) string { return current.Rack }, "one label": getZone} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(1, 3, 4, 3).relabelRacks(getRack)
			n.runSurvey(t, 0)
			n.requireRealRacks(t)
			expected := n.listSets(func(current *host) string { return fmt.Sprint(current.pod) })
			require.Equal(t, expected, n.listSets(func(current *host) string { return current.GetEffectiveLocation().GetPod() }))
		})
	}
}

func TestLabeledPodsStand(t *testing.T) {
	n := newNetwork(1, 3, 4, 3).relabelRacks(func(current *host) string { return fmt.Sprint(current.pod, "/", current.rack) })
	n.runSurvey(t, time.Hour)
	require.Empty(t, n.listPlacedNames())
}

func TestSiteLinksAreFound(t *testing.T) {
	const chain = "s0:s1 s1:s2 s2:s3 s3:s4"
	for name, test := range map[string]struct {
		isChain, hidesRouters bool
		roundTrip             time.Duration
		expected              string
	}{
		"chain by hop count":  {isChain: true, expected: chain},
		"chain by both":       {isChain: true, roundTrip: 40 * time.Millisecond, expected: chain},
		"chain by round trip": {isChain: true, hidesRouters: true, roundTrip: 40 * time.Millisecond, expected: chain},
		"mesh":                {roundTrip: 40 * time.Millisecond},
	} {
		n := newNetwork(5, 1, 2, 2)
		n.isChain, n.hidesRouters, n.siteRoundTrip = test.isChain, test.hidesRouters, test.roundTrip
		n.runSurvey(t, 0)
		require.Equal(t, test.expected, n.formatSiteLinks(), name)
	}
}

func TestDeadServersDelayNoOther(t *testing.T) {
	runWithAndWithoutRouters(t, func() *mockNetwork {
		n := newNetwork(2, 1, 3, 6).relabelRacks(getZone)
		n.hosts[0].isDown, n.hosts[8].isDown, n.hosts[9].isDown = true, true, true
		return n
	}, func(t *testing.T, n *mockNetwork) {
		t.Helper()
		n.requireRealRacks(t)
		for _, current := range n.hosts {
			current.isDown = false
		}
		n.runSurvey(t, time.Minute)
		n.requireRealRacks(t)
	})
}

func TestJoinsAndDeparturesMoveNoOtherServer(t *testing.T) {
	for name, getRack := range map[string]func(*host) string{"one label": getZone, "own labels": getName} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutRouters(t, func() *mockNetwork { return newNetwork(1, 2, 3, 6).relabelRacks(getRack) }, func(t *testing.T, n *mockNetwork) {
				t.Helper()
				expected, probeCount := map[*host]topology.Location{}, n.probeCount
				n.hosts = slices.Delete(n.hosts, 0, 1) // The names of its rack and pod derive from its own.
				for _, current := range n.hosts {
					expected[current] = current.GetEffectiveLocation()
				}
				added := n.addHost(0, 1, 0)
				added.Name, added.Address = "joiner", "10.9.0.1:7071"
				added.Rack = getRack(added)
				n.runSurvey(t, 0)
				n.requireRealRacks(t)
				for current, location := range expected {
					require.Equal(t, location, current.GetEffectiveLocation(), current.Name)
				}
				require.Less(t, n.probeCount-probeCount, len(n.hosts))
			})
		})
	}
}

func TestNewSurveyorKeepsThePlacements(t *testing.T) {
	n := newNetwork(2, 2, 3, 4).relabelRacks(getZone)
	n.runSurvey(t, 0)
	getLocation := func(current *host) string { return current.Name + current.GetEffectiveLocation().String() }
	var expected []string
	for _, current := range n.hosts {
		expected = append(expected, getLocation(current))
	}
	n.survey = NewSurvey()
	n.runSurvey(t, 0)
	for index, current := range n.hosts {
		require.Equal(t, expected[index], getLocation(current))
	}
}

func TestRandomNetworksWithRandomLabels(t *testing.T) {
	for seed := range uint64(300) {
		random, n := rand.New(rand.NewPCG(seed, 1)), newNetwork(0, 0, 0, 0)
		for site := range 1 + random.IntN(3) {
			for rack := range 2 + random.IntN(5) {
				for range 3 + random.IntN(8) {
					n.addHost(site, 0, rack)
				}
			}
		}
		n.hidesRouters = random.IntN(2) == 0
		isShuffled, mode := random.IntN(3) == 0, random.IntN(5)
		if isShuffled {
			n.shuffleAddresses(random)
		}
		switch mode {
		case 0:
			n.relabelRacks(getZone)
		case 1:
			n.relabelRacks(getName)
		case 2:
			offset := random.IntN(4) // Every label spans several racks, since two whole ones would join only as a pod.
			n.relabelRacks(func(*host) string { offset++; return fmt.Sprint("round-robin", offset%3) })
		case 3:
			n.hosts[random.IntN(len(n.hosts))].Location = n.hosts[random.IntN(len(n.hosts))].Location
		}
		n.runSurvey(t, 0)
		n.requireRealRacks(t, "seed %d: mode %d, hidesRouters %t, isShuffled %t", seed, mode, n.hidesRouters, isShuffled)
	}
}

func TestProbesGrowLinearlyWithTheFleet(t *testing.T) {
	n := newNetwork(10, 5, 20, 10).relabelRacks(getZone)
	n.runSurvey(t, 0)
	n.requireRealRacks(t)
	require.Less(t, n.probeCount, 4*len(n.hosts))
	require.Less(t, n.roundCount, 15)
}

func TestLoopbackMembersAreNotProbed(t *testing.T) {
	n := newNetwork(2, 1, 2, 2)
	for index, current := range n.hosts {
		current.Address = fmt.Sprint("127.0.0.1:", 7000+index)
	}
	n.runSurvey(t, time.Hour)
	require.Zero(t, n.probeCount)
}
