package eventlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestGapFollowsOnlyCommandsWhoseRolloutsNoLogCanHave(t *testing.T) {
	startedAt := time.Now().Add(-time.Minute)
	newPosition := func(sequence uint64) record.Position { return record.Position{Generation: 1, Sequence: sequence} }
	for name, test := range map[string]struct {
		startSequence, termSequence uint64 // termSequence is zero on a follower
		hasReachedMembers           bool
		expectedCount               int // the command, and then its gap
	}{
		"crash before the event":    {startSequence: 5, termSequence: 5, expectedCount: 1},
		"restored leader":           {startSequence: 4, termSequence: 5, expectedCount: 2},
		"clock of the operator":     {startSequence: 4, termSequence: 4, expectedCount: 1},
		"another member is silent":  {startSequence: 4},
		"every member has answered": {startSequence: 4, hasReachedMembers: true, expectedCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			command := &events.Event{ID: "1", Release: "v1", Position: newPosition(5), CreatedAt: startedAt.Add(-time.Second)}
			r := &recorder{Service: &Service{startedAt: startedAt, startPosition: newPosition(test.startSequence)}, pendingID: command.ID, pendingSince: startedAt}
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

func TestGapFollowsARestoreThatLosesNoCommand(t *testing.T) {
	index := events.NewIndex()
	index.AddEvent(&events.Event{ID: "start", Type: events.TypeRolloutStarted})
	r := &recorder{Service: &Service{startedAt: time.Now()}}
	knownissue.ExpectFailure(t, "only a restored command causes a gap", len(r.selectDueCommands(nil, index)) == 0)
}

func TestRestartWithTwoStoredCommandsWithoutEventsCausesNoGap(t *testing.T) {
	startedAt, position := time.Now().Add(-time.Minute), record.Position{Generation: 1, Sequence: 5}
	index := events.NewIndex()
	index.AddEvent(&events.Event{ID: "start", Type: events.TypeRolloutStarted})
	r := &recorder{Service: &Service{startedAt: startedAt, startPosition: position}, pendingID: "1", pendingSince: startedAt, termPosition: position}
	r.view.LeaderSince = startedAt
	commands := []*events.Event{{ID: "1", Position: record.Position{Generation: 1, Sequence: 4}}, {ID: "2", Position: position}}
	knownissue.ExpectFailure(t, "a new leader takes two commands without events for a restore", len(r.selectDueCommands(commands, index)) > len(commands))
}

func TestCrashOfEveryTrackerDuringACommitCausesNoGap(t *testing.T) {
	startedAt, position := time.Now().Add(-time.Minute), record.Position{Generation: 1, Sequence: 5}
	index := events.NewIndex()
	index.AddEvent(&events.Event{ID: "0"})
	// The record at position was only pending when this tracker started.
	r := &recorder{Service: &Service{startedAt: startedAt, startPosition: record.Position{Generation: 1, Sequence: 4}}, pendingID: "1", pendingSince: startedAt, termPosition: position}
	r.view.LeaderSince = startedAt
	due := r.selectDueCommands([]*events.Event{{ID: "1", Release: "v1", Position: position}}, index)
	knownissue.ExpectFailure(t, "a record that was pending at a crash counts as restored", len(due) > 1)
}
