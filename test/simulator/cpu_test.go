package simulator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/test/lab/scenario"
)

// BenchmarkChargedCPU reports the CPU time that all nodes are charged, for comparison with swarm.(*Node).HandleEvent in a CPU profile.
func BenchmarkChargedCPU(b *testing.B) {
	for _, maxGroupRackCount := range []int{tuning.GetDefaults().MaxGroupRackCount, 1000} {
		b.Run(fmt.Sprint("MaxGroupRackCount=", maxGroupRackCount), func(b *testing.B) {
			description, err := scenario.Load("many-racks", "",
				"topology.racks_per_site = 40", "topology.servers_per_rack = 1", `topology.uplink_rate = "25Gbit"`, `release.size = "9GB"`)
			require.NoError(b, err)
			parameters := tuning.GetDefaults()
			parameters.MaxGroupRackCount = maxGroupRackCount
			for b.Loop() {
				s := startSimulation(description, Options{Tuning: parameters})
				measurements, err := s.executeSteps()
				require.NoError(b, err)
				chargedSeconds := 0.0
				for _, machine := range s.servers {
					chargedSeconds += machine.cpuTime.Seconds()
				}
				b.ReportMetric(chargedSeconds, "charged-s")
				b.ReportMetric(measurements[0].Floors, "floors")
			}
		})
	}
}
