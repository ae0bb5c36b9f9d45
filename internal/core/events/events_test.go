package events

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

func listIDs(listed []*Event) (ids []string) {
	for _, event := range listed {
		ids = append(ids, event.ID)
	}
	return ids
}

func TestMissingCommandIsAGapUntilItArrives(t *testing.T) {
	t.Parallel()
	var history []*record.Record
	var parent *record.Record
	for index, action := range []record.Action{record.ActionFormGroup, record.ActionPause, record.ActionReserve, record.ActionResume} {
		parent = &record.Record{Digest: record.Digest{byte(index)}, State: record.State{
			Action: action, Position: record.Position{Generation: 1, Sequence: uint64(index + 1)}, Trackers: record.TrackerGroup{ID: 1}, Lineage: record.NewLineage(parent),
		}}
		history = append(history, parent)
	}
	listCommands := func(records ...*record.Record) []*Event {
		return NewIndex().ListNewCommands(records, record.Position{})
	}
	expected := []string{"1.1-00000000", "1.2-01000000", "1.4-03000000"}
	require.Equal(t, expected, listIDs(NewIndex().MergeEvents(listCommands(history...))))
	require.Equal(t, expected, listIDs(NewIndex().MergeEvents(listCommands(history[0], history[1], history[3]))), "a reservation is no command")

	incomplete := listCommands(history[0], history[3])
	require.Equal(t, []string{expected[0], "gap-" + expected[2], expected[2]}, listIDs(NewIndex().MergeEvents(incomplete)))
	require.Equal(t, expected, listIDs(NewIndex().MergeEvents(append(incomplete, listCommands(history[1])...))))
}

func TestMergeOrdersAnEventAfterItsPredecessorInSpiteOfClockSkew(t *testing.T) {
	t.Parallel()
	index, first, second := NewIndex(), &Event{ID: "a", RecordedAt: time.Unix(9, 0)}, &Event{ID: "b", PreviousID: "a", RecordedAt: time.Unix(1, 0)}
	require.Equal(t, []*Event{first, second}, index.MergeEvents([]*Event{second, first, second}))
	require.Empty(t, index.MergeEvents([]*Event{first}))
	third := &Event{ID: "c"}
	index.LinkEvent(third, time.Unix(2, 0))
	require.Positive(t, third.RecordedAt.Compare(first.RecordedAt))
}

func TestRepeatedHaltsAreDistinctAndAStaleStateAddsNothing(t *testing.T) {
	t.Parallel()
	index, position := NewIndex(), record.Position{Generation: 1, Sequence: 2}
	fleet := record.State{Channels: map[string]record.Channel{"llm": {Active: &record.Release{Name: "v1", Position: position}}}}
	recordState := func(version, failureSequence uint64) (types []Type) {
		current := &rollout.Rollout{Position: position, ReleaseName: "v1"}
		if failureSequence > 0 {
			current.Halt = rollout.HaltFailed
			current.Entries = map[string]rollout.Entry{"a": {Phase: rollout.PhaseFailed, Cause: "exit status 1", RecordPosition: record.Position{Generation: 1, Sequence: failureSequence}}}
		}
		state := rollout.State{Version: version, Channels: map[string]rollout.Channel{"llm": {Rollouts: []*rollout.Rollout{current}}}}
		for _, event := range index.ListRolloutEvents(state, fleet) {
			if index.AddEvent(event) {
				types = append(types, event.Type)
			}
		}
		return types
	}
	require.Equal(t, []Type{TypeRolloutStarted, TypeServerFailed, TypeRolloutHalted}, recordState(2, 2))
	require.Empty(t, recordState(1, 0))
	require.Empty(t, recordState(3, 2))
	require.Equal(t, []Type{TypeRolloutResumed}, recordState(4, 0))
	require.Empty(t, recordState(3, 2))
	require.Equal(t, []Type{TypeServerFailed, TypeRolloutHalted}, recordState(5, 3))
	fleet.Channels["llm"] = record.Channel{Active: &record.Release{Name: "v2", Position: record.Position{Generation: 1, Sequence: 4}}}
	require.Equal(t, []Type{TypeRolloutSuperseded}, recordState(6, 0))
	require.Empty(t, recordState(7, 0))
}

func TestOnlyAFailedRetryIsAnotherFailure(t *testing.T) {
	t.Parallel()
	listDetails := func(entry rollout.Entry) (details []string) {
		for _, event := range listFailures("llm", &rollout.Rollout{Entries: map[string]rollout.Entry{"a": entry}}) {
			details = append(details, event.Detail)
		}
		return details
	}
	require.Empty(t, listDetails(rollout.Entry{Phase: rollout.PhaseGranted}))
	require.Equal(t, []string{"second output"}, listDetails(rollout.Entry{Phase: rollout.PhaseFailed, Cause: "second output"}))
}

func TestSkippedStepsAreLoggedForTheActiveRelease(t *testing.T) {
	t.Parallel()
	newPosition := func(sequence uint64) record.Position { return record.Position{Generation: 1, Sequence: sequence} }
	describeActivation := func(stagedSelectedPosition record.Position) []string {
		event := describeCommand("id", &record.Record{State: record.State{
			Action: record.ActionActivate, ActionChannel: "llm", Position: newPosition(5), Channels: map[string]record.Channel{"llm": {
				Active: &record.Release{Name: "v2", Position: newPosition(2)}, Plan: &record.Plan{ReleasePosition: newPosition(2)},
				Staged: &record.Release{Name: "v3", Position: newPosition(3), SelectedPosition: stagedSelectedPosition}, Canaries: []record.Selector{{Server: "a"}},
			}},
		}}, nil)
		return []string{event.Release, event.Detail}
	}
	require.Equal(t, []string{"v2", "skips the steps of the plan"}, describeActivation(newPosition(4)))
	require.Equal(t, []string{"v3", "canaries: a"}, describeActivation(newPosition(5)))
}

func TestLineEscapesControlCharacters(t *testing.T) {
	t.Parallel()
	require.Contains(t, (&Event{Type: TypeServerFailed, Detail: "a\n\x1b[2J"}).FormatLine(), `a\n\x1b[2J`)
}
