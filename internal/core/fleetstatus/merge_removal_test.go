package fleetstatus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalsOfAPartitionedTrackerCountOnlyWithoutALeader(t *testing.T) {
	members := []GroupMember{{Address: "tracker:7070"}}
	current := AgedSnapshot{Snapshot: &Snapshot{RemovedNames: []string{"gone"}, Group: TrackerGroup{Members: members}}}
	partitioned := AgedSnapshot{Snapshot: &Snapshot{RemovedNames: []string{"returned"}, Group: TrackerGroup{Members: members, Problem: "no majority"}}}
	require.Equal(t, []string{"gone"}, MergeSnapshots([]AgedSnapshot{partitioned, current}, AgedSnapshot{}).RemovedNames)
	require.Equal(t, []string{"returned"}, MergeSnapshots([]AgedSnapshot{partitioned}, AgedSnapshot{}).RemovedNames)
}
