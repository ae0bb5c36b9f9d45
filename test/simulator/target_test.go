//go:build !race

package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
	"rackswarm/test/lab/scenario"
)

// expectMissedTarget ends the test of a known issue, in which actual exceeds target. It fails from upperBound, so that the issue cannot grow unnoticed.
func expectMissedTarget(t *testing.T, metric string, actual, target, upperBound float64) {
	t.Helper()
	require.Less(t, actual, upperBound, metric)
	knownissue.ExpectFailure(t, fmt.Sprintf("%.2f %s, expected at most %v", actual, metric, target), actual > target)
}

// measureTarget returns the worst results of a generated target.
func measureTarget(t *testing.T, name string, options Options) Extremes {
	t.Helper()
	description, err := scenario.Load(name, "")
	require.NoError(t, err)
	measurements, err := Run(description, options)
	require.NoError(t, err)
	t.Log(measurements[0].Worst)
	return measurements[0].Worst
}

func TestPathBoundsExcludeAnOutageAndTheTimeBeforeALateStart(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, `topology.relative_rates = { "s1:s2" = 0.5 }`, `fleet.offline = ["s2-r1-01"]`)
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "set-rate", Links: []string{"s1:s2"}, After: scenario.Duration{Duration: time.Second}})
	f.runStep(scenario.Step{Action: "set-rate", Links: []string{"s1:s2"}, Share: 1, After: scenario.Duration{Duration: time.Minute}})
	f.runStep(scenario.Step{Action: "start"})
	f.waitForServers()
	actual, boundSeconds := f.measurements[0].Sites[1], 2*f.computeFloor().Seconds()
	getSeconds := func(name string) float64 {
		return (f.serversByName[name].completedAt[f.newest.files] - f.startedAt).Seconds()
	}
	require.InDelta(t, (getSeconds(actual.PathBounds.Name)-60)/boundSeconds, actual.PathBounds.Value, 1e-6)
	require.InDelta(t, (getSeconds("s2-r1-01")-61)/boundSeconds, actual.LatePathBounds.Value, 1e-6)
	require.ErrorContains(t, Extremes{PathBounds: Extreme{Name: "s2-r1-02", Value: 1.21}}.CheckTarget(), "path_bounds of s2-r1-02 is 1.210")
}

// The rules were not tuned to this network.
func TestSmallGeneratedTargetMeetsItsLimits(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		actual := measureTarget(t, "target/small/917", Options{Seed: seed, PieceScale: 16})
		require.Positive(t, actual.LatePathBounds.Value)
		return actual.listResults()
	})
}

// In network 407, three of the five servers beside the origin are faulty.
func TestEveryGeneratedTargetMeetsItsLimits(t *testing.T) {
	t.Parallel()
	var pathBounds []float64
	for _, network := range []string{"13", "407", "1019"} {
		actual := measureTarget(t, "target/small/"+network, Options{Seed: *firstSeed, PieceScale: 32})
		require.Less(t, actual.SiteLinkCopies.Value, maxLinkCopies, network)
		require.Less(t, actual.NodeCores.Value, float64(maxNodeCores), network)
		require.Less(t, actual.PathBounds.Value, 1.7, network)
		if network != "407" {
			require.Less(t, actual.UplinkInCopies.Value, maxLinkCopies, network)
		}
		pathBounds = append(pathBounds, actual.PathBounds.Value)
	}
	slices.Sort(pathBounds)
	require.Less(t, pathBounds[1], 1.45, "median of %.2f", pathBounds)
	knownissue.ExpectFailure(t, fmt.Sprintf("%.2f path bounds, expected at most %v", pathBounds, maxPathBounds), pathBounds[2] > maxPathBounds)
}

// The tree and its round trips are half of a generated target's. Its sites are smaller, and its slowest links faster.
func TestTreeOfManySitesCrossesEachLinkOnce(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("target/sites/100", "")
	require.NoError(t, err)
	shape := &description.Topology
	shape.Sites, shape.RackCounts, shape.RackSizes = 13, []int{2}, []int{1}
	shape.SiteLinks = shape.SiteLinks[:shape.Sites-1]
	for _, link := range shape.SiteLinks {
		shape.RelativeRates[link] = max(shape.RelativeRates[link], 0.2)
	}
	requireMedians(t, func(seed uint64) []result {
		measurements, err := Run(description, Options{Seed: seed, PieceScale: 32})
		require.NoError(t, err)
		actual := measurements[0].Worst
		return []result{{"path bounds", actual.PathBounds.Value, 1.45}, {"copies on a site link", actual.SiteLinkCopies.Value, maxLinkCopies}}
	})
}
