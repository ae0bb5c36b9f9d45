//go:build !race

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/test/knownissue"
	"rackswarm/test/lab/scenario"
)

// measureJoiningRack adds the last of rackCount racks to the membership during a rollout. The scheduler learns of it after schedulerDelay.
func measureJoiningRack(t *testing.T, rackCount int, schedulerDelay time.Duration) Extremes {
	t.Helper()
	pattern := fmt.Sprintf("s1-r%d-*", rackCount)
	description, err := scenario.Load("many-racks", "", append([]string{
		fmt.Sprint("topology.racks_per_site = ", rackCount), twoServersPerRack, fmt.Sprintf("fleet.offline = [%q]", pattern),
	}, fullRates...)...)
	require.NoError(t, err)
	description.Steps = []scenario.Step{{Action: "start", IsJoin: true, Nodes: []string{pattern}}}
	f := testFleet{startSimulation(description, Options{Seed: 1, PieceScale: 8}), t}
	f.publishVersion("v1")
	f.advance(8 * time.Second)
	for _, machine := range f.servers {
		machine.isUnlisted = false
	}
	f.buildMembership(nil)
	for _, machine := range f.servers {
		updateFleet := func() { machine.handleEvent(swarm.FleetChanged{Fleet: f.fleet}) }
		switch {
		case machine.node == nil:
			machine.start()
		case machine.node.IsScheduler():
			machine.runAfter(schedulerDelay, updateFleet)
		default:
			updateFleet()
		}
	}
	f.waitForServers()
	t.Log(f.measurements[0].Worst)
	return f.measurements[0].Worst
}

func TestRackThatJoinsDuringARolloutMeetsTheTarget(t *testing.T) {
	for name, test := range map[string]struct {
		rackCount      int // the origin's core counts as a further rack of the group
		schedulerDelay time.Duration
	}{
		"the scheduler has an old membership":                   {4, 5 * time.Second},
		"the group splits":                                      {12, 0},
		"the group splits, and the scheduler learns of it late": {12, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, measureJoiningRack(t, test.rackCount, test.schedulerDelay).CheckTarget())
		})
	}
}

func TestServersThatJoinSoonAfterTheStartDoNotDelayTheirRack(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, "topology.sites = 1", "topology.racks_per_site = 3", "topology.rack_sizes = [40, 2, 2]", `fleet.offline = ["s1-r1-?5"]`)
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "start", AfterFloors: 0.15})
	f.waitForServers()
	require.NoError(t, f.measurements[0].Worst.CheckTarget())
}

func TestServerThatJoinsAModeratelySlowRackPeerMeetsTheTarget(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, "topology.sites = 1", twoServersPerRack, `fleet.offline = ["s1-r1-02"]`)
	f.publishVersion("v1")
	f.advance(30 * time.Second)
	f.runStep(scenario.Step{Action: "start"})
	actual := f.throttleServers(0, "s1-r1-01", 0.25).Worst.LatePathBounds.Value
	knownissue.ExpectFailure(t, fmt.Sprintf("the server takes %.2f bounds, expected at most %v", actual, maxPathBounds), actual > maxPathBounds)
}
