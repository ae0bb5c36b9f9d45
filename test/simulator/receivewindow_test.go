//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each connection has a minimum window, so the racks with the fewest sources fall behind unless the scheduler corrects their lag.
func TestRacksOfASplitSiteDoNotLagWithRealWindows(t *testing.T) {
	t.Parallel()
	measureFloors := func(tuningSettings ...string) float64 {
		parameters, err := ParseTuning(tuningSettings...)
		require.NoError(t, err)
		options := Options{Seed: 1, Tuning: parameters, MTU: 8950, HostRoundTrip: 2 * time.Millisecond}
		return runSmallScenario(t, "many-racks", options,
			"topology.racks_per_site = 36", "topology.servers_per_rack = 2", `topology.uplink_rate = "40Mbit"`, `release.size = "120MB"`)[0].Floors
	}
	actual, uncorrected := measureFloors(), measureFloors("MaxLagBudgetBytes=0", "MaxLagQuotaReduction=0")
	t.Log(actual, uncorrected)
	require.Less(t, actual, 1.2)
	require.Less(t, actual+minGain, uncorrected)
}
