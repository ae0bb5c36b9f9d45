package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

func TestEmptiedCanaryWithoutHooksKeepsItsReleaseDuringItsPlan(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 3), WriteRelease(t, 2, smallSize)
	canary, older := fleet.Agents[1], publishEverywhere(t, fleet, "v1", 1)
	fleet.MustRun("publish", source, "--name", "v2", "--stage", "--wait")
	fleet.MustRun("activate", "v2", "--server", canary.Name, "--wait")
	fleet.MustRun("deploy", "--name", "v2", "--step", "server=agent-1", "--bake", "1h", "--wait=false")
	fleet.waitForNodeChannel("agent-1", func(channel fleetstatus.NodeChannel) bool { return channel.ActiveRelease == "v2" })
	canary.Stop()
	canary.EraseDataDirectory()
	canary.Start()
	Run(t, "wait", "--data-dir", canary.DataDirectory).RequireSuccess(t)
	canary.RequireActive(source)
	fleet.Agents[2].RequireActive(older)
}

func TestEmptiedCanaryNamesTheNodeThatMayHoldItsRelease(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 3, "--retain-releases", "2")
	publishEverywhere(t, fleet, "v1", 1)
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--stage", "--wait")
	fleet.MustRun("activate", "v2", "--server", "agent-1", "--server", "agent-2", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--stage", "--wait")
	waitForStoredCount(t, fleet.Agents[2], 2)
	fleet.Agents[1].Stop()
	fleet.Origins[0].Stop()
	fleet.waitUntilVoting(fleet.Agents[2])
	fleet.Agents[0].Stop()
	for _, node := range []*Node{fleet.Origins[0], fleet.Agents[0]} {
		node.EraseDataDirectory()
		node.Start()
	}
	fleet.waitForNodeReason(fleet.Agents[0], `canary release "v2", which node agent-2 may hold`)
}

func TestRetryHookSelectsByLabelWithinItsChannel(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--label", "gpu=h100", "--activation-hook", "false")
	fleet.StartAgent("ams", "r1", "--label", "gpu=h100", "--channel", "other")
	fleet.WaitUntilRegistered()
	fleet.Run("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait").RequireFailure(t, 1, "agent-1")
	require.Contains(t, fleet.MustRun("retry-hook", "--label", "gpu=h100").Stdout, "again on agent-1.")
	fleet.Run("cordon", "agent-1", "typo", "--label", "gpu=h100").RequireFailure(t, 1, `no known server is called "typo"`)
}
