package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathBoundsFollowTheSlowestLinkOfEachServer(t *testing.T) {
	description, err := Load("quick", "", "topology.sites = 3", `topology.site_graph = "chain"`, `topology.uplink_rate = "8Mbit"`,
		`topology.relative_rates = { s1-r1-02 = 0.25, "s1:s2" = 0.5 }`)
	require.NoError(t, err)
	var history RateHistory
	for index, shares := range []map[string]float64{{}, {"s1-r1": 0.5, "s2:s3": 0}} {
		history.AddPeriod(description.Topology, time.Duration(index)*time.Second, func(name string) float64 {
			if share, isChanged := shares[name]; isChanged {
				return share
			}
			return 1
		})
	}
	for server, expected := range map[string]float64{"s1-r1-01": 1.5, "s1-r1-02": 0.5, "s2-r1-01": 1, "s3-r1-01": 0.5} {
		require.InDelta(t, expected, history.ComputePathBounds(server, 0, 2*time.Second, 1e6), 1e-9, server)
	}
	require.InDelta(t, 0.25, history.ComputePathBounds("s1-r1-01", 1500*time.Millisecond, 2*time.Second, 1e6), 1e-9, "from a late start")
}
