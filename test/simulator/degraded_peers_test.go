//go:build !race

package simulator

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

var degradationCount = flag.Uint64("degradation-count", 40, "number of generated permanent degradations")

// A degradation is a permanent fault of one server. It reduces a direction of its port, or drops packets of its connections.
type degradation struct {
	name          string
	portDirection string
	isDropped     func(degraded *server, c *connection, byteCount int) bool
}

var degradations = []degradation{
	{name: "slow port", portDirection: "both"},
	{name: "slow ingress", portDirection: "in"},
	{name: "slow egress", portDirection: "out"},
	{name: "only own rack", isDropped: func(_ *server, c *connection, _ int) bool { return c.ends[0].rack != c.ends[1].rack }},
	{name: "only own site", isDropped: func(_ *server, c *connection, _ int) bool { return c.ends[0].Site != c.ends[1].Site }},
	{name: "cannot dial", isDropped: func(degraded *server, c *connection, _ int) bool { return c.ends[0] == degraded }},
	{name: "cannot accept", isDropped: func(degraded *server, c *connection, _ int) bool { return c.ends[1] == degraded }},
	{name: "wrong MTU", isDropped: func(_ *server, _ *connection, byteCount int) bool { return byteCount > 1400 }},
}

// degradeServers gives all but healthyCount servers of each rack that matches rackPattern one of kinds. It returns their names.
func (f testFleet) degradeServers(random *rand.Rand, rackPattern string, healthyCount int, kinds []degradation, portShare float64) (names []string) {
	assigned := map[*server]degradation{}
	for _, r := range f.racks {
		members := slices.DeleteFunc(slices.Clone(f.servers), func(s *server) bool { return s.rack != r || s.IsOrigin })
		for _, index := range random.Perm(len(members))[healthyCount:] {
			if machine, kind := members[index], chooseOne(random, kinds...); scenario.MatchName([]string{rackPattern}, r.name) {
				if assigned[machine], names = kind, append(names, machine.Name); kind.portDirection != "" {
					degradeLink(machine.port, kind.portDirection, portShare)
				}
			}
		}
	}
	f.isDropped = func(c *connection, byteCount int) bool {
		return slices.ContainsFunc(c.ends[:], func(end *server) bool {
			return assigned[end].isDropped != nil && assigned[end].isDropped(end, c, byteCount)
		})
	}
	return names
}

// TestHealthyServersFinishAmongGeneratedDegradations uses releases with a floor of 17 s.
func TestHealthyServersFinishAmongGeneratedDegradations(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*degradationCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			// Peers that can download but not serve import for themselves, and share the uplink meanwhile.
			require.Less(t, measureGeneratedDegradation(t, seed, seed).Floors, 6.0)
		})
	}
}

func TestHealthyServerAmongMixedDegradationsIsNearItsFloor(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		var floors []float64
		// Each case has missed the limit, and about one run in seven still does.
		for _, caseSeed := range []uint64{50, 78, 115, 140, 197, 294, 1088, 1104, 1150, 1216, 2063, 2100, 2319, 2362} {
			floors = append(floors, measureGeneratedDegradation(t, caseSeed, seed).Floors)
		}
		slices.Sort(floors)
		require.Less(t, slices.Max(floors), 8.0)
		return []result{{"third quartile of the floors", floors[len(floors)*3/4], 3}}
	})
}

func TestDirectImportsAmongDegradedPeersEnterASiteOnce(t *testing.T) {
	for name, test := range map[string]struct {
		seed      uint64
		maxCopies float64
	}{
		"rack peers are slow":              {197, 2.2},
		"rack peers accept no connections": {140, 3.7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectMissedMedian(t, maxLinkCopies, func(seed uint64) []result {
				return []result{{"copies into a site", measureGeneratedDegradation(t, test.seed, seed).SiteIngressCopies, test.maxCopies}}
			})
		})
	}
}

// measureGeneratedDegradation measures until the last healthy server is complete. caseSeed determines the fleet and its faults.
func measureGeneratedDegradation(t *testing.T, caseSeed, seed uint64) Measurement {
	t.Helper()
	random := rand.New(rand.NewPCG(caseSeed, 2))
	settings := []string{
		fmt.Sprint("topology.sites = ", 1+random.IntN(3)), fmt.Sprint("topology.racks_per_site = ", 1+random.IntN(3)),
		fmt.Sprint("topology.servers_per_rack = ", chooseOne(random, 3, 4, 5, 8, 12)),
		fmt.Sprintf("topology.site_graph = %q", chooseOne(random, "mesh", "chain")),
		fmt.Sprintf("topology.site_round_trip = %q", chooseOne(random, "2ms", "20ms", "60ms")),
		fmt.Sprintf("release.piece_size = %q", chooseOne(random, "256KiB", "1MiB")), `release.size = "200MiB"`,
	}
	kinds, kindName := degradations, "mixed"
	if random.IntN(4) > 0 {
		kinds = []degradation{chooseOne(random, degradations...)}
		kindName = kinds[0].name
	}
	rackPattern, healthyCount := chooseOne(random, "*", "*", "s1-*", "s?-r1"), chooseOne(random, 1, 1, 2)
	portShare, onsetProgress := math.Pow(10, -4+2.5*random.Float64()), chooseOne(random, 0, 0.05, 0.5)

	f := startFleet(t, seed, settings...)
	f.publishVersion("v1")
	require.NoError(t, f.waitUntil(func() bool { return f.computeProgress(nil) >= onsetProgress }))
	err := f.executeStep(scenario.Step{Action: "wait", Except: f.degradeServers(random, rackPattern, healthyCount, kinds, portShare)})
	t.Logf("%s in racks %s from progress %.2f, port share %.4f, %d healthy, %q: %v", kindName, rackPattern, onsetProgress, portShare, healthyCount, settings, f.measurements)
	require.NoError(t, err)
	return f.measurements[0]
}
