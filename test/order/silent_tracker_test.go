package order

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

func TestWaitNamesTheCutOffTrackerOfANewServer(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeSites)
	f.isolateSites(2)
	f.addPeer(&f.agents, "agent", 2, "--rack", "r1")
	added, cutOffTracker := f.agents[len(f.agents)-1], f.trackers[2]
	startNodes(added)
	e2e.WaitUntil(t, "the server has registered", func() bool {
		return strings.Contains(f.runCommand(2, "status", "--json", "--tracker", cutOffTracker.address).Stdout, added.name)
	})
	result := f.publish(0, "v2", "--wait", "--max-unavailable", "2", "--json").RequireSuccess(t)
	require.Contains(t, result.Stdout, "tracker "+cutOffTracker.address+" did not answer")
	require.Empty(t, added.readActive(), "the omitted server runs no superseded release")
	f.healNetwork()
	f.waitUntilActive("v2", added)
}

func TestWaitAwaitsAServerWhoseOnlyTrackerIsCutOffAfterItsFirstSwitch(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeSites)
	f.addPeer(&f.agents, "agent", 2, "--rack", "r1")
	added := f.agents[len(f.agents)-1]
	startNodes(added)
	f.waitUntilActive("v1", added)
	f.isolateSites(2)
	result := f.publish(0, "v2", "--wait", "--max-unavailable", "3", "--json").RequireSuccess(t)
	require.Contains(t, result.Stdout, added.name)
}

func TestSilentAliasOfAMemberBlocksNoCommand(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeTrackers)
	suspended := f.trackers[2]
	_, port, _ := strings.Cut(suspended.address, ":")
	suspended.args[slices.Index(suspended.args, "--listen")+1] = ":" + port
	f.startWithFirstRelease()
	f.waitForMembers(f.trackers...)
	listArgs := func(alias string) []string {
		return slices.Concat([]string{"resume", "--tracker", alias + ":" + port}, listTrackerArgs(f.trackers[:2]...))
	}
	for range 2 { // The second command follows the alias in the log.
		f.runCommand(0, listArgs("127.0.0.2")...).RequireSuccess(t)
	}
	suspended.SendSignal(syscall.SIGSTOP)
	f.runCommand(0, listArgs("127.0.0.2")...).RequireSuccess(t)
	requireRefused(t, f.runCommand(0, listArgs("127.0.0.3")...), "may belong to another fleet")
	suspended.Kill()
}
