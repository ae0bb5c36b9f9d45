package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestEndOfARestoredHaltIsNoSuccessWhileServersArePending(t *testing.T) {
	snapshot := newFleetSnapshot(record.Channel{Active: v2}, "sfhhhhh")
	state := fixture.EditRollout(snapshot, v2)
	state.Result, state.LacksHistory, state.HaltingCount = rollout.ResultSucceeded, true, 1
	require.Equal(t, fleetstatus.OutcomeFailed, snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome)
	state.Halt, state.HaltingCount, state.Entries["server-1"] = rollout.HaltNone, 0, rollout.Entry{Phase: rollout.PhaseExcused}
	knownissue.ExpectFailure(t, "the success of emptied trackers on one server counts again once the restored halt has ended",
		snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome == fleetstatus.OutcomeSucceeded)
}
