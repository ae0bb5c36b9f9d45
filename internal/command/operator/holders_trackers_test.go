package operator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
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
	getMerged := func(_ context.Context, isSufficient func(*fleetstatus.Snapshot) bool) (*fleetstatus.Snapshot, error) {
		require.False(t, isSufficient(stale))
		return merged, mergeError
	}
	require.Same(t, current, replaceStaleSnapshot(t.Context(), current, getMerged))
	require.Same(t, merged, replaceStaleSnapshot(t.Context(), stale, getMerged))
	mergeError = context.DeadlineExceeded
	require.Same(t, stale, replaceStaleSnapshot(t.Context(), stale, getMerged))
}
