package rolloutreport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestFailedRetryOfAClearedServerKeepsTheRolloutCompleted(t *testing.T) {
	tracker, channel := newTestTracker(t), record.Channel{Active: v2, HaltClearedPosition: fixture.NewestPosition}
	hasFailed := fixture.WithActive(v2, fleetstatus.HookFailed)
	hasFailedAgain := func(node *fleetstatus.NodeStatus) {
		hasFailed(node)
		node.Report.Channels[0].FailureRecordPosition = fixture.NewestPosition
	}
	for index, option := range []fixture.Option{hasFailed, fixture.WithActive(v2, fleetstatus.HookRunning), hasFailedAgain, runsV2} {
		tracker.observe(2, newSnapshot(channel, runsV2, runsV2, option))
		require.Equal(t, StateCompleted, tracker.listAll()[0].State, "step %d", index)
	}
	require.Equal(t, 3, tracker.listAll()[0].ActivatedCount)
}
