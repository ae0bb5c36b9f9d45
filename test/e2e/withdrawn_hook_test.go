package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartRepeatsNoHookThatAReplacedRollbackHasWithdrawn(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	agent := fleet.Agents[0]
	fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 1)
	fleet.publishRelease("v2")
	fleet.waitForServer(agent, "failed", "")
	agent.Stop()
	fleet.MustRun("rollback", "v1")
	fleet.publishRelease("v3", "--wait", "--max-unavailable", "1")
	hookCount := len(fleet.log.readLines())
	holders := []*Node{fleet.Origins[0], fleet.Agents[1], fleet.Agents[2]}
	for _, holder := range holders {
		holder.Stop()
	}
	agent.Start()
	fleet.waitForServer(agent, "downloading", "no reachable")
	for _, holder := range holders {
		holder.Start()
	}
	fleet.requireWaitOutcome("succeeded", "activate", "v3")
	require.Equal(t, []string{"agent-1 v3"}, fleet.log.readLines()[hookCount:])
}
