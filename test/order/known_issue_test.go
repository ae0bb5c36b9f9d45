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
	var output string
	e2e.WaitUntil(t, "the tracker has caught up", func() bool {
		result := f.runCommand(0, "releases", "--json", "--tracker", moved.address)
		output = result.Stdout
		return result.ExitCode == 0
	})
	knownissue.ExpectFailure(t, "without --fleet, an emptied tracker that was moved to a new fleet rejoins the group that lists its address", strings.Contains(output, `"v1"`))
}

func TestLostRecordOfAnUnknownCommandCausesNoFork(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	holder, others := f.agents[0], []*node{f.origins[0], f.agents[1], f.agents[2]}
	killNodes(others...)
	requireUnknown(t, f.runCommand(0, "limit", "--site-link", "1Gbit", "--json"))
	killNodes(holder, f.trackers[0])
	startNodes(others...)
	rebuildNodes(f.trackers...)
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.publish(0, "v2").RequireSuccess(t)
	startNodes(holder)
	hasFork := false
	e2e.WaitUntil(t, "the server has v2, or another history", func() bool {
		hasFork = strings.Contains(f.runCommand(0, "status").Stdout, "two histories")
		return hasFork || holder.readActive() == "v2"
	})
	knownissue.ExpectFailure(t, "a server with the lost record of an unknown command ignores later commands until a recovery", hasFork)
}
