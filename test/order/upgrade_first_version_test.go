package order

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
	"rackswarm/test/knownissue"
)

func upgradeTrackersOfTheFirstVersion(t *testing.T) *fleet {
	t.Helper()
	f := prepareFirstVersion(t)
	f.binary, _ = getBinary()
	for _, tracker := range f.trackers {
		tracker.Stop()
	}
	startNodes(f.trackers...)
	return f
}

// waitUntilServedOrRefused returns once every server is active, or every one is failed and needs an upgrade.
func (f *fleet) waitUntilServedOrRefused(t *testing.T) (isRefused bool) {
	t.Helper()
	e2e.WaitUntil(t, "every server is active, or every one needs an upgrade", func() bool {
		activeCount, refusedCount := 0, 0
		for _, server := range f.getStatus().Servers {
			if server.State == "active" && server.Reason == "" {
				activeCount++
			} else if server.State == "failed" && strings.Contains(server.Reason, "upgrade it") {
				refusedCount++
			}
		}
		isRefused = refusedCount == len(f.agents)
		return isRefused || activeCount == len(f.agents)
	})
	return isRefused
}

func TestUpgradedTrackerShowsAgentsOfTheFirstVersionAsFailed(t *testing.T) {
	t.Parallel()
	f := upgradeTrackersOfTheFirstVersion(t)
	f.trackers[0].WaitForStderr("upgrade the node")
	require.True(t, f.waitUntilServedOrRefused(t))
}

// upgradeAllButARunningHook activates the release "slow", and upgrades every node but the first server to run its hook.
func (u *rollingUpgrade) upgradeAllButARunningHook() (running *node, waiting []*node) {
	u.publish(0, "slow", "--stage", "--wait").RequireSuccess(u.tb)
	u.runCommand(0, "activate", "slow").RequireSuccess(u.tb)
	running = u.waitForSlowHooks([][]*node{u.agents})[0]
	waiting = slices.DeleteFunc(slices.Clone(u.agents), func(agent *node) bool { return agent == running })
	u.binary = u.newBinary
	for _, upgraded := range slices.Concat(u.trackers, u.origins, waiting) {
		upgraded.Stop()
		startNodes(upgraded)
	}
	u.runCommand(0, "resume").RequireSuccess(u.tb) // The first command forms the tracker group, and so starts the controller.
	return running, waiting
}

// An upgraded tracker has no report of such an agent, and so cannot tell whether it runs its hook.
func TestRunningAgentOfTheFirstVersionOccupiesASlot(t *testing.T) {
	t.Parallel()
	u := newRollingUpgrade(t, "first-version", layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 4})
	u.startWithSlotHooks(1)
	running, waiting := u.upgradeAllButARunningHook()
	// Longer than every delay of a grant.
	require.Never(t, func() bool {
		return slices.ContainsFunc(waiting, func(agent *node) bool { return agent.readActive() != "v1" })
	}, 15*time.Second, 100*time.Millisecond)
	running.Stop()
	startNodes(running)
	require.NoError(t, os.WriteFile(u.getPath("hook-gate"), nil, 0o600))
	u.waitForStatus("active: activated on 4 of 4 servers")
	require.NoFileExists(t, u.getPath("hook-overflow"))
}

func TestHookThatFailsOnTheFirstVersionHaltsUpgradedServers(t *testing.T) {
	t.Parallel()
	u := newRollingUpgrade(t, "first-version", layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 4})
	for _, agent := range u.agents {
		agent.args = append(agent.args, "--max-hook-failures", "1", "--activation-hook", fmt.Sprintf(
			`echo "$1" >> '%s'; [ "$1" != slow ] || { until [ -e '%s' ]; do sleep 0.1; done; false; }`, u.getPath(agent.name+".hooks.default"), u.getPath("hook-gate")))
	}
	u.startWithFirstRelease()
	running, waiting := u.upgradeAllButARunningHook()
	require.NoError(t, os.WriteFile(u.getPath("hook-gate"), nil, 0o600))
	u.trackers[0].WaitForStderr("rollout has halted")
	running.Stop()
	for _, agent := range waiting {
		e2e.WaitUntil(t, agent.name+" is halted while the slot is free", func() bool {
			servers := u.getServers()
			return !strings.Contains(servers[running.name].Reason, "upgrade it") && strings.Contains(servers[agent.name].Reason, "halted")
		})
		require.Equal(t, "v1", agent.readActive(), agent.name)
	}
}

func TestUpgradedTrackerServesAgentsOfTheFirstVersion(t *testing.T) {
	t.Parallel()
	f := upgradeTrackersOfTheFirstVersion(t)
	knownissue.ExpectFailure(t, "an upgraded tracker does not serve a running agent of the first version", f.waitUntilServedOrRefused(t))
}
