package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// replaceDataDirectory stops node, and gives it a copy of backupDirectory.
func replaceDataDirectory(t *testing.T, node *Node, backupDirectory string) {
	t.Helper()
	node.Stop()
	RemoveTree(t, node.DataDirectory)
	CopyTree(t, backupDirectory, node.DataDirectory)
}

func TestServerThatMissedItsCanaryStepTakesTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	canary := fleet.Agents[0]
	fleet.publishRelease("v1", "--wait")
	canary.Stop()
	fleet.publishRelease("v2")
	fleet.publishRelease("v3", "--stage")
	fleet.MustRun("activate", "v3", "--server", canary.Name)
	fleet.publishRelease("v4", "--stage")
	canary.Start()
	fleet.requireWaitOutcome("succeeded", "activate", "v2")
	require.Equal(t, []string{"v1", "v2"}, fleet.listHookReleases(canary))
}

func TestFormerCanaryRestoredToTheActiveReleaseReturnsToItsCanaryRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	canary, backupDirectory := fleet.Agents[0], filepath.Join(CreateDirectory(t), "backup")
	fleet.publishRelease("v1", "--wait")
	canary.Stop()
	CopyTree(t, canary.DataDirectory, backupDirectory)
	canary.Start()
	source := fleet.publishRelease("v2", "--stage")
	fleet.requireWaitOutcome("succeeded", "activate", "v2", "--server", canary.Name)
	fleet.publishRelease("v3", "--stage")
	replaceDataDirectory(t, canary, backupDirectory)
	hookCount := len(fleet.log.readLines())
	canary.Start()
	fleet.log.waitForLineCount(t, hookCount+1)
	require.Equal(t, []string{canary.Name + " v2"}, fleet.log.readLines()[hookCount:])
	canary.RequireActive(source)
}

func TestRestoredFormerCanarySkipsTheOlderActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	canary, backupDirectory := fleet.Agents[0], filepath.Join(CreateDirectory(t), "backup")
	fleet.publishRelease("v1", "--wait")
	canary.Stop()
	CopyTree(t, canary.DataDirectory, backupDirectory)
	canary.Start()
	fleet.publishRelease("v2", "--wait")
	fleet.publishRelease("v3", "--stage")
	fleet.requireWaitOutcome("succeeded", "activate", "v3", "--server", canary.Name)
	fleet.publishRelease("v4", "--stage")
	replaceDataDirectory(t, canary, backupDirectory)
	hookCount := len(fleet.log.readLines())
	canary.Start()
	WaitUntil(t, "the canary has run another hook", func() bool { return len(fleet.log.readLines()) > hookCount })
	require.Equal(t, []string{"v1", "v2", "v3"}, fleet.listHookReleases(canary))
}

func TestBackupFromDuringAHookCausesNoRevert(t *testing.T) {
	t.Parallel()
	directory, backupDirectory := t.TempDir(), filepath.Join(CreateDirectory(t), "backup")
	hook := fmt.Sprintf(`cd '%s'; touch "started-$1"; while [ "$1" = v2 ] && [ ! -e unblocked ]; do sleep 0.05; done`, directory)
	fleet := StartFleet(t, 1, "--activation-hook", hook, "--revert-on-hook-failure")
	agent := fleet.Agents[0]
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	WaitUntil(t, "the hook of v2 has started", func() bool {
		_, err := os.Stat(filepath.Join(directory, "started-v2"))
		return err == nil
	})
	WaitUntil(t, "no file has vanished during the copy", func() bool {
		require.NoError(t, os.MkdirAll(backupDirectory, 0o700))
		RemoveTree(t, backupDirectory)
		return exec.CommandContext(t.Context(), "cp", "-a", agent.DataDirectory, backupDirectory).Run() == nil
	})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "unblocked"), nil, 0o600))
	fleet.requireWaitOutcome("succeeded", "activate", "v2")
	replaceDataDirectory(t, agent, backupDirectory)
	agent.Start()
	fleet.requireWaitOutcome("succeeded", "activate", "v2")
}

func TestHistoryAboveTheNewestRecordHasAReason(t *testing.T) {
	t.Parallel()
	other, fleet := startHookedFleet(t, 1), startHookedFleet(t, 2)
	for _, name := range []string{"v2", "v3", "v4"} {
		other.publishRelease(name, "--wait")
	}
	other.Agents[0].Stop()
	fleet.publishRelease("v1", "--wait")
	restored := fleet.Agents[0]
	replaceDataDirectory(t, restored, other.Agents[0].DataDirectory)
	RemoveTree(t, filepath.Join(restored.DataDirectory, "state", "records"))
	restored.Start()
	WaitUntil(t, "the reason names the history", func() bool {
		return strings.Contains(fleet.getServer(restored).Reason, "a record that the fleet does not have")
	})
}

func TestChownAfterACrashDuringTheHookKeepsTheRevert(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--activation-hook", `[ "$1" = v1 ] || sleep 600`, "--revert-on-hook-failure", rebootFlag)
	agent := fleet.Agents[0]
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	fleet.waitForServer(agent, "active", "hook is running")
	agent.Kill()
	require.NoError(t, exec.CommandContext(t.Context(), "chown", "-R", "--reference", agent.DataDirectory, agent.DataDirectory).Run())
	agent.Start()
	fleet.waitForServer(agent, "failed", `reverted to release "v1"`)
}

func TestRestoreRunsNoHookOfAReplacedRelease(t *testing.T) {
	t.Parallel()
	for name, hasFailed := range map[string]bool{"failed hook": true, "no symlink": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, backupDirectory := newHookLog(t), filepath.Join(CreateDirectory(t), "backup")
			fleet := StartFleet(t, 1, "--activation-hook", fmt.Sprintf(`%s; [ "$1" != v1 ] || %t`, log.buildCommand("$1"), !hasFailed))
			agent := fleet.Agents[0]
			fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1")
			agent.WaitForStderr(map[bool]string{true: "activation hook failed", false: "activation hook succeeded"}[hasFailed])
			agent.Stop()
			CopyTree(t, agent.DataDirectory, backupDirectory)
			agent.Start()
			fleet.WaitUntilRegistered()
			fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")
			fleet.MustRun("cordon", agent.Name)
			expected := append(log.readLines(), "v2")
			replaceDataDirectory(t, agent, backupDirectory)
			if !hasFailed {
				require.NoError(t, os.Remove(filepath.Join(agent.DataDirectory, "current")))
			}
			for range 2 {
				agent.Stop()
				fleet.WaitUntilServers("is unreachable", func(server ServerStatus) bool { return server.State == "unreachable" })
				agent.Start()
				fleet.WaitUntilServers("links v1 and holds v2", func(server ServerStatus) bool { return server.State == "staged" && server.ActiveRelease == "v1" })
			}
			fleet.MustRun("uncordon", agent.Name)
			fleet.requireWaitOutcome("succeeded", "activate", "v2")
			require.Equal(t, expected, log.readLines())
		})
	}
}

func TestRestoredCordonedServerLeavesAWithdrawnRelease(t *testing.T) {
	t.Parallel()
	fleet, backupDirectory := startHookedFleet(t, 3), filepath.Join(CreateDirectory(t), "backup")
	agent := fleet.Agents[0]
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	fleet.MustRun("cordon", agent.Name)
	agent.Stop()
	CopyTree(t, agent.DataDirectory, backupDirectory)
	fleet.requireWaitOutcome("succeeded", "rollback", "v1")
	fleet.publishRelease("v3", "--wait")
	replaceDataDirectory(t, agent, backupDirectory)
	agent.Start()
	WaitUntil(t, "the server has run another hook", func() bool { return len(fleet.listHookReleases(agent)) > 2 })
	fleet.MustRun("uncordon", agent.Name)
	fleet.requireWaitOutcome("succeeded", "activate", "v3")
	require.Equal(t, []string{"v1", "v2", "v1", "v3"}, fleet.listHookReleases(agent))
}
