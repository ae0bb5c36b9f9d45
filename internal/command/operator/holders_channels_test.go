package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestRollbackNeedsAnOriginThatHasAppliedEveryChannel(t *testing.T) {
	target, channel := fleetstatustest.NewRelease("v1", 1), record.Channel{Active: fleetstatustest.NewRelease("v5", 5)}
	otherRelease := fleetstatustest.NewRelease("other", 9)
	positions := listRetentionPositions(&record.State{Channels: map[string]record.Channel{record.DefaultChannel: channel, "other": {Active: otherRelease}}})
	for _, test := range []struct {
		isOrigin, isConfirmed bool
		reportedPosition      record.Position
	}{
		{true, true, otherRelease.Position},
		{true, false, channel.Active.Position},
		{false, true, channel.Active.Position},
	} {
		node := fleetstatustest.NewServer("a", fleetstatustest.WithConfirmation(true))
		node.IsOrigin, node.Report.RecordPosition, node.Report.HeldDigests = test.isOrigin, test.reportedPosition, []manifest.Digest{target.ManifestDigest}
		wait := &holderWait{channel: record.DefaultChannel, release: target, position: channel.Active.Position, positions: positions}
		require.NoError(t, wait.run(t.Context(), singleSnapshot{fleetstatustest.NewSnapshot(channel, node)}))
		require.Equal(t, test.isConfirmed, wait.isConfirmed, "%+v", test)
	}
}

func TestRetentionPositionAfterAPlanRollbackIsThatOfARecord(t *testing.T) {
	channel := record.Channel{Active: fleetstatustest.NewRelease("v3", 5)}
	channel.Plan = &record.Plan{ReleasePosition: channel.Active.Position, Fallback: fleetstatustest.NewRelease("v2", 3), RollsBack: true}
	require.Equal(t, channel.Active.Position, getRetentionPosition(channel.ApplyPlanRollback()))
}
