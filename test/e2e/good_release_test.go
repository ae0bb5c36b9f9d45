package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// One dead server, one broken server or a stopped tracker delays a good release by at most one flag, command or restart.

func TestDeadServerDelaysOnlyTheWaitForItself(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 4)
	fleet.publishRelease("v1", "--wait")
	fleet.Agents[3].Kill()
	source := WriteRelease(t, 2, smallSize)
	strict := fleet.StartCommand("publish", source, "--name", "v2", "--wait")
	waitForRelease("v2", source, fleet.Agents[:3]...)
	strict.WaitForStderr("--max-unavailable 1 succeeds without them")
	fleet.MustRun("activate", "v2", "--wait", "--max-unavailable", "1")
	require.True(t, strict.IsRunning())
	fleet.Agents[3].Start()
	strict.Wait().RequireSuccess(t)

	fleet.Agents[3].Kill()
	result := fleet.deployRelease("succeeded", "v3", WriteRelease(t, 3, smallSize), "--bake", "0s")
	require.Equal(t, []string{"agent-4"}, result.UnfinishedServers)
}

func TestBrokenServerHaltsOnlyAPlanThatToleratesNoFailure(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 4)
	fleet.publishRelease("v1", "--wait")
	for _, name := range []string{"v2", "v3"} {
		fleet.breakHooks(name, 1)
	}
	result := fleet.deployRelease("activation_failed", "v2", WriteRelease(t, 2, smallSize), "--bake", "0s")
	require.Equal(t, []string{"agent-1"}, result.FailedServers)
	fleet.MustRun("cordon", "agent-1")
	require.Equal(t, 3, fleet.deployRelease("succeeded", "v2").DoneCount)

	fleet.MustRun("uncordon", "agent-1")
	result = fleet.deployRelease("succeeded", "v3", WriteRelease(t, 3, smallSize), "--bake", "0s", "--max-failures", "1")
	require.Equal(t, []any{3, []string{"agent-1"}}, []any{result.DoneCount, result.FailedServers})
}

func TestGrantsWaitForTheSoleTrackerAndResumeWithoutACommand(t *testing.T) {
	t.Parallel()
	gate, log := newGateFile(t), newHookLog(t)
	fleet := startHookedFleet(t, 4, "--activation-hook", fmt.Sprintf(`[ "$1" = v1 ] || { %s; %s; %s; }`, log.buildCommand("started"), gate.buildWait(), log.buildCommand("ended")))
	fleet.publishRelease("v1", "--wait")
	source := fleet.publishRelease("v2")
	WaitUntil(t, "one hook has started", func() bool { return len(log.readLines()) == 1 })
	fleet.Trackers[0].Kill()
	gate.create(t)
	WaitUntil(t, "that hook has ended", func() bool { return len(log.readLines()) >= 2 })
	require.Equal(t, []string{"started", "ended"}, log.readLines())
	fleet.Trackers[0].Start()
	waitForRelease("v2", source, fleet.Agents...)
	WaitUntil(t, "every hook has ended", func() bool { return len(log.readLines()) >= 8 })
	require.Equal(t, []string{"started", "ended", "started", "ended", "started", "ended", "started", "ended"}, log.readLines())
}
