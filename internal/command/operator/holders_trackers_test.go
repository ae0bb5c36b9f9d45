package operator

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestEveryMemberOfTheTrackerGroupForwardsAReread(t *testing.T) {
	snapshot := &fleetstatus.Snapshot{Trackers: []fleetstatus.Tracker{{Address: "alias:1", MemberAddress: "second:1"}}}
	snapshot.State.Trackers.Addresses = []string{"first:1", "second:1", "third:1"}
	require.Equal(t, []string{"alias:1", "first:1", "third:1"}, listForwarderAddresses(snapshot))
}

func TestRereadUsesTheOtherTrackersAfterAStaleSnapshot(t *testing.T) {
	current, stale, merged := &fleetstatus.Snapshot{}, &fleetstatus.Snapshot{}, &fleetstatus.Snapshot{}
	stale.Group.Problem = "no leader"
	var mergeError error
	isConclusive := func(*fleetstatus.Snapshot) bool { return true }
	getMerged := func(_ context.Context, isSufficient func(*fleetstatus.Snapshot) bool) (*fleetstatus.Snapshot, error) {
		require.False(t, isSufficient(stale))
		return merged, mergeError
	}
	require.Same(t, current, replaceStaleSnapshot(t.Context(), current, isConclusive, getMerged))
	require.Same(t, merged, replaceStaleSnapshot(t.Context(), stale, isConclusive, getMerged))
	mergeError = context.DeadlineExceeded
	require.Same(t, stale, replaceStaleSnapshot(t.Context(), stale, isConclusive, getMerged))
}

func TestRollbackAsksAHolderThatOnlyAnotherTrackerHears(t *testing.T) {
	target := fleetstatustest.NewRelease("v1", 1)
	newSnapshot := func(options ...fleetstatustest.Option) *fleetstatus.Snapshot {
		sealed := fleetstatustest.WithSealed(target)
		return fleetstatustest.NewSnapshot(record.Channel{Active: target}, fleetstatustest.NewServer("intact", append([]fleetstatustest.Option{sealed}, options...)...), fleetstatustest.NewServer("rotted", sealed))
	}
	search := &copySearch{
		wait: &holderWait{channel: record.DefaultChannel, release: target, snapshot: newSnapshot(fleetstatustest.WithSilence(time.Minute))},
		getMerged: func(context.Context, func(*fleetstatus.Snapshot) bool) (*fleetstatus.Snapshot, error) {
			return newSnapshot(), nil
		},
		findPartialHolders: func() []*fleetstatus.NodeStatus { return nil },
		reread: func(_ context.Context, holder *fleetstatus.NodeStatus) (bool, error) {
			return holder.Name == "intact", nil
		},
	}
	require.NoError(t, search.findCopy(t.Context()))
	require.Equal(t, []string{"rotted", "intact"}, search.askedNames)
}

func TestOneTrackerShowsNoVariantToBeUnneeded(t *testing.T) {
	release := new(fleetstatustest.NewRelease("v1", 1).WithVariants([]record.Release{{Variant: "default"}, {Variant: "gpu=h100"}}))
	isConclusive := func(servers ...fleetstatus.NodeStatus) bool {
		return hearsEverySelectedVariant(fleetstatustest.NewSnapshot(record.Channel{}, servers...), record.DefaultChannel, release)
	}
	reachable, silent := fleetstatustest.NewServer("a"), fleetstatustest.NewServer("b", fleetstatustest.WithSilence(time.Minute))
	require.True(t, isConclusive(reachable, silent))
	require.False(t, isConclusive(silent))
	silent.Labels = "gpu=h100"
	require.False(t, isConclusive(reachable, silent))
}

func TestRollbackVerifiesNoCopyWithoutATracker(t *testing.T) {
	t.Parallel()
	operator, err := New(Config{Credentials: credentialstest.NewFleet(t).Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	rereads := &rollbackRereads{verifiedAt: map[manifest.Digest]time.Time{}, pending: []*record.Release{fleetstatustest.NewRelease("v1", 1)}, startTime: time.Now()}
	err = operator.verifyRollbackCopies(t.Context(), "v1", rereads, func(*record.Release) bool { return true })
	require.ErrorContains(t, err, `no tracker has listed the holders of release "v1"`)
	require.Empty(t, rereads.verifiedAt)
}
