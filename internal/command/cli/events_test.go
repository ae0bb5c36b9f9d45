package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
)

func TestUsageErrorOfAnEventFollowerPrintsNoDocument(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "audit.toml")
	require.NoError(t, os.WriteFile(configPath, []byte("[events]\nfollow = true\n"), 0o600))
	runEvents := func(args ...string) string {
		var stdout, stderr bytes.Buffer
		require.Equal(t, exitUsage, runCommand(t.Context(), append([]string{"events", "--json", "--since", "invalid"}, args...), &stdout, &stderr))
		return stdout.String()
	}
	require.NotEmpty(t, runEvents("--follow=false"))
	require.Empty(t, runEvents("--follow=true"))
	require.Empty(t, runEvents("--config", configPath))
	t.Setenv("RACKSWARM_FOLLOW", "true")
	require.Empty(t, runEvents())
}

func TestFollowerOmitsOnlyExpiredEventsOfAReturningTracker(t *testing.T) {
	t.Parallel()
	oldestTime := time.Now().Add(-time.Hour)
	listEvents := func(oldestPreviousID string) []*events.Event {
		return []*events.Event{{ID: "5", PreviousID: oldestPreviousID, RecordedAt: oldestTime}, {ID: "6", PreviousID: "5", RecordedAt: oldestTime.Add(time.Second)}}
	}
	resumed := &eventsCommand{After: new("6")}
	require.Equal(t, oldestTime, resumed.findStartTime(listEvents("4")))
	require.Zero(t, resumed.findStartTime(listEvents("")), "the trackers have lost their disks")
	require.Zero(t, (&eventsCommand{}).findStartTime(listEvents("4")))
	require.Equal(t, oldestTime.Add(time.Second), (&eventsCommand{Since: duration(time.Minute)}).findStartTime(listEvents("4")))
}

func TestEmptyAfterIsAcceptedOnlyForAnEmptyFile(t *testing.T) {
	t.Parallel()
	auditFile, err := os.Create(filepath.Join(t.TempDir(), "audit.jsonl"))
	require.NoError(t, err)
	defer auditFile.Close()
	resumeFollower := func() string {
		var stderr bytes.Buffer
		require.NotZero(t, runCommand(t.Context(), []string{"events", "--follow", "--json", "--after", "", "--tracker", "127.0.0.1:1", "--credentials", t.TempDir()}, auditFile, &stderr))
		return stderr.String()
	}
	require.NotContains(t, resumeFollower(), "--after is empty")
	_, err = auditFile.WriteString(`{"id":"1`)
	require.NoError(t, err)
	require.Contains(t, resumeFollower(), "--after is empty")
}

// fullFile stores only the first byte of each Write.
type fullFile struct{ *os.File }

func (f fullFile) Write(data []byte) (int, error) {
	writtenBytes, _ := f.File.Write(data[:1])
	return writtenBytes, syscall.ENOSPC
}

func TestFullDiskLeavesNoIncompleteLine(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	require.NoError(t, os.WriteFile(path, []byte("first\n"), 0o600))
	auditFile, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer auditFile.Close()
	_, err = lineWriter{fullFile{auditFile}}.Write([]byte("second\n"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first\n", string(content))
}

func TestFollowerResumesFromAnotherEventOfItsFileIfTheLastIsLost(t *testing.T) {
	t.Parallel()
	retained := []*events.Event{{ID: "publish"}, {ID: "pause"}, {ID: "resume"}, {ID: "gap-rollouts-resume"}}
	isPrinted := map[string]bool{"publish": true, "pause": true, "gap-rollouts-pause": true}
	actual, err := (&eventsCommand{After: new("gap-rollouts-pause"), isPrinted: isPrinted}).skipEarlierEvents(retained)
	require.NoError(t, err)
	require.Equal(t, retained[2:], actual)

	_, err = (&eventsCommand{After: new("not in the file"), isPrinted: isPrinted}).skipEarlierEvents(retained)
	require.ErrorContains(t, err, "no tracker that answered has this event")
	_, err = (&eventsCommand{After: new("expired"), isPrinted: map[string]bool{"expired": true}}).skipEarlierEvents(retained)
	require.ErrorContains(t, err, "no tracker that answered has this event")
}
