package simulator

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/test/lab/scenario"
)

// loadSmallScenario returns the named scenario on 4 sites of 3 racks of 4
// servers, with a release of about 300 pieces.
func loadSmallScenario(t *testing.T, name string, policy swarm.Policy) *scenario.Scenario {
	t.Helper()
	description, err := scenario.Load(name, "")
	require.NoError(t, err)
	description.Topology.ServersPerRack, description.Release.Size = 4, 20_000_000
	description.Fleet.Policy = string(policy)
	return description
}

// runScenario returns the last measurement of description.
func runScenario(t *testing.T, description *scenario.Scenario, seed uint64) Measurement {
	t.Helper()
	measurements, err := Run(description, Options{Seed: seed, SiteRoundTrip: 20 * time.Millisecond})
	require.NoError(t, err)
	return measurements[len(measurements)-1]
}

func TestSeedDeterminesResult(t *testing.T) {
	for _, policy := range []swarm.Policy{swarm.PolicyLeases, swarm.PolicyTrees, swarm.PolicyRandom} {
		t.Run(string(policy), func(t *testing.T) {
			t.Parallel()
			description := loadSmallScenario(t, "faults/site-link-cut", policy)
			description.Release.Size = 5_000_000
			expected := runScenario(t, description, 1)
			assert.Equal(t, expected, runScenario(t, description, 1))
			assert.NotEqual(t, expected, runScenario(t, description, 2))
		})
	}
}

func TestEachPieceEntersEachRackAndSiteOnce(t *testing.T) {
	for policy, maxCopies := range map[swarm.Policy]float64{swarm.PolicyLeases: 1.05, swarm.PolicyTrees: 1.2} {
		for _, name := range []string{"wide", "topology/chain", "topology/origin-in-rack"} {
			t.Run(string(policy)+"/"+name, func(t *testing.T) {
				t.Parallel()
				actual := runScenario(t, loadSmallScenario(t, name, policy), 1)
				// Control messages and the manifest count as copies too.
				assert.Less(t, actual.RackIngressCopies, maxCopies, "copies into a rack")
				assert.Less(t, actual.SiteIngressCopies, maxCopies, "copies into a site")
				assert.Less(t, actual.RackEgressCopies, 1.3, "copies out of a rack")
			})
		}
	}
}

func TestRandomPeeringCrossesLinksManyTimes(t *testing.T) {
	t.Parallel()
	actual := runScenario(t, loadSmallScenario(t, "wide", swarm.PolicyRandom), 1)
	assert.Greater(t, actual.RackIngressCopies, 2.0)
	assert.Greater(t, actual.SiteIngressCopies, 4.0)
}

func TestTreesCompleteFromOneHolderWithoutOrigin(t *testing.T) {
	for _, siteGraph := range []string{"mesh", "chain"} {
		t.Run(siteGraph, func(t *testing.T) {
			t.Parallel()
			description := loadSmallScenario(t, "faults/origin-lost", swarm.PolicyTrees)
			description.Topology.SiteGraph = siteGraph
			assert.Less(t, runScenario(t, description, 1).RackIngressCopies, 1.5)
		})
	}
}

func TestTreesCompleteAfterRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/8; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			description := generateFleet(t, random)
			description.Fleet.Policy, description.Steps = string(swarm.PolicyTrees), generateSteps(description, random)
			_, err := Run(description, Options{Seed: seed})
			require.NoError(t, err, "topology %+v, steps %+v", description.Topology, description.Steps)
		})
	}
}
