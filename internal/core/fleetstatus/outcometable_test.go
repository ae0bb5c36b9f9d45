package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
