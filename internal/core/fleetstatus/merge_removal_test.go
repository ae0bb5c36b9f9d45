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

func TestMergeOmitsARemovedServerThatOnlyAPartitionedTrackerLists(t *testing.T) {
	current := AgedSnapshot{Snapshot: &Snapshot{RemovedNames: []string{"gone", "restarting", "returned"}}}
	partitioned := AgedSnapshot{Snapshot: &Snapshot{Group: TrackerGroup{Members: []GroupMember{{}}, Problem: "no majority"}, Uptime: 2 * AbsenceTimeout, Nodes: make([]NodeStatus, 4)}}
	current.Group.Members = partitioned.Group.Members
	for index, name := range []string{"gone", "new", "restarting", "returned"} {
		node := &partitioned.Nodes[index]
		if node.Name, node.IsReachable = name, name == "returned"; index < 2 {
			node.SilentTime = AbsenceTimeout
		}
	}
	listNames := func(previous AgedSnapshot, sources ...AgedSnapshot) (names []string) {
		for _, node := range MergeSnapshots(sources, previous).Nodes {
			names = append(names, node.Name)
		}
		return names
	}
	require.Len(t, listNames(AgedSnapshot{}, partitioned), 4)
	for _, previous := range []AgedSnapshot{{}, partitioned} {
		require.Equal(t, []string{"new", "restarting", "returned"}, listNames(previous, partitioned, current))
	}
}
