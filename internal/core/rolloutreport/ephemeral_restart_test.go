package rolloutreport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestRestartOfAnEphemeralServerDoesNotProlongTheReportOfAStagedRelease(t *testing.T) {
	tracker, channel, holdsV2 := newTestTracker(t), record.Channel{Active: v1, Staged: v2}, fixture.WithSealed(v2)
	tracker.observe(2, newSnapshot(record.Channel{Active: v1}, runsV1, runsV1))
	tracker.observe(2, newSnapshot(channel, holdsV2, holdsV2))
	expected := tracker.listAll()[0]
	require.Equal(t, StateStaged, expected.State)
	downloadsV2 := fixture.WithDownload(v2, 1000, 1000)
	for _, step := range []struct {
		description string
		servers     []fixture.Option
	}{
		{"b exits", []fixture.Option{holdsV2}},
		{"b returns with an empty disk", []fixture.Option{holdsV2, downloadsV2}},
		{"c joins", []fixture.Option{holdsV2, holdsV2, downloadsV2}},
		{"c has the release", []fixture.Option{holdsV2, holdsV2, holdsV2}},
	} {
		tracker.observe(5, newSnapshot(channel, step.servers...))
		actual := tracker.listAll()[0]
		require.Equal(t, []any{StateStaged, expected.EndedAt, 2, 2}, []any{actual.State, actual.EndedAt, actual.DoneCount, actual.ServerCount}, step.description)
	}
}

func TestReportOfAPromotionHasTheServersThatJoinedAfterTheStaging(t *testing.T) {
	tracker, channel, holdsV2 := newTestTracker(t), record.Channel{Active: v1, Staged: v2}, fixture.WithSealed(v2)
	tracker.observe(2, newSnapshot(record.Channel{Active: v1}, runsV1))
	tracker.observe(2, newSnapshot(channel, holdsV2))
	tracker.observe(2, newSnapshot(channel, holdsV2, holdsV2))
	tracker.observe(2, newSnapshot(record.Channel{Active: v2}, runsV2, fixture.WithActive(v2, fleetstatus.HookRunning)))
	actual := tracker.listAll()[0]
	require.Equal(t, []any{StateInProgress, 1, 2}, []any{actual.State, actual.DoneCount, actual.ServerCount})
}
