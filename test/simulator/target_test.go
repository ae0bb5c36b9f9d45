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

func TestSmallGeneratedTargetMeetsItsLimits(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("target/small/13", "")
	require.NoError(t, err)
	measurements, err := Run(description, Options{Seed: 1, PieceScale: 16})
	require.NoError(t, err)
	t.Log(measurements[0].Worst)
	require.NoError(t, measurements[0].Worst.CheckTarget())
	require.Positive(t, measurements[0].Worst.LatePathBounds.Value)
}

func TestSiteThatLosesMostServersMeetsTheTarget(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("target/small/407", "") // 3 of the 5 servers beside the origin are faulty
	require.NoError(t, err)
	measurements, err := Run(description, Options{Seed: 1, PieceScale: 32})
	require.NoError(t, err)
	actual := measurements[0].Worst.PathBounds
	knownissue.ExpectFailure(t, fmt.Sprintf("path bounds are %s, expected at most 1.3 at this piece scale", actual), actual.Value > 1.3)
}
