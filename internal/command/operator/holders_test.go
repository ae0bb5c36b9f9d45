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
