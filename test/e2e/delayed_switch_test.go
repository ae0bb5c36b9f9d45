package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerRereadsReleaseWhenItsCordonEnds(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 1, "--scrub-rate", "0"), GenerateBytes(1, largeSize)
	agent, source := fleet.Agents[0], WriteFiles(t, map[string][]byte{"model.bin": model})
	disk := restartOnVolume(t, agent, "ext4")
	fleet.MustRun("cordon", agent.Name)
	fleet.MustRun("publish", source, "--name", "v1")
	agent.WaitForStderr("release sealed")
	disk.flipBit(model[largeSize/2:][:64])
	fleet.MustRun("uncordon", agent.Name)
	agent.WaitForStderr("release activated")
	dropCachedFile(t, filepath.Join(agent.DataDirectory, "current", "model.bin"))
	agent.RequireActive(source)
}

func TestServerRereadsReleaseBeforeItReverts(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--scrub-rate", "0", "--revert-on-hook-failure", "--activation-hook", `[ "$1" != bad ]`)
	model := GenerateBytes(1, largeSize)
	agent, source := fleet.Agents[0], WriteFiles(t, map[string][]byte{"model.bin": model})
	disk := restartOnVolume(t, agent, "ext4")
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	disk.flipBit(model[largeSize/2:][:64])
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "bad")
	agent.WaitForStderr("stored piece is damaged")
	require.NotContains(t, agent.ReadStderr(), "reverted to the last good release")
	// No other server runs v1, so only a rollback gives the repair a source.
	fleet.MustRun("rollback", "v1", "--wait")
	dropCachedFile(t, filepath.Join(agent.DataDirectory, "current", "model.bin"))
	agent.RequireActive(source)
}

func TestStagedCheckpointsDisplaceNoActivatedReleaseOnTheOrigin(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "2")
	fleet.WaitUntilRegistered()
	for seed := byte(1); seed <= 6; seed++ {
		fleet.MustRun("publish", WriteRelease(t, seed, smallSize), "--name", fmt.Sprint("v", seed), fmt.Sprint("--stage=", seed > 3))
	}
	waitForHeldReleases(t, fleet, "v2", "v3", "v5", "v6")
}

// startCordonedServer returns a fleet whose only server runs v1 from source, while the record names only v2.
func startCordonedServer(t *testing.T, source string) *Fleet {
	t.Helper()
	fleet := StartFleet(t, 1)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("cordon", fleet.Agents[0].Name)
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	fleet.waitForServer(fleet.Agents[0], "staged", "cordoned")
	return fleet
}

func overwriteRunningModel(t *testing.T, agent *Node) {
	t.Helper()
	path := filepath.Join(agent.DataDirectory, "current", "model.bin")
	require.NoError(t, os.Chmod(path, 0o600))
	require.NoError(t, os.WriteFile(path, make([]byte, largeSize), 0o600))
}

func TestStatusReportsRepairOfARunningReleaseThatTheRecordOmits(t *testing.T) {
	t.Parallel()
	fleet := startCordonedServer(t, WriteFiles(t, map[string][]byte{"model.bin": GenerateBytes(1, largeSize)}))
	agent := fleet.Agents[0]
	fleet.Origins[0].Stop()
	overwriteRunningModel(t, agent)
	const expected = `cordoned; repairing damaged files of release "v1"`
	fleet.waitForServer(agent, "staged", expected)
	agent.Stop()
	fleet.waitForServer(agent, "unreachable", "")
	agent.Start()
	fleet.waitForServer(agent, "staged", expected+": no reachable peer holds")
}
