package scenario

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeMaxRate(t *testing.T) {
	for name, test := range map[string]struct {
		topology string
		expected float64 // in uplinks
	}{
		"uplinks":                   {``, 1},
		"slow origin port":          {`relative_rates = { origin-1 = 0.5 }`, 0.5},
		"one slow server":           {`relative_rates = { "s*-r*-*" = 2, s3-r2-07 = 0.3 }`, 0.3},
		"one slow uplink":           {`relative_rates = { s2-r1 = 0.1 }`, 0.1},
		"parallel site links":       {`relative_rates = { "s*:s4" = 0.25 }`, 0.75},
		"cut around several sites":  {"site_graph = \"ring\"\nrelative_rates = { \"s1:s2\" = 0.2, \"s3:s4\" = 0.3 }", 0.5},
		"origin in the only rack":   {"sites = 1\nracks_per_site = 1\norigin = \"s1-r1\"", 10},
		"rack pools and site links": {`rack_pool = true`, (10 + 6.0/9) / 40}, // 9 remote racks share 3 site links
	} {
		t.Run(name, func(t *testing.T) {
			loaded, err := Load("wide", "", "[topology]\n"+test.topology)
			require.NoError(t, err)
			require.InEpsilon(t, test.expected, float64(loaded.Topology.ComputeMaxRate())/float64(loaded.Topology.UplinkRate), 1e-3)
		})
	}
}

func TestComputeMaxSingleCopyRate(t *testing.T) {
	for name, test := range map[string]struct {
		topology string
		expected float64 // in uplinks
	}{
		"chain":                  {`site_graph = "chain"`, 1},
		"origin at the hub":      {`site_graph = "star"`, 1},
		"origin at a leaf":       {"site_graph = \"star\"\norigin = \"s2\"", 3.0 / 4}, // 3 racks send 2 copies to each other and 2 to leaves
		"origin in a hub's rack": {"site_graph = \"star\"\nracks_per_site = 1\norigin = \"s1-r1\"", 1.0 / 3},
		"branches of two sites":  {"sites = 5\nsite_graph = \"chain\"\norigin = \"s3-r1\"", 3.0 / 4},
	} {
		t.Run(name, func(t *testing.T) {
			loaded, err := Load("wide", "", "[topology]\n"+test.topology)
			require.NoError(t, err)
			require.InEpsilon(t, test.expected, float64(loaded.Topology.ComputeMaxSingleCopyRate())/float64(loaded.Topology.UplinkRate), 1e-3)
		})
	}
}

func TestGeneratedNetworksAreConnectedAndReproducible(t *testing.T) {
	for seed := range 50 {
		name := RandomPrefix + strconv.Itoa(seed)
		first, err := Load(name, "")
		require.NoError(t, err)
		second, err := Load(name, "")
		require.NoError(t, err)
		require.Equal(t, first, second)
		require.InEpsilon(t, randomRolloutSeconds, first.Topology.ComputeSingleCopyBound(int64(first.Release.Size)).Seconds(), 1e-3)
	}
}
