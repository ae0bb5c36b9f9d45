package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

// newFinder returns a finder that has outcome for every release.
func newFinder(outcome fleetstatus.Outcome) fleetstatus.OutcomeFinder {
	return func(*record.Release) fleetstatus.RecordedOutcome {
		return fleetstatus.RecordedOutcome{Outcome: outcome}
	}
}

func TestOutcomeOfActiveRelease(t *testing.T) {
	active, cleared := record.Channel{Active: v2}, record.Channel{Active: v2, HaltClearedPosition: fixture.NewestPosition}
	failed, stalled := fixture.WithActive(v2, fleetstatus.HookFailed), fixture.WithStall(v2, 1, "disk is full")
	for name, testCase := range map[string]struct {
		channel            record.Channel
		a, b               fixture.Option
		recorded, expected fleetstatus.Outcome
	}{
		"a later server downloads":     {active, runsV2, stalled, fleetstatus.OutcomeSucceeded, fleetstatus.OutcomeSucceeded},
		"a later server fails":         {active, runsV2, failed, fleetstatus.OutcomeSucceeded, fleetstatus.OutcomeSucceeded},
		"a returning rack halts":       {active, runsV2, fixture.WithGrantRequest(v2), fleetstatus.OutcomeSucceeded, fleetstatus.OutcomeSucceeded},
		"a download outlasts failures": {active, failed, stalled, fleetstatus.OutcomeUnknown, fleetstatus.OutcomeFailed},
		"one failure is cleared":       {cleared, runsV2, failed, fleetstatus.OutcomeUnknown, fleetstatus.OutcomeSucceeded},
		"every failure is cleared":     {cleared, failed, failed, fleetstatus.OutcomeUnknown, fleetstatus.OutcomeFailed},
	} {
		t.Run(name, func(t *testing.T) {
			snapshot := fixture.NewSnapshot(testCase.channel, fixture.NewServer("a", testCase.a), fixture.NewServer("b", testCase.b))
			if testCase.recorded == fleetstatus.OutcomeSucceeded {
				fixture.EditRollout(fixture.AddHalt(snapshot, v2, "returned"), v2).Result = rollout.ResultSucceeded
			}
			records := newRecords(newChannelState(record.ActionPublish, record.DefaultChannel, active))
			history := snapshot.DescribeHistory(records, record.DefaultChannel, newFinder(testCase.recorded))
			require.Equal(t, testCase.expected, history.Entries[0].Outcome)
		})
	}
}

func TestReleaseThatIsActivatedAgainIsNoLongerRolledBack(t *testing.T) {
	rollback := fixture.NewRelease(v1.Name, 3)
	rollback.IsRollback = true
	var states []record.State
	for _, release := range []*record.Release{v2, rollback, fixture.NewRelease(v2.Name, 4), v3} {
		states = append(states, newChannelState(record.ActionActivate, record.DefaultChannel, record.Channel{Active: release}))
	}
	findOutcome := newFinder(fleetstatus.OutcomeSucceeded)
	history := fixture.NewSnapshot(record.Channel{Active: v3}).DescribeHistory(newRecords(states...), record.DefaultChannel, findOutcome)
	require.Equal(t, fleetstatus.OutcomeSucceeded, history.Entries[1].Outcome)
}

func TestHistoryListsEveryRunningUpload(t *testing.T) {
	both := record.Channel{Publications: fixture.ListPublications(v2, v3)}
	records := newRecords( // The earlier publication announces its upload second.
		newChannelState(record.ActionUpload, record.DefaultChannel, record.Channel{Publications: fixture.ListPublications(v3)}),
		newChannelState(record.ActionUpload, record.DefaultChannel, both))
	listPositions := func(records []*record.Record) map[string]record.Position {
		positions := map[string]record.Position{}
		for _, entry := range fixture.NewSnapshot(both).DescribeHistory(records, record.DefaultChannel, newFinder("")).Entries {
			require.NotContains(t, positions, entry.Name)
			positions[entry.Name] = entry.Position
		}
		return positions
	}
	require.Equal(t, map[string]record.Position{"v3": records[0].State.Position, "v2": records[1].State.Position}, listPositions(records))
	require.Equal(t, map[string]record.Position{"v2": v2.Position, "v3": v3.Position}, listPositions(nil), "the records are no longer stored")
}
