package simulator

import (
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
