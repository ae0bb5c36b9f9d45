package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// getServer returns the status of agent.
func (f *Fleet) getServer(agent *Node) ServerStatus {
	f.tb.Helper()
	servers := f.GetStatus().Servers
	if index := slices.IndexFunc(servers, func(server ServerStatus) bool { return server.Name == agent.Name }); index >= 0 {
		return servers[index]
	}
	return ServerStatus{}
}

// waitForServer returns once agent has state, and a reason that contains reason.
func (f *Fleet) waitForServer(agent *Node, state, reason string) {
	f.tb.Helper()
	WaitUntil(f.tb, fmt.Sprintf("%s is %s with the reason %q", agent.Name, state, reason), func() bool {
		server := f.getServer(agent)
		return server.State == state && strings.Contains(server.Reason, reason)
	})
}

// hookedFleet is one rack whose hooks log "SERVER RELEASE", and fail where breakHook says so.
type hookedFleet struct {
	*Fleet

	log                      hookLog
	markerDirectory, metrics string
	agentArgs                []string
}

func startHookedFleet(t *testing.T, agentCount int, agentArgs ...string) *hookedFleet {
	t.Helper()
	fleet := &hookedFleet{Fleet: NewFleet(t), log: newHookLog(t), markerDirectory: t.TempDir(), metrics: ReserveAddress(t), agentArgs: agentArgs}
	fleet.StartTracker("--metrics-listen", fleet.metrics)
	fleet.StartOrigin("ams")
	for range agentCount {
		fleet.addAgent()
	}
	fleet.WaitUntilRegistered()
	return fleet
}

func (f *hookedFleet) addAgent() *Node {
	name := fmt.Sprint("agent-", len(f.Agents)+1)
	hook := fmt.Sprintf(`%s; [ ! -e '%s/%s '"$1" ]`, f.log.buildCommand(name+" $1"), f.markerDirectory, name)
	return f.StartAgent("ams", "r1", append([]string{"--activation-hook", hook}, f.agentArgs...)...)
}

// breakHooks makes the hook of release fail on the agents with numbers, until repairHooks.
func (f *hookedFleet) breakHooks(release string, numbers ...int) {
	for _, number := range numbers {
		require.NoError(f.tb, os.WriteFile(filepath.Join(f.markerDirectory, fmt.Sprintf("agent-%d %s", number, release)), nil, 0o600))
	}
}

func (f *hookedFleet) repairHooks() {
	require.NoError(f.tb, errors.Join(os.RemoveAll(f.markerDirectory), os.Mkdir(f.markerDirectory, 0o700)))
}

// publishRelease publishes content that depends on the last byte of name, and returns its source.
func (f *hookedFleet) publishRelease(name string, args ...string) string {
	source := WriteRelease(f.tb, name[len(name)-1], smallSize)
	f.MustRun(append([]string{"publish", source, "--name", name}, args...)...)
	return source
}

// listOutcomes returns the outcome of the newest entry of each release in the output of releases.
func (f *Fleet) listOutcomes() map[string]string {
	f.tb.Helper()
	var history struct {
		Releases []struct{ Name, Outcome string }
	}
	require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("releases", "--json").Stdout), &history))
	outcomes := map[string]string{}
	for _, entry := range slices.Backward(history.Releases) {
		outcomes[entry.Name] = entry.Outcome
	}
	delete(outcomes, "")
	return outcomes
}

func TestHaltStaysVisibleDuringUploadAndStaging(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.breakHooks("v1", 1, 2, 3)
	fleet.publishRelease("v1")
	fleet.WaitUntilServers("has failed or halted", func(server ServerStatus) bool { return server.State == "failed" || isHalted(server) })
	requireHalt := func() {
		metrics := fetchText(t, "http://"+fleet.metrics+"/metrics")
		require.Contains(t, metrics, `rackswarm_fleet_rollout_stopped{condition="halted"} 1`)
		require.Contains(t, metrics, `state="failed"} 2`)
		require.Regexp(t, `Target: +v1 .*\nState: +halted.*\nServers: +3: 1 staged, 2 failed`, fleet.MustRun("status").Stdout)
	}
	upload := fleet.StartCommand("publish", WriteRelease(t, 2, 4<<20), "--name", "v2", "--upload-rate", "100kbit")
	WaitUntil(t, "the upload is listed", func() bool {
		return strings.Contains(fleet.MustRun("status", "--json").Stdout, `"uploading_release": "v2"`)
	})
	requireHalt()
	upload.Kill()
	fleet.publishRelease("v3", "--stage", "--wait")
	requireHalt()
}

func TestClearedFailureCountsAsUnavailable(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	canary := fleet.Agents[0]
	fleet.breakHooks("v1", 1)
	fleet.publishRelease("v1", "--stage", "--wait")
	fleet.Run("activate", "v1", "--server", canary.Name, "--wait").RequireFailure(t, 1, "the hook failed on agent-1")
	fleet.MustRun("clear-halt")
	require.Equal(t, 2, decodeWaitDocument(t, fleet.Run("activate", "v1", "--wait", "--json")).DoneCount, "the wait fails only once the others are done")

	canary.Stop()
	result := decodeWaitDocument(t, fleet.MustRun("activate", "v1", "--wait", "--max-unavailable", "1", "--json"))
	require.Equal(t, []string{canary.Name}, result.UnavailableServers)
	fleet.publishRelease("v2", "--wait", "--max-unavailable", "1")
	require.Contains(t, fetchText(t, "http://"+fleet.metrics+"/metrics"), `rackswarm_fleet_failed_hooks{rack="r1",site="ams"} 0`)
}

func TestFailuresOfNewServersHaltNoSucceededRollout(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 1)
	source := fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v1", 2, 3)
	for range 2 {
		fleet.waitForServer(fleet.addAgent(), "failed", "")
	}
	third := fleet.addAgent()
	WaitUntil(t, "the third server has switched or halted", func() bool { return fleet.getServer(third).State == "active" || isHalted(fleet.getServer(third)) })
	third.RequireActive(source)
}

func TestBrokenServersHaltNoRollbackToProvenRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 4, "--retain-releases", "1")
	source := fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	fleet.breakHooks("v1", 1, 2, 3)
	late := fleet.Agents[3]
	late.Stop()
	fleet.MustRun("rollback", "v1")
	fleet.log.waitForLineCount(t, 4+4+2)
	late.Start()
	fleet.WaitUntilServers("has switched or halted", func(server ServerStatus) bool { return server.ActiveRelease == "v1" || isHalted(server) })
	fleet.RequireActive(source)
}

func TestFailedServersGetFixFirst(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 4)
	fleet.breakHooks("v1", 4)
	fleet.publishRelease("v1")
	fleet.log.waitForLineCount(t, 4)
	fleet.waitForServer(fleet.Agents[3], "failed", "")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.MustRun("activate", "v2", "--wait")
	require.Equal(t, "agent-4 v2", fleet.log.readLines()[4])
}

func TestCordonedServerFollowsOnlyRollbacksAndCountsNowhere(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	cordoned := fleet.Agents[0]
	first, second := fleet.publishRelease("v1", "--wait"), fleet.publishRelease("v2", "--wait")
	fleet.Run("cordon", cordoned.Name, "agent-9").RequireFailure(t, 1, `no known server is called "agent-9"`)
	fleet.MustRun("cordon", cordoned.Name)
	fleet.publishRelease("v3", "--wait")
	fleet.publishRelease("v4", "--wait")
	require.Contains(t, fleet.MustRun("rollback", "v3", "--wait").Stdout, "Cordoned: agent-1.")
	fleet.waitForServer(cordoned, "staged", "cordoned")
	cordoned.RequireActive(second)

	fleet.MustRun("rollback", "v1", "--wait")
	waitForRelease("v1", first, fleet.Agents[1])
	fleet.waitForServer(cordoned, "active", "cordoned")
	cordoned.RequireActive(first)
	require.NotContains(t, fleet.log.readLines(), "agent-1 v3")

	cordoned.Kill()
	fifth := fleet.publishRelease("v5", "--wait")
	cordoned.Start()
	fleet.MustRun("uncordon", cordoned.Name)
	fleet.publishRelease("v5", "--wait")
	fleet.RequireActive(fifth)
	require.Equal(t, map[string]string{"v1": "succeeded", "v2": "succeeded", "v3": "rolled_back", "v4": "rolled_back", "v5": "succeeded"}, fleet.listOutcomes())
}

func TestCordonOrRetryOfFailedServersEndsHalt(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	haltRelease := func(name string) (source string, failed []*Node) {
		fleet.breakHooks(name, 1, 2, 3)
		source = fleet.publishRelease(name)
		failed, _ = waitForHalt(t, fleet.Fleet, name)
		return source, failed
	}
	source, _ := haltRelease("v1")
	fleet.Run("retry-hook", "--wait").RequireFailure(t, 1, "the hook failed")
	fleet.log.waitForLineCount(t, 2+2)
	fleet.WaitUntilServers("has failed again or halted", func(server ServerStatus) bool { return server.State == "failed" || isHalted(server) })
	fleet.repairHooks()
	fleet.MustRun("retry-hook", "--wait")
	fleet.RequireActive(source)
	require.Len(t, fleet.log.readLines(), 2+2+3)

	_, failed := haltRelease("v2")
	fleet.repairHooks()
	fleet.MustRun("cordon", failed[0].Name, failed[1].Name)
	fleet.publishRelease("v2", "--wait")
}

func TestRetryOfOneServerOutlastsThatOfAnother(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	fleet.breakHooks("v1", 1, 2)
	fleet.publishRelease("v1")
	fleet.WaitUntilServers("has failed", func(server ServerStatus) bool { return server.State == "failed" })
	fleet.repairHooks()
	fleet.Agents[0].SendSignal(unix.SIGSTOP)
	fleet.MustRun("retry-hook", "agent-1")
	fleet.MustRun("retry-hook", "agent-2", "--wait")
	require.Regexp(t, `^TIME.*\n.* retry-hook .* agent-2\n.* retry-hook .* agent-1\n`, fleet.MustRun("releases").Stdout)
	fleet.Agents[0].SendSignal(unix.SIGCONT)
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" && server.Reason == "" })
	require.Len(t, fleet.log.readLines(), 2+2)
}

func TestRetryWaitsForCanariesAndOtherServers(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	fleet.breakHooks("v1", 2)
	fleet.breakHooks("v2", 1)
	fleet.publishRelease("v1")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.MustRun("activate", "v2", "--server", "agent-1")
	fleet.WaitUntilServers("has failed", func(server ServerStatus) bool { return server.State == "failed" })
	fleet.repairHooks()
	fleet.breakHooks("v1", 2)
	require.Equal(t, []string{"agent-2"}, decodeWaitDocument(t, fleet.Run("retry-hook", "--wait", "--json")).FailedServers)
	fleet.repairHooks()
	fleet.MustRun("retry-hook", "--wait")
}

func TestServersRevertFromFailedReleaseAndStillHaltIt(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3, "--revert-on-hook-failure", "--retain-releases", "1")
	good := fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 1, 2, 3)
	bad := fleet.publishRelease("v2")
	failed, _ := waitForHalt(t, fleet.Fleet, "v2")
	requireReverted := func() {
		for _, agent := range failed {
			fleet.waitForServer(agent, "failed", `exit status 1; reverted to release "v1" (hook succeeded)`)
		}
		fleet.RequireActive(good)
		fleet.Run("publish", bad, "--name", "v2", "--wait").RequireFailure(t, 1, "activation failed")
		require.Len(t, fleet.log.readLines(), 3+2+2)
	}
	requireReverted()
	restartAgents(fleet.Fleet, fleet.Agents)
	requireReverted()
	require.Equal(t, map[string]string{"v1": "succeeded", "v2": "activation_failed"}, fleet.listOutcomes())

	fleet.repairHooks()
	fleet.MustRun("retry-hook", "--wait")
	fleet.RequireActive(bad)
}

func TestServerRevertsFromReleaseThatCrashedIt(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 1, rebootFlag, "--revert-on-hook-failure", "--activation-hook", `[ "$1" != bad ] || `+crashCommand)
	agent, source := fleet.Agents[0], WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "bad", "--copies", "1")
	agent.Wait()
	agent.Start()
	fleet.waitForServer(agent, "failed", `reverted to release "v1" (hook succeeded)`)
	agent.RequireActive(source)
	fleet.MustRun("rollback", "v1", "--wait")
}

func TestDeadServerStaysInItsChannelAfterTrackerIsReplaced(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	dead := fleet.StartAgent("ams", "r1", "--channel", "tts")
	voice := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", voice, "--name", "v1", "--channel", "tts", "--wait")
	fleet.waitUntilRecordApplied() // The new tracker needs both other servers as witnesses, and --wait covers neither.
	dead.Kill()
	fleet.Trackers[0].Kill()
	fleet.Trackers[0].EraseDataDirectory()
	fleet.Trackers[0].Start()
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v1", "--wait", "--timeout", "60s")
	require.Contains(t, fleet.MustRun("status", "--channel", "tts").Stdout, dead.Name)
}

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for name, expectedWarning := range map[string]string{"closed": "log lines were dropped", "full": "the log is blocked"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 1)
			agent := fleet.Agents[0]
			agent.Stop()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			if name == "closed" {
				require.NoError(t, reader.Close())
			} else {
				size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
				require.NoError(t, err)
				_, err = writer.Write(make([]byte, size))
				require.NoError(t, err)
			}
			command := exec.CommandContext(t.Context(), GetBinaryPath(t), agent.Args...)
			command.Stderr = writer
			require.NoError(t, errors.Join(command.Start(), writer.Close()))
			t.Cleanup(func() { _ = command.Wait() }) // the end of the test kills it
			fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait", "--timeout", "60s")
			WaitUntil(t, "status warns of the log", func() bool {
				return strings.Contains(fleet.MustRun("status").Stdout, "Warning: agent-1: "+expectedWarning)
			})
		})
	}
}
