package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestCordonedServerRaisesNoWarningOfItsOwnFaults(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{}, fixture.NewServer("a"))
	snapshot.Nodes[0].Report.Warnings = []fleetstatus.Warning{{Kind: fleetstatus.WarningDiskHung, Text: "hung"}, {Kind: fleetstatus.WarningFork, Text: "fork"}}
	require.Equal(t, []string{"a: fork", "a: hung"}, snapshot.DescribeFleet("", testTime).Warnings)
	snapshot.State.CordonedNames = []string{"a"}
	require.Equal(t, []string{"a: fork"}, snapshot.DescribeFleet("", testTime).Warnings)
}

func TestProblemOfTrackerIsListedOnce(t *testing.T) {
	fork := fleetstatus.Warning{Kind: fleetstatus.WarningFork, Text: "fork"}
	snapshot := &fleetstatus.Snapshot{Trackers: []fleetstatus.Tracker{{Address: "a", Problem: fork.Text, Warnings: []fleetstatus.Warning{fork}}}}
	require.Equal(t, []string{"tracker a: fork"}, snapshot.DescribeFleet("", testTime).Warnings)
}

func TestStatusOfMistypedChannelWarns(t *testing.T) {
	const expected = `no server subscribes to channel "typo"; --channel selects one of ["default"]`
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1))
	require.Equal(t, []string{expected}, snapshot.DescribeFleet("typo", testTime).Warnings)
	require.Contains(t, fleetstatus.FormatStatus(snapshot, "typo", fleetstatus.TextOptions{}), expected)
}
