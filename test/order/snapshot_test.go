package order

import (
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// runWithoutMount runs script, in which $0 is the image of mountFreezable, while that of a stopped node is not mounted.
func (n *node) runWithoutMount(t *testing.T, script string) {
	t.Helper()
	directory := n.fleet.getPath(n.name)
	// The mount namespace of a concurrent test may keep the file system alive. Only a copy of the image is then a new mount.
	script = `sync -f "$1" && umount "$1" && cp "$0" "$0.copy" && mv "$0.copy" "$0" && ` + script + ` && mount -o loop "$0" "$1"`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, directory+".image", directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestCommandsWaitForTheOnlyHolderOfARecordThatASnapshotLacks(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	tracker, origin := f.trackers[0], f.origins[0]
	tracker.mountFreezable(t)
	f.startWithFirstRelease()
	killNodes(tracker)
	tracker.runWithoutMount(t, `cp "$0" "$0.snapshot"`)
	startNodes(tracker)
	f.waitForMembers(tracker)
	killNodes(f.agents...)
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	killNodes(tracker, origin)
	tracker.runWithoutMount(t, `mv "$0.snapshot" "$0"`)

	startNodes(f.agents...)
	for range 2 {
		startNodes(tracker)
		f.waitForStatus("waits for origin-0")
		requireRefused(t, f.runCommand(0, "pause"), "nothing was changed", "waits for origin-0")
		killNodes(tracker)
	}
	startNodes(tracker, origin)
	f.requireFinal("v1")
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
}

func TestServersFinishAfterTheOriginIsLostAndEveryHostHasRebooted(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	rebooted := slices.Concat(f.trackers, f.agents[:1])
	for _, host := range rebooted {
		host.mountFreezable(t)
	}
	f.startWithFirstRelease()
	killNodes(f.agents[1:]...)
	f.publish(0, "v2").RequireSuccess(t)
	f.waitUntilActive("v2", f.agents[0])
	killNodes(f.origins[0], f.trackers[0], f.agents[0])
	for _, host := range rebooted {
		host.runWithoutMount(t, "true")
	}
	startNodes(slices.Concat(f.trackers, f.agents)...)
	f.waitUntilActive("v2", f.agents...)
	require.Contains(t, f.runCommand(0, "trackers").Stdout, "waits for origin-0")
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
}

func TestTrackerRebootsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeTrackers)
	rebooted, custodian, absent := f.trackers[0], f.trackers[1], f.trackers[2]
	rebooted.mountFreezable(t)
	f.startWithFirstRelease()
	f.waitForMembers(f.trackers...)
	// A suspended process is unreachable only after the status timeout, which a retirement also requires.
	absent.SendSignal(syscall.SIGSTOP)
	e2e.WaitUntil(t, "the third tracker is unreachable", func() bool { return f.listRoles("--tracker", rebooted.address)[absent.address] == "unreachable" })
	absent.Kill()
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	rebooted.Stop()
	rebooted.runWithoutMount(t, "true")
	startNodes(rebooted)
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
	require.Contains(t, custodian.ReadStderr(), "it is the custodian")
}
