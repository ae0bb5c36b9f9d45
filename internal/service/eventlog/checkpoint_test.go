package eventlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/events"
)

// newSoleRecorder returns the leader of a group of one, whose log has recorded.
func newSoleRecorder(t *testing.T, recorded ...*events.Event) *recorder {
	t.Helper()
	r := &recorder{Service: &Service{log: openTestLog(t, t.TempDir(), maxLogSize), config: Config{
		ListMembers: func() []consensus.Member { return []consensus.Member{{IsSelf: true}} }, OnCheckpoint: func() {},
	}}}
	r.view.IsCurrent, r.view.LeaderSince = true, time.Now()
	for _, event := range recorded {
		r.log.mergeEntries(entry{Event: event})
	}
	return r
}

func newFailureEvent(id, previousID string, checkpoint int64) *events.Event {
	return &events.Event{ID: id, PreviousID: previousID, Type: events.TypeServerFailed, RecordedAt: time.UnixMicro(checkpoint)}
}

func TestGapIsRecordedOnlyForACheckpointThatTheLogLacks(t *testing.T) {
	t.Parallel()
	first := newFailureEvent("a", "", 10)
	for name, test := range map[string]struct {
		recorded   []*events.Event
		checkpoint int64
		hasGap     bool
	}{
		"node of an earlier version": {recorded: []*events.Event{first}},
		"complete log":               {recorded: []*events.Event{first, newFailureEvent("b", "a", 20)}, checkpoint: 10},
		"recorded by two trackers":   {recorded: []*events.Event{first, newFailureEvent("a", "", 20)}, checkpoint: 20},
		"expired":                    {recorded: []*events.Event{newFailureEvent("b", "a", 20)}, checkpoint: 10},
		"restored":                   {recorded: []*events.Event{first}, checkpoint: 20, hasGap: true},
		"derived again":              {recorded: []*events.Event{newFailureEvent("a", "", 30)}, checkpoint: 10, hasGap: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newSoleRecorder(t, test.recorded...)
			entryCount := len(r.log.entries)
			for _, checkpoint := range []int64{test.checkpoint, test.checkpoint, 0} {
				r.ObserveCheckpoint(checkpoint)
				r.recordLoss(t.Context())
			}
			if !test.hasGap {
				require.Len(t, r.log.entries, entryCount)
				return
			}
			require.Len(t, r.log.entries, entryCount+1)
			require.Equal(t, events.TypeGap, r.log.entries[entryCount].Event.Type)
		})
	}
}

func TestTrackerWithoutAWorkingGroupRecordsNoGap(t *testing.T) {
	t.Parallel()
	r := newSoleRecorder(t)
	r.view.IsCurrent = false
	r.ObserveCheckpoint(10)
	r.recordLoss(t.Context())
	r.log.mergeEntries(entry{Event: newFailureEvent("a", "", 10)})
	r.view.IsCurrent = true
	r.recordLoss(t.Context())
	require.Equal(t, []string{"a"}, listIDs(r.log))
}

func TestCheckpointNeedsTheDisksOfAMajority(t *testing.T) {
	t.Parallel()
	r := newSoleRecorder(t, newFailureEvent("a", "", 10))
	r.copyEntries(t.Context())
	require.Zero(t, r.GetCheckpoint())
	require.NoError(t, r.log.saveEntries())
	r.copyEntries(t.Context())
	require.Equal(t, int64(10), r.GetCheckpoint())
	r.updateCheckpoint([]int64{20, 30, 0})
	require.Equal(t, int64(10), r.GetCheckpoint())
	r.updateCheckpoint([]int64{30, 30, 0})
	require.Equal(t, int64(30), r.GetCheckpoint())
}

func TestRestartAfterAFailedSaveRecordsAGap(t *testing.T) {
	t.Parallel()
	full := newSoleRecorder(t, newFailureEvent("a", "", 10))
	full.log.path += "/missing/" + fileName
	require.Error(t, full.log.saveEntries())
	full.copyEntries(t.Context())

	restarted := newSoleRecorder(t)
	restarted.ObserveCheckpoint(full.GetCheckpoint())
	restarted.recordLoss(t.Context())
	require.Equal(t, []string{"gap-10"}, listIDs(restarted.log))
}
