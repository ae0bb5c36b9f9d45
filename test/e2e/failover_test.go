package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

func TestPublishFailsOverFromFullOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.StartOrigin("fra")
	restartOnSmallDisk(t, fleet.Origins[0], largeSize/2)
	fleet.WaitUntilRegistered()
	source := WriteRelease(t, 1, largeSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.RequireActive(source)

	restartOnSmallDisk(t, fleet.Origins[1], largeSize/2)
	fleet.WaitUntilRegistered()
	fleet.Run("publish", WriteRelease(t, 2, largeSize), "--name", "v2").RequireFailure(t, 1, "disk is full", fleet.Origins[0].Address, fleet.Origins[1].Address)
}

func TestBaseComesFromTheOriginThatHoldsIt(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.StartOrigin("fra")
	fleet.WaitUntilRegistered()
	fleet.Origins[0].Stop()
	model := GenerateBytes(1, smallSize)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")
	fleet.Origins[0].Start()
	fleet.WaitUntilRegistered()

	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"config": []byte("new")}), "--name", "v3", "--base", "v1", "--wait")
	fleet.RequireActive(WriteFiles(t, map[string][]byte{"model.bin": model, "config": []byte("new")}))
}

func TestServerThatLeftTheChannelKeepsTheLastCopyForTheOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	first, holder := WriteRelease(t, 1, smallSize), fleet.Agents[0]
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	holder.Stop()
	holder.Args = append(holder.Args, "--channel", "other")
	holder.Start()
	fleet.Origins[0].Stop() // before the new server can download v1 from it
	fleet.Origins[0].EraseDataDirectory()
	remaining := fleet.StartAgent("ams", "r1")
	WaitUntil(t, "only the new server is in the channel", func() bool {
		var status Status
		require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("status", "--json", "--channel", "default").Stdout), &status))
		return len(status.Servers) == 1 && status.Servers[0].Name == remaining.Name
	})
	fleet.Origins[0].Start()
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")

	waitForHolders(t, fleet, 1, "v1")
	fleet.MustRun("rollback", "v1", "--wait")
	remaining.RequireActive(first)
}

func TestUnchangedSourceKeepsItsNameWhenItsCutsAreForgotten(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	files := map[string][]byte{"shared.bin": GenerateBytes(1, smallSize), "config": []byte("old")}
	fleet.MustRun("publish", WriteFiles(t, files), "--name", "v1", "--piece-size", "4KiB")
	// The shared file keeps its pieces of 4 KiB, and the new one gets the default size.
	files["model.bin"] = GenerateBytes(2, 3*smallSize)
	second := WriteFiles(t, files)
	fleet.MustRun("publish", second, "--name", "v2")
	files["config"] = []byte("new")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"config": files["config"]}), "--name", "v3", "--base", "v2")
	for index := range record.MaxRecentCount {
		fleet.MustRun("publish", WriteRelease(t, byte(10+index), 100), "--name", fmt.Sprint("later-", index))
	}

	fleet.MustRun("publish", second, "--name", "v2", "--stage")
	files["model.bin"][smallSize]++
	fleet.Run("publish", WriteFiles(t, files), "--name", "v3", "--stage").RequireFailure(t, 1, "different content;")
	files["model.bin"][smallSize]--
	fleet.MustRun("publish", WriteFiles(t, files), "--name", "v3", "--stage")
}

func TestPublishFailsOverFromHungOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.StartOrigin("fra")
	disk := restartOnVolume(t, fleet.Origins[0], "ext4")
	fleet.WaitUntilRegistered()
	source := WriteRelease(t, 1, largeSize)
	gate := installUploadGate(t, fleet)
	publish := gate.startPartialUpload(largeSize/8, source, "--name", "v1", "--wait")
	defer disk.freezeWrites()()
	publish.SendSignal(syscall.SIGCONT)
	require.Contains(t, publish.Wait().RequireSuccess(t).Stderr, "Retrying after a failure of the origin at "+gate.address)
	fleet.RequireActive(source)
}

// restartWithoutRecordsOfV1 stops nodes, deletes their records that name the release v1, and starts them in reverse order.
func restartWithoutRecordsOfV1(t *testing.T, nodes ...*Node) {
	t.Helper()
	for _, node := range nodes {
		node.Stop()
		require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); filepath.Ext(path) == ".record" && bytes.Contains(content, []byte("\x02v1\x12")) {
				return os.Remove(path)
			}
			return err
		}))
	}
	for _, node := range slices.Backward(nodes) {
		node.Start()
	}
}

func TestUploadOutlastsAnOutageWithinItsTimeout(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	source := WriteRelease(t, 1, largeSize)
	publish := fleet.StartCommand("publish", source, "--name", "v1", "--wait", "--timeout", "10m")
	fleet.WaitUntilServers("has received a piece", func(server ServerStatus) bool { return server.DownloadedBytes > smallSize })
	fleet.Origins[0].Kill()
	openGate()
	publish.WaitForStderr("Retrying")
	time.Sleep(trackerclient.RetryTimeout + 2*time.Second)
	fleet.Origins[0].Start()
	publish.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
}

func TestPublishFailsOverFromOriginThatIsHungAtTheStart(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.StartOrigin("fra")
	disk := restartOnVolume(t, fleet.Origins[0], "ext4")
	fleet.WaitUntilRegistered()
	source := WriteRelease(t, 1, largeSize)
	defer disk.freezeWrites()()
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.RequireActive(source)
}

func TestFilesOfTheBaseAreReadFromTheOriginThatHoldsThem(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.StartOrigin("fra")
	restartOnSmallDisk(t, fleet.Origins[0], largeSize/2)
	fleet.WaitUntilRegistered()
	// The first origin cannot store all of the index, which the check for missing shards reads.
	index := fmt.Appendf(nil, `{"metadata": {"note": "%x"}, "weight_map": {"weight": "shard.dat"}}`, GenerateBytes(1, largeSize/2))
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.safetensors.index.json": index, "shard.dat": GenerateBytes(2, smallSize)}), "--name", "v1")
	WaitUntil(t, "the full origin has the manifest", func() bool { return len(listOriginManifests(t, fleet.Origins[0])) == 1 })
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"config": []byte("new")}), "--name", "v2", "--base", "v1", "--wait")
}

func TestRepairOfAnOriginOutlastsAFailureOfTheSource(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteFiles(t, map[string][]byte{"weights/model.bin": GenerateBytes(1, largeSize)})
	fleet.MustRun("pause") // The server then gets no copy.
	publish := fleet.StartCommand("publish", source, "--name", "v1")
	publish.WaitForStderr("Waiting for 1 of 2 copies")
	require.NoError(t, os.Rename(source+"/weights", source+"/moved"))
	fleet.Origins[0].Kill()
	fleet.Origins[0].EraseDataDirectory()
	fleet.Origins[0].Start()
	publish.WaitForStderr("the source cannot be read")
	require.NoError(t, os.Rename(source+"/moved", source+"/weights"))
	fleet.MustRun("resume")
	require.Contains(t, publish.Wait().RequireSuccess(t).Stdout, "durable on 2 nodes")
}
