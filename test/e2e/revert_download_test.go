package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevertDownloadsTheReleaseOfAMissedRollback(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2, "--revert-on-hook-failure")
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	agent := fleet.addAgent()
	fleet.WaitUntilRegistered()
	fleet.requireWaitOutcome("succeeded", "activate", "v2")
	agent.Stop()
	fleet.MustRun("rollback", "v1", "--wait", "--max-unavailable", "1")
	fleet.publishRelease("v3", "--wait", "--max-unavailable", "1")
	fleet.breakHooks("v3", 3)
	agent.Start()
	fleet.waitForServer(agent, "failed", `reverted to release "v1" (hook succeeded)`)
	require.Equal(t, []string{"v2", "v3", "v1"}, fleet.listHookReleases(agent))
}
