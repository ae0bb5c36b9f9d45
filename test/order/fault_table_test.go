package order

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// The tests of this file follow the fault table of docs/trackers.md.

var sixServers = layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 6}

// waitForVoters returns the origins and servers that vote, and the others, once count of them follow the leader and none is absent.
func (f *fleet) waitForVoters(count int) (voters, others []*node) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, fmt.Sprint(count, " nodes vote"), func() bool {
		var document struct {
			Voters []struct {
				Name string `json:"name"`
				Role string `json:"role"`
			} `json:"voters"`
		}
		require.NoError(f.tb, json.Unmarshal([]byte(f.runCommand(0, "trackers", "--json").RequireSuccess(f.tb).Stdout), &document))
		roles := map[string]string{}
		for _, voter := range document.Voters {
			roles[voter.Name] = voter.Role
		}
		voters, others = nil, nil
		for _, peer := range slices.Concat(f.origins, f.agents) {
			if roles[peer.name] == "follower" && peer.IsRunning() {
				voters = append(voters, peer)
			} else {
				others = append(others, peer)
			}
		}
		return len(voters) == count && len(roles) == count
	})
	return voters, others
}

// recoverGroup runs `trackers recover` once every node reports to the tracker.
func (f *fleet) recoverGroup() {
	f.tb.Helper()
	for _, agent := range f.agents {
		f.waitUntilReachable(agent)
	}
	require.NotContains(f.tb, f.runCommand(0, "trackers", "recover").RequireSuccess(f.tb).Stdout, "needs no recovery")
}

func TestEachVoterLosesItsDiskInTurn(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(*node){"erased": (*node).eraseDisk, "restored": (*node).restoreDisk} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 1})
			for index, victim := range f.listNodes() {
				killNodes(victim)
				victim.backUpDisk()
				startNodes(victim)
				f.waitForVoters(2)
				rate := fmt.Sprint(100+index, " Mbit/s")
				f.runCommand(0, "limit", "--site-link", rate).RequireSuccess(t)
				killNodes(f.listNodes()...)
				loseDisk(victim)
				startNodes(f.listNodes()...)
				require.Equal(t, rate, parseLimits(f.runCommand(0, "resume").RequireSuccess(t).Stdout).siteLink)
				f.waitForVoters(2)
			}
			f.requireFinal("v1")
		})
	}
}

func TestServersWithoutHooksFinishWhileTheSoleTrackerIsDown(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	_, others := f.waitForVoters(2)
	killNodes(others[0])
	f.publish(0, "v2").RequireSuccess(t)
	killNodes(f.trackers...)
	startNodes(others[0])
	f.waitUntilActive("v2", f.agents...)
	requireRefused(t, f.runCommand(0, "rollback", "v1"), f.trackers[0].address)
	startNodes(f.trackers...)
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
}

func TestPeerRelaysTheGrantsOfAServerWithoutARouteToTheTracker(t *testing.T) {
	t.Parallel()
	f := newFleet(t, layout{siteCount: 3, trackerCount: 1, originCount: 1, agentsPerSite: 1, needsNamespaces: true})
	distant := f.agents[2]
	distant.args = append(distant.args, "--activation-hook", "true")
	f.startWithFirstRelease()
	changeRoute := func(verb string) {
		command := exec.CommandContext(t.Context(), "ip", "route", verb, "blackhole", f.network.Sites[0].Hosts[0].Address.String())
		require.NoError(t, f.network.Sites[distant.site].Hosts[0].Run(command.Run))
	}
	changeRoute("add")
	f.waitForStatus("1 unreachable")
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	require.Contains(t, distant.ReadStderr(), "a peer relays the connection")

	// A server that has switched still reports for its bake.
	deployment := f.startCommand(0, 0, "deploy", e2e.WriteRelease(t, 1, 1000), "--name", "baked", "--bake", "3s")
	distant.WaitForStderr(`"release activated" release=baked`)
	distant.Stop()
	startNodes(distant)
	deployment.Wait().RequireSuccess(t)

	changeRoute("delete")
	f.agents[1].SendSignal(syscall.SIGSTOP)
	f.publish(0, "v3").RequireSuccess(t)
	f.waitUntilActive("v3", distant)
	f.agents[1].Kill()
}

func TestServerReplacesAnOriginThatIsDown(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	killNodes(f.origins...)
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
	voters, _ := f.waitForVoters(2)
	killNodes(voters[0])
	f.runCommand(0, "pause").RequireSuccess(t)
}

func TestSwitchesWaitWithoutAMajority(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	voters, others := f.waitForVoters(2)
	late := others[0]
	killNodes(late)
	f.publish(0, "v2").RequireSuccess(t)
	f.waitUntilActive("v2", others[1])
	killNodes(voters...)
	startedAt := time.Now()
	requireUnconfirmed(t, f.runCommand(0, "rollback", "v2"), voters[0].name, voters[1].name)
	require.Less(t, time.Since(startedAt), 15*time.Second)

	startNodes(late)
	e2e.WaitUntil(t, "the server has sealed both releases", func() bool { return strings.Count(late.ReadStderr(), "release sealed") == 2 })
	late.WaitForStderr("not activating until caught up")
	require.Equal(t, "v1", late.readActive())
	startNodes(voters[0])
	f.waitUntilActive("v2", late)
}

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
			e2e.WaitUntil(t, "the survivor votes", func() bool { return strings.Contains(f.runCommand(0, "trackers").Stdout, survivor.name) })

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

func TestRemovalOfANodeSurvivesTheTrackersDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	remaining := slices.Concat(f.origins, f.agents[1:])
	killNodes(f.agents[0])
	f.waitForVoters(2)
	f.runCommand(0, "remove-node", "agent-0").RequireSuccess(t)
	killNodes(append(remaining, f.trackers...)...)
	rebuildNodes(f.trackers...)
	startNodes(remaining...)
	f.runCommand(0, "resume").RequireSuccess(t)
	require.Len(t, f.getStatus().Servers, 2)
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
	f.waitForVoters(2)
	killNodes(f.trackers...)
	rebuildNodes(f.trackers...)
	f.runCommand(0, "resume").RequireSuccess(t)
	require.Equal(t, "v1", f.getStatus().TargetRelease)

	f.runCommand(0, "remove-node", "agent-0", "agent-2").RequireFailure(t, 1, `"agent-2"`, "still reporting")
	require.Contains(t, f.runCommand(0, "remove-node", "--unreachable-for", "1h").RequireSuccess(t).Stdout, "No node")
	require.Equal(t, "Removed node \"agent-0\".\nRemoved node \"agent-1\".\n", f.runCommand(0, "remove-node", "--unreachable-for", "1s").RequireSuccess(t).Stdout)
	require.Len(t, f.getStatus().Servers, 1)
}

func TestLossOfTheTrackerAndItsOriginNeedsOneRecovery(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.origins[0], f.trackers[0])
	rebuildNodes(f.trackers...)
	f.waitForStatus("waits for origin-0")
	withoutAuthority := f.copyCredentials()
	require.NoError(t, os.RemoveAll(filepath.Join(withoutAuthority[1], "authority.key")))
	requireRefused(t, f.runCommand(0, append([]string{"trackers", "recover"}, withoutAuthority...)...), "has lost its disk needs --authority-key")
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.runCommand(0, "resume").RequireSuccess(t)
	startNodes(f.origins...)
	f.requireFinal("v1")
}

func TestEphemeralFleetOutlivesEveryServer(t *testing.T) {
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

func TestBackupRestoresAFleetThatHasLostEveryDisk(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.runCommand(0, "cordon", f.agents[0].name).RequireSuccess(t)
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	path, damagedPath := f.getPath("group.backup"), f.getPath("damaged.backup")
	f.runCommand(0, "trackers", "backup", path).RequireSuccess(t)
	events := f.runCommand(0, "events").RequireSuccess(t).Stdout
	killNodes(f.listNodes()...)
	rebuildNodes(f.listNodes()...)

	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	backup[len(backup)/2]++
	require.NoError(t, os.WriteFile(damagedPath, backup, 0o600))
	requireRefused(t, f.runCommand(0, "trackers", "recover", "--backup", damagedPath), "the backup is damaged")
	require.Contains(t, f.runCommand(0, "trackers", "recover", "--backup", path).RequireSuccess(t).Stdout, "Cordoned servers: agent-0.")
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "resume").RequireSuccess(t).Stdout).siteLink)
	require.Subset(t, strings.Split(f.runCommand(0, "events").Stdout, "\n"), strings.Split(events, "\n"))
}

func TestRecoveryFromABackupKeepsTheLaterRecordOfAServer(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.runCommand(0, "trackers", "backup", f.getPath("group.backup")).RequireSuccess(t)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	killNodes(f.trackers[0], f.origins[0])
	rebuildNodes(f.trackers[0], f.origins[0])
	f.runCommand(0, "trackers", "recover", "--backup", f.getPath("group.backup")).RequireSuccess(t)
	f.requireFinal("v2")
}

func TestServersThatOnlyDialOutVote(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	for _, agent := range f.agents {
		agent.args = append(agent.args, "--advertise", e2e.ReserveAddress(t))
	}
	f.startWithFirstRelease()
	_, others := f.waitForVoters(2)
	killNodes(others[0])
	f.publish(0, "v2").RequireSuccess(t)
	killNodes(f.trackers...)
	startNodes(others[0])
	f.waitUntilActive("v2", f.agents...)

	startNodes(f.trackers...)
	f.waitForVoters(2)
	killNodes(f.origins...)
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
	f.waitForVoters(2)

	// The two voting servers admit the emptied tracker, although neither can dial the other.
	killNodes(f.trackers...)
	rebuildNodes(f.trackers...)
	f.waitForVoters(2)
	f.runCommand(0, "rollback", "v2", "--wait").RequireSuccess(t)
}

func TestVotersThatStopTogetherAreReplaced(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	voters, _ := f.waitForVoters(2)
	for _, voter := range voters {
		voter.SendSignal(syscall.SIGTERM)
	}
	for _, voter := range voters {
		voter.Wait().RequireSuccess(t)
	}
	f.runCommand(0, "pause").RequireSuccess(t)
}
