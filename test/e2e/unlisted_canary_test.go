package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitFailsWhileAnUnselectedServerRunsALaterRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 1)
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "activate", "v2", "--site", "ams", "--rack", "r1")
	canary := fleet.Agents[0]
	canary.Stop()
	canary.Args = append(canary.Args, "--rack", "r2")
	canary.Start()
	WaitUntil(t, "the canary has moved", func() bool { return fleet.getServer(canary).Rack == "r2" })
	fleet.requireWaitOutcome("failed", "activate", "v1")
}

func TestEmptiedCanaryKeepsItsEarlierReleaseDuringAHalt(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	canary := fleet.Agents[2]
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "activate", "v2", "--server", canary.Name)
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.breakHooks("v3", 1, 2)
	canary.Stop()
	fleet.MustRun("activate", "v3", "--site", "ams")
	for _, agent := range fleet.Agents[:2] {
		fleet.waitForServer(agent, "failed", "")
	}
	hookCount := len(fleet.log.readLines())
	canary.EraseDataDirectory()
	canary.Start()
	WaitUntil(t, "the canary has run another hook", func() bool { return len(fleet.log.readLines()) > hookCount })
	require.Equal(t, []string{"v1", "v2"}, fleet.listHookReleases(canary))
}
