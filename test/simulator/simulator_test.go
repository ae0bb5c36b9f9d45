package simulator

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

// loadSmallScenario returns the named scenario on 4 sites of 3 racks of 4
// servers, with a release of about 300 pieces.
func loadSmallScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	description, err := scenario.Load(name, "")
	require.NoError(t, err)
	description.Topology.ServersPerRack, description.Release.Size = 4, 20_000_000
	return description
}

// runScenario returns the last measurement of description.
func runScenario(t *testing.T, description *scenario.Scenario, seed uint64) Measurement {
	t.Helper()
	description.Topology.SiteRoundTrip.Duration = 20 * time.Millisecond
	measurements, err := Run(description, Options{Seed: seed})
	require.NoError(t, err)
	return measurements[len(measurements)-1]
}

func TestSeedDeterminesResult(t *testing.T) {
	t.Parallel()
	description := loadSmallScenario(t, "faults/site-link-cut")
	description.Release.Size = 5_000_000
	expected := runScenario(t, description, 1)
	assert.Equal(t, expected, runScenario(t, description, 1))
	assert.NotEqual(t, expected, runScenario(t, description, 2))
}

func TestShardedResultIsIndependentOfTheCoreCount(t *testing.T) {
	description, err := scenario.Load("faults/rack-killed", "", "topology.sites = 2", "topology.rack_counts = [60, 4]", "topology.servers_per_rack = 2",
		`topology.uplink_rate = "25Gbit"`, `topology.site_round_trip = "20ms"`, `release.size = "100MB"`, `release.piece_size = "1MiB"`)
	require.NoError(t, err)
	runOnCores := func(coreCount int) []Measurement {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		s := startSimulation(description, Options{Seed: 1})
		s.minParallelTimerCount = 0
		measurements, err := s.executeSteps()
		require.NoError(t, err)
		return measurements
	}
	assert.Equal(t, runOnCores(1), runOnCores(4))
}

func TestEachPieceEntersEachRackAndSiteOnce(t *testing.T) {
	for _, name := range []string{"wide", "topology/chain", "topology/origin-in-rack"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			actual := runScenario(t, loadSmallScenario(t, name), 1)
			// Control messages and the manifest count as copies too.
			assert.Less(t, actual.RackIngressCopies, 1.05, "copies into a rack")
			assert.Less(t, actual.SiteIngressCopies, 1.05, "copies into a site")
			assert.Less(t, actual.RackEgressCopies, 1.3, "copies out of a rack")
		})
	}
}
