package eventlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
)

func TestGapFollowsOnlyCommandsWhoseRolloutsNoLogCanHave(t *testing.T) {
	startedAt := time.Now().Add(-time.Minute)
	newPosition := func(sequence uint64) record.Position { return record.Position{Generation: 1, Sequence: sequence} }
	for name, test := range map[string]struct {
		termSequence                  uint64 // zero on a follower
		isRestored, hasReachedMembers bool
		expectedCount                 int // the command, and then its gap
	}{
		"crash before the event":    {termSequence: 5, expectedCount: 1},
		"restored leader":           {isRestored: true, termSequence: 5, expectedCount: 2},
		"clock of the operator":     {isRestored: true, termSequence: 4, expectedCount: 1},
		"another member is silent":  {isRestored: true},
		"every member has answered": {isRestored: true, hasReachedMembers: true, expectedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			command := &events.Event{ID: "1", Release: "v1", Position: newPosition(5), CreatedAt: startedAt.Add(-time.Second)}
			r := &recorder{Service: &Service{startedAt: startedAt, config: Config{IsRestored: test.isRestored}}, pendingID: command.ID, pendingSince: startedAt}
			if r.hasReachedMembers.Store(test.hasReachedMembers); test.termSequence > 0 {
				r.view.LeaderSince, r.termPosition = startedAt, newPosition(test.termSequence)
			}
			index := events.NewIndex()
			index.AddEvent(&events.Event{ID: "0"})
			require.Len(t, r.selectDueCommands([]*events.Event{command}, index), test.expectedCount)
		})
	}
}

func TestGapFollowsAnyRestoredCommandDuringARollout(t *testing.T) {
	index, commands := events.NewIndex(), []*events.Event{{ID: "retry", Action: record.ActionConfirm}}
	index.AddEvent(&events.Event{ID: "start", Type: events.TypeRolloutStarted})
	require.Len(t, index.AppendRolloutGap(commands), 2)
	index.AddEvent(&events.Event{ID: "result", Type: events.TypeRolloutSucceeded})
	require.Len(t, index.AppendRolloutGap(commands), 1)
}

func TestGapFollowsARestoredCommandThatEndsAFailure(t *testing.T) {
	for _, action := range []record.Action{record.ActionRetryHook, record.ActionClearHalt} {
		require.Len(t, events.NewIndex().AppendRolloutGap([]*events.Event{{ID: "1", Action: action}}), 2, action)
	}
}

func TestRestartWithTwoStoredCommandsWithoutEventsCausesNoGap(t *testing.T) {
	startedAt, position := time.Now().Add(-time.Minute), record.Position{Generation: 1, Sequence: 5}
	index := events.NewIndex()
	index.AddEvent(&events.Event{ID: "start", Type: events.TypeRolloutStarted})
	r := &recorder{Service: &Service{startedAt: startedAt}, pendingID: "1", pendingSince: startedAt, termPosition: position}
	r.view.LeaderSince = startedAt
	commands := []*events.Event{{ID: "1", Position: record.Position{Generation: 1, Sequence: 4}}, {ID: "2", Position: position}}
	require.Len(t, r.selectDueCommands(commands, index), len(commands))
}

func TestCrashOfEveryTrackerDuringACommitCausesNoGap(t *testing.T) {
	startedAt, position := time.Now().Add(-time.Minute), record.Position{Generation: 1, Sequence: 5}
	index := events.NewIndex()
	index.AddEvent(&events.Event{ID: "0"})
	// The record at position was only pending when this tracker started.
	r := &recorder{Service: &Service{startedAt: startedAt}, pendingID: "1", pendingSince: startedAt, termPosition: position}
	r.view.LeaderSince = startedAt
	due := r.selectDueCommands([]*events.Event{{ID: "1", Release: "v1", Position: position}}, index)
	require.Len(t, due, 1)
}
