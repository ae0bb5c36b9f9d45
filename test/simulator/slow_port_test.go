//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

func TestSiteRecoversWhenItsBusiestSupplierBecomesSlow(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, twoSites, twoServersPerRack, "topology.rack_counts = [4, 1]")
	f.publishVersion("v1")
	f.advance(8 * time.Second)
	busiest := f.servers[0]
	for _, machine := range f.servers {
		if machine.Site == "s1" && !machine.IsOrigin && machine.crossSiteBytes > busiest.crossSiteBytes {
			busiest = machine
		}
	}
	require.NoError(t, f.throttleServers(0, busiest.rack.name+"-*", 0.05).Worst.CheckTarget())
}

func TestModeratelySlowRackLeavesTheOriginToTheFastOne(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, twoSites, "topology.servers_per_rack = 1", "topology.rack_counts = [2, 1]")
	f.publishVersion("v1")
	require.NoError(t, f.throttleServers(5*time.Second, "s1-r1-*", 0.25).Worst.CheckTarget())
}

func TestRackIsNotBlockedByASlowRackThatItSupplies(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, twoSites, twoServersPerRack, "topology.rack_counts = [1, 2]")
	f.publishVersion("v1")
	require.NoError(t, f.throttleServers(0, "s2-r1-*", 0.01).Worst.CheckTarget())
}

func TestSoleHolderSuppliesItsLateRackPeerBeforeAnotherSite(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, twoSites, twoServersPerRack, "topology.rack_counts = [2, 1]", `fleet.offline = ["s1-r1-02"]`)
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "start", AfterFloors: 1.3})
	f.waitForServers()
	t.Log(f.measurements[0].Worst)
	require.NoError(t, f.measurements[0].Worst.CheckTarget())
}
