package e2e

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitFailsWhileACanaryRunsALaterRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "activate", "v2", "--server", "agent-1")
	fleet.requireWaitOutcome("failed", "activate", "v1")
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.Run("activate", "v1", "--wait").RequireFailure(t, 1, "agent-1")
	require.Equal(t, "succeeded", fleet.listOutcomes()["v1"], "v1 has run on every server")
}

func TestWaitFailsIfACanaryHasSkippedTheRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.publishRelease("v1", "--wait")
	fleet.Agents[0].Stop()
	fleet.publishRelease("v2")
	fleet.publishRelease("v3", "--stage")
	fleet.MustRun("activate", "v3", "--server", "agent-1")
	fleet.Agents[0].Start()
	fleet.requireWaitOutcome("failed", "activate", "v2")
	require.Equal(t, "v2", fleet.getRollbackTarget("v3"))
}

func TestFailedCanaryOfALaterReleaseDoesNotFailARunningWait(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	canary, straggler := fleet.Agents[0], fleet.Agents[2]
	fleet.publishRelease("v1", "--wait")
	straggler.Stop()
	fleet.publishRelease("v2", "--wait", "--max-unavailable", "1")
	wait := fleet.StartCommand("activate", "v2", "--wait", "--json")
	wait.WaitForStderr("Waiting for")
	fleet.breakHooks("v3", 1)
	fleet.publishRelease("v3", "--stage")
	fleet.requireWaitOutcome("activation_failed", "activate", "v3", "--server", canary.Name)
	straggler.Start()
	var document struct{ Outcome string }
	result := wait.Wait()
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &document))
	require.Equal(t, "succeeded", document.Outcome, result.Stderr)
}

func TestFailureOfAnUnsubscribedCanaryStands(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	canary := fleet.Agents[0]
	fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 1)
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.requireWaitOutcome("activation_failed", "activate", "v2", "--server", canary.Name)
	canary.Stop()
	canary.Args = append(canary.Args, "--channel", "other")
	canary.Start()
	WaitUntil(t, "the canary has unsubscribed", func() bool { return strings.Contains(fleet.MustRun("status").Stdout, "other") })
	fleet.Run("activate", "v2").RequireFailure(t, 1, "activation failed on agent-1")
}

func TestRetryWaitsForTheHookOfAFormerCanary(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 1)
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.requireWaitOutcome("activation_failed", "activate", "v2", "--server", "agent-1")
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.requireWaitOutcome("activation_failed", "retry-hook", "agent-1")
	fleet.repairHooks()
	fleet.requireWaitOutcome("succeeded", "retry-hook", "agent-1")
}

func TestFailedRevertsDoNotDiscreditTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3, "--revert-on-hook-failure", "--retain-releases", "2")
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.breakHooks("v2", 1, 2)
	fleet.breakHooks("v3", 1, 2)
	fleet.MustRun("activate", "v3", "--server", "agent-1", "--server", "agent-2")
	for _, canary := range fleet.Agents[:2] {
		fleet.waitForServer(canary, "failed", "(hook failed)")
	}
	require.Equal(t, "v2", fleet.getRollbackTarget("v3"))
}

func TestRestoredFormerCanaryRunsTheHookOfARollback(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	restored, backup := fleet.Agents[0], filepath.Join(CreateDirectory(t), "backup")
	fleet.publishRelease("v1", "--wait")
	restored.Stop()
	CopyTree(t, restored.DataDirectory, backup)
	restored.Start()
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "activate", "v2", "--server", restored.Name)
	restored.Stop()
	RemoveTree(t, restored.DataDirectory)
	CopyTree(t, backup, restored.DataDirectory)
	fleet.publishRelease("v3", "--stage")
	restored.Start()
	restored.WaitForStderr("caught up with the fleet")
	fleet.publishRelease("v3", "--stage", "--wait")
	fleet.requireWaitOutcome("succeeded", "rollback", "v1")
	require.Equal(t, []string{"v1", "v2", "v1"}, fleet.listHookReleases(restored))
}
