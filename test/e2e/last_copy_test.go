package e2e

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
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
			} else if strings.Contains(server.Reason, "disk is full") && strings.Contains(server.Reason, `no origin confirms a copy of rollback release "v1"`) {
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

func TestFullServersKeepARetainedReleaseUntilAnOriginHasIt(t *testing.T) {
	t.Parallel()
	for name, args := range map[string][]string{"default": nil, "limited": {"--retain-releases", "2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, fullAgents := startFleetWithFullServers(t, args...)
			origin := fleet.Origins[0]
			origin.Stop()
			origin.EraseDataDirectory()
			startNodes(fullAgents)
			waitForServerCounts(t, fleet, 1, 3)
			origin.Start()
			waitForServerCounts(t, fleet, 4, 0)
			fleet.MustRun("rollback", "v1", "--wait")
		})
	}
}

func TestFullServersRelyOnNoOriginWithAFailedDisk(t *testing.T) {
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
	disk.abortJournal()
	WaitUntil(t, "the origin reports its failed disk", func() bool { return strings.Contains(fleet.Run("status", "--json").Stdout, "read-only") })
	fullAgent.Start()
	waitForServerCounts(t, fleet, 1, 1)
	fleet.MustRun("releases", "delete", "v1")
	waitForServerCounts(t, fleet, 2, 0)
}

func TestServerWithRoomForThreeReleasesNeedsNoOriginForTheNext(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	agent := fleet.Agents[0]
	restartOnSmallDisk(t, agent, 3*largeSize+largeSize/2)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 3, largeSize, "--wait")
	waitForStoredCount(t, agent, 2)
	agent.Stop()
	publishSequence(t, fleet, 4, 4, largeSize, "--copies", "2")
	fleet.Origins[0].Stop()
	agent.Start()
	fleet.WaitUntilServers("runs v4", func(server ServerStatus) bool { return server.ActiveRelease == "v4" })
}

func TestFullServersEvictWhatTheOriginHolds(t *testing.T) {
	t.Parallel()
	fleet, fullAgents := startFleetWithFullServers(t, "--retain-releases", "3")
	startNodes(fullAgents)
	waitForServerCounts(t, fleet, 4, 0)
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

func TestServerThatCannotDialTheOriginEvictsNoLastIntactCopy(t *testing.T) {
	t.Parallel()
	firewall, fleet, model := newProxy(t), NewFleet(t), GenerateBytes(1, largeSize)
	fleet.StartTracker()
	origin, fullAgent := fleet.StartOrigin("ams", "--scrub-rate", "0", "--advertise", firewall.Addr().String()), fleet.StartAgent("ams", "r1")
	firewall.forwardConnections(origin.Address, func(server io.Writer, client io.Reader) { _, _ = io.Copy(server, client) })
	fleet.WaitUntilRegistered()
	disk := restartOnVolume(t, origin, "ext4")
	restartOnSmallDisk(t, fullAgent, 2*largeSize+largeSize/2)
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	publishSequence(t, fleet, 2, 2, largeSize, "--wait")
	fullAgent.Stop()
	fleet.StartAgent("ams", "r1")
	publishSequence(t, fleet, 3, 3, largeSize)
	intactBytes := model[len(model)/2:][:64]
	for disk.containsBytes(intactBytes) {
		disk.flipBit(intactBytes)
	}
	disk.evictFiles("pieces/*.pack")
	require.NoError(t, firewall.Close())
	fullAgent.Start()
	fleet.WaitUntilServers("runs v3", func(server ServerStatus) bool { return server.ActiveRelease == "v3" })
	WaitUntil(t, "the origin has repaired v1", func() bool { return disk.containsBytes(intactBytes) })
}

func TestServerKeepsTheLastCopyUntilTheOriginHasRefilledIt(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	origin, agent := fleet.Origins[0], fleet.Agents[0]
	restartOnSmallDisk(t, agent, 2*largeSize+largeSize/2)
	publishSequence(t, fleet, 1, 2, largeSize, "--wait")
	// The pause, and then a running publication, delay the refill until the server needs the space.
	fleet.MustRun("pause")
	origin.Stop()
	origin.EraseDataDirectory()
	origin.Start()
	fleet.WaitUntilRegistered()
	blocker := fleet.StartCommand("publish", WriteRelease(t, 9, 4*largeSize), "--name", "slow", "--channel", "other", "--upload-rate", "100kbit")
	origin.WaitForStderr("action=upload")
	fleet.MustRun("resume")
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1")
	fleet.WaitUntilServers("runs v3", func(server ServerStatus) bool { return server.ActiveRelease == "v3" })
	require.True(t, blocker.IsRunning())
	require.Contains(t, agent.ReadStderr(), "release deleted")
	waitForHolders(t, fleet, 1, "v1") // The server had the only copy, so the refill has preceded its eviction.
	blocker.SendSignal(syscall.SIGINT)
}
