package order

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptiedCanaryWaitsForAnAbsentHolderOfItsRelease(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--stage").RequireSuccess(t)
	f.runCommand(0, "activate", "v2", "--server", f.agents[0].name, "--wait").RequireSuccess(t)
	f.publish(0, "v3", "--stage", "--wait").RequireSuccess(t)
	killNodes(slices.Concat(f.origins, f.agents[:1])...)
	rebuildNodes(f.agents[0])
	require.NotZero(t, f.runCommand(0, "activate", "v1", "--wait", "--timeout", "10s").ExitCode)
	require.NotEqual(t, "v1", f.agents[0].readActive())
	startNodes(f.origins...)
	f.waitUntilActive("v2", f.agents[0])
}

func TestEmptiedCanaryWhoseReleaseIsLostActivatesTheActiveOne(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--stage").RequireSuccess(t)
	f.runCommand(0, "activate", "v2", "--server", f.agents[0].name, "--wait").RequireSuccess(t)
	f.publish(0, "v3", "--stage", "--wait").RequireSuccess(t)
	killNodes(slices.Concat(f.origins, f.agents)...)
	rebuildNodes(slices.Concat(f.origins, f.agents)...)
	f.recoverGroup()
	f.publish(0, "v1").RequireSuccess(t)
	f.waitUntilActive("v1", f.agents...)
}

func TestFailureOfAnAbsentCanaryOutlastsTheReplacementOfTheTracker(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	f.addPeer(&f.agents, "agent", 0, "--rack", "r2", "--activation-hook", `test "$1" != bad`) // no rack peer stores its failure
	f.startWithFirstRelease()
	canary, replaced := f.agents[3], f.trackers[0]
	f.publish(0, "bad", "--stage", "--wait").RequireSuccess(t)
	require.Contains(t, f.runCommand(0, "activate", "bad", "--server", canary.name, "--wait", "--json").Stdout, "activation_failed")
	canary.Kill()

	added := f.addTracker(0)
	startNodes(added)
	added.WaitForStderr("caught up")
	f.runCommand(0, "trackers", "add", added.address, "--tracker", replaced.address).RequireSuccess(t)
	f.waitForMembers(replaced, added)
	f.trackers = []*node{added}
	f.waitForStatus("3 staged, 1 unreachable") // The removal is refused until the servers report to the new member.
	f.runCommand(0, append([]string{"trackers", "remove", replaced.address}, listTrackerArgs(replaced, added)...)...).RequireSuccess(t)
	replaced.Kill()
	f.waitForMembers(added)
	require.Contains(t, f.runCommand(0, "activate", "bad").Stderr, "activation failed on "+canary.name)
}
