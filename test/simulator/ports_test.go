//go:build !race

package simulator

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

var portMixCount = flag.Uint64("port-mix-count", 4, "number of generated fleets with ports of mixed rates")

func runPortScenario(t *testing.T, name string, settings ...string) []Measurement {
	t.Helper()
	description, err := scenario.Load(name, "", settings...)
	require.NoError(t, err)
	measurements, err := Run(description, Options{Seed: 1})
	require.NoError(t, err)
	t.Log(measurements)
	return measurements
}

func TestEachServerIsNearTheLimitOfItsOwnPort(t *testing.T) {
	for _, name := range []string{"cloud/mixed-ports", "cloud/changing-ports", "cloud/burst"} {
		for zones, settings := range map[string][]string{
			"one zone": nil, "three zones": {"topology.racks_per_site = 3", "topology.servers_per_rack = 10"},
		} {
			t.Run(name+", "+zones, func(t *testing.T) {
				t.Parallel()
				require.Less(t, getPathBounds(runPortScenario(t, name, append(settings, `release.size = "250MB"`)...)), maxPathBounds)
			})
		}
	}
}

func TestRacksWithoutTheBaseImportAtOnce(t *testing.T) {
	t.Parallel()
	const deltaFloors, plainFloors, maxRatio = 0.30, 0.67, 1.3
	measurements := runPortScenario(t, "delta/racks-without-base", twoSites)
	require.Less(t, measurements[1].Floors, maxRatio*deltaFloors)
	require.Less(t, measurements[2].Floors, maxRatio*plainFloors)
}

// TestGeneratedPortMixes draws the rate of each port, up to three changes of rate, and servers that start late. A full-rate port needs 48 s.
func TestGeneratedPortMixes(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*portMixCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			description, err := scenario.Load("cloud", "", `release.size = "300MB"`, `topology.site_round_trip = "2ms"`)
			require.NoError(t, err)
			shape := &description.Topology
			shape.Sites, shape.RacksPerSite = chooseOne(random, 1, 1, 2), chooseOne(random, 1, 1, 2, 3)
			shape.ServersPerRack = (12 + random.IntN(30)) / (shape.Sites * shape.RacksPerSite)
			shape.RelativeRates[scenario.OriginName] = chooseOne(random, 1.0, 2, 4)
			var names []string
			lateShare := chooseOne(random, 0, 0.25, 0.75)
			for _, rack := range shape.BuildLayout().Racks {
				for _, name := range rack.Servers {
					if names, shape.RelativeRates[name] = append(names, name), chooseOne(random, 1, 1, 0.5, 0.25); random.Float64() < lateShare {
						description.Fleet.Offline = append(description.Fleet.Offline, name)
					}
				}
			}
			f := testFleet{startSimulation(description, Options{Seed: seed}), t}
			f.publishVersion("v1")
			for range 1 + random.IntN(3) {
				f.advance(time.Duration(random.Float64() * float64(15*time.Second)))
				name := chooseOne(random, names...)
				f.runStep(scenario.Step{Action: "set-rate", Nodes: []string{name}, Share: chooseOne(random, 1, 0.25, 0.25) / shape.RelativeRates[name]})
			}
			f.runStep(scenario.Step{Action: "start"})
			f.waitForServers()
			actual := f.measurements[0]
			summary := fmt.Sprintf("%d sites of %d racks of %d, %v late, origin at %v", shape.Sites, shape.RacksPerSite, shape.ServersPerRack, lateShare, shape.RelativeRates[scenario.OriginName])
			t.Logf("%s: %s, of a late server %s; %s copies", summary, actual.Worst.PathBounds, actual.Worst.LatePathBounds, actual.Worst.UplinkInCopies)
			require.Less(t, getPathBounds(f.measurements), 1.3, "a mix with late servers may miss maxPathBounds")
		})
	}
}
