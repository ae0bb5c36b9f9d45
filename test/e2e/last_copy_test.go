package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

// startFleetWithFullServers returns a fleet whose first three servers are stopped, hold v1 and v2, and have no room for
// the active release v3. The fourth server holds only v3.
func startFleetWithFullServers(t *testing.T, agentArgs ...string) (fleet *Fleet, fullAgents []*Node) {
	t.Helper()
	fleet = StartFleet(t, 3, agentArgs...)
	fullAgents = slices.Clone(fleet.Agents)
	for _, agent := range fullAgents {
		restartOnSmallDisk(t, agent, 2*largeSize+largeSize/2)
	}
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 2, largeSize, "--wait")
	for _, agent := range fullAgents {
		agent.Stop()
	}
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1")
	fleet.StartAgent("ams", "r1")
	waitForServerCounts(t, fleet, 1, 0)
	return fleet, fullAgents
}

// waitForServerCounts returns once activeCount servers run v3, and blockedCount keep v1 as its last copy.
func waitForServerCounts(t *testing.T, fleet *Fleet, activeCount, blockedCount int) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("%d servers run v3, and %d keep the last copy of v1", activeCount, blockedCount), func() bool {
		actualActiveCount, actualBlockedCount := 0, 0
		for _, server := range fleet.GetStatus().Servers {
			if server.ActiveRelease == "v3" {
				actualActiveCount++
			} else if strings.Contains(server.Reason, "disk is full") && strings.Contains(server.Reason, `no other node confirms a copy of rollback release "v1"`) {
				actualBlockedCount++
			}
		}
		require.LessOrEqual(t, actualActiveCount, activeCount, "a server has evicted the last copy")
		return actualActiveCount == activeCount && actualBlockedCount == blockedCount
	})
}

func startNodes(nodes []*Node) {
	for _, node := range nodes {
		node.Start()
	}
}

func TestOneServerKeepsTheLastCopyWhileTheOriginIsDown(t *testing.T) {
	t.Parallel()
	fleet, fullAgents := startFleetWithFullServers(t, "--retain-releases", "3")
	origin := fleet.Origins[0]
	origin.Stop()
	origin.EraseDataDirectory()
	startNodes(fullAgents)
	waitForServerCounts(t, fleet, 3, 1)
	origin.Start()
	waitForServerCounts(t, fleet, 4, 0)
	waitForHolders(t, fleet, 1, "v1")
}

func TestOneServerKeepsTheLastCopyWhileTheDiskOfTheOriginHasFailed(t *testing.T) {
	t.Parallel()
	fleet, fullAgents := startFleetWithFullServers(t)
	origin := fleet.Origins[0]
	fleet.MustRun("pause")
	disk := restartOnVolume(t, origin, "ext4") // It is empty.
	origin.WaitForStderr("servers keep rollback releases until their refill")
	startNodes(fullAgents)
	fleet.WaitUntilRegistered()
	disk.abortJournal()
	fleet.MustRun("resume")
	waitForServerCounts(t, fleet, 3, 1)

	// A lower --retain-releases is the operator's consent.
	for _, server := range fleet.GetStatus().Servers {
		if index := slices.IndexFunc(fullAgents, func(agent *Node) bool { return agent.Name == server.Name }); server.ActiveRelease != "v3" {
			fullAgents[index].Stop()
			fullAgents[index].Args = append(fullAgents[index].Args, "--retain-releases", "1")
			fullAgents[index].Start()
		}
	}
	waitForServerCounts(t, fleet, 4, 0)
}

func TestFullServersNeedNoOriginToEvictWhatTheirSwitchExpires(t *testing.T) {
	t.Parallel()
	fleet, fullAgents := startFleetWithFullServers(t)
	fleet.Origins[0].Stop()
	startNodes(fullAgents)
	waitForServerCounts(t, fleet, 4, 0)
}

func TestFullServersEvictWhatTheOriginHoldsOrHasExpired(t *testing.T) {
	t.Parallel()
	for _, retainedCount := range []string{"2", "3"} {
		t.Run(retainedCount, func(t *testing.T) {
			t.Parallel()
			fleet, fullAgents := startFleetWithFullServers(t, "--retain-releases", "3")
			origin := fleet.Origins[0]
			origin.Stop()
			origin.Args = append(origin.Args, "--retain-releases", retainedCount)
			origin.Start()
			startNodes(fullAgents)
			waitForServerCounts(t, fleet, 4, 0)
		})
	}
}

func TestOriginsThatEvictAtTheSameTimeDeleteTheOldestRelease(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	var smallOrigins []*Node
	for range 2 {
		origin := fleet.StartOrigin("ams")
		fleet.WaitUntilRegistered()
		restartOnSmallDisk(t, origin, 3*largeSize+largeSize/2)
		smallOrigins = append(smallOrigins, origin)
	}
	fleet.WaitUntilRegistered()
	waitForHolders(t, fleet, 3, publishSequence(t, fleet, 1, 3, largeSize)...)
	for _, origin := range smallOrigins {
		origin.SendSignal(syscall.SIGSTOP)
	}
	waitForLossOfFirstRelease(t, fleet, 2)
	publishSequence(t, fleet, 4, 4, largeSize, "--copies", "1")
	for _, origin := range smallOrigins {
		origin.SendSignal(syscall.SIGCONT)
	}
	waitForHolders(t, fleet, 3, "v2", "v3", "v4")
}

func TestServersDoNotEvictTheLastIntactCopiesBesideARottedOneOnTheOrigin(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 2, "--retain-releases", "3"), GenerateBytes(1, largeSize)
	origin := fleet.Origins[0]
	origin.Args = append(origin.Args, "--scrub-rate", "0")
	disk := restartOnVolume(t, origin, "ext4")
	for _, agent := range fleet.Agents {
		restartOnSmallDisk(t, agent, 2*largeSize+largeSize/2)
	}
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	publishSequence(t, fleet, 2, 2, largeSize, "--wait")
	for intactBytes := model[len(model)/2:][:64]; disk.containsBytes(intactBytes); {
		disk.flipBit(intactBytes)
	}
	disk.evictFiles("pieces/*.pack")
	publishSequence(t, fleet, 3, 3, largeSize, "--wait")
	fleet.MustRun("rollback", "v1", "--wait")
}

func TestFullServersEvictWhatTheirSwitchExpiresBesideAnOriginWithAFailedDisk(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	disk, fullAgent := restartOnVolume(t, fleet.Origins[0], "ext4"), fleet.Agents[0]
	restartOnSmallDisk(t, fullAgent, 2*largeSize+largeSize/2)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 2, largeSize, "--wait")
	fullAgent.Stop()
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1")
	fleet.StartAgent("ams", "r1")
	waitForServerCounts(t, fleet, 1, 0)
	waitForHolders(t, fleet, 1, "v1")
	disk.abortJournal()
	WaitUntil(t, "the origin reports its failed disk", func() bool { return strings.Contains(fleet.Run("status", "--json").Stdout, "read-only") })
	fullAgent.Start()
	waitForServerCounts(t, fleet, 2, 0)
}

// evictWithConsent returns a fleet whose origin has evicted v1 for v3 just before stopOrigin, and whose stopped server needs the space of v1.
func evictWithConsent(t *testing.T, stopOrigin func(*Node)) *Fleet {
	t.Helper()
	fleet := StartFleet(t, 1, "--retain-releases", "3")
	origin, fullAgent := fleet.Origins[0], fleet.Agents[0]
	for _, node := range []*Node{origin, fullAgent} {
		restartOnSmallDisk(t, node, 2*largeSize+largeSize/2)
	}
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 2, largeSize, "--wait")
	fullAgent.Stop()
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1", "--allow-eviction")
	stopOrigin(origin)
	return fleet
}

func TestConsentToAnEvictionOutlastsARestartOfTheOrigin(t *testing.T) {
	t.Parallel()
	fleet := evictWithConsent(t, (*Node).Stop)
	startNodes(slices.Concat(fleet.Origins, fleet.Agents))
	waitForServerCounts(t, fleet, 1, 0)
}

func TestConsentToAnEvictionOutlastsACrashBeforeItIsSaved(t *testing.T) {
	t.Parallel()
	fleet := evictWithConsent(t, (*Node).Kill)
	startNodes(slices.Concat(fleet.Origins, fleet.Agents))
	waitForServerCounts(t, fleet, 1, 0)
}

func TestConsentToAnEvictionOutlastsTheDiskOfTheOrigin(t *testing.T) {
	t.Parallel()
	fleet := evictWithConsent(t, (*Node).Stop)
	require.NoError(t, os.Remove(filepath.Join(fleet.Origins[0].DataDirectory, "state", "eviction-consents")))
	startNodes(slices.Concat(fleet.Origins, fleet.Agents))
	var isBlocked bool
	WaitUntil(t, "the server runs v3, or keeps the last copy of v1", func() bool {
		return slices.ContainsFunc(fleet.GetStatus().Servers, func(server ServerStatus) bool {
			isBlocked = strings.Contains(server.Reason, `no other node confirms a copy of rollback release "v1"`)
			return isBlocked || server.ActiveRelease == "v3"
		})
	})
	knownissue.ExpectFailure(t, "a server waits for the space of a release that the operator has given up", isBlocked)
}
