package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitNeedsAtLeastOneServer(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	source := WriteRelease(t, 1, smallSize)
	publish := fleet.StartCommand("publish", source, "--name", "v1", "--wait")
	publish.WaitForStderr("Waiting for the first server")
	fleet.StartAgent("ams", "r1")
	publish.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
}

func TestWaitNamesPendingServerUntilTimeoutOrSupersession(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	fleet.Agents[1].Kill()
	source := WriteRelease(t, 1, smallSize)
	waiting := fleet.StartCommand("publish", source, "--name", "v1", "--wait")
	waiting.WaitForStderr("agent-2")
	fleet.Run("rollback", "v1", "--wait", "--timeout", "3s").RequireFailure(t, 3, "--timeout of 3s expired", "agent-2")

	fleet.MustRun("limit", "--site-link", "1Gbit") // a newer record that keeps the release
	fleet.MustRun("publish", source, "--name", "v2")
	waiting.Wait().RequireFailure(t, 1, `superseded by release "v2"`, "agent-2")
}

func TestTrackerRestartDoesNotEndWaitEarly(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.Agents[1].SendSignal(syscall.SIGSTOP)
	source := WriteRelease(t, 2, smallSize)
	publish := fleet.StartCommand("publish", source, "--name", "v2", "--wait")
	publish.WaitForStderr("agent-2")

	fleet.Trackers[0].Kill()
	fleet.Trackers[0].EraseDataDirectory()
	fleet.Trackers[0].Start()
	fleet.WaitUntilServers("is listed again", func(server ServerStatus) bool { return server.ActiveRelease == "v2" || server.Name == "agent-2" })
	fleet.Run("rollback", "v2", "--wait", "--timeout", "3s").RequireFailure(t, 3, "agent-2")
	require.True(t, publish.IsRunning())

	fleet.Agents[1].SendSignal(syscall.SIGCONT)
	publish.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
}

func TestWaitFailsWithTheHook(t *testing.T) {
	t.Parallel()
	hook := filepath.Join(t.TempDir(), "hook")
	require.NoError(t, os.Symlink("/bin/false", hook))
	fleet := StartFleet(t, 1, "--activation-hook", hook)
	fleet.Run("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait").RequireFailure(t, 1, "hook failed on agent-1")
}

func TestRollbackWithoutOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	first, third := WriteRelease(t, 1, smallSize), WriteRelease(t, 3, smallSize)
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")
	fleet.Origins[0].Kill()
	fleet.Agents[1].Kill()
	fleet.Run("rollback", "v0").RequireFailure(t, 1, `unknown release "v0"`, `"v2", "v1"`)

	rollback := fleet.StartCommand("rollback", "v1", "--wait")
	rollback.WaitForStderr("agent-2")
	fleet.Agents[1].Start()
	rollback.Wait().RequireSuccess(t)
	fleet.RequireActive(first)

	fleet.Origins[0].Start()
	fleet.WaitUntilRegistered()
	require.Equal(t, "v1", fleet.GetStatus().TargetRelease)
	fleet.MustRun("publish", third, "--name", "v3", "--wait")
	fleet.RequireActive(third)
}

func TestStagedReleaseActivatesBySelector(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 3)
	fleet.StartAgent("fra", "r1")
	fleet.WaitUntilRegistered()
	first, second := WriteRelease(t, 1, smallSize), WriteRelease(t, 2, smallSize)
	requireActive := func(sources ...string) {
		t.Helper()
		for index, source := range sources {
			fleet.Agents[index].RequireActive(source)
		}
	}
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	require.Contains(t, fleet.MustRun("publish", second, "--name", "v2", "--stage", "--wait").Stdout, "staged on 4 servers")
	fleet.Run("activate", "v2", "--site", "lon").RequireFailure(t, 1, `no known server matches --site "lon"`)
	requireActive(first, first, first, first)

	fleet.MustRun("activate", "v2", "--server", "agent-1", "--wait")
	requireActive(second, first, first, first)
	fleet.MustRun("activate", "v2", "--site", "ams", "--rack", "r1", "--wait")
	requireActive(second, first, second, first)
	fleet.MustRun("activate", "v2", "--site", "fra", "--percent", "100", "--wait")
	requireActive(second, first, second, second)
	fleet.MustRun("activate", "v2", "--wait")
	fleet.RequireActive(second)

	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--stage")
	fleet.MustRun("activate", "v3", "--site", "fra", "--wait")
	fleet.MustRun("rollback", "v2", "--wait")
	fleet.RequireActive(second)
}

func TestPauseStopsTransfersUntilResume(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	source := WriteRelease(t, 1, largeSize)
	fleet.MustRun("pause")
	fleet.MustRun("publish", source, "--name", "v1")
	fleet.Run("publish", source, "--name", "v1", "--wait", "--timeout", "3s").RequireFailure(t, 3, "paused")
	for _, server := range fleet.GetStatus().Servers {
		require.Zero(t, server.VerifiedBytes)
	}
	fleet.MustRun("resume")
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.RequireActive(source)
}
