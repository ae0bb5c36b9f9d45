package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/fleetstatus"
)

func listStoredReleases(t *testing.T, node *Node) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "releases", "*"))
	require.NoError(t, err)
	return paths
}

// damageModel overwrites some bytes of the model in the only release of node.
func damageModel(t *testing.T, node *Node) {
	t.Helper()
	path := filepath.Join(listStoredReleases(t, node)[0], "model.bin")
	require.NoError(t, os.Chmod(path, 0o644))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damaged bytes"), 1000)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func runVerify(t *testing.T, agent *Node, credentialsDirectory string) Result {
	t.Helper()
	return Run(t, "verify", "--data-dir", agent.DataDirectory, "--credentials", credentialsDirectory)
}

func TestVerifyChecksBytesAndSignature(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	agent := fleet.Agents[0]
	runVerify(t, agent, fleet.NodeCredentials).RequireFailure(t, 1, "no release is active")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	require.Contains(t, runVerify(t, agent, fleet.NodeCredentials).RequireSuccess(t).Stdout, `"v1" matches`)
	runVerify(t, agent, NewFleet(t).NodeCredentials).RequireFailure(t, 1, "another fleet")

	agent.Stop()
	damageModel(t, agent)
	runVerify(t, agent, fleet.NodeCredentials).RequireFailure(t, 1, "model.bin")
}

func TestScrubRepairsServer(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	source := WriteRelease(t, 1, largeSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	expected, err := DescribeTree(source)
	require.NoError(t, err)
	agent := fleet.Agents[0]
	damageModel(t, agent)
	agent.WaitForStderr("stored piece is damaged")
	WaitUntil(t, "the server has repaired its copy", func() bool {
		actual, _ := DescribeTree(listStoredReleases(t, agent)[0]) // the repair may replace the file meanwhile
		return actual["model.bin"] == expected["model.bin"]
	})
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" })
	runVerify(t, fleet.Agents[0], fleet.NodeCredentials).RequireSuccess(t)
}

func TestEmptiedOriginRefillsFromFleet(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	origin, agent := fleet.Origins[0], fleet.Agents[0]
	source := WriteRelease(t, 1, largeSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	origin.Kill()
	origin.EraseDataDirectory()
	origin.Start()
	origin.WaitForStderr("release sealed")
	require.NoFileExists(t, filepath.Join(origin.DataDirectory, "current"))

	agent.Kill()
	agent.EraseDataDirectory()
	agent.Start()
	waitForRelease("v1", source, agent)
}

func TestRetentionOnServerAndOrigin(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	origin, agent := fleet.StartOrigin("ams", "--retain-releases", "3"), fleet.StartAgent("ams", "r1", "--retain-releases", "2")
	sources := map[string]string{}
	for seed := range byte(4) {
		name := fmt.Sprintf("v%d", seed+1)
		sources[name] = WriteRelease(t, seed, smallSize)
		fleet.MustRun("publish", sources[name], "--name", name, "--wait")
	}
	WaitUntil(t, "old releases are collected", func() bool {
		return len(listStoredReleases(t, agent)) == 2 && len(listOriginManifests(t, origin)) == 3
	})

	downloadedBytes := fleet.GetStatus().Servers[0].DownloadedBytes
	fleet.MustRun("rollback", "v3", "--wait")
	agent.RequireActive(sources["v3"])
	require.Equal(t, downloadedBytes, fleet.GetStatus().Servers[0].DownloadedBytes, "the server retained v3")

	fleet.MustRun("rollback", "v2", "--wait") // only the origin retained it
	agent.RequireActive(sources["v2"])

	fleet.Run("rollback", "v1").RequireFailure(t, 1, "no node is known to hold it")
	agent.RequireActive(sources["v2"])
}

func TestSupersededDownloadKeepsItsPieces(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	model := GenerateBytes(1, largeSize)
	startGatedPublish(fleet, WriteFiles(t, map[string][]byte{"model.bin": model}), "v1").Kill()
	openGate()
	source := WriteFiles(t, map[string][]byte{"renamed.bin": model})
	fleet.MustRun("publish", source, "--name", "v2", "--wait")
	fleet.RequireActive(source)

	// Each rack has one server. Its link counts the same bytes whether it opens v2 as a draft or by its manifest.
	var status struct{ Links []fleetstatus.Link }
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("status", "--json").Stdout), &status))
	ingressLinks := slices.DeleteFunc(status.Links, func(link fleetstatus.Link) bool { return link.Kind != "rack_ingress" })
	require.Len(t, ingressLinks, len(fleet.Agents))
	for _, link := range ingressLinks {
		require.GreaterOrEqual(t, link.TotalBytes, int64(largeSize), "bytes of both releases into %s", link.To)
		require.LessOrEqual(t, link.ReleaseBytes, int64(largeSize-uploadQuota/2), "bytes of v2 into %s", link.To)
	}
}

func TestFullDiskSuspendsDownloadAndResumesUnaided(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	// A file size limit fails writes as a full disk does, and needs no root.
	setFileSizeLimit := func(limit uint64) {
		rlimit := unix.Rlimit{Cur: limit, Max: unix.RLIM_INFINITY}
		require.NoError(t, unix.Prlimit(fleet.Agents[0].command.Process.Pid, unix.RLIMIT_FSIZE, &rlimit, nil))
	}
	setFileSizeLimit(0)
	source := WriteRelease(t, 1, largeSize)
	publish := fleet.StartCommand("publish", source, "--name", "v1", "--wait")
	fleet.WaitUntilServers("cannot store the record", func(server ServerStatus) bool { return strings.Contains(server.Reason, "store record") })

	setFileSizeLimit(largeSize / 2)
	fleet.WaitUntilServers("cannot store pieces", func(server ServerStatus) bool { return strings.Contains(server.Reason, "disk is full") })

	setFileSizeLimit(unix.RLIM_INFINITY)
	publish.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
}
