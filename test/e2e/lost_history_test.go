package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedActivationHistoryDeletesNoRollbackRelease(t *testing.T) {
	t.Parallel()
	fleet, firstPath := startFleetWithTwoReleases(t, 4*retainedSize)
	agent := fleet.Agents[0]
	agent.Stop()
	require.NoError(t, os.Truncate(filepath.Join(agent.DataDirectory, "state", "activation.json"), 10))
	require.NoError(t, os.Remove(filepath.Join(agent.DataDirectory, "state", "activation.json.copy")))
	require.NoError(t, os.Remove(filepath.Join(agent.DataDirectory, "history-backup.json")))
	agent.Start()
	agent.WaitForStderr("release activated")
	// A staged release that replaces another shows that the agent has deleted all that has expired.
	for _, name := range []string{"c1", "c2"} {
		fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"name": []byte(name)}), "--name", name, "--stage", "--wait")
	}
	agent.WaitForStderr("release deleted")
	require.DirExists(t, firstPath)
}

func restartWithoutState(t *testing.T, agent *Node) {
	t.Helper()
	agent.Stop()
	require.NoError(t, os.RemoveAll(filepath.Join(agent.DataDirectory, "state")))
	agent.Start()
}

func TestCordonedServerWithoutItsStateFollowsARollback(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	publishSequence(t, fleet, 1, 2, smallSize, "--wait")
	fleet.MustRun("cordon", fleet.Agents[0].Name)
	restartWithoutState(t, fleet.Agents[0])
	fleet.MustRun("rollback", "v1")
	waitForRelease("v1", WriteRelease(t, 1, smallSize), fleet.Agents...)
}

func TestRevertedServerWithoutItsStateDoesNotRetry(t *testing.T) {
	t.Parallel()
	log := newHookLog(t)
	fleet := StartFleet(t, 1, "--revert-on-hook-failure", "--activation-hook", log.buildCommand("$1")+`; test "$1" = v1`)
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	publishSequence(t, fleet, 2, 2, smallSize)
	const reason = `reverted to release "v1" (hook succeeded)`
	fleet.waitForServer(fleet.Agents[0], "failed", reason)
	fleet.Agents[0].Stop()
	fleet.waitForServer(fleet.Agents[0], "unreachable", "")
	restartWithoutState(t, fleet.Agents[0])
	fleet.Agents[0].WaitForStderr("lost activation history restored")
	fleet.MustRun("clear-halt")
	fleet.waitForServer(fleet.Agents[0], "failed", reason)
	publishSequence(t, fleet, 3, 3, smallSize)
	fleet.waitForServer(fleet.Agents[0], "failed", `release "v3": exit status 1; `+reason)
	require.Equal(t, []string{"v1", "v2", "v1", "v3", "v1"}, log.readLines())
}
