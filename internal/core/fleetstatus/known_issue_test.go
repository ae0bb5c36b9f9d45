package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestPlanThatRollsBackJustBeforeAFixHasFailed(t *testing.T) {
	fixed := record.Channel{Active: v3, PastRollouts: []record.PastRollout{{Release: *v2, Outcome: "superseded"}}}
	getOutcome := func(plan *record.Plan) fleetstatus.Outcome {
		records := newRecords(
			newChannelState(record.ActionPublish, record.DefaultChannel, record.Channel{Active: v2, Plan: plan}),
			newChannelState(record.ActionPublish, record.DefaultChannel, fixed))
		return fixture.NewSnapshot(fixed).ListOutcomes(records, record.DefaultChannel, newFinder(fleetstatus.OutcomeFailed))[v2.Position]
	}
	require.Equal(t, fleetstatus.OutcomeFailed, getOutcome(nil))
	knownissue.ExpectFailure(t, "a plan that fails while a fix commits is listed as superseded",
		getOutcome(&record.Plan{ReleasePosition: v2.Position}) == fleetstatus.OutcomeSuperseded)
}
