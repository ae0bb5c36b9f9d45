//go:build !race

package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/topology"
	"rackswarm/test/lab/scenario"
)

func TestEachPieceEntersAPodOnce(t *testing.T) {
	for name, rackCounts := range map[string]string{"small pods": "[1, 4, 4, 4]", "pods above the size of a group": "[1, 14, 14, 14]"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 1, "topology.sites = 4", `topology.site_graph = "star"`, "topology.rack_counts = "+rackCounts, "topology.servers_per_rack = 2",
				`topology.relative_rates = { "s1:s?" = 1 }`, "fleet.omit_site_links = true", `fleet.locations = { "s[234]-*" = "s1/{site}/{rack}" }`)
			f.completeFirstRollout()
			for _, link := range []string{"s1:s2", "s1:s3", "s1:s4"} {
				require.Less(t, float64(f.links[link].in.payloadBytes)/(50<<20), 1.15, link)
			}
		})
	}
}

func TestRolloutFinishesWhenMeasurementsMoveEveryServer(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, `fleet.locations = { "s?-r[12]-*" = "s1/zone", "s?-r3-*" = "s2/{name}" }`)
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "wait-ready", AtProgress: 0.2})
	for _, machine := range f.servers {
		if !machine.IsOrigin {
			machine.Measured.Location = topology.Location{Site: machine.rack.site.name, Rack: machine.rack.name}
		}
	}
	f.buildMembership(f.fleet.ListSiteLinks())
	f.broadcastUpdate(func(machine *server) { machine.handleEvent(swarm.FleetChanged{Fleet: f.fleet}) })
	f.waitForServers()
	t.Log(f.measurements[0])
	require.Less(t, f.measurements[0].RackIngressCopies, 1.7)
}
