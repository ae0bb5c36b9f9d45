package scenario

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedTargetHasItsShapeAndFaults(t *testing.T) {
	for shapeName, expectedCount := range map[string]int{"": 10_000, "1TB/": 2000} {
		for _, seed := range []int{1, 3, 5} {
			description, err := Load(fmt.Sprint(TargetPrefix, shapeName, seed), "")
			require.NoError(t, err)
			serverCount, faultCount := 0, 0
			for _, rack := range description.Topology.BuildLayout().Racks {
				require.True(t, len(rack.Servers) >= 2 && len(rack.Servers) <= 40, "%s has %d servers", rack.Name, len(rack.Servers))
				serverCount += len(rack.Servers)
			}
			for _, step := range description.Steps {
				if step.Label == "faulty" {
					faultCount += max(step.RelayCount, len(step.Nodes))
				}
			}
			require.Equal(t, expectedCount, serverCount)
			require.Equal(t, targetShapes[shapeName].rackCount/2, slices.Max(description.Topology.RackCounts))
			require.InDelta(t, expectedCount/50+1, faultCount, 1)
			require.Len(t, description.Fleet.Offline, expectedCount/10)
		}
	}
}
