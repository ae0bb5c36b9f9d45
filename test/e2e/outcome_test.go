package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

// requireWaitOutcome runs a command with --wait.
func (f *Fleet) requireWaitOutcome(expectedOutcome string, args ...string) {
	f.tb.Helper()
	result := f.Run(append(args, "--wait", "--timeout", "60s", "--json")...)
	var document struct{ Outcome string }
	require.NoError(f.tb, json.Unmarshal([]byte(result.Stdout), &document))
	require.Equal(f.tb, expectedOutcome, document.Outcome, result.Stderr)
}

func (f *Fleet) getRollbackTarget(name string) string {
	f.tb.Helper()
	var history fleetstatus.History
	require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("releases", name, "--json").Stdout), &history))
	return history.Deployment.RollbackTarget
}

func (f *Fleet) getReportState(name string) string {
	f.tb.Helper()
	var report struct {
		State string `json:"state"`
	}
	require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("report", name, "--json").Stdout), &report))
	return report.State
}

func TestCanaryHidesNoFailureOfTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 1)
	fleet.publishRelease("v2")
	fleet.waitForServer(fleet.Agents[0], "failed", "")
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "activate", "v3", "--server", "agent-1")

	fleet.requireWaitOutcome("activation_failed", "activate", "v2")
	require.Equal(t, "activation_failed", fleet.listOutcomes()["v2"])
	require.Equal(t, "v1", fleet.getRollbackTarget("v3"))

	fleet.publishRelease("v4", "--stage", "--wait")
	require.Equal(t, "activation_failed", fleet.listOutcomes()["v2"], "nor does a former canary")
}

func TestOutcomesOutlastTheTrackersDisk(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	fleet.publishRelease("v1", "--wait")
	for _, name := range []string{"v2", "v3"} {
		fleet.breakHooks(name, 1, 2)
		fleet.requireWaitOutcome("activation_failed", "publish", WriteRelease(t, name[1], smallSize), "--name", name)
	}
	fleet.Trackers[0].Stop()
	fleet.Trackers[0].EraseDataDirectory()
	fleet.Trackers[0].Start()
	fleet.requireWaitOutcome("activation_failed", "activate", "v3")
	require.Equal(t, map[string]string{"v1": "succeeded", "v2": "activation_failed", "v3": "activation_failed"}, fleet.listOutcomes())
	require.Equal(t, "v1", fleet.getRollbackTarget("v3"))
}

func TestStagingAReleaseAgainKeepsItsEarlierOutcome(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 1)
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	fleet.publishRelease("v1", "--stage", "--wait")
	var history fleetstatus.History
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("releases", "--json").Stdout), &history))
	first := history.Entries[len(history.Entries)-1]
	require.Equal(t, []any{"v1", fleetstatus.OutcomeSucceeded, false}, []any{first.Name, first.Outcome, first.CanRollBack})
}

func TestRestoredServerRunsTheHookOfARollback(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	restored, backup := fleet.Agents[0], filepath.Join(CreateDirectory(t), "backup")
	fleet.publishRelease("v1", "--wait")
	restored.Stop()
	CopyTree(t, restored.DataDirectory, backup)
	restored.Start()
	fleet.publishRelease("v2", "--wait")
	restored.Stop()
	RemoveTree(t, restored.DataDirectory)
	CopyTree(t, backup, restored.DataDirectory)
	fleet.MustRun("rollback", "v1")

	fleet.breakHooks("v1", 1) // so that the outcome shows whether the hook runs
	restored.Start()
	fleet.requireWaitOutcome("activation_failed", "activate", "v1")
}

func TestRetryOfOneServerKeepsThePendingRetryOfAnother(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// While the file "broken" exists, the hook of v2 fails, and that of the revert to v1 blocks.
	hook := fmt.Sprintf(`cd '%s'; [ "$1" = v1 ] || [ ! -e broken ] || exit 1; while [ -e broken ]; do sleep 0.05; done`, directory)
	fleet := StartFleet(t, 2, "--activation-hook", hook, "--revert-on-hook-failure")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "broken"), nil, 0o600))
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	fleet.WaitUntilServers("runs the hook of its revert", func(server ServerStatus) bool { return strings.Contains(server.Reason, "(hook running)") })
	for _, agent := range fleet.Agents {
		fleet.MustRun("retry-hook", agent.Name)
		WaitUntil(t, "the server has the request", func() bool { return fleet.getServer(agent).State != "failed" })
	}
	require.NoError(t, os.Remove(filepath.Join(directory, "broken")))
	fleet.requireWaitOutcome("succeeded", "activate", "v2")
}

func TestFailedRevertFailsTheWaitForTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2, "--revert-on-hook-failure")
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.breakHooks("v1", 1)
	fleet.breakHooks("v2", 1)
	fleet.MustRun("activate", "v2", "--server", "agent-1")
	fleet.waitForServer(fleet.Agents[0], "failed", "(hook failed)")
	fleet.requireWaitOutcome("failed", "activate", "v1") // activation_failed would make a script roll v1 back
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.requireWaitOutcome("failed", "activate", "v1")
	require.Regexp(t, `State: +failed`, fleet.MustRun("status").Stdout)
	fleet.MustRun("clear-halt")
	fleet.requireWaitOutcome("failed", "activate", "v1")
	require.Equal(t, "failed", fleet.getServer(fleet.Agents[0]).State)
}

func TestFailureOfARemovedCanaryStands(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.breakHooks("v1", 1)
	fleet.publishRelease("v1", "--stage", "--wait")
	fleet.requireWaitOutcome("activation_failed", "activate", "v1", "--server", "agent-1")
	fleet.Agents[0].Stop()
	WaitUntil(t, "the canary is removed", func() bool { return fleet.Run("remove-node", "agent-1").ExitCode == 0 })
	fleet.Run("activate", "v1").RequireFailure(t, 1, "activation failed on agent-1")
	fleet.MustRun("clear-halt")
	fleet.requireWaitOutcome("succeeded", "activate", "v1")
}

func TestRetryWaitsForTheHaltedCanaries(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.breakHooks("v2", 1, 2, 3)
	fleet.MustRun("activate", "v2", "--rack", "r1", "--site", "ams")
	fleet.WaitUntilServers("has failed or halted", func(server ServerStatus) bool { return server.State == "failed" || isHalted(server) })
	fleet.repairHooks()
	fleet.breakHooks("v2", 1+slices.IndexFunc(fleet.GetStatus().Servers, isHalted))
	fleet.requireWaitOutcome("activation_failed", "retry-hook")
}

// startBake returns once every server runs the release called name, under a plan that bakes for an hour.
func (f *hookedFleet) startBake(name string) {
	command := f.StartCommand("deploy", WriteRelease(f.tb, name[len(name)-1], smallSize), "--name", name, "--bake", "1h")
	command.WaitForStderr("is baking")
	command.Kill()
}

func TestReleaseThatKillsItsServersDuringTheBakeHasFailed(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2, "--max-reload-percent", "100", rebootFlag)
	fleet.startBake("v1")
	for _, agent := range fleet.Agents {
		agent.Kill()
		agent.Start()
	}
	fleet.WaitUntilServers("has reported its crash", func(server ServerStatus) bool { return server.State == "failed" })
	require.Equal(t, "activation_failed", fleet.listOutcomes()["v1"])
	require.Equal(t, "failed", fleet.getReportState("v1"))
}

func TestReturningBrokenServerFailsNoSucceededRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.publishRelease("v1", "--wait")
	fleet.Agents[2].Stop()
	fleet.breakHooks("v2", 3)
	fleet.publishRelease("v2", "--wait", "--max-unavailable", "1")
	fleet.Agents[2].Start()
	fleet.waitForServer(fleet.Agents[2], "failed", "")
	require.Equal(t, "succeeded", fleet.listOutcomes()["v2"])
	require.Empty(t, fleet.getRollbackTarget("v2"))
}

func TestRestagingKeepsTheFailureOfACanary(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	fleet.breakHooks("v1", 1)
	fleet.publishRelease("v1", "--stage", "--wait")
	fleet.requireWaitOutcome("activation_failed", "activate", "v1", "--server", "agent-1")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.publishRelease("v1", "--stage", "--wait")
	fleet.Run("activate", "v1").RequireFailure(t, 1, "activation failed on agent-1")
	require.Equal(t, []string{"agent-1 v1"}, fleet.log.readLines())
	fleet.repairHooks()
	fleet.MustRun("retry-hook", "--wait")
	WaitUntil(t, "the retry has ended the failure", func() bool { return fleet.Run("activate", "v1").ExitCode == 0 })
	fleet.requireWaitOutcome("succeeded", "activate", "v1")
}

func TestCordonedCanaryOfAnOlderReleaseFollowsItsRecall(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	first := fleet.publishRelease("v1", "--wait")
	fleet.MustRun("cordon", "agent-2")
	second := fleet.publishRelease("v2", "--wait")
	fleet.publishRelease("v1", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "activate", "v1", "--server", "agent-1")
	fleet.MustRun("cordon", "agent-1")
	fleet.requireWaitOutcome("succeeded", "rollback", "v2")
	WaitUntil(t, "the canary runs v2", func() bool { return fleet.getServer(fleet.Agents[0]).ActiveRelease == "v2" })
	fleet.Agents[0].RequireActive(second)
	fleet.Agents[1].RequireActive(first)
}

func TestFailedRollbackToAStagedReleaseHasARollbackTarget(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 1)
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.breakHooks("v2", 1)
	fleet.requireWaitOutcome("activation_failed", "rollback", "v2")
	require.Equal(t, "v1", fleet.getRollbackTarget("v2"))
}

func TestRetryReachesFailedServersWithNewDisks(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.breakHooks("v1", 1, 2, 3)
	fleet.publishRelease("v1")
	fleet.WaitUntilServers("has failed or halted", func(server ServerStatus) bool { return server.State == "failed" || isHalted(server) })
	for _, agent := range fleet.Agents {
		if fleet.getServer(agent).State == "failed" {
			agent.Stop()
			agent.EraseDataDirectory()
			agent.Start()
		}
	}
	fleet.WaitUntilServers("has failed or halted", func(server ServerStatus) bool { return server.State == "failed" || isHalted(server) })
	fleet.repairHooks()
	fleet.requireWaitOutcome("succeeded", "retry-hook")
}

func TestSilentCanariesDoNotFailThePromotion(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	for range 2 {
		fleet.StartAgent("ams", "r2")
	}
	fleet.WaitUntilRegistered()
	fleet.publishRelease("v1", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "activate", "v1", "--site", "ams", "--rack", "r1")
	for _, canary := range fleet.Agents[:2] {
		canary.SendSignal(syscall.SIGSTOP)
		defer canary.SendSignal(syscall.SIGCONT)
	}
	for _, canary := range fleet.Agents[:2] {
		fleet.waitForServer(canary, "unreachable", "")
	}
	require.NotEqual(t, "activation_failed", fleet.listOutcomes()["v1"])
	fleet.requireWaitOutcome("failed", "activate", "v1") // which, unlike activation_failed, recalls no canary
	for _, canary := range fleet.Agents[:2] {
		canary.SendSignal(syscall.SIGCONT)
		fleet.waitForServer(canary, "active", "")
	}
	fleet.requireWaitOutcome("succeeded", "activate", "v1")
}

func TestNoCommandMakesAReleaseGoodThatCrashedMostServers(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{{"clear-halt"}, {"cordon", "agent-1", "agent-2"}} {
		t.Run(args[0], func(t *testing.T) {
			t.Parallel()
			fleet := startHookedFleet(t, 3, "--max-reload-percent", "100", rebootFlag)
			fleet.publishRelease("v1", "--wait")
			fleet.startBake("v2")
			for _, agent := range fleet.Agents[:2] {
				agent.Kill()
				agent.Start()
				fleet.waitForServer(agent, "failed", "")
			}
			fleet.MustRun(args...)
			require.NotEqual(t, "succeeded", fleet.listOutcomes()["v2"])
			fleet.publishRelease("v3", "--stage")
			require.Equal(t, "v1", fleet.getRollbackTarget("v3"))
		})
	}
}

func TestLateServerFailsNoReleaseAfterTheTrackersReplacement(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.publishRelease("v1", "--wait")
	fleet.Trackers[0].Stop()
	fleet.Trackers[0].EraseDataDirectory()
	fleet.Trackers[0].Start()
	fleet.Trackers[0].WaitForStderr("rollout has succeeded")
	fleet.breakHooks("v1", 4)
	fleet.waitForServer(fleet.addAgent(), "failed", "")
	require.Equal(t, "succeeded", fleet.listOutcomes()["v1"])
	require.Empty(t, fleet.getRollbackTarget("v1"))
}

func TestRefusalsOfDeployLeadToTheRedeploymentOfAFailedRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 1)
	fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 1)
	source := WriteRelease(t, '2', smallSize)
	args := []string{"deploy", source, "--name", "v2", "--bake", "0s", "--on-failure", "rollback"}
	fleet.Run(args...).RequireFailure(t, 1, "publish --stage, and then clear-halt")
	fleet.repairHooks()
	fleet.publishRelease("v3", "--wait")
	fleet.Run(args...).RequireFailure(t, 1, "--stage")
	fleet.MustRun("publish", source, "--name", "v2", "--stage", "--wait")
	fleet.Run(args...).RequireFailure(t, 1, "clear-halt")
	fleet.MustRun("clear-halt")
	fleet.MustRun(args...)
}
