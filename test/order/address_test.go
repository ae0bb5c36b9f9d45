package order

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// useHostsFile gives the fleet's later processes an /etc/hosts of their own, and returns the function that rewrites it.
func (f *fleet) useHostsFile() (writeHosts func(lines ...string)) {
	if exec.CommandContext(f.tb.Context(), "unshare", "--mount", "true").Run() != nil {
		f.tb.Skip("a mount namespace needs root")
	}
	script := fmt.Sprintf("#!/bin/sh\nexec unshare --mount sh -c 'mount --bind %s /etc/hosts && exec %s \"$@\"' sh \"$@\"\n", f.getPath("hosts"), f.binary)
	f.binary = f.getPath("wrapper")
	// Another process writes it, since a file that a concurrent fork holds open for writing cannot be executed.
	require.NoError(f.tb, exec.CommandContext(f.tb.Context(), "sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, f.binary, script).Run())
	return func(lines ...string) {
		require.NoError(f.tb, os.WriteFile(f.getPath("hosts"), []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	}
}

// setAddress makes a tracker that has not started listen at ip and port, and be known as host and port.
func (n *node) setAddress(host, ip, port string) {
	n.args[slices.Index(n.args, "--listen")+1] = net.JoinHostPort(ip, port)
	for _, peer := range slices.Concat(n.fleet.origins, n.fleet.agents) {
		if index := slices.Index(peer.args, n.address); index >= 0 {
			peer.args[index] = net.JoinHostPort(host, port)
		}
	}
	n.address = net.JoinHostPort(host, port)
}

func (n *node) getPort() string { return n.address[strings.LastIndex(n.address, ":")+1:] }

func TestOneNameForSeveralTrackersIsRefused(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeTrackers)
	f.useHostsFile()("127.0.0.1 trackers.test", "127.0.0.2 trackers.test", "127.0.0.3 trackers.test")
	for index, tracker := range f.trackers {
		tracker.setAddress("trackers.test", fmt.Sprint("127.0.0.", index+1), f.trackers[0].getPort())
	}
	startNodes(f.listNodes()...)
	for _, tracker := range f.trackers {
		tracker.WaitForStderr("caught up")
	}
	requireRefused(t, f.runCommand(0, "pause"), "leads to several trackers")
}

func TestLeadersNameMovesToAReplacement(t *testing.T) {
	t.Parallel()
	f := newFleet(t, threeTrackers)
	writeHosts, lines := f.useHostsFile(), make([]string, len(f.trackers))
	for index, tracker := range f.trackers {
		tracker.setAddress(tracker.name+".test", "127.0.0.1", tracker.getPort())
		lines[index] = "127.0.0.1 " + tracker.name + ".test"
	}
	writeHosts(lines...)
	f.startWithFirstRelease()
	leader := f.waitForMembers(f.trackers...)
	replacement := f.addTracker(leader.site)
	replacement.setAddress(leader.name+".test", "127.0.0.2", leader.getPort())
	f.trackers[leader.site], f.trackers, lines[leader.site] = replacement, f.trackers[:3], "127.0.0.2 "+leader.name+".test"
	startNodes(replacement)
	writeHosts(lines...)

	f.waitForMembers(f.trackers...)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	leader.WaitForStderr("not a member of the group")
}

func TestTrackerThatOnlyTheOperatorReachesIsNotAdded(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	writeHosts := f.useHostsFile()
	writeHosts("127.0.0.1 member.test", "127.0.0.2 added.test")
	f.trackers[0].setAddress("member.test", "127.0.0.1", f.trackers[0].getPort())
	f.startWithFirstRelease()
	added := f.addTracker(0)
	added.setAddress("added.test", "127.0.0.1", added.getPort())
	require.NoError(t, os.Remove(f.getPath("hosts"))) // the member keeps the file in which the name leads nowhere
	writeHosts("127.0.0.1 member.test added.test")
	startTrackers(added)

	f.runCommand(0, "trackers", "add", added.address).RequireFailure(t, 1, "cannot reach tracker "+added.address)
	f.requireFinal("v1")
}

func TestNodesFollowTheGroupWithoutARestart(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	first, second := f.trackers[0], f.addTracker(0)
	startTrackers(second)
	f.runCommand(0, "trackers", "add", second.address).RequireSuccess(t)
	f.runCommand(0, "trackers", "remove", first.address, "--tracker", first.address).RequireFailure(t, 1, "stays in the group")
	f.runCommand(0, "trackers", "remove", first.address).RequireSuccess(t)
	killNodes(first, f.agents[0])
	startNodes(f.agents[0])
	f.waitUntilRegistered()
	f.publish(0, "v2", "--wait").RequireSuccess(t)
}

func TestNodeKeepsOneStreamToATrackerWithTwoAddresses(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	f.trackers[0].address = "localhost:" + f.trackers[0].getPort() // for commands, and so in the record
	f.startWithFirstRelease()
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	require.Equal(t, 1, strings.Count(f.agents[0].ReadStderr(), "connected to tracker"))
}
