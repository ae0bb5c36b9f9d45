package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestActivationWaitsForTheHealthCheckAndRetryRestartsAnUnhealthyService(t *testing.T) {
	t.Parallel()
	hooks, checks, service := newHookLog(t), newHookLog(t), newGateFile(t)
	fleet := StartFleet(t, 1, "--activation-hook", hooks.buildCommand("$1"),
		"--health-check", checks.buildCommand("$RACKSWARM_RELEASE_NAME")+"; echo no answer; "+service.buildTest(), "--health-interval", "50ms")
	publish := fleet.StartCommand("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	checks.waitForLineCount(t, 5)
	require.True(t, publish.IsRunning())
	require.Equal(t, "v1", checks.readLines()[0])
	service.create(t)
	publish.Wait().RequireSuccess(t)

	require.NoError(t, os.Remove(string(service)))
	fleet.waitForServer(fleet.Agents[0], "failed", "no answer")
	fleet.MustRun("retry-hook")
	hooks.waitForLineCount(t, 2)
	service.create(t)
	fleet.WaitUntilServers("is healthy", func(server ServerStatus) bool { return server.State == "active" && server.Reason == "" })
}

func TestReleaseThatNeverPassesTheHealthCheckFails(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--health-check", "false", "--hook-timeout", "1s")
	fleet.Run("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait").RequireFailure(t, 1, "agent-1")
	fleet.waitForServer(fleet.Agents[0], "failed", "the health check has not passed within 1s")
}

// startDrainingFleet returns one server on v1. Its hooks log "KIND PREVIOUS>RELEASE IS_LINKED", and then the drain of v2 runs drainCommand.
func startDrainingFleet(t *testing.T, drainCommand string) (*Fleet, hookLog) {
	t.Helper()
	const text = ` $RACKSWARM_PREVIOUS_RELEASE_NAME>$1 $([ "$2" -ef "$2/../../current" ] && echo linked || echo unlinked)`
	log := newHookLog(t)
	fleet := StartFleet(t, 1, "--activation-hook", log.buildCommand("load"+text),
		"--pre-activation-hook", fmt.Sprintf(`%s; if [ "$1" = v2 ]; then %s; fi`, log.buildCommand("drain"+text), drainCommand))
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	require.Equal(t, []string{"drain >v1 unlinked", "load >v1 linked"}, log.readLines())
	require.NoError(t, os.Remove(string(log)))
	return fleet, log
}

func TestDrainPrecedesTheSwitchWhichNeedsNoTracker(t *testing.T) {
	t.Parallel()
	gate := newGateFile(t)
	fleet, log := startDrainingFleet(t, gate.buildWait())
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	log.waitForLineCount(t, 1)
	fleet.Trackers[0].Kill()
	gate.create(t)
	log.waitForLineCount(t, 2)
	require.Equal(t, []string{"drain v1>v2 unlinked", "load v1>v2 linked"}, log.readLines())
}

func TestFailedDrainPreventsTheSwitch(t *testing.T) {
	t.Parallel()
	fleet, log := startDrainingFleet(t, "exit 3")
	fleet.Run("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait").RequireFailure(t, 1, "agent-1")
	fleet.waitForServer(fleet.Agents[0], "failed", `pre-activation hook failed for release "v2": exit status 3`)
	fleet.RequireActive(WriteRelease(t, 1, smallSize))
	log.waitForLineCount(t, 2)
	require.Equal(t, []string{"drain v1>v2 unlinked", "load >v1 linked"}, log.readLines())
}

func TestHookOfAnotherChannelEndsTheDrainOfAFirstRelease(t *testing.T) {
	t.Parallel()
	log := newHookLog(t)
	fleet := StartFleet(t, 1, "--channel", "default,adapter-*", "--activation-hook", log.buildCommand("load $1"),
		"--pre-activation-hook", log.buildCommand("drain $1")+`; test "$1" = v1`)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.Run("publish", WriteRelease(t, 2, smallSize), "--name", "a1", "--channel", "adapter-1", "--wait").RequireFailure(t, 1, "agent-1")
	log.waitForLineCount(t, 4)
	require.Equal(t, []string{"drain v1", "load v1", "drain a1", "load v1"}, log.readLines())
}

func TestActivationHookEndsACancelledDrain(t *testing.T) {
	t.Parallel()
	fleet, log := startDrainingFleet(t, "sleep 600")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	log.waitForLineCount(t, 1)
	fleet.MustRun("pause")
	log.waitForLineCount(t, 2)
	require.Equal(t, []string{"drain v1>v2 unlinked", "load >v1 linked"}, log.readLines())
}
