package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestHaltThatACommandMayHaveEndedDoesNotCount(t *testing.T) {
	laterPosition := fixture.NewestPosition
	laterPosition.Sequence++
	for _, channel := range []record.Channel{{Active: v2, HaltClearedPosition: laterPosition}, {Active: v2, HookRetryPosition: laterPosition}} {
		require.False(t, newFleetSnapshot(channel, "ffh").IsHalted(record.DefaultChannel))
	}
	snapshot := newFleetSnapshot(record.Channel{Active: v2}, "ffh")
	snapshot.Nodes[3].Report.Channels[0].HaltingNames = []string{"server-0", "server-1"}
	require.True(t, snapshot.IsHalted(record.DefaultChannel))
	snapshot.State.CordonedNames = []string{"server-0"}
	require.False(t, snapshot.IsHalted(record.DefaultChannel))
}

func TestOnlyCrashesOfMostCanariesOnProbationRefuseThePromotion(t *testing.T) {
	snapshot := newFleetSnapshot(record.Channel{Active: v1, Staged: v2, Canaries: []record.Selector{{Site: "ams"}}}, "ssss")
	for index, expectedCount := range []int{0, 0, 3, 4} {
		snapshot.Nodes[1+index].Report.Channels[0].HasCrashedOnProbation = true
		require.Len(t, snapshot.ListUnconfirmedCanaries(record.DefaultChannel), expectedCount)
	}
	snapshot.State.CordonedNames = []string{"server-0", "server-1", "server-2"}
	require.Empty(t, snapshot.ListUnconfirmedCanaries(record.DefaultChannel))
}
