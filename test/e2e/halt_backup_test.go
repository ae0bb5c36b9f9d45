package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHaltOfAFirstReleaseOutlastsTheDisksOfTheTrackerAndTheFailedServer(t *testing.T) {
	t.Parallel()
	repair := newGateFile(t)
	fleet, source := startRack(t, 3, "--activation-hook", repair.buildTest()), WriteRelease(t, 1, smallSize)
	fleet.deployRelease("activation_failed", "v1", source, "--step", "server=agent-1", "--bake", "0s")
	WaitUntil(t, "agent-2 stores the failure", func() bool {
		history, _ := os.ReadFile(filepath.Join(fleet.Agents[1].DataDirectory, "state", "activation.json")) // It may be absent.
		return strings.Contains(string(history), "failure_backup")
	})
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
		return strings.Contains(fleet.Run("status").Stdout, `release "v1" has failed on agent-1`)
	})
	require.False(t, hasCurrentSymlink(fleet.Agents[1]) || hasCurrentSymlink(fleet.Agents[2]))
	fleet.MustRun("retry-hook", "--wait")
	fleet.RequireActive(source)
}
