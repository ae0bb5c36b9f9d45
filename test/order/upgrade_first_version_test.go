package order

import (
	"slices"
	"testing"

	"rackswarm/test/e2e"
	"rackswarm/test/knownissue"
)

func TestUpgradedTrackerServesAgentsOfTheFirstVersion(t *testing.T) {
	t.Parallel()
	f := prepareFirstVersion(t)
	f.binary, _ = getBinary()
	for _, tracker := range f.trackers {
		tracker.Stop()
	}
	startNodes(f.trackers...)
	f.trackers[0].WaitForStderr("upgrade the node")
	isServed := slices.ContainsFunc(f.getStatus().Servers, func(server e2e.ServerStatus) bool { return server.State != "unreachable" })
	knownissue.ExpectFailure(t, "an upgraded tracker does not serve a running agent of the first version", !isServed)
}
