package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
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
