package order

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

func requireUnknown(t *testing.T, result e2e.Result, texts ...string) {
	t.Helper()
	result.RequireFailure(t, 1, texts...)
	require.Contains(t, result.Stdout, `"outcome": "unknown"`)
}

func TestSoleTrackerAloneConfirmsNoCommand(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	// The other servers exit first, since the leader would replace the first dead voter by one that still runs.
	killNodes(f.agents[1:]...)
	voters, _ := f.waitForVoters(2)
	f.runCommand(0, "resume").RequireSuccess(t) // No command is confirmed during a joint configuration.
	killNodes(voters...)
	requireUnconfirmed(t, f.runCommand(0, "limit", "--site-link", "1Gbit"), "and agent-0, origin-0 cannot be reached")

	startNodes(f.origins[0], f.agents[0])
	f.waitUntilReachable(f.agents[0])
	f.runCommand(0, "rollback", "v1").RequireSuccess(t)
	f.waitUntilActive("v1", f.agents[0])
}

func TestRecordThatATrackerAndMostServersLackSurvivesTheOtherTrackers(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.waitForMembers(f.trackers...)
	absent, holders := []*node{f.trackers[2], f.agents[1], f.agents[2]}, append([]*node{f.agents[0]}, f.origins...)
	killNodes(absent...)
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	f.agents[0].WaitForStderr("action=limit")
	killNodes(slices.Concat(holders, f.trackers[:2])...)
	rebuildNodes(f.trackers[:2]...)
	startNodes(absent...)
	requireRefused(t, f.runCommand(0, "pause"), "trackers recover")

	startNodes(holders...)
	f.recoverGroup()
	f.requireFinal("v1")
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
}

func TestChangeOfOwnerDoesNotInvalidateADisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.waitForMembers(f.trackers...)
	killNodes(f.trackers...)
	require.NoError(t, exec.CommandContext(t.Context(), "chown", "-R", "--reference", f.directory, f.getPath(f.trackers[1].name)).Run())
	startNodes(f.trackers[1:]...)
	f.runCommand(0, "pause").RequireSuccess(t)
}

func TestEveryCommandWithoutEffectWritesARecord(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.agents[0])
	for _, args := range [][]string{{"activate", "v1"}, {"resume"}, {"trackers", "recover"}, {"remove-node", f.agents[0].name}} {
		// A pending record is a child of the newest, so it can be committed only while that stays the newest.
		previous, err := os.ReadDir(f.getPath(f.trackers[0].name, "records"))
		require.NoError(t, err)
		f.runCommand(0, args...).RequireSuccess(t)
		current, err := os.ReadDir(f.getPath(f.trackers[0].name, "records"))
		require.NoError(t, err)
		require.Len(t, current, len(previous)+1, args)
	}
}

// mountFreezable gives a stopped node a file system of its own. It returns the function that makes every write to it hang.
func (n *node) mountFreezable(t *testing.T) (freeze func() (thaw func())) {
	t.Helper()
	directory := n.fleet.getPath(n.name)
	script := `truncate -s 64M "$0.image" && mkfs.ext4 -q "$0.image" && mkdir "$0" && mount -o loop "$0.image" "$0"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, directory).CombinedOutput(); err != nil {
		t.Skipf("needs root, mkfs.ext4 and a loop device: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	return func() func() {
		thaw := func() { _ = exec.Command("fsfreeze", "--unfreeze", directory).Run() } //nolint:noctx // also runs after the test; fails if it is not frozen
		t.Cleanup(thaw)
		require.NoError(t, exec.CommandContext(t.Context(), "fsfreeze", "--freeze", directory).Run())
		return thaw
	}
}

func TestLeadershipLeavesAHungDisk(t *testing.T) {
	t.Parallel()
	f, freezeFunctions := newFleet(t, threeTrackers), map[*node]func() func(){}
	for _, tracker := range f.trackers {
		freezeFunctions[tracker] = tracker.mountFreezable(t)
	}
	f.startWithFirstRelease()
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	leader := f.waitForMembers(f.trackers...)
	follower := f.trackers[(leader.site+1)%3]
	thaw := freezeFunctions[leader]()
	follower.Kill()
	startNodes(follower)
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
	f.waitForStatus("a disk write has not finished")
	thaw()
	f.waitForMembers(f.trackers...)
}

func TestServerReportsItsHungDisk(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	freeze := f.agents[0].mountFreezable(t)
	f.startWithFirstRelease()
	thaw := freeze()
	f.publish(0, "v2").RequireSuccess(t)
	f.waitForStatus("a disk write has not finished")
	thaw()
	f.waitUntilActive("v2", f.agents...)
}

func TestMemberLosesItsDiskJustAfterTheGroupForms(t *testing.T) {
	t.Parallel()
	for name, isThirdRestarted := range map[string]bool{"the third may not have joined": false, "the third has to catch up": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, threeTrackers)
			startNodes(f.listNodes()...)
			f.waitUntilRegistered()
			f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
			peers, restarted := slices.Concat(f.agents, f.origins), []*node{f.trackers[0]}
			if isThirdRestarted {
				restarted = append(restarted, f.trackers[2])
			}
			killNodes(slices.Concat(restarted, peers)...)
			f.trackers[0].eraseDisk()
			startNodes(restarted...)
			f.runCommand(0, "pause").RequireSuccess(t)

			startNodes(peers...)
			f.waitUntilRegistered()
			f.waitForMembers(f.trackers...)
			f.runCommand(0, "limit", "--rack-ingress", "300Mbit").RequireSuccess(t)
			actual := f.runCommand(0, "limit").RequireSuccess(t).Stdout
			require.Equal(t, limits{rackIngress: "300 Mbit/s", siteLink: "500 Mbit/s"}, parseLimits(actual))
			require.Contains(t, actual, "paused")
		})
	}
}
