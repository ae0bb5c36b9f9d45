package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemoveChannelIsRefusedForANameThatAPatternMatchesToo(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--channel", "adapter-core,adapter-*")
	for _, channel := range []string{"adapter-core", "adapter-other"} {
		fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--channel", channel, "--wait")
	}
	fleet.Run("remove-channel", "adapter-core").RequireFailure(t, 1, "servers subscribe to it")
	fleet.MustRun("remove-channel", "adapter-other")
}

func TestSourceIsKeptWhileOneMachineHasEveryCopy(t *testing.T) {
	t.Parallel()
	output := StartFleet(t, 1).MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1").Stdout
	require.Contains(t, output, "keep its source")
	require.NotContains(t, output, "may be deleted")
}

func TestCopyThatAServerAlreadyRunsCountsOnlyAfterItsReread(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 1, "--scrub-rate", "0"), GenerateBytes(1, largeSize)
	canary := fleet.Agents[0]
	disk, source := restartOnVolume(t, canary, "ext4"), WriteFiles(t, map[string][]byte{"model.bin": model})
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", source, "--name", "v1", "--stage", "--wait")
	fleet.MustRun("activate", "v1", "--server", canary.Name, "--wait")
	intactBytes := model[len(model)/2:][:64]
	for disk.flipBit(intactBytes); disk.containsBytes(intactBytes); { // A node may have written a piece twice.
		disk.flipBit(intactBytes)
	}
	fleet.MustRun("publish", source, "--name", "v1")
	canary.Kill() // A copy that has counted is already durable.
	require.True(t, disk.containsBytes(intactBytes))
}

func TestNewOriginIsReadyOnlyWithTheRollbackReleases(t *testing.T) {
	t.Parallel()
	fleet, metricsAddress := StartFleet(t, 0), ReserveAddress(t)
	names := publishSequence(t, fleet, 1, 3, smallSize)
	fleet.MustRun("pause")
	added := fleet.StartOrigin("fra", "--metrics-listen", metricsAddress)
	added.WaitForStderr("node started")
	waitForReadiness := func(expectedStatus int, expectedText string) {
		WaitUntil(t, "/readyz says "+expectedText, func() bool {
			status, body := fetchPage(t, metricsAddress, "/readyz")
			require.True(t, status == expectedStatus || status == http.StatusServiceUnavailable, "status %d", status)
			return status == expectedStatus && strings.Contains(body, expectedText)
		})
	}
	waitForReadiness(http.StatusServiceUnavailable, "a pause")
	fleet.Origins[0].Kill()
	waitForReadiness(http.StatusServiceUnavailable, "another origin may hold it")
	fleet.Origins[0].Start()
	fleet.WaitUntilRegistered()
	fleet.MustRun("resume")
	waitForReadiness(http.StatusOK, "ready")
	fleet.Origins[0].Kill()
	require.Len(t, listOriginManifests(t, added), len(names))

	fleet.MustRun("pause")
	added.Stop()
	added.Start()
	added.WaitForStderr("node started")
	fleet.Origins[0].Start()
	waitForReadiness(http.StatusOK, "ready")
}

func TestNewOriginWaitsForAServerThatIsLoadingItsManifests(t *testing.T) {
	t.Parallel()
	fleet, metricsAddress := StartFleet(t, 1), ReserveAddress(t)
	origin, agent := fleet.Origins[0], fleet.Agents[0]
	publishSequence(t, fleet, 1, 2, smallSize, "--wait")
	origin.Stop()
	origin.EraseDataDirectory()
	fleet.startSpareVoter()
	agent.Stop()
	paths, err := filepath.Glob(filepath.Join(agent.DataDirectory, "manifests", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths { // Opening a FIFO blocks, like a slow disk.
		require.NoError(t, os.Remove(path))
		require.NoError(t, syscall.Mkfifo(path, 0o600))
	}
	agent.Start()
	defer agent.Kill()
	origin.Args = append(origin.Args, "--metrics-listen", metricsAddress)
	origin.Start()
	origin.WaitForStderr("node started")
	var isReady bool
	WaitUntil(t, "the origin has surveyed the servers", func() bool {
		status, body := fetchPage(t, metricsAddress, "/readyz")
		isReady = status == http.StatusOK
		return isReady || strings.Contains(body, `node "agent-1" has last reported it`)
	})
	require.NotContains(t, agent.ReadStderr(), "node started")
	require.False(t, isReady, "a starting server holds releases that the origin lacks")

	agent.Kill()
	fleet.waitForServer(agent, "unreachable", "")
	fleet.MustRun("remove-node", agent.Name)
	WaitUntil(t, "the origin is ready", func() bool {
		status, _ := fetchPage(t, metricsAddress, "/readyz")
		return status == http.StatusOK
	})
}

func TestNewOriginDoesNotWaitForAStoppedServerWithoutTheRelease(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	publishSequence(t, fleet, 1, 2, smallSize, "--copies", "1")
	requireReadinessWithoutFirstRelease(t, fleet, ".")
}

func TestOriginAsksAMemberThatReplacedItsTrackerForTheHolders(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	publishSequence(t, fleet, 1, 2, smallSize, "--copies", "1")
	replaced, added := fleet.Trackers[0], fleet.StartTracker()
	fleet.MustRun("trackers", "add", added.Address)
	WaitUntil(t, "the first tracker is removed", func() bool { return fleet.Run("trackers", "remove", replaced.Address).ExitCode == 0 })
	fleet.Trackers = []*Node{added}
	replaced.Stop()
	requireReadinessWithoutFirstRelease(t, fleet, "pieces") // Its records name the added tracker.
}

// requireReadinessWithoutFirstRelease erases erasedPath on the origin, which alone holds v1, while a server is stopped.
func requireReadinessWithoutFirstRelease(t *testing.T, fleet *Fleet, erasedPath string) {
	t.Helper()
	origin, metricsAddress := fleet.Origins[0], ReserveAddress(t)
	fleet.waitUntilVoting(fleet.StartAgent("ams", "r1"))
	stoppedAgent := fleet.StartAgent("ams", "r1")
	waitForHolders(t, fleet, 3, "v2")
	stoppedAgent.Stop()
	origin.Stop()
	RemoveTree(t, filepath.Join(origin.DataDirectory, erasedPath))
	origin.Args = append(origin.Args, "--metrics-listen", metricsAddress)
	origin.Start()
	origin.WaitForStderr("node started")
	WaitUntil(t, "the origin is ready without v1", func() bool {
		status, _ := fetchPage(t, metricsAddress, "/readyz")
		return status == http.StatusOK
	})
}

// startSpareVoter starts an ephemeral server of another channel, and returns once it has filled a vacancy in the tracker group.
func (f *Fleet) startSpareVoter() *Node {
	spare := &Node{Name: "spare", tb: f.tb}
	spare.Args = append(f.listTrackerArgs(), "--node-name", spare.Name, "--site", "ams", "--rack", "spare", "--channel", "spare", "--ephemeral")
	spare.Args = append([]string{"agent", "--listen", ReserveAddress(f.tb), "--data-dir", filepath.Join(f.directory, spare.Name), "--credentials", f.NodeCredentials}, spare.Args...)
	spare.Start()
	f.waitUntilVoting(spare)
	return spare
}

func (f *Fleet) waitUntilVoting(node *Node) {
	WaitUntil(f.tb, node.Name+" votes", func() bool {
		return regexp.MustCompile(`follower .*\(` + node.Name + `\)`).MatchString(f.MustRun("trackers").Stdout)
	})
	f.MustRun("resume") // It returns after the change of members.
}

func TestRollbackToARottedCopyThatCannotBeDialledIsRefused(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 1, "--scrub-rate", "0", "--advertise", ReserveAddress(t)), GenerateBytes(1, largeSize)
	disk := restartOnVolume(t, fleet.Agents[0], "ext4")
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	publishSequence(t, fleet, 2, 2, smallSize, "--wait")
	fleet.Origins[0].Stop()
	waitForLossOfFirstRelease(t, fleet, 2)
	disk.flipBit(model[len(model)-32:])
	disk.evictFiles("releases/*/model.bin")
	fleet.Run("rollback", "v1").RequireFailure(t, 1, "every copy is damaged (agent-1)")
	require.Equal(t, "v2", fleet.GetStatus().TargetRelease)
}

func TestRollbackToAnIntactCopyThatCannotBeDialledNeedsNoOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--advertise", ReserveAddress(t))
	publishSequence(t, fleet, 1, 2, smallSize, "--wait")
	fleet.Origins[0].Stop()
	waitForLossOfFirstRelease(t, fleet, 2)
	fleet.MustRun("rollback", "v1", "--wait")
}
