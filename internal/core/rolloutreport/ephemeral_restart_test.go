package rolloutreport

import (
	"testing"

	"github.com/stretchr/testify/require"

	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestRestartOfAnEphemeralServerDoesNotProlongTheReportOfAStagedRelease(t *testing.T) {
	tracker, channel, holdsV2 := newTestTracker(t), record.Channel{Active: v1, Staged: v2}, fixture.WithSealed(v2)
	tracker.observe(2, newSnapshot(record.Channel{Active: v1}, runsV1, runsV1))
	tracker.observe(2, newSnapshot(channel, holdsV2, holdsV2))
	expected := tracker.listAll()[0]
	require.Equal(t, StateStaged, expected.State)
	tracker.observe(5, newSnapshot(channel, holdsV2)) // The exit has removed the second server.
	tracker.observe(5, newSnapshot(channel, holdsV2, holdsV2))
	actual := tracker.listAll()[0]
	require.Equal(t, StateStaged, actual.State)
	knownissue.ExpectFailure(t, "the return of an ephemeral server moves the end of a staged release's report", actual.EndedAt.After(expected.EndedAt))
}
