//go:build !race

package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

// fullRates sends 60 GB over ports and uplinks of 25 Gbit/s.
var fullRates = []string{`topology.uplink_rate = "25Gbit"`, `topology.relative_rates = { origin-1 = 1, "s*-r*-*" = 1 }`, `release.size = "60GB"`}

// Where ports and the origin are no faster than the uplinks, every server must upload as much as it receives.
func TestSiteWithoutSpareRateKeepsItsFloor(t *testing.T) {
	const faultFloors = 0.4
	slowServer := scenario.Step{Action: "set-rate", Share: 0.05, Nodes: []string{"s1-r2-01"}}
	for name, test := range map[string]struct {
		rackSizes, lateServers   string
		fault                    scenario.Step
		maxFloors, maxLateFloors float64
	}{
		"a rack joins":                    {"[2]", `["s1-r2-*"]`, scenario.Step{Action: "wait-ready"}, 1.2, 1.2},
		"servers join a rack":             {"[2, 8, 2, 2, 2, 2]", `["s1-r2-0[357]"]`, scenario.Step{Action: "wait-ready"}, 1.2, 1.2},
		"a rack is killed":                {"[2]", "[]", scenario.Step{Action: "kill", Nodes: []string{"s1-r2-*"}}, 1.2, 0},
		"a server becomes slow":           {"[2, 4]", "[]", slowServer, 1.2, 0},
		"a server joins a slow rack peer": {"[2]", `["s1-r2-02"]`, slowServer, 1.2, 1.3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			description, err := scenario.Load("many-racks", "", append([]string{
				"topology.racks_per_site = 6", "topology.rack_sizes = " + test.rackSizes, "fleet.offline = " + test.lateServers,
			}, fullRates...)...)
			require.NoError(t, err)
			f := testFleet{startSimulation(description, Options{Seed: 1, PieceScale: 8}), t}
			f.publishVersion("v1")
			test.fault.AfterFloors = faultFloors
			f.runStep(test.fault)
			f.runStep(scenario.Step{Action: "start", Except: test.fault.Nodes})
			f.waitForServers(append(f.Fleet.Offline, test.fault.Nodes...)...)
			f.waitForServers(test.fault.Nodes...)
			t.Log(f.measurements)
			require.Less(t, f.measurements[0].Floors, test.maxFloors)
			require.Less(t, f.measurements[0].RackIngressCopies, 1.05)
			require.Less(t, f.measurements[1].Floors, max(faultFloors+test.maxLateFloors, test.maxFloors))
			if lateCopies := f.measurements[1].RackIngressCopies; test.lateServers != "[]" && test.fault.Action == slowServer.Action {
				expectMissedTarget(t, "copies into the rack of the late server", lateCopies, maxLinkCopies, 1.45)
			} else {
				require.Less(t, lateCopies, 1.05)
			}
		})
	}
}

func TestOriginInARackSendsEachPieceOnce(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("many-racks", "", append([]string{"topology.racks_per_site = 10", "topology.servers_per_rack = 2", `topology.origin = "s1-r3"`}, fullRates...)...)
	require.NoError(t, err)
	measurements, err := Run(description, Options{Seed: 1, PieceScale: 4})
	require.NoError(t, err)
	t.Log(measurements[0])
	require.Less(t, measurements[0].Floors, 1.2)
	require.Less(t, measurements[0].OriginEgressCopies, 1.15)
}

func TestServerThatJoinsASlowRackPeerImportsOneCopy(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("many-racks", "", append([]string{"topology.racks_per_site = 3", "topology.servers_per_rack = 2", `fleet.offline = ["s1-r2-02"]`}, fullRates...)...)
	require.NoError(t, err)
	f := testFleet{startSimulation(description, Options{Seed: 1, PieceScale: 8}), t}
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "set-rate", Share: 0.05, Nodes: []string{"s1-r2-01"}, AfterFloors: 0.4})
	f.runStep(scenario.Step{Action: "start"})
	f.waitForServers("s1-r2-01")
	expectMissedTarget(t, "copies into the rack of the slow server", f.measurements[0].RackIngressCopies, maxLinkCopies, 1.7)
}

func TestLargeRackThatServersJoinMeetsTheTarget(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, 1, "topology.sites = 1", "topology.racks_per_site = 3", "topology.rack_sizes = [40, 2, 2]", `fleet.offline = ["s1-r1-[123]*"]`)
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "start", AfterFloors: 0.15})
	f.waitForServers()
	actual := max(f.measurements[0].Worst.PathBounds.Value, f.measurements[0].Worst.LatePathBounds.Value)
	require.Less(t, actual, maxPathBounds, "path bounds in the rack")
}
