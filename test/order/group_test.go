package order

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// threeTrackers is threeSites without partitions.
var threeTrackers = layout{siteCount: 3, trackerCount: 3, originCount: 1, agentsPerSite: 1}

// listRoles returns the role of each member, by address.
func (f *fleet) listRoles(args ...string) map[string]string { return f.listRolesFromSite(0, args...) }

func (f *fleet) listRolesFromSite(site int, args ...string) map[string]string {
	var document struct {
		Members []struct {
			Address string `json:"address"`
			Role    string `json:"role"`
		} `json:"members"`
	}
	require.NoError(f.tb, json.Unmarshal([]byte(f.runCommand(site, append([]string{"trackers", "--json"}, args...)...).RequireSuccess(f.tb).Stdout), &document))
	roles := map[string]string{}
	for _, member := range document.Members {
		roles[member.Address] = member.Role
	}
	return roles
}

// waitForMembers returns the leader, once the group consists of members and the others follow it.
func (f *fleet) waitForMembers(members ...*node) (leader *node) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, "the members have a leader", func() bool {
		followerCount := 0
		leader = nil
		for _, member := range members {
			switch roles := f.listRolesFromSite(member.site, "--tracker", member.address); {
			case len(roles) != len(members):
			case roles[member.address] == "leader":
				leader = member
			case roles[member.address] == "follower":
				followerCount++
			}
		}
		return leader != nil && followerCount == len(members)-1
	})
	return leader
}

func TestGroupOutlastsEachLeaderAndItsDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	killNodes(f.agents...) // only the members can supply the records
	for _, agent := range f.agents {
		f.runCommand(0, "remove-node", agent.name).RequireSuccess(t)
	}
	for round := range 3 {
		leader := f.waitForMembers(f.trackers...)
		leader.Kill()
		leader.eraseDisk()
		f.runCommand(0, "limit", "--site-link", fmt.Sprint(100+round, "Mbit")).RequireSuccess(t)
		startNodes(leader)
		f.waitForMembers(f.trackers...)
		e2e.WaitUntil(t, "the new member has the whole history", func() bool {
			history := f.runCommand(0, "releases", "--json", "--tracker", leader.address).Stdout
			return strings.Contains(history, `"publish"`) && strings.Count(history, `"limit"`) == round+1
		})
	}
}

// runWithEachDiskLoss passes to run a fleet, and a function that erases the disk of its second tracker or restores a backup of it.
func runWithEachDiskLoss(t *testing.T, run func(t *testing.T, f *fleet, loseDisk func())) {
	t.Helper()
	for name, loseDisk := range map[string]func(*node){"erased": (*node).eraseDisk, "restored": (*node).restoreDisk} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, threeTrackers)
			lost := f.trackers[1]
			f.waitForMembers(f.trackers...)
			lost.Stop()
			lost.backUpDisk()
			startNodes(lost)
			f.waitForMembers(f.trackers...)
			run(t, f, func() { loseDisk(lost) })
		})
	}
}

// A member that has missed the record and one that has lost it are a majority.
func TestMemberWithALostDiskDoesNotVoteAwayARecord(t *testing.T) {
	t.Parallel()
	runWithEachDiskLoss(t, func(t *testing.T, f *fleet, loseDisk func()) {
		t.Helper()
		holder, lost, stale := f.trackers[0], f.trackers[1], f.trackers[2]
		killNodes(stale, f.agents[2], f.origins[0])
		f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
		killNodes(holder, lost, f.agents[0], f.agents[1])
		loseDisk()

		startNodes(lost, stale, f.agents[2])
		requireRefused(t, f.runCommand(0, "pause"), "waits for "+holder.address)
		startNodes(holder)
		require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "pause").RequireSuccess(t).Stdout).siteLink)
	})
}

func TestRecordOnNoServerSurvivesALostDisk(t *testing.T) {
	t.Parallel()
	runWithEachDiskLoss(t, func(t *testing.T, f *fleet, loseDisk func()) {
		t.Helper()
		killNodes(f.agents...)
		f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
		killNodes(slices.Concat(f.trackers, f.origins)...)
		loseDisk()

		startNodes(slices.Concat(f.origins, f.agents, f.trackers)...)
		require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "pause").RequireSuccess(t).Stdout).siteLink)
	})
}

func TestGroupRecoversFromTheServersAfterLosingEveryDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	f.agents[0].WaitForStderr("action=limit")
	killNodes(slices.Concat(f.trackers, f.origins)...)
	for _, tracker := range f.trackers {
		tracker.eraseDisk()
	}
	f.origins[0].eraseDisk()
	startNodes(slices.Concat(f.trackers, f.origins)...)
	requireRefused(t, f.runCommand(0, "resume"), "trackers recover")
	f.recoverGroup()
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "resume").RequireSuccess(t).Stdout).siteLink)
	f.runCommand(0, "publish", e2e.WriteRelease(t, 1, 100), "--name", "v1").RequireFailure(t, 1, "different content")
}

func TestTrackerExitsWhenItsDirectoryIsEmptied(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	require.NoError(t, os.Rename(f.getPath(f.trackers[0].name), f.getPath("moved")))
	f.trackers[0].Wait().RequireFailure(t, 1, "was removed, replaced or mounted over")
	startNodes(f.trackers...)
	f.requireFinal("v1")
}

func TestOriginCompletesAGroupOfTwoTrackers(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 2, trackerCount: 2, originCount: 1, agentsPerSite: 1})
	voters, _ := f.waitForVoters(1)
	require.Equal(t, f.origins, voters)
	killNodes(append(f.agents, f.trackers[1])...)
	f.runCommand(0, "pause").RequireSuccess(t)
	rebuildNodes(f.trackers[1])
	f.waitForMembers(f.trackers...)
}

func TestFleetWithoutServersAcceptsCommands(t *testing.T) {
	t.Parallel()
	f := newFleet(t, layout{siteCount: 3, trackerCount: 3, originCount: 1})
	startNodes(slices.Concat(f.trackers[1:], f.origins)...)
	requireRefused(t, f.runCommand(0, "pause"), "of which 3 must answer", f.trackers[0].address)
	startTrackers(f.trackers[0])
	f.runCommand(0, "pause").RequireSuccess(t)
	killNodes(f.trackers...)
	startNodes(f.trackers...)
	require.Contains(t, f.runCommand(0, "limit", "--site-link", "1Gbit").RequireSuccess(t).Stdout, "paused")
	f.waitForMembers(f.trackers...)
}

func TestFirstCommandNeedsOnlyAMajorityOnceServersReport(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeTrackers)
	startNodes(f.listNodes()[1:]...)
	f.publish(0, "v1", "--wait").RequireSuccess(t)
	startNodes(f.trackers[0])
	f.waitForMembers(f.trackers...)
}

func TestConcurrentFirstCommandsFormOneGroup(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeTrackers)
	startNodes(f.listNodes()...)
	f.waitUntilRegistered()
	for index, listed := range f.trackers {
		requireRefused(t, f.runCommand(0, "pause", "--tracker", listed.address),
			"nothing was changed", "--tracker "+f.trackers[(index+1)%3].address, "--tracker "+f.trackers[(index+2)%3].address)
	}
	var commands []*e2e.Process
	for _, option := range []string{"--rack-ingress", "--rack-egress", "--site-link"} {
		commands = append(commands, f.startCommand(0, 0, "limit", option, "500Mbit"))
	}
	for _, command := range commands {
		command.Wait().RequireSuccess(t)
	}
	f.waitForMembers(f.trackers...)
	require.NotContains(t, f.runCommand(0, "limit").RequireSuccess(t).Stdout, "unlimited")
	f.runCommand(0, "pause", "--tracker", f.trackers[0].address).RequireSuccess(t)
}

func TestTrackerOutsideTheGroupFormsNoSecondOne(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	outsider := f.addTracker(0)
	for _, agent := range f.agents {
		agent.Stop()
		agent.args = append(agent.args, listTrackerArgs(outsider)...)
	}
	f.trackers[0].Kill()
	startNodes(append(f.agents, outsider)...)
	e2e.WaitUntil(t, "the outsider ignores every server", func() bool {
		return strings.Contains(f.runCommand(0, "status", "--tracker", outsider.address).Stdout, `ignoring nodes ["agent-0" "agent-1" "agent-2"]`)
	})
	requireRefused(t, f.runCommand(0, "pause", "--tracker", outsider.address), "cannot form the tracker group", f.trackers[0].address)
}

func TestMembersAreAddedAndRemoved(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	first, second, third := f.trackers[0], f.addTracker(0), f.addTracker(0)
	f.runCommand(0, "trackers", "add", second.address).RequireFailure(t, 1, "start the tracker")
	f.runCommand(0, "trackers", "remove", first.address).RequireFailure(t, 1, "last member")
	startTrackers(second, third)
	for _, added := range []*node{second, third, third} {
		f.runCommand(0, "trackers", "add", added.address).RequireSuccess(t)
	}
	f.waitForMembers(first, second, third)

	first.Kill()
	f.runCommand(0, "trackers", "remove", second.address).RequireFailure(t, 1, "would have no majority")
	f.runCommand(0, "trackers", "remove", first.address).RequireSuccess(t)
	for range 2 {
		f.runCommand(0, "trackers", "remove", second.address).RequireSuccess(t)
	}
	f.waitForMembers(third)
	f.runCommand(0, "pause").RequireSuccess(t)
}

func TestRecoveryContinuesWithTheTrackersThatAnswer(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.waitForMembers(f.trackers...)
	require.Contains(t, f.runCommand(0, "trackers", "recover").RequireSuccess(t).Stdout, "needs no recovery")
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	killNodes(f.trackers[1:]...)
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").RequireSuccess(t).Stdout).siteLink)

	startNodes(f.trackers[1:]...) // a majority of the old group
	requireRefused(t, f.runCommand(0, append([]string{"pause"}, listTrackerArgs(f.trackers[1:]...)...)...), "not a member")
	f.runCommand(0, "trackers", "add", f.trackers[1].address).RequireSuccess(t)
	f.waitForMembers(f.trackers[:2]...)
}
