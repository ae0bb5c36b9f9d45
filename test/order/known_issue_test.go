package order

import (
	"strings"
	"testing"

	"rackswarm/test/e2e"
	"rackswarm/test/knownissue"
)

func TestEmptiedMemberWithoutAFleetNameDoesNotRejoinItsGroup(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.waitForMembers(f.trackers...)
	moved := f.trackers[2]
	moved.Kill()
	rebuildNodes(moved)
	f.waitForMembers(f.trackers...)
	output := f.runCommand(0, "releases", "--json", "--tracker", moved.address).RequireSuccess(t).Stdout
	knownissue.ExpectFailure(t, "without --fleet, an emptied tracker that was moved to a new fleet rejoins the group that lists its address", strings.Contains(output, `"v1"`))
}

func TestLostRecordOfAnUnknownCommandCausesNoFork(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 3, trackerCount: 1, originCount: 1, agentsPerSite: 1, needsNamespaces: true})
	holder := f.agents[0]
	countOutages := func(agent *node) int { return strings.Count(agent.ReadStderr(), "tracker unreachable") }
	previousCounts := []int{countOutages(f.agents[1]), countOutages(f.agents[2])}
	killNodes(f.origins...)
	f.isolateSites(0)
	e2e.WaitUntil(t, "the other servers have closed their connections", func() bool {
		return countOutages(f.agents[1]) > previousCounts[0] && countOutages(f.agents[2]) > previousCounts[1]
	})
	requireUnknown(t, f.runCommand(0, "limit", "--site-link", "1Gbit", "--json"), "only 1 of 3 servers")
	killNodes(holder, f.trackers[0])
	f.healNetwork()
	rebuildNodes(f.trackers...)
	startNodes(f.origins...)
	f.waitForMembers(f.trackers...)
	f.publish(0, "v2").RequireSuccess(t)
	startNodes(holder)
	hasFork := false
	e2e.WaitUntil(t, "the server has v2, or another history", func() bool {
		hasFork = strings.Contains(f.runCommand(0, "status").Stdout, "two histories")
		return hasFork || holder.readActive() == "v2"
	})
	knownissue.ExpectFailure(t, "a server with the lost record of an unknown command ignores later commands until a recovery", hasFork)
}
