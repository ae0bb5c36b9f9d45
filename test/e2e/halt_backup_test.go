package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHaltOfAFirstReleaseOutlastsTheDisksOfTheTrackerAndTheFailedServer(t *testing.T) {
	t.Parallel()
	repair := newGateFile(t)
	fleet, source := startRack(t, 3, "--activation-hook", repair.buildTest()), WriteRelease(t, 1, smallSize)
	fleet.deployRelease("activation_failed", "v1", source, "--step", "server=agent-1", "--bake", "0s")
	emptiedNodes := []*Node{fleet.Trackers[0], fleet.Agents[0]}
	for _, emptied := range emptiedNodes {
		emptied.Stop()
		emptied.EraseDataDirectory()
	}
	repair.create(t)
	for _, emptied := range emptiedNodes {
		emptied.Start()
	}
	WaitUntil(t, "status has the halt", func() bool {
		return strings.Contains(fleet.Run("status").Stdout, "the trackers have lost the state of its rollout")
	})
	require.False(t, hasCurrentSymlink(fleet.Agents[1]) || hasCurrentSymlink(fleet.Agents[2]))
	fleet.MustRun("clear-halt")
	fleet.deployRelease("succeeded", "v1", source, "--step", "server=agent-1", "--bake", "0s")
	fleet.RequireActive(source)
}
