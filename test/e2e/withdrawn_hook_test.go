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
	for _, holder := range holders[1:] {
		holder.Stop()
	}
	fleet.startSpareVoter()
	holders[0].Stop()
	agent.Start()
	fleet.waitForServer(agent, "downloading", "no reachable")
	fleet.log.waitForLineCount(t, hookCount+1)
	for _, holder := range holders {
		holder.Start()
	}
	fleet.requireWaitOutcome("succeeded", "activate", "v3")
	require.Equal(t, []string{"agent-1 v1", "agent-1 v3"}, fleet.log.readLines()[hookCount:])
}

func TestPauseWithholdsACrashedHook(t *testing.T) {
	t.Parallel()
	log, gate := newHookLog(t), newGateFile(t)
	fleet := startRack(t, 3, "--activation-hook", log.buildCommand("$1")+"; "+gate.buildWait())
	canary := fleet.Agents[0]
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--stage", "--wait")
	fleet.MustRun("activate", "v1", "--server", canary.Name)
	log.waitForLineCount(t, 1)
	canary.Kill()
	fleet.MustRun("pause")
	gate.create(t)
	canary.Start()
	canary.WaitForStderr("caught up with the fleet")
	fleet.MustRun("clear-halt") // It takes longer than a grant.
	WaitUntil(t, "the server has applied the pause", func() bool {
		return fleet.getServer(canary).Reason == "paused by an operator" || len(log.readLines()) > 1
	})
	require.Len(t, log.readLines(), 1)
	fleet.MustRun("resume")
	log.waitForLineCount(t, 2)
}

func TestPauseWithholdsACrashedHookThatWaitsForItsTurn(t *testing.T) {
	t.Parallel()
	log, gate := newHookLog(t), newGateFile(t)
	fleet := startRack(t, 2, "--activation-hook", log.buildCommand("$1")+"; "+gate.buildWait())
	queued, running := fleet.Agents[0], fleet.Agents[1]
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--stage", "--wait")
	fleet.MustRun("cordon", running.Name)
	fleet.MustRun("activate", "v1")
	log.waitForLineCount(t, 1)
	queued.Kill()
	fleet.MustRun("uncordon", running.Name)
	fleet.waitForServer(queued, "unreachable", "")
	fleet.MustRun("clear-halt") // A silent server keeps its slot until then.
	log.waitForLineCount(t, 2)
	queued.Start()
	queued.WaitForStderr("caught up with the fleet")
	fleet.waitForServer(queued, "active", "activation hook has not run yet; waiting for "+running.Name)
	fleet.MustRun("pause")
	queued.WaitForStderr("action=pause")
	gate.create(t)
	running.WaitForStderr("hook succeeded")
	fleet.MustRun("clear-halt") // It takes longer than a grant.
	WaitUntil(t, "its turn has passed", func() bool {
		return fleet.getServer(queued).Reason == "paused by an operator" || len(log.readLines()) > 2
	})
	require.Len(t, log.readLines(), 2)
	fleet.MustRun("resume")
	log.waitForLineCount(t, 3)
}
