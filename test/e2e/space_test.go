package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// listHeldReleases returns the names of the releases of the default channel that at least holderCount nodes hold, in ascending order.
func listHeldReleases(t *testing.T, fleet *Fleet, holderCount int) (names []string) {
	t.Helper()
	var history struct {
		Releases []struct {
			Name        string `json:"name"`
			HolderCount int    `json:"holder_count"`
		} `json:"releases"`
	}
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("releases", "--json").Stdout), &history))
	for _, release := range history.Releases {
		if release.HolderCount >= holderCount {
			names = append(names, release.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// waitForHeldReleases restarts the origin, so that no report is older than the call. The fleet has no server.
func waitForHeldReleases(t *testing.T, fleet *Fleet, expectedNames ...string) {
	t.Helper()
	fleet.Origins[0].Stop()
	fleet.Origins[0].Start()
	fleet.Origins[0].WaitForStderr("release sealed")
	WaitUntil(t, fmt.Sprint("the origin holds exactly ", expectedNames), func() bool {
		return slices.Equal(expectedNames, listHeldReleases(t, fleet, 1))
	})
}

// startFleetWithFullOrigin returns a fleet without servers. Its origin holds v1 to v3, each of largeSize, and has room for freeBytes more.
func startFleetWithFullOrigin(t *testing.T, freeBytes int) *Fleet {
	t.Helper()
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 3*largeSize+freeBytes)
	for seed := byte(1); seed <= 3; seed++ {
		fleet.MustRun("publish", WriteRelease(t, seed, largeSize), "--name", fmt.Sprint("v", seed))
	}
	return fleet
}

func listPackSizes(t *testing.T, origin *Node) map[string]int64 {
	t.Helper()
	sizes := map[string]int64{}
	for _, path := range listPacks(t, origin) {
		if info, err := os.Stat(path); err == nil {
			sizes[path] = info.Size()
		}
	}
	return sizes
}

func TestFullOriginEvictsOneReleaseForEachNewOne(t *testing.T) {
	t.Parallel()
	for _, kind := range volumeKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 0)
			restartOnVolume(t, fleet.Origins[0], kind).limitSpace(retainedSize * 11 / 2)
			for seed := byte(1); seed <= 7; seed++ {
				fleet.MustRun("publish", WriteRelease(t, seed, retainedSize), "--name", fmt.Sprint("v", seed), "--allow-eviction")
			}
			waitForHeldReleases(t, fleet, "v3", "v4", "v5", "v6", "v7")
		})
	}
}

func TestOriginEvictsAnInterruptedUploadOfAnotherChannelFirst(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithFullOrigin(t, 9*largeSize/2)
	installUploadGate(t, fleet).startPartialUpload(2*largeSize, WriteRelease(t, 4, 4*largeSize), "--name", "killed", "--channel", "other").Kill()
	fleet.MustRun("publish", WriteRelease(t, 5, 4*largeSize), "--name", "v4")
	waitForHeldReleases(t, fleet, "v1", "v2", "v3", "v4")
}

func TestLaterOfTwoUploadsGetsTheSpaceOfTheOrigin(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithFullOrigin(t, 13*largeSize/2)
	gate := installUploadGate(t, fleet)
	earlier := gate.startPartialUpload(largeSize, WriteRelease(t, 4, 6*largeSize), "--name", "earlier", "--channel", "other")
	later := gate.startPartialUpload(largeSize, WriteRelease(t, 5, 6*largeSize), "--name", "v4")
	earlier.SendSignal(syscall.SIGCONT)
	later.SendSignal(syscall.SIGCONT)
	later.Wait().RequireSuccess(t)
	earlier.Wait().RequireFailure(t, 1, "disk is full")
	waitForHeldReleases(t, fleet, "v1", "v2", "v3", "v4")
}

func TestFullOriginKeepsTheBaseOfAnUpload(t *testing.T) {
	t.Parallel()
	// The new file precedes the base's, whose hashes therefore arrive after the disk is full.
	fleet := startFleetWithFullOrigin(t, largeSize/2)
	source := WriteFiles(t, map[string][]byte{"a.bin": GenerateBytes(4, largeSize)})
	require.NoError(t, os.Truncate(source+"/a.bin", streamedSize))
	fleet.MustRun("publish", source, "--name", "v4", "--base", "v1", "--allow-eviction")
	waitForHeldReleases(t, fleet, "v1", "v3", "v4")
}

func TestUploadOnAServerYieldsToAReleaseOfAnotherChannel(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--channel", "default", "--channel", "other")
	agent := fleet.Agents[0]
	restartOnSmallDisk(t, agent, 15*largeSize/2)
	fleet.MustRun("publish", WriteRelease(t, 1, largeSize), "--name", "v1", "--wait")
	firstPath := resolveCurrent(t, agent)
	fleet.MustRun("publish", WriteRelease(t, 2, largeSize), "--name", "v2", "--wait")
	publish := installUploadGate(t, fleet).startPartialUpload(2*largeSize, WriteRelease(t, 3, 4*largeSize), "--name", "killed", "--channel", "other")
	fleet.WaitUntilServers("has part of the upload", func(server ServerStatus) bool { return server.DownloadedBytes > 15*largeSize/4 })
	publish.Kill()

	fleet.MustRun("publish", WriteRelease(t, 4, 4*largeSize), "--name", "v3", "--stage", "--wait", "--timeout", "40s") // before the lease lapses
	require.DirExists(t, firstPath)
}

func TestChannelWithAnUnobtainableManifestDelaysNoOtherCollection(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	origin := fleet.StartOrigin("ams", "--retain-releases", "2")
	fleet.MustRun("publish", WriteRelease(t, 9, smallSize), "--name", "lost", "--channel", "other")
	origin.Kill()
	origin.EraseDataDirectory()
	origin.Start()
	agent := fleet.StartAgent("ams", "r1", "--channel", "default", "--channel", "other")
	for seed := range byte(4) {
		fleet.MustRun("publish", WriteRelease(t, seed, smallSize), "--name", fmt.Sprint("v", seed), "--wait")
	}
	waitForStoredCount(t, agent, 2)
	WaitUntil(t, "the origin stores two releases", func() bool { return len(listOriginManifests(t, origin)) == 2 })
}

func TestNodesReportAHungDisk(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	originDisk, agentDisk := restartOnVolume(t, fleet.Origins[0], "ext4"), restartOnVolume(t, fleet.Agents[0], "ext4")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	thawOrigin, thawAgent := originDisk.freezeWrites(), agentDisk.freezeWrites()
	WaitUntil(t, "both nodes report their disks", func() bool {
		status := fleet.GetStatus()
		return !status.Origins[0].IsReady && strings.Contains(status.Servers[0].Reason, "disk is hung")
	})

	thawOrigin()
	thawAgent()
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")
}
