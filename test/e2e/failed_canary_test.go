package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedCanaryBlocksWiderActivation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failureCommand, expectedState, expectedCause string
		isRetried                                    bool
	}{
		"failed hook, then clear-halt": {"false", "failed", "activation failed on agent-1,", false},
		"failed hook, then retry":      {"false", "failed", "activation failed on agent-1,", true},
		"crash, then clear-halt":       {crashCommand, "unreachable", "the canaries agent-1 went silent", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repaired := newGateFile(t)
			fleet := startRack(t, 3, "--activation-hook", repaired.buildTest()+" || "+test.failureCommand)
			canary, others, source := fleet.Agents[0], fleet.Agents[1:], WriteRelease(t, 1, smallSize)
			waitForCanaryState := func(state string) {
				fleet.WaitUntilServers("that is the canary is "+state, func(server ServerStatus) bool {
					return server.Name != canary.Name || server.State == state && (state != "active" || server.Reason == "")
				})
			}
			fleet.MustRun("publish", source, "--name", "v1", "--stage", "--wait")
			fleet.MustRun("activate", "v1", "--server", canary.Name)
			waitForCanaryState(test.expectedState)

			expected := "on more servers: " + test.expectedCause
			fleet.Run("activate", "v1").RequireFailure(t, 1, expected)
			fleet.Run("activate", "v1", "--server", others[0].Name).RequireFailure(t, 1, expected)
			fleet.Run("publish", source, "--name", "v1").RequireFailure(t, 1, expected)
			fleet.MustRun("activate", "v1", "--server", canary.Name)
			fleet.MustRun("publish", source, "--name", "v1", "--stage")
			for _, agent := range others {
				require.NotContains(t, agent.ReadStderr(), "release activated")
			}

			repaired.create(t)
			if test.isRetried {
				fleet.MustRun("retry-hook")
				waitForCanaryState("active")
				fleet.MustRun("activate", "v1", "--server", canary.Name, "--wait")
			} else {
				fleet.MustRun("clear-halt")
			}
			fleet.MustRun("activate", "v1")
			waitForRelease("v1", source, others...)
		})
	}
}

func TestCanaryWithAStagedFixSuppliesTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--activation-hook", `test "$RACKSWARM_RELEASE_NAME" != v3`)
	canary := fleet.Agents[0]
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	fleet.MustRun("activate", publishSequence(t, fleet, 2, 2, smallSize, "--stage")[0], "--server", canary.Name, "--wait")
	fleet.Run("activate", publishSequence(t, fleet, 3, 3, smallSize, "--stage")[0], "--server", canary.Name, "--wait").RequireFailure(t, 1, canary.Name)
	publishSequence(t, fleet, 4, 4, smallSize, "--stage")
	fleet.Origins[0].Stop()
	late := fleet.StartAgent("ams", "r1")
	late.WaitForStderr("release activated")
	late.RequireActive(WriteRelease(t, 1, smallSize))
}
