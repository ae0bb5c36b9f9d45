package e2e

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

type deployDocument struct {
	waitDocument

	Error           string           `json:"error"`
	Warnings        []string         `json:"warnings"`
	Plan            fleetstatus.Plan `json:"plan"`
	FailedStep      int              `json:"failed_step"`
	RollbackRelease string           `json:"rollback_release"`
	IsRolledBack    bool             `json:"is_rolled_back"`
}

// deployRelease runs deploy, without a source unless args have one.
func (f *Fleet) deployRelease(expectedOutcome, name string, args ...string) (document deployDocument) {
	f.tb.Helper()
	result := f.Run(append([]string{"deploy", "--name", name, "--timeout", "90s", "--json"}, args...)...)
	require.NoError(f.tb, json.Unmarshal([]byte(result.Stdout), &document), result.Stderr)
	require.Equal(f.tb, expectedOutcome, document.Outcome, result.Stderr)
	require.Equal(f.tb, expectedOutcome == "succeeded", result.ExitCode == 0)
	return document
}

// listActiveReleases returns the release of each server, in the order of status.
func (f *Fleet) listActiveReleases() (names []string) {
	for _, server := range f.GetStatus().Servers {
		names = append(names, server.ActiveRelease)
	}
	return names
}

func TestDeployActivatesItsStepsInOrder(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 4, "--max-reload-percent", "100")
	fleet.deployRelease("succeeded", "v1", WriteRelease(t, 1, smallSize), "--bake", "0s", "--on-failure", "rollback")
	source := WriteRelease(t, 2, smallSize)
	args := []string{source, "--step", "server=agent-3", "--step", "server=agent-4,server=agent-2", "--step", "all", "--bake", "200ms", "--on-failure", "rollback"}
	require.Contains(t, fleet.deployRelease("failed", "v2", source, "--step", "rack=ams/r9").Error, "step 1 (ams/r9) selects no known server")
	require.Contains(t, fleet.deployRelease("failed", "v2", source, "--step", "server=agent-3,server=typo").Error, `selector "typo" of step 1`)
	plan := fleet.deployRelease("succeeded", "v2", append(args, "--dry-run")...).Plan
	require.Equal(t, []fleetstatus.PlanStep{{Selectors: "agent-3", ServerCount: 1}, {Selectors: "agent-4, agent-2", ServerCount: 2}, {Selectors: "all", ServerCount: 1}}, plan.Steps)
	require.Equal(t, "v1", plan.FallbackRelease)
	require.Equal(t, map[string]string{"v1": "succeeded"}, fleet.listOutcomes())

	for range 2 {
		result := fleet.deployRelease("succeeded", "v2", args...)
		require.Equal(t, 4, result.DoneCount)
		require.NotContains(t, strings.Join(result.Warnings, "\n"), "plan")
	}
	fleet.RequireActive(source)
	lines := fleet.log.readLines()[4:]
	require.Len(t, lines, 4)
	require.Equal(t, []string{"agent-3 v2", "agent-1 v2"}, []string{lines[0], lines[3]})
	require.Equal(t, "succeeded", fleet.listOutcomes()["v2"])
}

func TestNoRepeatedCommandWidensAPlan(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 3) // without hooks
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	source := WriteRelease(t, 2, smallSize)
	command := fleet.StartCommand("deploy", source, "--name", "v2", "--step", "server=agent-2", "--bake", "1h")
	command.WaitForStderr("step 1 of 2 (agent-2) is baking")
	command.Kill()

	require.Contains(t, fleet.MustRun("deploy", source, "--name", "v2", "--bake", "0s", "--wait=false").Stderr, "its rollout continues unchanged")
	fleet.MustRun("publish", source, "--name", "v2")
	require.Contains(t, fleet.MustRun("activate", "v2").Stderr, "stays under its plan")
	fleet.Run("activate", "v2", "--server", "agent-1").RequireFailure(t, 1, "its plan selects them")
	fleet.Run("rollback", "v2").RequireFailure(t, 1, "its plan is at step 1")
	fleet.waitUntilRecordApplied()
	fleet.waitForServer(fleet.Agents[0], "staged", "waiting for step 2 of the plan; step 1 is baking until its servers have been healthy for 1h")
	require.Equal(t, []string{"v1", "v2", "v1"}, fleet.listActiveReleases())
	require.Equal(t, "v1", fleet.deployRelease("succeeded", "v3", WriteRelease(t, 3, smallSize), "--dry-run").Plan.FallbackRelease)

	fleet.requireWaitOutcome("succeeded", "activate", "v2", "--skip-steps")
	fleet.RequireActive(source)
}

func TestSkippedStepsKeepALaterStagedRelease(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 3) // without hooks
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.deployRelease("succeeded", "v2", WriteRelease(t, 2, smallSize), "--step", "server=agent-2", "--bake", "1h", "--wait=false")
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--stage")
	fleet.MustRun("activate", "v3", "--server", "agent-3", "--wait")
	require.Contains(t, fleet.MustRun("activate", "v2", "--skip-steps").Stderr, `release "v3" stays staged`)
	fleet.deployRelease("succeeded", "v2")
	require.Equal(t, []string{"v2", "v2", "v3"}, fleet.listActiveReleases())
	fleet.requireWaitOutcome("succeeded", "activate", "v3")
}

func TestPlanRollsBackWithoutItsCommand(t *testing.T) {
	t.Parallel()
	degraded := newGateFile(t)
	fleet := startHookedFleet(t, 3, "--health-check", `[ "$RACKSWARM_RELEASE_NAME" != v2 ] || ! `+degraded.buildTest(), "--health-interval", "100ms")
	good, source := fleet.publishRelease("v1", "--wait"), WriteRelease(t, '2', smallSize)
	args := []string{source, "--step", "server=agent-2", "--bake", "1h", "--on-failure", "rollback"}
	command := fleet.StartCommand(append([]string{"deploy", "--name", "v2"}, args...)...)
	command.WaitForStderr("is baking")
	command.Kill()
	require.Equal(t, "in_progress", fleet.getReportState("v2"))
	degraded.create(t)
	fleet.log.waitForLineCount(t, 3+2)

	for _, repeatedArgs := range [][]string{nil, args, nil} {
		result := fleet.deployRelease("activation_failed", "v2", repeatedArgs...)
		require.Equal(t, []any{1, []string{"agent-2"}, "v1", true}, []any{result.FailedStep, result.FailedServers, result.RollbackRelease, result.IsRolledBack})
		require.Contains(t, fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--dry-run").Stdout, "Against the active release v1")
		require.Equal(t, "activation_failed", fleet.listOutcomes()["v2"])
	}
	fleet.RequireActive(good)
	require.Equal(t, []string{"agent-2 v2", "agent-2 v1"}, fleet.log.readLines()[3:])
	require.Contains(t, fetchText(t, "http://"+fleet.metrics+"/metrics"), "rackswarm_fleet_plan_rolled_back 1")
	require.Regexp(t, "rackswarm_fleet_plan_rollback_sequence [1-9]", fetchText(t, "http://"+fleet.metrics+"/metrics"))

	require.NoError(t, os.Remove(string(degraded)))
	fleet.publishRelease("v2", "--stage", "--wait")
	require.Contains(t, fleet.deployRelease("activation_failed", "v2").Error, "activation failed on agent-2")
	fleet.MustRun("clear-halt")
	fleet.deployRelease("succeeded", "v2", "--bake", "0s", "--on-failure", "rollback")
	fleet.RequireActive(source)
}

func TestDeployReportsItsRollbackOnceThatHasEnded(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	good := fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 2)
	result := fleet.deployRelease("activation_failed", "v2", WriteRelease(t, 2, smallSize), "--step", "server=agent-1", "--step", "server=agent-2", "--bake", "0s", "--on-failure", "rollback")
	require.Equal(t, []any{2, []string{"agent-2"}, "v1", true}, []any{result.FailedStep, result.FailedServers, result.RollbackRelease, result.IsRolledBack})
	fleet.RequireActive(good)
	require.ElementsMatch(t, []string{"agent-1 v2", "agent-2 v2", "agent-1 v1", "agent-2 v1"}, fleet.log.readLines()[3:])
	require.Contains(t, fleet.MustRun("rotate-key").Stdout, `"v1" stays active`)
}

func TestHaltedPlanContinuesAfterARetry(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.breakHooks("v1", 2)
	source := WriteRelease(t, 1, smallSize)
	result := fleet.deployRelease("activation_failed", "v1", source, "--step", "server=agent-2", "--bake", "0s")
	require.Equal(t, []any{1, []string{"agent-2"}, false}, []any{result.FailedStep, result.FailedServers, result.IsRolledBack})
	require.Equal(t, []string{"", "v1", ""}, fleet.listActiveReleases())
	require.Contains(t, fleet.deployRelease("failed", "v2", WriteRelease(t, 2, smallSize), "--on-failure", "rollback").Error, "known to be good")
	fleet.repairHooks()
	fleet.MustRun("retry-hook")
	fleet.deployRelease("succeeded", "v1")
	fleet.RequireActive(source)

	fleet.breakHooks("v2", 3)
	require.Equal(t, []string{"agent-3"}, fleet.deployRelease("succeeded", "v2", WriteRelease(t, 2, smallSize), "--bake", "0s", "--max-failures", "1").FailedServers)
}

func TestDeadServicesAreNeitherDoneNorARollbackTarget(t *testing.T) {
	t.Parallel()
	dead := newGateFile(t)
	fleet := startHookedFleet(t, 2, "--health-check", "! "+dead.buildTest(), "--health-interval", "100ms")
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	require.Contains(t, fleet.MustRun("status").Stdout, "healthy on 2 of 2 servers")
	dead.create(t)
	fleet.WaitUntilServers("has failed", func(server ServerStatus) bool { return server.State == "failed" })
	require.Contains(t, fleet.MustRun("status").Stdout, "failed: 2 of 2 servers: health check failed")
	require.Contains(t, fetchText(t, "http://"+fleet.metrics+"/metrics"), `rackswarm_fleet_unhealthy_servers{rack="r1",site="ams"} 2`)
	require.Contains(t, fleet.deployRelease("activation_failed", "v2").Error, "the health check fails on 2 of 2 servers")
	fleet.publishRelease("v3", "--stage", "--wait")
	require.Equal(t, "v1", fleet.getRollbackTarget("v3"))

	// The first server whose report the command confirms decides the outcome.
	fleet.Run("activate", "v2", "--wait").RequireFailure(t, 1, "the health check fails on agent-")
	require.Equal(t, "activation_failed", fleet.listOutcomes()["v2"])
	require.NoError(t, os.Remove(string(dead)))
	fleet.WaitUntilServers("has recovered", func(server ServerStatus) bool { return server.State != "failed" })
	fleet.MustRun("activate", "v2", "--wait")
	require.Equal(t, "succeeded", fleet.listOutcomes()["v2"])
	require.Equal(t, "v2", fleet.getRollbackTarget("v3"))
}

func TestPlanWhoseStepHasLostItsServersIsStalled(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2, "--ephemeral")
	fleet.deployRelease("succeeded", "v1", WriteRelease(t, 1, smallSize), "--step", "server=agent-1", "--bake", "1h", "--wait=false")
	// An exit during the activation would be a failure.
	WaitUntil(t, "the bake begins", func() bool { return strings.Contains(fleet.Run("status").Stdout, "is baking") })
	fleet.Agents[0].Stop()
	WaitUntil(t, "status names the step", func() bool {
		return strings.Contains(fleet.Run("status").Stdout, "stalled: step 1 of 2 (agent-1) has no reachable server")
	})
}
