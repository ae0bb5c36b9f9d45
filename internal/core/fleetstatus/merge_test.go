package fleetstatus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func mergeSnapshots(previous *fleetstatus.Snapshot, snapshots ...*fleetstatus.Snapshot) *fleetstatus.Snapshot {
	var current []fleetstatus.AgedSnapshot
	for _, snapshot := range snapshots {
		current = append(current, fleetstatus.AgedSnapshot{Snapshot: snapshot})
	}
	return fleetstatus.MergeSnapshots(current, fleetstatus.AgedSnapshot{Snapshot: previous, Age: time.Second})
}

func TestMergeTakesBestKnowledgeOfEachNode(t *testing.T) {
	duplicate := fixture.NewServer("a")
	duplicate.Address, duplicate.IsDuplicate = "other", true
	reachable, lastSeen := fixture.NewServer("a", runsV2), fixture.NewServer("b", runsV1, fixture.WithSilence(time.Minute))
	onlyInStale := fixture.NewServer("c")
	stale := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", fixture.WithSilence(time.Minute)), lastSeen, onlyInStale)
	stale.State.Position.Sequence--
	current := fixture.NewSnapshot(record.Channel{Active: v2}, reachable, duplicate, fixture.NewServer("b", fixture.WithoutReport))

	for _, actual := range []*fleetstatus.Snapshot{mergeSnapshots(nil, stale, current), mergeSnapshots(nil, current, stale)} {
		require.Equal(t, current.State, actual.State)
		require.Equal(t, []fleetstatus.NodeStatus{reachable, duplicate, lastSeen, onlyInStale}, actual.Nodes)
	}
}

func TestMergeRemembersWhatEmptiedTrackerHasLost(t *testing.T) {
	previous := fixture.NewSnapshot(record.Channel{Active: v2},
		fixture.NewServer("done", runsV2), fixture.NewServer("removed"), fixture.NewServer("slow"), fixture.NewServer("wiped", runsV2))
	emptied := &fleetstatus.Snapshot{
		Nodes:        []fleetstatus.NodeStatus{fixture.NewServer("done", fixture.WithoutReport), fixture.NewServer("wiped")},
		RemovedNames: []string{"removed"}, Uptime: time.Second,
	}
	actual := mergeSnapshots(previous, emptied)
	require.Equal(t, previous.State, actual.State)
	require.Len(t, actual.Nodes, 3)
	done, slow, wiped := actual.Nodes[0], actual.Nodes[1], actual.Nodes[2]
	require.Equal(t, []any{true, false, "v2"}, []any{done.IsConfirmed, done.IsReachable, done.Report.Channels[0].ActiveRelease})
	require.Equal(t, []any{"slow", false}, []any{slow.Name, slow.IsReachable})
	require.Empty(t, wiped.Report.Channels[0].ActiveRelease)

	slow.SilentTime = time.Hour
	require.False(t, actual.IsAbsent(&slow), "the tracker has only just started")
}

func TestMergeTakesNoControllerStateOfMembersThatARecoveryHasOmitted(t *testing.T) {
	omitted, recovered := fixture.NewSnapshot(record.Channel{Active: v2}), fixture.NewSnapshot(record.Channel{Active: v2})
	recovered.State.Position.Epoch++
	omitted.Controller.Version, omitted.Controller.RecordPosition = 9, omitted.State.Position
	recovered.Controller.Version, recovered.Controller.RecordPosition = 7, recovered.State.Position
	for _, actual := range []*fleetstatus.Snapshot{mergeSnapshots(nil, omitted, recovered), mergeSnapshots(nil, recovered, omitted), mergeSnapshots(omitted, recovered)} {
		require.Equal(t, recovered.Controller, actual.Controller)
	}
}
