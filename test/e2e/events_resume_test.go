package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
)

// appendEvents runs the manual's follower, which resumes if path has events, until that file has the event with summary. It returns the file's events.
func (f *Fleet) appendEvents(path, summary string) (printed []*events.Event) {
	f.tb.Helper()
	var args []string
	readEvents := func() {
		content, _ := os.ReadFile(path) // It may be absent.
		printed = nil
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			printed = append(printed, &events.Event{})
			require.NoError(f.tb, json.Unmarshal(line, printed[len(printed)-1]))
		}
	}
	if readEvents(); len(printed) > 0 {
		args = append(args, "--after", printed[len(printed)-1].ID)
	}
	follower := StartWith(f.tb, StartOptions{BinaryPath: "sh"}, slices.Concat(
		[]string{"-c", `exec "$@" >>"$0"`, path, GetBinaryPath(f.tb), "events", "--follow", "--json", "--credentials", f.OperatorCredentials}, f.listTrackerArgs(), args)...)
	WaitUntil(f.tb, "the follower has printed "+summary, func() bool {
		readEvents()
		return slices.Contains(summarizeEvents(printed), summary)
	})
	follower.Kill()
	readEvents()
	return printed
}

func TestFollowerResumesOnAnEmptiedTracker(t *testing.T) {
	t.Parallel()
	for name, isPausePrinted := range map[string]bool{"after the pause": true, "before the pause": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, path := StartFleet(t, 1), filepath.Join(CreateDirectory(t), "audit.jsonl")
			publishSequence(t, fleet, 1, 1, smallSize, "--wait")
			fleet.appendEvents(path, "rollout_succeeded v1")
			if fleet.MustRun("pause"); isPausePrinted {
				fleet.appendEvents(path, "pause")
			}
			fleet.Trackers[0].Kill()
			fleet.Trackers[0].EraseDataDirectory()
			fleet.Trackers[0].Start()
			fleet.waitForEvent("rollout_succeeded v1")
			fleet.MustRun("resume")

			actual := fleet.appendEvents(path, "resume")
			require.Subset(t, summarizeEvents(actual), []string{"rollout_succeeded v1", "pause"})
			ids := listEventIDs(actual)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), len(ids), "%q", summarizeEvents(actual))
		})
	}
}
