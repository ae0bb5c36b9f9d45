package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// retainedSize is large beside the reserves and the state of a data directory.
const retainedSize = 16 << 20

func resolveCurrent(t *testing.T, agent *Node) string {
	t.Helper()
	path, err := filepath.EvalSymlinks(filepath.Join(agent.DataDirectory, "current"))
	require.NoError(t, err)
	return path
}

func waitForStoredCount(t *testing.T, agent *Node, expectedCount int) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("%s stores %d releases", agent.Name, expectedCount), func() bool { return len(listStoredReleases(t, agent)) == expectedCount })
}

func TestCollectionKeepsTheLastReleaseWhoseHookSucceeded(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--activation-hook", `[ "$1" = good ]`, "--retain-releases", "2")
	agent := fleet.Agents[0]
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "good", "--wait")
	goodPath := resolveCurrent(t, agent)
	fleet.Run("publish", WriteRelease(t, 2, smallSize), "--name", "bad1", "--wait").RequireFailure(t, 1)
	badPath := resolveCurrent(t, agent)
	fleet.Run("publish", WriteRelease(t, 3, smallSize), "--name", "bad2", "--wait").RequireFailure(t, 1)

	waitForStoredCount(t, agent, 2)
	require.DirExists(t, goodPath)
	agent.WaitForStderr(`msg="release deleted" release_id=` + filepath.Base(badPath))
}

func TestAgentRetainsTheConfiguredNumberOfReleases(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--retain-releases", "3")
	agent := fleet.Agents[0]
	var paths []string
	for seed := range byte(4) {
		fleet.MustRun("publish", WriteRelease(t, seed, smallSize), "--name", fmt.Sprint("v", seed), "--wait")
		paths = append(paths, resolveCurrent(t, agent))
	}
	waitForStoredCount(t, agent, 3)
	require.ElementsMatch(t, paths[1:], listStoredReleases(t, agent))
}

func TestRunningReleaseIsGuardedWhileAPausedRolloutIsPending(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	agent, source := fleet.Agents[0], WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("pause")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--copies", "1")
	fleet.WaitUntilServers("is paused", func(server ServerStatus) bool {
		return strings.Contains(server.Reason, "paused") && fleet.GetStatus().TargetRelease == "v2"
	})

	current := filepath.Join(agent.DataDirectory, "current")
	require.NoError(t, os.Remove(current))
	waitUntilCurrentExists(t, agent)
	agent.RequireActive(source)

	agent.Stop()
	require.NoError(t, os.Remove(current))
	agent.Start()
	waitUntilCurrentExists(t, agent)
	agent.RequireActive(source)
}

func TestRunningReleaseIsRepairedDuringAHalt(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 2, "--max-hook-failures", "1", "--activation-hook", `[ "$1" = v1 ]`)
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	_, halted := waitForHalt(t, fleet, "v2")
	require.Len(t, halted, 1)

	damageModel(t, halted[0])
	WaitUntil(t, "v1 is repaired", func() bool { return runVerify(t, halted[0], fleet.NodeCredentials).ExitCode == 0 })
	halted[0].RequireActive(source)
}

// fillDisk creates files in directory until its file system has no free block.
func fillDisk(t *testing.T, directory string) {
	t.Helper()
	file, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	defer file.Close()
	for err == nil {
		_, err = file.Write(make([]byte, 4096))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestRollbackNeedsNoFreeSpace(t *testing.T) {
	t.Parallel()
	log := newHookLog(t)
	fleet := StartFleet(t, 1, "--activation-hook", log.buildCommand("$1"))
	agent, source := fleet.Agents[0], WriteRelease(t, 1, smallSize)
	restartOnSmallDisk(t, agent, 2*largeSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")
	fillDisk(t, agent.DataDirectory)
	fleet.MustRun("rollback", "v1", "--wait")
	agent.RequireActive(source)

	restartAgents(fleet, fleet.Agents)
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" && server.Reason == "" })
	require.Equal(t, []string{"v1", "v2", "v1"}, log.readLines(), "the result of the last hook was saved")
}

// startFleetWithTwoReleases returns a fleet whose one server holds v1 and v2, on a disk of sizeBytes.
func startFleetWithTwoReleases(t *testing.T, sizeBytes int) (fleet *Fleet, firstPath string) {
	t.Helper()
	fleet = StartFleet(t, 1, "--retain-releases", "2")
	restartOnSmallDisk(t, fleet.Agents[0], sizeBytes)
	fleet.MustRun("publish", WriteRelease(t, 1, retainedSize), "--name", "v1", "--wait")
	firstPath = resolveCurrent(t, fleet.Agents[0])
	fleet.MustRun("publish", WriteRelease(t, 2, retainedSize), "--name", "v2", "--wait")
	return fleet, firstPath
}

func TestFixTakesOverTheReleaseThatItSupersedes(t *testing.T) {
	t.Parallel()
	for name, beginRollout := range map[string]func(*Fleet, string){
		"staged": func(fleet *Fleet, source string) {
			fleet.MustRun("publish", source, "--name", "v3", "--stage", "--wait")
		},
		"downloading": func(fleet *Fleet, source string) {
			fleet.MustRun("limit", "--rack-uplink", "24Mbit")
			fleet.MustRun("publish", source, "--name", "v3", "--copies", "1")
			fleet.WaitUntilServers("has part of v3", func(server ServerStatus) bool {
				return server.ActiveRelease == "v3" || server.State == "downloading" && server.VerifiedBytes > retainedSize*6/10
			})
			fleet.MustRun("pause")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, _ := startFleetWithTwoReleases(t, retainedSize*7/2)
			model := GenerateBytes(3, retainedSize)
			beginRollout(fleet, WriteFiles(t, map[string][]byte{"model.bin": model}))
			copy(model[retainedSize/2:], GenerateBytes(4, retainedSize/50))
			fix := WriteFiles(t, map[string][]byte{"model.bin": model})
			fleet.MustRun("publish", fix, "--name", "fix", "--copies", "1")
			fleet.MustRun("resume")
			waitForRelease("fix", fix, fleet.Agents...)
			fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.ActiveRelease == "fix" })
			require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes, int64(2*retainedSize+retainedSize*115/100))
		})
	}
}

func TestPreviousReleaseYieldsItsSpaceOnlyIfThatHelps(t *testing.T) {
	t.Parallel()
	fleet, firstPath := startFleetWithTwoReleases(t, retainedSize*5/2)
	agent := fleet.Agents[0]
	fleet.MustRun("publish", WriteRelease(t, 3, 2*retainedSize), "--name", "too-large", "--copies", "1")
	fleet.WaitUntilServers("reports the space", func(server ServerStatus) bool { return strings.Contains(server.Reason, "the release needs") })
	require.DirExists(t, firstPath)

	source := WriteRelease(t, 4, retainedSize)
	fleet.MustRun("publish", source, "--name", "v3", "--wait")
	agent.RequireActive(source)
	require.NoDirExists(t, firstPath)
	agent.WaitForStderr("another release needs its space")
}
