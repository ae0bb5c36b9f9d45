package order

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

var _ = flag.String("fourth-version", "", "absolute `PATH` of a binary that writes version 4 records, for the tests that run it")

// hookFormat takes the paths of the hook's log, of its rack's lock and of the gate file. The hook fails for a release
// whose name starts with "bad", and while another server of the rack runs it. For "slow", it waits until the gate file exists.
const hookFormat = `echo "$1" >> '%s' && exec 9> '%s' && flock --nonblock 9 &&
	case $1 in bad*) false ;; slow) until [ -e '%s' ]; do sleep 0.1 9>&-; done; sleep 0.2 9>&- ;; esac`

// startFleetWithHooks returns a fleet of the fourth version with three sites of one rack.
// Every server has the hook of hookFormat, and has activated v1 and then v2.
func startFleetWithHooks(t *testing.T, trackerCount, agentsPerSite int) *rollingUpgrade {
	t.Helper()
	u := newRollingUpgrade(t, "fourth-version", layout{siteCount: 3, trackerCount: trackerCount, originCount: 1, agentsPerSite: agentsPerSite})
	for _, agent := range u.agents {
		hook := fmt.Sprintf(hookFormat, u.getPath(agent.name+".hooks.default"), u.getPath(fmt.Sprint("lock-", agent.site)), u.getPath("gate"))
		agent.args = append(agent.args, "--activation-hook", hook)
	}
	u.startWithFirstRelease()
	u.publish(0, "v2", "--wait").RequireSuccess(t)
	return u
}

// runForEachGroupSize runs check in parallel on the fleets of startFleetWithHooks with one and three trackers.
func runForEachGroupSize(t *testing.T, agentsPerSite int, check func(*testing.T, *rollingUpgrade)) {
	t.Helper()
	for _, trackerCount := range []int{1, 3} {
		t.Run(fmt.Sprint("group of ", trackerCount), func(t *testing.T) {
			t.Parallel()
			check(t, startFleetWithHooks(t, trackerCount, agentsPerSite))
		})
	}
}

// listHookRuns returns the releases of channel for which the server has started its hook.
func (n *node) listHookRuns(channel string) []string {
	hookLog, err := os.ReadFile(n.fleet.getPath(n.name + ".hooks." + channel))
	require.NoError(n.fleet.tb, err)
	return strings.Fields(string(hookLog))
}

// upgradeRunningNodes upgrades the trackers, the origin, the agents that run, and the operator's binary.
// The leader is the last tracker, so the others join by snapshots of the earlier version.
func (u *rollingUpgrade) upgradeRunningNodes() {
	leader := u.waitForMembers(u.trackers...)
	followers := slices.DeleteFunc(slices.Clone(u.trackers), func(tracker *node) bool { return tracker == leader })
	u.upgradeNodes(slices.DeleteFunc(slices.Concat(followers, []*node{leader}, u.origins, u.agents), func(candidate *node) bool { return !candidate.IsRunning() })...)
	u.binary = u.newBinary
}

// requireControllerOperates requires that the upgraded fleet outlasts a restart of all trackers,
// rolls back to a release of the earlier version, by a command and by a plan, and completes a plan.
func (u *rollingUpgrade) requireControllerOperates() {
	u.waitUntilRegistered()
	killNodes(u.trackers...)
	startTrackers(u.trackers...)
	u.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(u.tb)
	u.deployRelease("bad-plan").RequireFailure(u.tb, 1, "step 1 of 3", `rolled back to release "v1"`)
	u.deployRelease("v3").RequireSuccess(u.tb)
	for index, agent := range u.agents {
		expected := []string{"v1", "v3"}
		if index == 0 {
			expected = []string{"v1", "bad-plan", "v1", "v3"}
		}
		actual := agent.listHookRuns("default")
		assert.Equal(u.tb, expected, actual[len(actual)-len(expected):], "last hooks of %s", agent.name)
	}
	for _, checked := range u.listNodes() {
		checked.requireNoBlame()
	}
}

func (u *rollingUpgrade) deployRelease(name string) e2e.Result {
	args := u.listPublishArgs(name, "--step", "server="+u.agents[0].name, "--step", "site=s0", "--bake", "1s", "--on-failure", "rollback")
	return u.runCommand(0, slices.Replace(args, 0, 1, "deploy")...)
}

func TestFirstPlanAfterTheUpgradeRollsBackToTheEarlierRelease(t *testing.T) {
	t.Parallel()
	runForEachGroupSize(t, 2, func(t *testing.T, u *rollingUpgrade) {
		t.Helper()
		u.upgradeRunningNodes()
		u.deployRelease("bad").RequireFailure(t, 1, `rolled back to release "v2"`)
		assert.Equal(t, []string{"v1", "v2", "bad", "v2"}, u.agents[0].listHookRuns("default"))
		for _, agent := range u.agents[1:] {
			assert.Equal(t, []string{"v1", "v2"}, agent.listHookRuns("default"), agent.name)
		}
	})
}

func TestActivationWithDeadAndCordonedServersOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	runForEachGroupSize(t, 3, func(t *testing.T, u *rollingUpgrade) {
		t.Helper()
		dead, cordoned := []*node{u.agents[2], u.agents[5]}, u.agents[8]
		racks := [][]*node{u.agents[0:2], u.agents[3:5], u.agents[6:8]}
		killNodes(dead...)
		u.runCommand(0, "cordon", cordoned.name).RequireSuccess(t)
		u.publish(0, "slow").RequireSuccess(t)
		interrupted := u.waitForSlowHooks(racks)

		u.runCommand(0, "pause").RequireSuccess(t) // Otherwise an old agent may start a hook, which its upgrade then interrupts.
		u.upgradeRunningNodes()
		u.runCommand(0, "resume").RequireSuccess(t)
		require.NoError(t, os.WriteFile(u.getPath("gate"), nil, 0o600))
		u.runCommand(0, "activate", "slow", "--wait", "--max-unavailable", "2").RequireSuccess(t)
		startNodes(dead...)
		u.runCommand(0, "activate", "slow", "--wait").RequireSuccess(t)
		for _, agent := range u.agents {
			expected := []string{"v1", "v2", "slow"}
			if agent == cordoned {
				expected = expected[:2]
			} else if slices.Contains(interrupted, agent) {
				expected = append(expected, "slow")
			}
			assert.Equal(t, expected, agent.listHookRuns("default"), agent.name)
		}
		u.runCommand(0, "uncordon", cordoned.name).RequireSuccess(t)
		u.runCommand(0, "activate", "slow", "--wait").RequireSuccess(t)
		u.requireControllerOperates()
	})
}

// waitForSlowHooks returns the server of each of racks that runs the hook of the release "slow".
func (u *rollingUpgrade) waitForSlowHooks(racks [][]*node) (running []*node) {
	isRunningHook := func(agent *node) bool { return slices.Contains(agent.listHookRuns("default"), "slow") }
	for _, rack := range racks {
		e2e.WaitUntil(u.tb, "a server of each rack runs its hook", func() bool { return slices.ContainsFunc(rack, isRunningHook) })
		running = append(running, rack[slices.IndexFunc(rack, isRunningHook)])
	}
	return running
}

func TestPausedRacksWithBothVersionsReloadOneServerAtATime(t *testing.T) {
	t.Parallel()
	runForEachGroupSize(t, 3, func(t *testing.T, u *rollingUpgrade) {
		t.Helper()
		u.publish(0, "slow").RequireSuccess(t)
		running := u.waitForSlowHooks(slices.Collect(slices.Chunk(u.agents, 3)))
		waiting := slices.DeleteFunc(slices.Clone(u.agents), func(agent *node) bool { return slices.Contains(running, agent) })
		u.runCommand(0, "pause").RequireSuccess(t)
		// The upgraded servers are the one that runs its hook in the first rack, one that waits in the second, and one of each in the third.
		u.upgradeNodes(slices.Concat(u.trackers, u.origins, []*node{running[0], waiting[2], running[2], waiting[4]})...)
		require.NoError(t, os.WriteFile(u.getPath("gate"), nil, 0o600))
		running[1].WaitForStderr(`"activation hook succeeded" release=slow`)
		u.upgradeNodes(running[1], waiting[0], waiting[1], waiting[3], waiting[5])
		for _, agent := range waiting {
			require.Equal(t, "v2", agent.readActive(), agent.name)
		}
		u.binary = u.newBinary
		u.runCommand(0, "resume").RequireSuccess(t)
		u.runCommand(0, "activate", "slow", "--wait").RequireSuccess(t)
		require.Equal(t, []string{"v1", "v2", "slow"}, running[1].listHookRuns("default"))
	})
}

func TestUpgradedFleetAcceptsAPublicationWhileMostServersAreDown(t *testing.T) {
	t.Parallel()
	runForEachGroupSize(t, 3, func(t *testing.T, u *rollingUpgrade) {
		t.Helper()
		u.upgradeRunningNodes()
		u.runCommand(0, "resume").RequireSuccess(t)
		for _, agent := range u.agents[:5] {
			agent.Stop()
		}
		u.publish(0, "v3").RequireSuccess(t)
		u.waitUntilActive("v3", u.agents[5:]...)
		startNodes(u.agents[:5]...)
		u.waitUntilActive("v3", u.agents...)
	})
}

func TestFailedCanaryOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	runForEachGroupSize(t, 2, func(t *testing.T, u *rollingUpgrade) {
		t.Helper()
		canary := u.agents[1]
		u.publish(0, "bad", "--stage", "--wait").RequireSuccess(t)
		u.runCommand(0, "activate", "bad", "--server", canary.name, "--wait").RequireFailure(t, 1, canary.name)
		canary.Kill() // Only the trackers' files have its failure.

		u.upgradeRunningNodes()
		u.runCommand(0, "activate", "bad").RequireFailure(t, 1, "cannot activate", canary.name)
		startNodes(canary)
		u.waitUntilReachable(canary)
		u.runCommand(0, "activate", "bad").RequireFailure(t, 1, "cannot activate", canary.name)
		u.requireControllerOperates()
		for _, agent := range u.agents {
			assert.Equal(t, agent == canary, slices.Contains(agent.listHookRuns("default"), "bad"), agent.name)
		}
	})
}

func (u *rollingUpgrade) publishReleaseThatFailsInTwoRacks() {
	u.publish(0, "bad").RequireSuccess(u.tb)
	for _, rack := range [][]*node{u.agents[:2], u.agents[2:4]} {
		e2e.WaitUntil(u.tb, "the hook has failed in two racks", func() bool {
			return slices.ContainsFunc(rack, func(agent *node) bool { return u.getServers()[agent.name].State == "failed" })
		})
	}
}

func TestHaltOfEveryRackOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	runForEachGroupSize(t, 2, func(t *testing.T, u *rollingUpgrade) {
		t.Helper()
		protected := u.agents[4:] // Their rack has no failure, so only the trackers halt it.
		killNodes(protected...)
		u.publishReleaseThatFailsInTwoRacks()
		startNodes(protected...)
		waitUntilHalted := func() {
			for _, agent := range protected {
				e2e.WaitUntil(t, agent.name+" is halted", func() bool {
					require.Equal(t, "v2", agent.readActive(), agent.name)
					return strings.Contains(u.getServers()[agent.name].Reason, "halted")
				})
			}
		}
		waitUntilHalted()
		u.upgradeRunningNodes()
		waitUntilHalted()
		u.requireControllerOperates()
		for _, agent := range protected {
			assert.NotContains(t, agent.listHookRuns("default"), "bad", agent.name)
		}
	})
}

func TestTrackerThatIsDownDuringTheUpgradeBlocksNoPlan(t *testing.T) {
	t.Parallel()
	u := startFleetWithHooks(t, 3, 2)
	last := u.trackers[2]
	u.upgradeNodes(u.trackers[:2]...)
	last.Kill()
	u.upgradeNodes(slices.Concat(u.origins, u.agents)...)
	oldBinary := u.binary
	u.binary = u.newBinary
	u.deployRelease("bad").RequireFailure(t, 1, `rolled back to release "v2"`)

	u.binary = oldBinary
	startTrackers(last)
	last.WaitForStderr(refusalOfNewRecord)
	u.binary = u.newBinary
	u.upgradeNodes(last)
	u.waitForMembers(u.trackers...)
	u.deployRelease("good").RequireSuccess(t)
	u.requireControllerOperates()
}

func TestTrackerGroupIsUpgradedWhileMostServersAreDown(t *testing.T) {
	t.Parallel()
	u := startFleetWithHooks(t, 3, 3)
	killNodes(u.agents[:5]...)
	u.upgradeRunningNodes()
	u.publish(0, "v3", "--wait", "--max-unavailable", "5").RequireSuccess(t)
	startNodes(u.agents[:5]...)
	u.waitUntilActive("v3", u.agents...)
}
