package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// startBakingPlan deploys v2 with agent-1 as its canary, and returns once that bakes.
func startBakingPlan(t *testing.T, fleet *Fleet, args ...string) *Process {
	t.Helper()
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	deploy := fleet.StartCommand(append([]string{"deploy", WriteRelease(t, 2, smallSize), "--name", "v2", "--step", "server=agent-1", "--json"}, args...)...)
	deploy.WaitForStderr("is baking")
	return deploy
}

// requirePlanStep requires the step of the running plan, once the controller has applied every command so far.
func requirePlanStep(t *testing.T, fleet *Fleet, expectedIndex int) {
	t.Helper()
	WaitUntil(t, "the controller has applied the newest record", func() bool {
		snapshot := fetchSnapshot(t, fleet)
		active := snapshot.State.GetChannel(record.DefaultChannel).Active
		require.Equal(t, expectedIndex, snapshot.Controller.Channels[record.DefaultChannel].FindRollout(active.Position).StepIndex)
		return snapshot.Controller.RecordPosition == snapshot.State.Position
	})
}

func TestRestartOfTheCanaryFailsNoPlan(t *testing.T) {
	t.Parallel()
	for name, isReboot := range map[string]bool{"killed agent": false, "clean reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			downPath, checks := filepath.Join(t.TempDir(), "down"), newHookLog(t)
			args := []string{"--health-check", "[ ! -e " + downPath + " ] || { " + checks.buildCommand("down") + "; false; }", "--health-interval", "20ms"}
			fleet := startRack(t, 1, map[bool][]string{false: args, true: append(args, rebootFlag)}[isReboot]...)
			deploy, canary := startBakingPlan(t, fleet, "--bake", "4s", "--on-failure", "rollback"), fleet.Agents[0]
			map[bool]func(){false: func() { canary.Kill() }, true: func() { canary.Stop() }}[isReboot]()
			require.NoError(t, os.WriteFile(downPath, nil, 0o600))
			canary.Start()
			WaitUntil(t, "the checks have exceeded the threshold", func() bool { return len(checks.readLines()) > 10 })
			require.NoError(t, os.Remove(downPath))
			deploy.Wait().RequireSuccess(t)
		})
	}
}

func TestPlanThatHasTimedOutSpreadsOnlyAfterACommand(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 3, "--activation-hook", "true")
	deploy, canary := startBakingPlan(t, fleet, "--bake", "4s", "--progress-timeout", "5s"), fleet.Agents[0]
	canary.Kill()
	deploy.Wait().RequireFailure(t, 1, "--progress-timeout 5s")
	canary.Start()
	fleet.waitForServer(canary, "failed", "--progress-timeout")
	fleet.MustRun("resume")
	requirePlanStep(t, fleet, 0)
	fleet.waitForServer(fleet.Agents[1], "staged", "halted in the fleet")
	fleet.MustRun("clear-halt")
	fleet.MustRun("deploy", "--name", "v2")
}

func TestClearHaltAndUncordonSkipNoBakeOfADeadCanary(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 3, "--activation-hook", "true")
	startBakingPlan(t, fleet, "--bake", "1h").Kill()
	canary := fleet.Agents[0]
	fleet.MustRun("cordon", canary.Name)
	canary.Kill()
	fleet.waitForServer(canary, "unreachable", "")
	fleet.MustRun("clear-halt")
	fleet.MustRun("uncordon", canary.Name)
	requirePlanStep(t, fleet, 0)
	canary.Start()
	fleet.waitForServer(fleet.Agents[1], "staged", "step 1 is baking")
}

func TestReloadOfASharedServiceFailsNoOtherChannel(t *testing.T) {
	t.Parallel()
	downPath, checks, gate := filepath.Join(t.TempDir(), "down"), newHookLog(t), newGateFile(t)
	fleet := startRack(t, 1, "--channel", "default", "--channel", "aux", "--activation-hook", "true",
		"--channel-hook", fmt.Sprintf("aux=touch %s; %s; rm %[1]s", downPath, gate.buildWait()),
		"--health-check", "[ ! -e "+downPath+" ] || { "+checks.buildCommand("down")+"; false; }", "--health-interval", "20ms")
	deploy := startBakingPlan(t, fleet, "--bake", "4s", "--on-failure", "rollback")
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "a1", "--channel", "aux")
	WaitUntil(t, "the checks have exceeded the threshold", func() bool { return len(checks.readLines()) > 10 })
	gate.create(t)
	deploy.Wait().RequireSuccess(t)
}

// requireDrainedCount replays lines, each of which is "drain PID" or "load PID", and limits the agents between the two.
func requireDrainedCount(t *testing.T, lines []string, maxCount int) {
	t.Helper()
	isDrained := map[string]bool{}
	for _, line := range lines {
		if hook, agentID, _ := strings.Cut(line, " "); hook == "load" {
			delete(isDrained, agentID)
		} else {
			isDrained[agentID] = true
		}
		require.LessOrEqual(t, len(isDrained), maxCount, "hooks: %q", lines)
	}
}

func TestRollbackCountsTheServerWhoseDrainItCancels(t *testing.T) {
	t.Parallel()
	log, gate := newHookLog(t), newGateFile(t)
	fleet := startRack(t, 4, "--pre-activation-hook", log.buildCommand("drain $PPID")+`; [ "$1" != v2 ] || [ ! -e `+string(gate)+`.hang ] || sleep 600`,
		"--activation-hook", `[ ! -e `+string(gate)+`.hang ] || `+gate.buildWait()+"; "+log.buildCommand("load $PPID"))
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--stage", "--wait")
	fleet.MustRun("activate", "v2", "--server", "agent-1", "--server", "agent-2", "--wait")
	require.NoError(t, os.WriteFile(string(gate)+".hang", nil, 0o600))
	lineCount := len(log.readLines())
	fleet.MustRun("activate", "v2")
	log.waitForLineCount(t, lineCount+1)
	fleet.MustRun("rollback", "v1")
	WaitUntil(t, "the former canaries wait for the drained server", func() bool {
		return strings.Contains(fleet.getServer(fleet.Agents[0]).Reason, "to free a slot") && strings.Contains(fleet.getServer(fleet.Agents[1]).Reason, "to free a slot")
	})
	gate.create(t)
	fleet.MustRun("rollback", "v1", "--wait")
	requireDrainedCount(t, log.readLines(), 1)
}

func TestChannelsShareTheLimitOfTheRackAndTakeTurnsOnAServer(t *testing.T) {
	t.Parallel()
	log := newHookLog(t)
	fleet := startRack(t, 4, "--channel", "a", "--channel", "b",
		"--pre-activation-hook", log.buildCommand("drain $PPID")+"; sleep 0.1", "--activation-hook", "sleep 0.1; "+log.buildCommand("load $PPID"))
	fleet.MustRun("pause")
	for index, channel := range []string{"a", "b"} {
		fleet.MustRun("publish", WriteRelease(t, byte(index), smallSize), "--name", "v1", "--channel", channel, "--copies", "1")
	}
	fleet.MustRun("resume")
	log.waitForLineCount(t, 16)
	lines := log.readLines()
	requireDrainedCount(t, lines, 1)
	for pair := range slices.Chunk(lines, 2) {
		require.Equal(t, strings.Replace(pair[0], "drain", "load", 1), pair[1], "hooks: %q", lines)
	}
}

func TestFailedFirstDrainBlocksNoChannelThatWaitsForTheServer(t *testing.T) {
	t.Parallel()
	log, gate := newHookLog(t), newGateFile(t)
	fleet := startRack(t, 1, "--channel", "default", "--channel", "aux", "--activation-hook", "true",
		"--pre-activation-hook", `[ "$3" != aux ] || { `+log.buildCommand("aux")+"; "+gate.buildWait()+"; false; }")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "a1", "--channel", "aux")
	log.waitForLineCount(t, 1)
	publish := fleet.StartCommand("publish", WriteRelease(t, 3, smallSize), "--name", "v2", "--wait")
	fleet.waitForServer(fleet.Agents[0], "staged", "pre-activation hook is running")
	gate.create(t)
	publish.Wait().RequireSuccess(t)
}

func TestSuspendedAgentFailsNoHook(t *testing.T) {
	t.Parallel()
	const hookTimeout = 5 * time.Second
	log, gate := newHookLog(t), newGateFile(t)
	fleet := startRack(t, 1, "--activation-hook", log.buildCommand("$1")+"; "+gate.buildWait(), "--health-check", "true", "--hook-timeout", hookTimeout.String())
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--copies", "1")
	log.waitForLineCount(t, 1)
	fleet.Agents[0].SendSignal(syscall.SIGSTOP)
	gate.create(t)
	time.Sleep(hookTimeout) // the duration of the fault
	fleet.Agents[0].SendSignal(syscall.SIGCONT)
	fleet.MustRun("activate", "v1", "--wait")
}
