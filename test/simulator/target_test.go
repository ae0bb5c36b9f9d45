//go:build !race

package simulator

import (
	"fmt"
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
func measureTarget(t *testing.T, name string, pieceScale int) Extremes {
	t.Helper()
	description, err := scenario.Load(name, "")
	require.NoError(t, err)
	measurements, err := Run(description, Options{Seed: 1, PieceScale: pieceScale})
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

// The rules were tuned to seed 13, and not to 917.
func TestSmallGeneratedTargetMeetsItsLimits(t *testing.T) {
	for _, seed := range []string{"13", "917"} {
		t.Run(seed, func(t *testing.T) {
			t.Parallel()
			actual := measureTarget(t, "target/small/"+seed, 16)
			require.NoError(t, actual.CheckTarget())
			require.Positive(t, actual.LatePathBounds.Value)
		})
	}
}

func TestUntunedSmallTargetMeetsItsLimits(t *testing.T) {
	t.Parallel()
	expectMissedTarget(t, "path bounds", measureTarget(t, "target/small/1019", 16).PathBounds.Value, maxPathBounds, 1.45)
}

func TestTargetOfManySitesMeetsItsLimits(t *testing.T) {
	t.Parallel()
	actual := measureTarget(t, "target/sites/101", 64)
	require.Less(t, actual.SiteLinkCopies.Value, maxLinkCopies)
	expectMissedTarget(t, "path bounds", actual.PathBounds.Value, maxPathBounds, 1.45)
}

func TestSiteThatLosesMostServersMeetsTheTarget(t *testing.T) {
	t.Parallel()
	// 3 of the 5 servers beside the origin are faulty. This piece scale raises the target.
	expectMissedTarget(t, "path bounds", measureTarget(t, "target/small/407", 32).PathBounds.Value, 1.3, 1.55)
}
