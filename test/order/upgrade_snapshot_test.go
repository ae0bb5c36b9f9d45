package order

import (
	"slices"
	"strings"
	"testing"

	"rackswarm/test/e2e"
	"rackswarm/test/knownissue"
)

func TestReturnedServersConfirmNoCommandThatASnapshotFromBeforeTheUpgradeWouldLose(t *testing.T) {
	t.Parallel()
	u := newRollingUpgrade(t, "fifth-version", oneSite)
	tracker, origin, departed, running := u.trackers[0], u.origins[0], u.agents[:2], u.agents[2]
	tracker.mountFreezable(t)
	u.startWithFirstRelease()
	for _, agent := range departed {
		agent.Stop()
	}
	tracker.Stop()
	tracker.runWithoutMount(t, `cp "$0" "$0.snapshot"`)

	u.binary = u.newBinary
	startNodes(tracker)
	u.waitForMembers(tracker)
	e2e.WaitUntil(t, "the tracker accepts commands", func() bool { return !strings.Contains(u.runCommand(0, "trackers").Stdout, "accept no command") })
	killNodes(origin, running) // They must not learn that the others return.
	startNodes(departed...)
	for _, agent := range departed {
		u.waitUntilReachable(agent)
	}
	u.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)

	// To the snapshot, this is the upgrade of a fleet with two retired servers.
	killNodes(slices.Concat(departed, u.trackers)...)
	tracker.runWithoutMount(t, `mv "$0.snapshot" "$0"`)
	startNodes(tracker, origin, running)
	u.waitForMembers(tracker)
	knownissue.ExpectFailure(t, "a tracker on a snapshot from before the upgrade accepts a command without one that returned servers have confirmed", u.publish(0, "v2").ExitCode == 0)
}
