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

// metadataBytes bounds the drafts, hashes and manifests of a release of streamedSize.
const metadataBytes = 768 << 10

// The test does not run in parallel, because its writes would delay the syncs of the others.
func TestServerThatMissesTheCommitResumesTheDraft(t *testing.T) {
	if testing.Short() {
		t.Skip("writes 1 GB")
	}
	fleet := StartFleet(t, 1)
	agent, source := fleet.Agents[0], WriteRelease(t, 2, streamedSize)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	publish := installUploadGate(t, fleet).startPartialUpload(streamedSize/4, source, "--name", "v2", "--stage", "--copies", "1")
	var earlierBytes int64
	fleet.WaitUntilServers("has part of v2", func(server ServerStatus) bool {
		earlierBytes = server.DownloadedBytes
		return earlierBytes > streamedSize/10
	})
	agent.Stop()
	publish.SendSignal(syscall.SIGCONT)
	publish.Wait().RequireSuccess(t)
	directories := listStoredReleases(t, agent)
	// The repair of v1 defers v2, so nothing has the draft open when the server first collects.
	require.NoError(t, os.Remove(filepath.Join(agent.DataDirectory, "current", "config.json")))

	agent.Start()
	fleet.WaitUntilServers("has staged v2", func(server ServerStatus) bool { return server.State == "staged" })
	fleet.MustRun("activate", "v2", "--wait")
	agent.RequireActive(source)
	require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes, streamedSize-earlierBytes+metadataBytes)
	require.Contains(t, directories, resolveCurrent(t, agent))
	require.Contains(t, runVerify(t, agent, fleet.NodeCredentials).RequireSuccess(t).Stdout, `"v2" matches`)
}

// The test does not run in parallel, because its writes would delay the syncs of the others.
func TestRepeatedPiecesOfAStreamedReleaseAreDownloadedOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("writes 600 MB")
	}
	const fileCount = 8
	fleet, source := StartFleet(t, 1), WriteFiles(t, map[string][]byte{"0": GenerateBytes(1, streamedSize/fileCount)})
	for index := 1; index < fileCount; index++ {
		require.NoError(t, os.Link(filepath.Join(source, "0"), filepath.Join(source, fmt.Sprint(index))))
	}
	fleet.MustRun("publish", source, "--name", "v1", "--upload-rate", "200Mbit", "--wait")
	require.Equal(t, 1, strings.Count(fleet.Agents[0].ReadStderr(), ` opened"`), "the commit opens nothing")

	// This server opens the manifest, and its only peer has opened the draft.
	fleet.Origins[0].Kill()
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("has activated v1", func(server ServerStatus) bool { return server.ActiveRelease == "v1" })
	fleet.RequireActive(source)
	for _, server := range fleet.GetStatus().Servers {
		require.Less(t, server.DownloadedBytes, int64(streamedSize/fileCount+metadataBytes), server.Name)
	}
}

func TestInterruptedUploadDoesNotDisturbAnEarlierOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		signal syscall.Signal
		racks  []string
	}{
		"interrupt":            {syscall.SIGINT, []string{"r1", "r2"}},
		"interrupt one server": {syscall.SIGINT, []string{"r1"}},
		"killed":               {syscall.SIGKILL, []string{"r1", "r2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, openGate := startGatedRacks(t, uploadQuota, test.racks...)
			source := WriteRelease(t, 1, largeSize)
			earlier := startGatedPublish(fleet, source, "v1")
			later := fleet.StartCommand("publish", WriteRelease(t, 2, largeSize), "--name", "v2")
			WaitUntil(t, "v2 is announced", func() bool { return fleet.GetStatus().TargetRelease == "v2" })
			later.SendSignal(test.signal)
			later.Wait()
			openGate()
			earlier.Wait().RequireSuccess(t)
			fleet.RequireActive(source)
			for _, agent := range fleet.Agents {
				require.Equal(t, 1, strings.Count(agent.ReadStderr(), ` opened" release_id=`+filepath.Base(resolveCurrent(t, agent))))
			}
			if test.signal == syscall.SIGKILL {
				return // The lease of a killed publisher lasts, and servers start on it after v1.
			}
			for _, agent := range fleet.Agents {
				require.Equal(t, 1, strings.Count(agent.ReadStderr(), ` opened" release_id=`), "no server opens v2")
			}
			// With a peer, the bytes would depend on the machine's load: a late transfer is repeated from the other source.
			if len(test.racks) == 1 {
				require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes, int64(largeSize*101/100))
			}
		})
	}
}

// The archive has the stores of a server and an origin from before releases had IDs, without their
// records. Both hold v1, and 6 of the 13 pieces of a draft whose publisher was killed.
func TestUnfinishedDownloadOfAnEarlierVersionIsResumed(t *testing.T) {
	t.Parallel()
	const pieceSize, missingBytes = 4 << 10, 6*4<<10 + len(`{"seed": 2}`)
	fleet := NewFleet(t)
	runTar(t, "-xzf", "testdata/unfinished-draft-v2.tar.gz", "-C", fleet.directory, "--no-same-owner")
	fleet.StartTracker()
	fleet.StartOrigin("ams")
	agent, source := fleet.StartAgent("ams", "r1"), WriteRelease(t, 2, 12*pieceSize)
	fleet.WaitUntilRegistered()
	agent.RequireActive(WriteRelease(t, 1, 4*pieceSize))

	require.EqualValues(t, missingBytes, mustPublish(t, fleet, source, "--name", "v2", "--piece-size", "4KiB", "--wait").UploadBytes)
	agent.RequireActive(source)
	require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes, int64(missingBytes+pieceSize))
}
