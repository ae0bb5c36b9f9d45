package e2e

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// requireAbsentFromStatus fails the test if status mentions text: at once in the fields that come from the
// record, and anywhere in either form as soon as every node has reported that record.
func requireAbsentFromStatus(t *testing.T, fleet *Fleet, text string) {
	t.Helper()
	type report struct {
		RecordPosition record.Position `json:"record_position"`
	}
	var document string
	WaitUntil(t, "every node has reported the newest record", func() bool {
		var status struct {
			report

			Origins  []report `json:"origins"`
			Servers  []report `json:"servers"`
			Channels []struct {
				Name             string `json:"name"`
				ActiveRelease    string `json:"active_release"`
				StagedRelease    string `json:"staged_release"`
				UploadingRelease string `json:"uploading_release"`
			} `json:"channels"`
		}
		document = fleet.MustRun("status", "--json").Stdout
		require.NoError(t, json.Unmarshal([]byte(document), &status))
		require.NotEmpty(t, status.Channels)
		require.NotContains(t, fmt.Sprint(status.Channels), text)
		return !slices.ContainsFunc(slices.Concat(status.Origins, status.Servers), func(node report) bool { return node != status.report })
	})
	require.NotContains(t, document, text)
	require.NotContains(t, fleet.MustRun("status").Stdout, text)
}

func TestSignalWithdrawsTheUpload(t *testing.T) {
	t.Parallel()
	fleet, _ := startGatedFleet(t)
	for index, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
		publish := startGatedPublish(fleet, WriteRelease(t, byte(index), largeSize), "interrupted")
		publish.SendSignal(signal)
		publish.Wait().RequireFailure(t, 130)
		requireAbsentFromStatus(t, fleet, "interrupted")
		fleet.WaitUntilServers("is idle", func(server ServerStatus) bool { return server.State == "idle" && server.Reason == "" })
	}
}

func TestUploadLapsesUnlessItsPublisherRuns(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	liveSource, killedSource := WriteRelease(t, 1, largeSize), WriteRelease(t, 2, largeSize)
	killed := startGatedPublish(fleet, killedSource, "killed")
	live := fleet.StartCommand("publish", liveSource, "--name", "running", "--channel", "other")
	isShown := func(name, channel string) bool {
		return strings.Contains(fleet.MustRun("status", "--json", "--channel", channel).Stdout, fmt.Sprintf("%q", name))
	}
	WaitUntil(t, "the second upload is shown", func() bool {
		return strings.Contains(fleet.Run("status", "--json", "--channel", "other").Stdout, `"running"`)
	})
	killed.Kill()
	killTime := time.Now()
	WaitUntil(t, "the lease has lapsed", func() bool {
		pollTime := time.Now()
		isLapsed := !isShown("killed", "default")
		require.True(t, isLapsed || pollTime.Sub(killTime) < time.Minute, "the upload is shown a minute after SIGKILL")
		return isLapsed
	})
	fleet.WaitUntilServers("is idle", func(server ServerStatus) bool { return server.State == "idle" && server.Reason == "" })

	fleet.Trackers[0].Kill()
	fleet.Trackers[0].Start()
	requireAbsentFromStatus(t, fleet, "killed")
	require.True(t, isShown("running", "other"), "a running publisher renews its lease")

	// A lapsed publication blocks no fix. Its command may only be cut off, so its repetition does not undo the fix.
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "fix")
	openGate()
	live.Wait().RequireSuccess(t)
	fleet.Run("publish", killedSource, "--name", "killed").RequireFailure(t, 1, "superseded")
	fleet.MustRun("publish", killedSource, "--name", "renamed", "--wait")
	fleet.RequireActive(killedSource)
}

func TestInterruptedPublicationDisturbsNoOther(t *testing.T) {
	t.Parallel()
	t.Run("two servers", func(t *testing.T) {
		t.Parallel()
		interruptSecondPublication(t, "r1", "r2")
	})
	// With a peer, the bytes would depend on the machine's load: a late transfer is repeated from the other source.
	t.Run("one server", func(t *testing.T) {
		t.Parallel()
		fleet := interruptSecondPublication(t, "r1")
		require.LessOrEqual(t, fleet.GetStatus().Servers[0].DownloadedBytes, int64(largeSize*105/100))
	})
}

var releaseIDPattern = regexp.MustCompile(`release_id=\w+`)

// interruptSecondPublication requires that a server in each of racks opens the release of the first publication once, opens no other, and activates it.
func interruptSecondPublication(t *testing.T, racks ...string) *Fleet {
	t.Helper()
	fleet, openGate := startGatedRacks(t, uploadQuota, racks...)
	source := WriteRelease(t, 1, largeSize)
	running := startGatedPublish(fleet, source, "v2")
	later := fleet.StartCommand("publish", WriteRelease(t, 2, largeSize), "--name", "later", "--upload-rate", "1kbit")
	WaitUntil(t, "the later upload is announced", func() bool { return strings.Contains(fleet.MustRun("status", "--json").Stdout, `"later"`) })
	later.SendSignal(syscall.SIGTERM)
	later.Wait().RequireFailure(t, 130)
	require.Contains(t, fleet.MustRun("status").Stdout, "v2")

	openGate()
	running.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
	for _, agent := range fleet.Agents {
		agentLog := agent.ReadStderr()
		require.Len(t, slices.Compact(releaseIDPattern.FindAllString(agentLog, -1)), 1)
		require.Equal(t, 1, strings.Count(agentLog, "release opened")+strings.Count(agentLog, "draft opened"))
		require.NotContains(t, agentLog, "release deleted")
	}
	return fleet
}

func TestRepeatedPublicationCancelsNoOther(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	first, second := WriteRelease(t, 1, smallSize), WriteRelease(t, 2, largeSize)
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	running := startGatedPublish(fleet, second, "v2")
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	openGate()
	running.Wait().RequireSuccess(t)
	fleet.RequireActive(second)
}

func TestSupersededPublicationStaysSuperseded(t *testing.T) {
	t.Parallel()
	for name, isKilled := range map[string]bool{"running": false, "killed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, openGate := startGatedFleet(t)
			source, fix := WriteRelease(t, 1, largeSize), WriteRelease(t, 2, smallSize)
			slow := startGatedPublish(fleet, source, "v2")
			if isKilled {
				slow.Kill()
			}
			fleet.MustRun("publish", fix, "--name", "fix", "--wait")
			slow.Wait()
			openGate()
			for _, flag := range []string{"--wait", "--stage"} {
				require.Contains(t, fleet.Run("publish", source, "--name", "v2", flag, "--json").Stdout, `"outcome": "superseded"`)
			}
			fleet.RequireActive(fix)
		})
	}
}

func TestSourceIsNotReleasedWithoutACopy(t *testing.T) {
	t.Parallel()
	for name, isOriginRestarted := range map[string]bool{"origin loses its disk": true, "origin stays down": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, source := StartFleet(t, 0), WriteRelease(t, 1, largeSize/4)
			publish := fleet.StartCommand("publish", source, "--name", "v1", "--copies", "1", "--upload-rate", "2Mbit")
			WaitUntil(t, "the upload is announced", func() bool { return strings.Contains(fleet.MustRun("status", "--json").Stdout, `"v1"`) })
			publish.SendSignal(syscall.SIGSTOP) // so that the upload outlasts the next command
			fleet.Run("publish", t.TempDir(), "--name", "later").RequireFailure(t, 1, "is empty")

			// The stopped tracker holds the commit back while the origin fails.
			fleet.Trackers[0].SendSignal(syscall.SIGSTOP)
			publish.SendSignal(syscall.SIGCONT)
			publish.WaitForStderr("Uploaded")
			fleet.Origins[0].Kill()
			fleet.Origins[0].EraseDataDirectory()
			fleet.Trackers[0].SendSignal(syscall.SIGCONT)
			if !isOriginRestarted {
				result := publish.Wait()
				require.NotZero(t, result.ExitCode)
				require.NotContains(t, result.Stdout, "may be deleted")
				return
			}
			fleet.Origins[0].Start()
			require.Contains(t, publish.Wait().RequireSuccess(t).Stdout, "may be deleted")
			require.NotEmpty(t, listPacks(t, fleet.Origins[0]))
			fleet.StartAgent("ams", "r1")
			fleet.WaitUntilServers("has activated v1", func(server ServerStatus) bool { return server.ActiveRelease == "v1" })
			fleet.RequireActive(source)
		})
	}
}

func TestPublishersThatWaitForCopiesBlockNoFix(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteRelease(t, 1, smallSize)
	for index := range 14 {
		fleet.StartCommand("publish", source, "--name", "v1", "--channel", fmt.Sprint("waiting-", index), "--copies", "3").WaitForStderr("Waiting for")
	}
	fix := WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", fix, "--name", "fix", "--wait")
	fleet.RequireActive(fix)
}

func TestMistypedChannelLeavesNoTrace(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	requireWarning := func(result Result) {
		t.Helper()
		var document struct {
			Warnings []string `json:"warnings"`
		}
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &document))
		require.Contains(t, strings.Join(document.Warnings, "\n"), `no server subscribes to channel "typo"`)
	}

	refused := fleet.Run("publish", t.TempDir(), "--name", "v2", "--channel", "typo", "--json")
	refused.RequireFailure(t, 1, "is empty")
	requireAbsentFromStatus(t, fleet, "typo")
	requireWarning(refused)

	requireWarning(fleet.MustRun("publish", source, "--name", "v2", "--channel", "typo", "--copies", "1", "--json"))
	require.Contains(t, fleet.MustRun("status", "--json").Stdout, "typo")
	for range 2 {
		fleet.MustRun("remove-channel", "typo")
	}
	requireAbsentFromStatus(t, fleet, "typo")

	fleet.Run("remove-channel", "default").RequireFailure(t, 1, "while servers subscribe to it: agent-1")
	fleet.RequireActive(source)
}
