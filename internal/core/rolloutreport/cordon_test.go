package rolloutreport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestMaintenanceDoesNotProlongTheReportOfAStagedRelease(t *testing.T) {
	tracker, channel, holdsV2 := newTestTracker(t), record.Channel{Active: v1, Staged: v2}, fixture.WithSealed(v2)
	tracker.observe(2, newSnapshot(record.Channel{Active: v1}, runsV1, runsV1))
	staged, cordoned := newSnapshot(channel, holdsV2, holdsV2), newSnapshot(channel, holdsV2, holdsV2)
	cordoned.State.CordonedNames = []string{"b"}
	tracker.observe(2, staged)
	expected := tracker.listAll()[0]
	require.Equal(t, StateStaged, expected.State)
	for index, snapshot := range []*fleetstatus.Snapshot{cordoned, staged, newSnapshot(channel, holdsV2)} {
		tracker.observe(5, snapshot)
		actual := tracker.listAll()[0]
		require.Equal(t, expected.EndedAt, actual.EndedAt, "step %d", index)
		require.Empty(t, actual.UnfinishedServers, "step %d", index)
	}
}

func TestRestartDoesNotProlongTheReportOfAStagedRelease(t *testing.T) {
	tracker, channel, holdsV2 := newTestTracker(t), record.Channel{Active: v1, Staged: v2}, fixture.WithSealed(v2)
	tracker.observe(2, newSnapshot(record.Channel{Active: v1}, runsV1, runsV1))
	staged, stopped := newSnapshot(channel, holdsV2, holdsV2), newSnapshot(channel, holdsV2, runsV1)
	stopped.Nodes[1].IsReachable = false
	tracker.observe(2, staged)
	expected := tracker.listAll()[0]
	require.Equal(t, StateStaged, expected.State)
	for index, snapshot := range []*fleetstatus.Snapshot{stopped, newSnapshot(channel, holdsV2, runsV1), staged} {
		tracker.observe(5, snapshot)
		actual := tracker.listAll()[0]
		require.Equal(t, StateStaged, actual.State, "step %d", index)
		require.Equal(t, expected.EndedAt, actual.EndedAt, "step %d", index)
		require.Equal(t, expected.DoneCount, actual.DoneCount, "step %d", index)
	}
}
