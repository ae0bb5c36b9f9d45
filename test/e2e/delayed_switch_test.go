package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
	agent.WaitForStderr("reverted to the last good release")
	logBeforeRevert, _, _ := strings.Cut(agent.ReadStderr(), "reverted to the last good release")
	require.Contains(t, logBeforeRevert, "stored piece is damaged")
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
	waitForHeldReleases(t, fleet, "v2", "v3", "v6")
}

// startCordonedServer returns a fleet whose only server runs v1 from source, while the record names only v2.
func startCordonedServer(t *testing.T, source, site string) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams")
	fleet.StartAgent(site, "r1")
	fleet.WaitUntilRegistered()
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
	fleet := startCordonedServer(t, WriteFiles(t, map[string][]byte{"model.bin": GenerateBytes(1, largeSize)}), "ams")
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

func TestOriginRepairsARunningReleaseThatTheRecordOmits(t *testing.T) {
	t.Parallel()
	model := GenerateBytes(1, largeSize)
	// The copy makes the swarm's piece indexes differ from the manifest's.
	source := WriteFiles(t, map[string][]byte{"a.bin": model[:smallSize], "copy.bin": model[:smallSize], "model.bin": model})
	for _, site := range []string{"ams", "fra"} {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			fleet := startCordonedServer(t, source, site)
			agent, origin := fleet.Agents[0], fleet.Origins[0]
			requireRepair := func() {
				overwriteRunningModel(t, agent)
				WaitUntil(t, "model.bin is repaired", func() bool {
					actual, err := os.ReadFile(filepath.Join(agent.DataDirectory, "current", "model.bin"))
					return err == nil && bytes.Equal(model, actual) && fleet.getServer(agent).Reason == "cordoned"
				})
				agent.RequireActive(source)
			}
			requireRepair()
			origin.Stop()
			origin.Start()
			requireRepair()
			fleet.MustRun("uncordon", agent.Name)
			fleet.MustRun("rollback", "v1", "--wait")
			agent.RequireActive(source)
		})
	}
}
