package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func TestFailureAtAnEarlierPositionCountsForAMovedRelease(t *testing.T) {
	moved := moveRelease(*v2, 2)
	for cleared, expected := range map[record.Position]fleetstatus.Phase{{}: fleetstatus.PhaseFailed, moved.Position: fleetstatus.PhaseCleared} {
		channel := record.Channel{Active: moved, HaltClearedPosition: cleared, Moves: []record.Move{{From: v2.Position, To: moved.Position}}}
		snapshot := fixture.NewSnapshot(channel, fixture.NewServer("a", fixture.WithActive(v2, fleetstatus.HookFailed), fixture.WithSealed(moved)))
		snapshot.Nodes[0].Report.Channels[0].FailureRecordPosition = v2.Position
		node := snapshot.DescribeNode(&snapshot.Nodes[0], record.DefaultChannel, moved)
		require.Equal(t, expected, node.Phase)
		require.Equal(t, fleetstatus.StateFailed, node.State)
	}
}

func TestAcceptedFailureThatOnlyTheControllerKnowsIsCleared(t *testing.T) {
	moved := moveRelease(*v2, 2)
	snapshot := fixture.NewSnapshot(record.Channel{Active: moved}, fixture.NewServer("a", runsV1, fixture.WithSealed(moved)))
	fixture.EditRollout(snapshot, moved).Entries["a"] = rollout.Entry{Phase: rollout.PhaseExcused, RecordPosition: v2.Position}
	node := snapshot.DescribeNode(&snapshot.Nodes[0], record.DefaultChannel, moved)
	require.Equal(t, fleetstatus.PhaseCleared, node.Phase)
	require.Equal(t, fleetstatus.StateFailed, node.State)
}
