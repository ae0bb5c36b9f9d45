package operator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

// singleSnapshot is a watch that ends after one snapshot.
type singleSnapshot struct{ snapshot *fleetstatus.Snapshot }

func (s singleSnapshot) WatchSnapshots(_ context.Context, _ trackerclient.WatchOptions, handle func(*fleetstatus.Snapshot) (bool, error)) error {
	_, err := handle(s.snapshot)
	return err
}

func TestRollbackChecksAgainOnlyForAChannelOfItsHolders(t *testing.T) {
	lease, changed := &holderLease{}, record.Position{Sequence: 1}
	require.True(t, lease.isOutdated(nil, nil))
	lease.holders = append(lease.holders, new(fleetstatustest.NewServer("a")))
	require.False(t, lease.isOutdated(nil, map[string]record.Position{"other": changed}))
	require.True(t, lease.isOutdated(nil, map[string]record.Position{record.DefaultChannel: changed}))
}

// With an unresponsive holder, each checkHeld takes holderTimeout, during which the next publication causes another conflict.
func TestRollbackIsNotStarvedByAnotherChannelOfItsHolders(t *testing.T) {
	const conflictCount = 100
	for _, channel := range []string{"other", record.DefaultChannel} {
		for _, isOrigin := range []bool{false, true} {
			holder := fleetstatustest.NewServer("a")
			holder.IsOrigin, holder.Report.Channels = isOrigin, []fleetstatus.ChannelReport{{Name: record.DefaultChannel}, {Name: "other"}}
			var checkedPositions map[string]record.Position
			lease, checkCount := &holderLease{}, 0
			for index := range uint64(conflictCount) {
				if positions := (map[string]record.Position{channel: {Sequence: 1 + index}}); lease.isOutdated(checkedPositions, positions) {
					checkedPositions, checkCount = positions, checkCount+1
					lease.setHolders([]*fleetstatus.NodeStatus{&holder})
					require.Equal(t, []string{holder.Address}, lease.addresses)
					lease.addresses = nil // The test dials no node.
					lease.requestLease(t.Context(), fleetstatustest.NewRelease("v1", 1).ManifestDigest)
				}
			}
			require.Equal(t, maxLeasedCheckCount, checkCount, "channel %q, isOrigin %t", channel, isOrigin)
		}
	}
}

func TestRollbackNeedsAHolderThatHasAppliedTheNewestRelease(t *testing.T) {
	target, channel := fleetstatustest.NewRelease("v1", 1), record.Channel{Active: fleetstatustest.NewRelease("v9", 9)}
	withEarlierRecord := func(node *fleetstatus.NodeStatus) {
		node.Report.RecordPosition = record.Position{Generation: 1, Sequence: 8}
	}
	for name, test := range map[string]struct {
		option      fleetstatustest.Option
		isConfirmed bool
	}{
		"current report":                  {fleetstatustest.WithConfirmation(true), true},
		"report precedes the publication": {option: withEarlierRecord},
		"report precedes the command":     {option: fleetstatustest.WithConfirmation(false)},
		"unreachable":                     {option: fleetstatustest.WithSilence(time.Minute)},
		"other channel":                   {option: fleetstatustest.WithChannel("other")},
	} {
		t.Run(name, func(t *testing.T) {
			server := fleetstatustest.NewServer("a", test.option)
			server.Report.HeldDigests = []manifest.Digest{target.ManifestDigest}
			wait := &holderWait{channel: record.DefaultChannel, release: target, position: getRetentionPosition(channel)}
			require.NoError(t, wait.run(t.Context(), singleSnapshot{fleetstatustest.NewSnapshot(channel, server)}))
			require.Equal(t, test.isConfirmed, wait.isConfirmed)
		})
	}
}

func TestRollbackAwaitsTheRereadOfAHolderThatRetriesAReadError(t *testing.T) {
	target := fleetstatustest.NewRelease("v1", 1)
	wait := &holderWait{channel: record.DefaultChannel, release: target, position: target.Position}
	awaitsReread := func(nodes ...fleetstatus.NodeStatus) bool {
		for index := range nodes {
			nodes[index].Report.HeldDigests = []manifest.Digest{target.ManifestDigest}
		}
		return wait.awaitsReread(fleetstatustest.NewSnapshot(record.Channel{Active: target}, nodes...))
	}
	retrying := fleetstatustest.NewServer("a", fleetstatustest.WithStall(target, target.SizeBytes, "stored pieces cannot be read"))
	require.True(t, awaitsReread(retrying))
	require.False(t, awaitsReread(retrying, fleetstatustest.NewServer("b", fleetstatustest.WithSealed(target))))
	require.False(t, awaitsReread(retrying, fleetstatustest.NewOrigin("origin")))
}

func TestLaggingServerWithoutTheReleaseIsNoPossibleHolder(t *testing.T) {
	target, server := fleetstatustest.NewRelease("v1", 9), fleetstatustest.NewServer("a")
	server.Report.RecordPosition = record.Position{Generation: 1, Sequence: 8}
	wait := &holderWait{channel: record.DefaultChannel, release: target, position: target.Position}
	wait.snapshot = fleetstatustest.NewSnapshot(record.Channel{Active: target}, server)
	require.True(t, wait.hasUndecidedNode())
	require.False(t, wait.hasPossibleHolder())
	wait.snapshot.Nodes[0].Report.HeldDigests = []manifest.Digest{target.ManifestDigest}
	require.True(t, wait.hasPossibleHolder())
}
