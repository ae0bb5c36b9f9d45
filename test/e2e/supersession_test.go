package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var activationLinePattern = regexp.MustCompile(`msg="release activated" release=(\S+)`)

func listActivatedReleases(agent *Node) (names []string) {
	for _, match := range activationLinePattern.FindAllStringSubmatch(agent.ReadStderr(), -1) {
		names = append(names, match[1])
	}
	return names
}

// publishToEveryServer publishes vFIRST to vLAST, each once every server has applied the previous one.
func publishToEveryServer(t *testing.T, fleet *Fleet, first, last byte, args ...string) {
	t.Helper()
	for seed := first; seed <= last; seed++ {
		name := publishSequence(t, fleet, seed, seed, largeSize, append([]string{"--copies", "1"}, args...)...)[0]
		for _, agent := range fleet.Agents {
			WaitUntil(t, agent.Name+" has applied "+name, func() bool { return strings.Count(agent.ReadStderr(), "action=publish") >= int(seed) })
		}
	}
}

// startFleetWithPinnedRelease returns a rack that runs v1, and slowly downloads v3, which has overtaken v2. The origin retains one release.
func startFleetWithPinnedRelease(t *testing.T, agentArgs ...string) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "1")
	for range 3 {
		fleet.StartAgent("ams", "r1", agentArgs...)
	}
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	fleet.MustRun("limit", "--rack-ingress", "500kbit")
	publishToEveryServer(t, fleet, 2, 3, "--piece-size", "16KiB")
	return fleet
}

func requireActivations(t *testing.T, fleet *Fleet, expected ...string) {
	t.Helper()
	for _, agent := range fleet.Agents {
		WaitUntil(t, agent.Name+" has activated the last release", func() bool { return slices.Contains(listActivatedReleases(agent)[1:], expected[len(expected)-1]) })
		require.Equal(t, expected, listActivatedReleases(agent))
	}
}

func TestServersFinishOneReleaseOfAStreamAndSkipToTheNewest(t *testing.T) {
	t.Parallel()
	for name, agentArgs := range map[string][]string{"without hooks": nil, "with a hook": {"--activation-hook", "true", "--max-reload-percent", "100"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startFleetWithPinnedRelease(t, agentArgs...)
			publishToEveryServer(t, fleet, 4, 13) // The record no longer names v3.
			fleet.WaitUntilServers("names the pinned release", func(server ServerStatus) bool {
				return strings.Contains(server.Reason, `release "v3" is downloaded first`)
			})
			fleet.MustRun("limit", "--rack-ingress", "50Mbit")
			requireActivations(t, fleet, "v1", "v3", "v13")
			fleet.RequireActive(WriteRelease(t, 13, largeSize))
		})
	}
}

func TestNewServerJoinsThePinnedReleaseOfItsRack(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithPinnedRelease(t)
	publishToEveryServer(t, fleet, 4, 5)
	joined := fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("names the pinned release", func(server ServerStatus) bool {
		return strings.Contains(server.Reason, `release "v3" is downloaded first`)
	})
	fleet.MustRun("limit", "--rack-ingress", "50Mbit")
	waitForRelease("v5", WriteRelease(t, 5, largeSize), joined)
	require.Equal(t, []string{"v3", "v5"}, listActivatedReleases(joined))
}

func TestRollbackWithdrawsAPinnedRelease(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithPinnedRelease(t)
	publishToEveryServer(t, fleet, 4, 4)
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.MustRun("limit", "--rack-ingress", "unlimited")
	publishSequence(t, fleet, 5, 5, largeSize, "--wait")
	requireActivations(t, fleet, "v1", "v1", "v5")
}

func TestLaterReleasesDoNotInterruptTheHookOfAPinnedRelease(t *testing.T) {
	t.Parallel()
	gate := newGateFile(t)
	fleet := StartFleet(t, 1, "--activation-hook", fmt.Sprintf(`[ "$1" = v1 ] || { %s; }`, gate.buildWait()))
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	for seed := byte(2); seed <= 3; seed++ { // v3 interrupts the hook of v2.
		waitForRelease(publishSequence(t, fleet, seed, seed, smallSize)[0], WriteRelease(t, seed, smallSize), fleet.Agents[0])
	}
	publishSequence(t, fleet, 4, 6, smallSize) // Each returns once the server holds its release.
	gate.create(t)
	requireActivations(t, fleet, "v1", "v2", "v3", "v6")
}

// startFleetWithPinnedPlan returns two servers that run v1. The plan of v3 has replaced that of v2, and its hook waits for gate.
func startFleetWithPinnedPlan(t *testing.T, hookSuffix string) (fleet *Fleet, gate gateFile) {
	t.Helper()
	gate = newGateFile(t)
	fleet = StartFleet(t, 2, "--activation-hook", fmt.Sprintf(`[ "$1" = v1 ] || { %s; %s }`, gate.buildWait(), hookSuffix))
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	for seed := byte(2); seed <= 3; seed++ {
		source, name := WriteRelease(t, seed, smallSize), fmt.Sprint("v", seed)
		fleet.deployRelease("succeeded", name, source, "--step", "server=agent-1", "--bake", "0s", "--on-failure", "rollback", "--wait=false")
		waitForRelease(name, source, fleet.Agents[0])
	}
	return fleet, gate
}

func startQueuedDeployment(t *testing.T, fleet *Fleet, seed byte) *Process {
	t.Helper()
	command := fleet.StartCommand("deploy", WriteRelease(t, seed, smallSize), "--name", fmt.Sprint("v", seed), "--step", "server=agent-1", "--bake", "0s")
	command.WaitForStderr("waits for the rollout of v3")
	return command
}

func TestStreamOfPlansStarvesNoServer(t *testing.T) {
	t.Parallel()
	fleet, gate := startFleetWithPinnedPlan(t, "")
	replaced := startQueuedDeployment(t, fleet, 4)
	newest := startQueuedDeployment(t, fleet, 5)
	replaced.SendSignal(syscall.SIGSTOP) // so that the order of the commits does not depend on the load
	gate.create(t)
	newest.Wait().RequireSuccess(t)
	replaced.SendSignal(syscall.SIGCONT)
	replaced.Wait().RequireFailure(t, 1, "superseded")
	require.Equal(t, []string{"v1", "v2", "v3", "v5"}, listActivatedReleases(fleet.Agents[0]))
	require.Equal(t, []string{"v1", "v3", "v5"}, listActivatedReleases(fleet.Agents[1]))
	require.Equal(t, "succeeded", fleet.listOutcomes()["v3"])
}

func TestPinnedPlanThatFailsReachesNoLaterStep(t *testing.T) {
	t.Parallel()
	fleet, gate := startFleetWithPinnedPlan(t, `[ "$1" != v3 ];`)
	queued := startQueuedDeployment(t, fleet, 4)
	gate.create(t)
	queued.Wait().RequireSuccess(t)
	require.NotContains(t, listActivatedReleases(fleet.Agents[1]), "v3")
	require.Equal(t, []string{"v1", "v2", "v3", "v1", "v4"}, listActivatedReleases(fleet.Agents[0]), "the rollback has ended first")
	fleet.RequireActive(WriteRelease(t, 4, smallSize))
}

func TestRollbackWithdrawsAQueuedDeployment(t *testing.T) {
	t.Parallel()
	fleet, _ := startFleetWithPinnedPlan(t, "")
	queued := startQueuedDeployment(t, fleet, 4)
	fleet.MustRun("rollback", "v1", "--wait")
	queued.Wait().RequireFailure(t, 1, "superseded")
	require.Equal(t, []string{"v1", "v1"}, fleet.listActiveReleases())
}

func TestWaitingDeploymentIgnoresAReleaseThatIsStagedAgainAfterARollback(t *testing.T) {
	t.Parallel()
	fleet, _ := startFleetWithPinnedPlan(t, "")
	stageArgs := []string{"publish", WriteRelease(t, 4, smallSize), "--name", "v4", "--stage", "--copies", "1"}
	fleet.MustRun(stageArgs...)
	queued := fleet.StartCommand("deploy", "--name", "v4", "--bake", "0s")
	queued.WaitForStderr("waits for the rollout of v3")
	queued.SendSignal(syscall.SIGSTOP)
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.MustRun(stageArgs...)
	queued.SendSignal(syscall.SIGCONT)
	queued.Wait().RequireFailure(t, 1, "superseded")
	require.Equal(t, []string{"v1", "v1"}, fleet.listActiveReleases())
}

func TestLaterDeploymentReplacesAnEarlierOneThatHasWaitedWithIt(t *testing.T) {
	t.Parallel()
	fleet, gate := startFleetWithPinnedPlan(t, "")
	earlier := fleet.StartCommand("deploy", WriteRelease(t, 4, smallSize), "--name", "v4", "--bake", "1h")
	earlier.WaitForStderr("waits for the rollout of v3")
	newest := startQueuedDeployment(t, fleet, 5)
	newest.SendSignal(syscall.SIGSTOP)
	gate.create(t)
	earlier.WaitForStderr("is baking")
	newest.SendSignal(syscall.SIGCONT)
	newest.Wait().RequireSuccess(t)
	earlier.Wait().RequireFailure(t, 1, "superseded")
}

func TestInterruptedDeploymentWaitsAgainUnlessItReplacesThePinnedPlan(t *testing.T) {
	t.Parallel()
	fleet, _ := startFleetWithPinnedPlan(t, "")
	startQueuedDeployment(t, fleet, 4).Kill()
	startQueuedDeployment(t, fleet, 4).Kill()
	fleet.MustRun("publish", WriteRelease(t, 4, smallSize), "--name", "v4", "--stage", "--copies", "1")
	staged := fleet.StartCommand("deploy", "--name", "v4")
	staged.WaitForStderr("waits for the rollout of v3")
	staged.SendSignal(syscall.SIGINT)
	staged.Wait().RequireFailure(t, 130, "nothing was changed")
	fleet.deployRelease("succeeded", "v4", "--step", "server=agent-1", "--replace", "--wait=false")
	waitForRelease("v4", WriteRelease(t, 4, smallSize), fleet.Agents[0])
}

func TestDeploymentDoesNotWaitForAStalledPlan(t *testing.T) {
	t.Parallel()
	fleet, gate := startFleetWithPinnedPlan(t, "")
	fleet.Agents[0].Kill()
	gate.create(t)
	fleet.deployRelease("succeeded", "v4", WriteRelease(t, 4, smallSize), "--step", "server=agent-2", "--bake", "0s", "--wait=false")
	waitForRelease("v4", WriteRelease(t, 4, smallSize), fleet.Agents[1])
	require.Equal(t, []string{"v1", "v4"}, listActivatedReleases(fleet.Agents[1]))
}

func TestWaitingDeploymentOutlastsAnEmptiedOrigin(t *testing.T) {
	t.Parallel()
	fleet, gate := startFleetWithPinnedPlan(t, "")
	fleet.WaitUntilServers("holds v3", func(server ServerStatus) bool { return server.State != "downloading" })
	queued := startQueuedDeployment(t, fleet, 4)
	fleet.Origins[0].Kill()
	fleet.Origins[0].EraseDataDirectory()
	fleet.Origins[0].Start()
	gate.create(t)
	queued.Wait().RequireSuccess(t)
	fleet.RequireActive(WriteRelease(t, 4, smallSize))
}
