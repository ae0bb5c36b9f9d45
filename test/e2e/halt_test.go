package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

// crashCommand ends the agent that runs it as a hook, without a last message, as a crash of its host would.
const crashCommand = "kill -9 $PPID"

// rebootFlag gives each process of an agent a new boot ID. A start after Kill is then a crash, and one after Stop a clean reboot.
const rebootFlag = "--boot-id-file=/proc/sys/kernel/random/uuid"

// gateFile is a file whose existence hooks test or wait for.
type gateFile string

func newGateFile(t *testing.T) gateFile {
	t.Helper()
	return gateFile(filepath.Join(t.TempDir(), "gate"))
}

func (g gateFile) buildTest() string { return fmt.Sprintf("[ -e '%s' ]", g) }

func (g gateFile) buildWait() string { return "until " + g.buildTest() + "; do sleep 0.05; done" }

func (g gateFile) create(t *testing.T) {
	t.Helper()
	require.NoError(t, os.WriteFile(string(g), nil, 0o600))
}

func isHalted(server ServerStatus) bool {
	return strings.Contains(server.Reason, "rolling activation halted")
}

// waitForHalt returns the agents that have switched to release name or died in its hook, once all others report a halt, or wait for their slots.
func waitForHalt(t *testing.T, fleet *Fleet, name string) (switched, halted []*Node) {
	t.Helper()
	WaitUntil(t, "every server has switched or halted", func() bool {
		switched, halted = nil, nil
		servers := fleet.GetStatus().Servers
		for _, agent := range fleet.Agents {
			// The log is queued, so crashCommand can end the agent before it has written the line.
			if !agent.IsRunning() && slices.ContainsFunc(agent.Args, isCrashingHook) && hasCurrentSymlink(agent) ||
				strings.Contains(agent.ReadStderr(), `msg="release activated" release=`+name) {
				switched = append(switched, agent)
			} else if slices.ContainsFunc(servers, func(server ServerStatus) bool {
				return server.Name == agent.Name && (isHalted(server) || slices.ContainsFunc(fleet.Agents, func(other *Node) bool {
					return !other.IsRunning() && strings.Contains(server.Reason, other.Name+" to free a slot")
				}))
			}) {
				halted = append(halted, agent)
			}
		}
		return len(switched)+len(halted) == len(fleet.Agents)
	})
	return switched, halted
}

func isCrashingHook(argument string) bool { return strings.Contains(argument, crashCommand) }

func hasCurrentSymlink(agent *Node) bool {
	_, err := os.Readlink(filepath.Join(agent.DataDirectory, "current"))
	return err == nil
}

// restartAgents returns once the tracker has lost the old processes and the new ones have started.
func restartAgents(fleet *Fleet, agents []*Node) {
	for _, agent := range agents {
		agent.Stop()
	}
	fleet.WaitUntilServers("that was stopped is unreachable", func(server ServerStatus) bool {
		return server.State == "unreachable" || !slices.ContainsFunc(agents, func(agent *Node) bool { return agent.Name == server.Name })
	})
	for _, agent := range agents {
		agent.Start()
	}
}

func TestReleaseThatCrashesItsHostsReachesOneServerOfTheRack(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 6, "--activation-hook", `[ "$1" != bad ] || `+crashCommand)
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	bad := WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", bad, "--name", "bad")
	crashed, _ := waitForHalt(t, fleet, "bad")
	require.Len(t, crashed, 1, "a silent server keeps the only slot")
	crashed[0].RequireActive(bad)

	fleet.MustRun("rollback", "v1")
	for _, agent := range crashed {
		agent.Wait()
		agent.Start() // It must learn of the rollback before it repeats the hook.
	}
	fleet.WaitUntilServers("runs v1", func(server ServerStatus) bool {
		return server.State == "active" && server.ActiveRelease == "v1" && server.Reason == ""
	})
	fleet.RequireActive(source)
}

func TestHaltSurvivesRestartsAndTheLossOfTheFailedServers(t *testing.T) {
	t.Parallel()
	log, repaired := newHookLog(t), newGateFile(t)
	fleet := startRack(t, 5, "--activation-hook", log.buildCommand("$1")+"; "+repaired.buildTest())
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1")
	failed, halted := waitForHalt(t, fleet, "v1")
	require.Len(t, failed, 2)

	for _, agent := range failed {
		agent.Kill()
	}
	failed[0].EraseDataDirectory()
	failed[0].Start()
	fleet.Trackers[0].Kill()
	fleet.Trackers[0].Start()
	restartAgents(fleet, halted)
	requireHalt := func() {
		fleet.waitForServer(failed[0], "failed", "activation hook failed")
		for _, agent := range halted {
			fleet.waitForServer(agent, "staged", "rolling activation halted")
		}
		for _, agent := range append(failed[:1:1], halted...) {
			require.NotContains(t, agent.ReadStderr(), "release activated")
		}
	}
	requireHalt()

	fleet.MustRun("publish", source, "--name", "v1") // as a retried job does
	fleet.MustRun("pause")
	fleet.MustRun("resume")
	for _, agent := range halted {
		agent.WaitForStderr("action=resume")
	}
	requireHalt()
	require.Len(t, log.readLines(), 2)

	repaired.create(t)
	failed[1].Start()
	fleet.MustRun("retry-hook")
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" && server.Reason == "" })
	fleet.RequireActive(source)
}

func TestClearHaltContinuesTheRolloutWithoutTheFailedServers(t *testing.T) {
	t.Parallel()
	repaired := newGateFile(t)
	fleet := startRack(t, 4, "--activation-hook", repaired.buildTest()+" || "+crashCommand)
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1")
	crashed, halted := waitForHalt(t, fleet, "v1")
	require.Len(t, halted, 3)
	crashed[0].RequireActive(source)

	repaired.create(t)
	fleet.MustRun("clear-halt")
	for _, agent := range halted {
		agent.WaitForStderr("activation hook succeeded")
		agent.RequireActive(source)
	}
}

// waitForListedFailures returns once the controller has recorded expectedCount failures of the active release.
func waitForListedFailures(t *testing.T, fleet *Fleet, expectedCount int) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("the tracker lists %d failures", expectedCount), func() bool {
		snapshot := fetchSnapshot(t, fleet)
		return len(snapshot.ListFailures(record.DefaultChannel, snapshot.State.GetChannel(record.DefaultChannel).Active)) == expectedCount
	})
}

// fetchSnapshot returns the snapshot of the first tracker.
func fetchSnapshot(t *testing.T, fleet *Fleet) *fleetstatus.Snapshot {
	t.Helper()
	operator, err := credentials.Load(fleet.OperatorCredentials)
	require.NoError(t, err)
	dialer := transport.NewDialer(operator, transport.Options{})
	defer dialer.Close()
	tracker := trackerclient.NewClient([]string{fleet.Trackers[0].Address}, dialer)
	snapshot, err := tracker.GetSnapshot(t.Context())
	require.NoError(t, err)
	return snapshot
}

func TestFailuresInTwoRacksHaltTheFleet(t *testing.T) {
	t.Parallel()
	for name, hook := range map[string]string{"failed hooks": "false", "crashes": crashCommand} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 2, "--activation-hook", hook, rebootFlag)
			fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--copies", "1") // Every server may crash before it counts as a copy.
			fleet.WaitUntilServers("has failed", func(server ServerStatus) bool { return server.State == "failed" || server.State == "unreachable" })
			for _, agent := range fleet.Agents {
				if hook == crashCommand {
					agent.Wait()
					agent.Start()
				}
			}
			waitForListedFailures(t, fleet, 2)

			late := fleet.StartAgent("fra", "r1", "--activation-hook", hook)
			fleet.waitForServer(late, "staged", "halted in the fleet")
			require.False(t, hasCurrentSymlink(late))
		})
	}
}

func TestPauseStopsActivationButNotARollbackThatDownloads(t *testing.T) {
	t.Parallel()
	log, gate := newHookLog(t), newGateFile(t)
	fleet := startRack(t, 4, "--retain-releases", "1", "--activation-hook", log.buildCommand("$1")+`; [ "$1" != v2 ] || `+gate.buildWait())
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--stage", "--wait")
	fleet.MustRun("activate", "v2")
	log.waitForLineCount(t, 4+1)
	fleet.MustRun("pause")
	for _, agent := range fleet.Agents {
		agent.WaitForStderr("action=pause")
	}
	gate.create(t)
	fleet.WaitUntilServers("is active or paused", func(server ServerStatus) bool {
		return server.ActiveRelease == "v2" && server.Reason == "" || server.Reason == "paused by an operator"
	})
	require.Len(t, log.readLines(), 4+1)

	// The server that switched has deleted v1.
	switched := fleet.Agents[slices.IndexFunc(fleet.Agents, func(agent *Node) bool { return strings.Contains(agent.ReadStderr(), "release=v2") })]
	switched.WaitForStderr("release deleted")
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(source)
}

func TestServerRenamedAtItsOldAddressActivates(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 2, "--activation-hook", "true")
	renamed := fleet.Agents[0]
	renamed.Stop()
	renamed.Args = append(renamed.Args, "--node-name", "agent-9")
	renamed.Start()
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1")
	waitForRelease("v1", source, fleet.Agents...)
}
