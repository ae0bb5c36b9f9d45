package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryAfterAFailedRollbackRevertsToTheRunningRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2, "--revert-on-hook-failure")
	agent := fleet.Agents[0]
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	waitForRevert := func(failedName string) {
		fleet.waitForServer(agent, "failed", `release "`+failedName+`": exit status 1; reverted to release "v2" (hook succeeded)`)
	}
	fleet.breakHooks("v1", 1)
	fleet.MustRun("rollback", "v1")
	waitForRevert("v1")
	fleet.breakHooks("v3", 1)
	fleet.publishRelease("v3")
	waitForRevert("v3")
	fleet.MustRun("retry-hook")
	expected := []string{"v1", "v2", "v1", "v2", "v3", "v2", "v3", "v2"}
	WaitUntil(t, "the server has reverted from the retry", func() bool { return len(fleet.listHookReleases(agent)) >= len(expected) })
	require.Equal(t, expected, fleet.listHookReleases(agent))
	waitForRevert("v3")
}
