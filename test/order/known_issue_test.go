package order

import (
	"strings"
	"testing"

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
