package e2e

import (
	"encoding/json"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// waitDocument is the result of a command with --wait and --json.
type waitDocument struct {
	Outcome            string   `json:"outcome"`
	Release            string   `json:"release"`
	ServerCount        int      `json:"server_count"`
	DoneCount          int      `json:"done_count"`
	UnfinishedServers  []string `json:"unfinished_servers"`
	FailedServers      []string `json:"failed_servers"`
	UnavailableServers []string `json:"unavailable_servers"`
}

func decodeWaitDocument(t *testing.T, result Result) (document waitDocument) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &document), result.Stdout)
	return document
}

// interruptBlockedWait runs a command with --wait until its progress matches
// pattern, and requires that it is still waiting then.
func (f *Fleet) interruptBlockedWait(pattern string, args ...string) Result {
	f.tb.Helper()
	command := f.StartCommand(append(args, "--wait")...)
	WaitUntil(f.tb, "the wait prints "+pattern, func() bool {
		require.True(f.tb, command.IsRunning(), "the wait has ended")
		return regexp.MustCompile(pattern).MatchString(command.ReadStderr())
	})
	command.SendSignal(syscall.SIGINT)
	result := command.Wait()
	result.RequireFailure(f.tb, 130, "was waiting for")
	return result
}

func TestWaitIgnoresReportMadeBeforeTheCommand(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 4)
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	wiped, frozen := fleet.Agents[1], fleet.Agents[2]
	wiped.Kill()
	wiped.EraseDataDirectory()
	frozen.SendSignal(syscall.SIGSTOP) // its connection stays open, so it still looks reachable
	fleet.interruptBlockedWait(`2 of 4 servers, all unreachable`, "publish", source, "--name", "v1")

	wiped.Start()
	frozen.SendSignal(syscall.SIGCONT)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.RequireActive(source)
}

func TestWaitIgnoresServerThatRunsOtherContent(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--stage")
	fleet.MustRun("activate", "v2", "--server", "agent-1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--stage", "--wait")

	// No record selects v2 any more, but agent-1 still runs it.
	fleet.Run("publish", source, "--name", "v1", "--wait").RequireFailure(t, 1, `1 of 2 servers: agent-1 (staged: release "v2" was activated here`)
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(source)
}

func TestMaxUnavailableExcusesDeadServer(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 3)
	fleet.Agents[2].Kill()
	source := WriteRelease(t, 1, smallSize)
	blocked := fleet.StartCommand("publish", source, "--name", "v1", "--wait", "--max-unavailable", "33%", "--json")
	blocked.WaitForStderr("--max-unavailable 1 succeeds without them")

	expected := waitDocument{
		Outcome: "succeeded", Release: "v1", ServerCount: 3, DoneCount: 2,
		UnfinishedServers: []string{"agent-3"}, FailedServers: []string{}, UnavailableServers: []string{"agent-3"},
	}
	require.Equal(t, expected, decodeWaitDocument(t, fleet.MustRun("publish", source, "--name", "v1", "--wait", "--max-unavailable", "34%", "--json")))
	require.Contains(t, fleet.MustRun("rollback", "v1", "--wait", "--max-unavailable", "1").Stdout, "--max-unavailable: agent-3.")
	require.True(t, blocked.IsRunning())

	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	require.Equal(t, "superseded", decodeWaitDocument(t, blocked.Wait()).Outcome)
	fleet.Trackers[0].WaitForStderr(`msg="node unreachable" node_name=agent-3`)
	fleet.Agents[2].Start()
	fleet.Trackers[0].WaitForStderr(`msg="node returned" node_name=agent-3`)
}

func TestMaxUnavailableNeverExcusesServerThatDiedInItsHook(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.StartAgent("ams", "r2", "--activation-hook", "kill -KILL $PPID")
	fleet.WaitUntilRegistered()

	// Any other server would be excused after 5 s of silence.
	result := fleet.interruptBlockedWait(`1 of 2 servers.*agent-2 \(unreachable, hook running: disconnected; last report ([6-9]|\d\d)s ago`,
		"publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--max-unavailable", "1", "--json")
	require.Equal(t, waitDocument{
		Outcome: "unknown", Release: "v1", ServerCount: 2, DoneCount: 1,
		UnfinishedServers: []string{"agent-2"}, FailedServers: []string{}, UnavailableServers: []string{},
	}, decodeWaitDocument(t, result))
}

func TestWaitConcernsOnlySubscribersOfChannel(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.StartAgent("ams", "r1", "--channel", "asr")
	fleet.StartAgent("ams", "r2", "--channel", "tts", "--activation-hook", "false")
	fleet.WaitUntilRegistered()
	fleet.Agents[0].Kill()

	source := WriteRelease(t, 1, smallSize)
	require.Equal(t, 1, decodeWaitDocument(t, fleet.MustRun("publish", source, "--name", "v1", "--channel", "asr", "--wait", "--json")).ServerCount)
	failed := decodeWaitDocument(t, fleet.Run("publish", source, "--name", "v1", "--channel", "tts", "--wait", "--max-unavailable", "1", "--json"))
	require.Equal(t, []any{"activation_failed", []string{"agent-3"}}, []any{failed.Outcome, failed.FailedServers})
	require.Regexp(t, `(?s)Channel: +asr.*State: +active.*Channel: +tts.*State: +(failed|halted)`, fleet.MustRun("status").Stdout)
}
