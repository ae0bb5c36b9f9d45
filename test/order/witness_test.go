package order

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// sixServers has two servers that are no witnesses at first: the last two.
var sixServers = layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 6}

func TestFleetWithMostServersDownAcceptsCommandsAndFinishesFromOneCopy(t *testing.T) {
	t.Parallel()
	for name, takeDown := range map[string]func(*node){
		"stopped": func(agent *node) { agent.Stop() },
		"killed":  func(agent *node) { agent.Kill() },
		"paused":  func(agent *node) { agent.SendSignal(syscall.SIGSTOP) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, sixServers)
			absent, survivor := f.agents[:5], f.agents[5]
			require.NotContains(t, f.runCommand(0, "trackers").RequireSuccess(t).Stdout, survivor.name)
			for _, agent := range absent {
				takeDown(agent)
			}
			f.publish(0, "v2").RequireSuccess(t)
			f.runCommand(0, "rollback", "v1").RequireSuccess(t)
			f.waitForStatus("5 unreachable")
			f.publish(0, "v3").RequireSuccess(t)
			f.waitUntilActive("v3", survivor)
			require.Contains(t, f.runCommand(0, "trackers").Stdout, "witness      agent-5 (s0, reachable)\nwitness      origin-0 (s0, reachable)\n")

			killNodes(f.trackers...)
			startNodes(f.trackers...)
			f.runCommand(0, "resume").RequireSuccess(t)
			killNodes(slices.Concat(f.origins, absent)...)
			startNodes(absent...)
			f.waitUntilActive("v3", f.agents...)
		})
	}
}

func TestServersFinishAfterTheOriginIsLostAndTheTrackerHasRestarted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.agents[1:]...)
	f.publish(0, "v2").RequireSuccess(t)
	f.waitUntilActive("v2", f.agents[0])
	killNodes(f.origins[0], f.trackers[0], f.agents[0])
	startNodes(slices.Concat(f.trackers, f.agents)...)
	f.waitUntilActive("v2", f.agents...)
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
}

func TestRecordOnAMinorityOfTheServersIsNotConfirmed(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.origins[0], f.agents[0], f.agents[1])
	requireUnknown(t, f.runCommand(0, "pause", "--json"), "only 1 of 3 servers", "start origin-0, agent-0, agent-1")
	f.runCommand(0, "remove-node", "agent-0").RequireSuccess(t)
	f.runCommand(0, "resume").RequireSuccess(t)
}

func TestRemovalOfANodeSurvivesTheTrackersDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	remaining := slices.Concat(f.origins, f.agents[1:])
	killNodes(slices.Concat(f.origins, f.agents)...)
	requireUnknown(t, f.runCommand(0, "remove-node", "agent-0", "--json"), "no server or origin has stored it")
	startNodes(remaining...)
	f.runCommand(0, "remove-node", "agent-0").RequireSuccess(t)
	killNodes(append(remaining, f.trackers...)...)
	rebuildNodes(f.trackers...)
	startNodes(remaining...)
	f.runCommand(0, "resume").RequireSuccess(t)
	require.Len(t, f.getStatus().Servers, 2)
}

func TestRestartedTrackerDoesNotAwaitPreviousVoters(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 1})
	for range 3 {
		f.addPeer(&f.agents, "agent", 0, "--rack", "r1")
	}
	startNodes(f.agents[1:]...)
	f.waitUntilRegistered()
	killNodes(f.agents[0])
	f.runCommand(0, "pause").RequireSuccess(t)
	killNodes(f.origins[0], f.trackers[0])
	startNodes(f.trackers[0], f.origins[0])
	f.waitUntilReachable(f.agents[1])
	// The listener closes each connection, as a proxy does, so the first server no longer counts as exited.
	listener, err := net.Listen("tcp", f.agents[0].address)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	f.runCommand(0, "resume").RequireSuccess(t)
}

func TestRemovalOfTheLastVoterIsNotConfirmedByEphemeralServers(t *testing.T) {
	t.Parallel()
	f := newFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1})
	f.addPeer(&f.agents, "agent", 0, "--rack", "r1", "--ephemeral")
	f.startWithFirstRelease()
	killNodes(f.origins...)
	requireUnknown(t, f.runCommand(0, "remove-node", "origin-0", "--json"), "start an origin")
}

func TestTrackerWithoutARecordDoesNotStandForTheGroup(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	members, empty := slices.Clone(f.trackers), f.addTracker(0)
	startTrackers(empty)
	empty.WaitForStderr("caught up")
	f.runCommand(0, "rollback", "--previous", "--wait").RequireSuccess(t)

	killNodes(members[1], members[2], f.agents[0])
	requireRefused(t, f.runCommand(0, "remove-node", "agent-0"), "nothing was changed")
	require.Len(t, f.getStatus().Servers, 3)
}

func TestReplacedTrackerResumesAfterMostServersHaveDeparted(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	f.agents[0].Stop()
	f.agents[1].Stop()
	e2e.WaitUntil(t, "both have departed", func() bool {
		return strings.Count(f.runCommand(0, "status", "--json").Stdout, "shut down cleanly") >= 2
	})
	f.runCommand(0, "rollback", "v1").RequireSuccess(t)
	f.waitUntilActive("v1", f.agents[2])
	killNodes(f.trackers...)
	rebuildNodes(f.trackers...)
	f.runCommand(0, "resume").RequireSuccess(t)
	require.Equal(t, "v1", f.getStatus().TargetRelease)

	f.runCommand(0, "remove-node", "agent-0", "agent-2").RequireFailure(t, 1, `"agent-2"`, "still reporting")
	require.Contains(t, f.runCommand(0, "remove-node", "--unreachable-for", "1h").RequireSuccess(t).Stdout, "No node")
	require.Equal(t, "Removed node \"agent-0\".\nRemoved node \"agent-1\".\n", f.runCommand(0, "remove-node", "--unreachable-for", "1s").RequireSuccess(t).Stdout)
	require.Len(t, f.getStatus().Servers, 1)
}

func TestReplacedTrackerNamesADeadOriginAndWaitsForARecovery(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.origins[0], f.trackers[0])
	rebuildNodes(f.trackers...)
	f.waitForStatus("have not answered: origin-0;")
	withoutAuthority := f.copyCredentials()
	require.NoError(t, os.RemoveAll(filepath.Join(withoutAuthority[1], "authority.key")))
	requireRefused(t, f.runCommand(0, append([]string{"trackers", "recover"}, withoutAuthority...)...), "has lost its disk needs --authority-key")
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.runCommand(0, "resume").RequireSuccess(t)
	startNodes(f.origins...)
	f.requireFinal("v1")
}

func TestEphemeralFleetOutlivesEveryWitness(t *testing.T) {
	t.Parallel()
	f := newFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1})
	addPod := func(args ...string) *node {
		f.addPeer(&f.agents, "agent", 0, append([]string{"--rack", "r1", "--ephemeral"}, args...)...)
		return f.agents[len(f.agents)-1]
	}
	stopped, expired, silent := addPod(), addPod("--expire-after", "1s"), addPod()
	f.startWithFirstRelease()
	stopped.Stop()
	killNodes(expired, silent)
	e2e.WaitUntil(t, "only the silent server is listed", func() bool { return len(f.getStatus().Servers) == 1 })
	killNodes(f.trackers...)
	successor := addPod()
	startNodes(f.trackers[0], successor)
	f.waitUntilReachable(successor)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	require.Equal(t, "v2", successor.readActive())
}
