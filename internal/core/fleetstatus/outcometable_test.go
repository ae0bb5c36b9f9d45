package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestHookThatFailsJustBeforeARollbackFailsItsRollout(t *testing.T) {
	rollback := fixture.NewRelease(v1.Name, 3)
	rollback.IsRollback = true
	snapshot := fixture.NewSnapshot(record.Channel{Active: rollback, PastRollouts: []record.PastRollout{{Release: *v2, Outcome: "rolled_back"}}})
	for recorded, expected := range map[fleetstatus.Outcome]fleetstatus.Outcome{
		fleetstatus.OutcomeFailed: fleetstatus.OutcomeFailed, fleetstatus.OutcomeSucceeded: fleetstatus.OutcomeRolledBack,
	} {
		require.Equal(t, expected, snapshot.ListOutcomes(nil, record.DefaultChannel, newFinder(recorded))[v2.Position])
	}
}

func TestSignedFailureOutlastsThePastRolloutsOfTheNewestRecord(t *testing.T) {
	var states []record.State
	for _, channel := range []record.Channel{{Active: v1}, {Active: v2, PastRollouts: []record.PastRollout{{Release: *v1, Outcome: "activation_failed"}}}, {Active: v3}} {
		states = append(states, newChannelState(record.ActionPublish, record.DefaultChannel, channel))
	}
	outcomes := fixture.NewSnapshot(record.Channel{Active: v3}).ListOutcomes(newRecords(states...), record.DefaultChannel, newFinder(fleetstatus.OutcomeSucceeded))
	require.Equal(t, fleetstatus.OutcomeFailed, outcomes[v1.Position])
}

func TestStagedReleaseHasTheOutcomeOfItsDeployment(t *testing.T) {
	deployed := fixture.NewRelease(v2.Name, 4)
	snapshot := fixture.NewSnapshot(record.Channel{Active: deployed}, fixture.NewServer("a", fixture.WithActive(deployed, fleetstatus.HookNone)))
	records := newRecords(newChannelState(record.ActionStage, record.DefaultChannel, record.Channel{Staged: v2}))
	entries := snapshot.DescribeHistory(records, record.DefaultChannel, newFinder(fleetstatus.OutcomeUnknown)).Entries
	require.Len(t, entries, 2)
	for _, entry := range entries {
		require.Equal(t, fleetstatus.OutcomeSucceeded, entry.Outcome, entry.Action)
	}
}

func TestReleaseThatMostServersFailAfterItsSuccessHasFailed(t *testing.T) {
	for health, expected := range map[rollout.Health]fleetstatus.Outcome{rollout.HealthHealthy: fleetstatus.OutcomeSucceeded, rollout.HealthUnhealthy: fleetstatus.OutcomeFailed} {
		snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", fixture.WithActive(v1, fleetstatus.HookSucceeded), fixture.WithHealth(health)))
		fixture.EditRollout(snapshot, v1).Result = rollout.ResultSucceeded
		status := snapshot.DescribeRollout(record.DefaultChannel, v1)
		require.Equal(t, expected, status.Outcome)
		require.EqualValues(t, expected, status.DescribeReplacement(v2).Outcome)
	}
}

func TestReleaseThatIsReplacedDuringItsDownloadIsSuperseded(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", fixture.WithDownload(v1, 1, 1)))
	require.EqualValues(t, fleetstatus.OutcomeSuperseded, snapshot.DescribeRollout(record.DefaultChannel, v1).DescribeReplacement(v2).Outcome)
}

func TestPlanThatRollsBackJustBeforeAFixHasFailed(t *testing.T) {
	fixed := record.Channel{Active: v3, PastRollouts: []record.PastRollout{{Release: *v2, Outcome: "superseded"}}}
	getOutcome := func(plan *record.Plan, hasPlanFailed bool) fleetstatus.Outcome {
		records := newRecords(
			newChannelState(record.ActionPublish, record.DefaultChannel, record.Channel{Active: v2, Plan: plan}),
			newChannelState(record.ActionPublish, record.DefaultChannel, fixed))
		return fixture.NewSnapshot(fixed).ListOutcomes(records, record.DefaultChannel, func(*record.Release) fleetstatus.RecordedOutcome {
			return fleetstatus.RecordedOutcome{Outcome: fleetstatus.OutcomeFailed, HasPlanFailed: hasPlanFailed}
		})[v2.Position]
	}
	plan := &record.Plan{ReleasePosition: v2.Position}
	require.Equal(t, fleetstatus.OutcomeFailed, getOutcome(nil, false))
	require.Equal(t, fleetstatus.OutcomeFailed, getOutcome(plan, true))
	require.Equal(t, fleetstatus.OutcomeSuperseded, getOutcome(plan, false), "the plan has tolerated the failure")
}
