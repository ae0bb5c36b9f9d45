package fleetstatus_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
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

func TestFailureOnACanaryOfTheFixHasAReason(t *testing.T) {
	server := fixture.NewServer("canary", fixture.WithSealed(v2), fixture.WithActive(v3, fleetstatus.HookSucceeded))
	server.Report.Channels[0].EarlierResult = fleetstatus.HookResult{ReleasePosition: v2.Position, HookState: fleetstatus.HookFailed}
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Staged: v3, Canaries: []record.Selector{{Server: "canary"}}}, server)
	require.Contains(t, fmt.Sprint(snapshot.DescribeChannel(record.DefaultChannel).Condition), `failed on canary, which now runs release "v3"`)
}

func TestCrashOnProbationOutlastsTheRemovalOfTheCanary(t *testing.T) {
	snapshot := newFleetSnapshot(record.Channel{Active: v1, Staged: v2, Canaries: []record.Selector{{Site: "ams"}}}, "ss")
	for index := range 2 {
		snapshot.Nodes[1+index].Report.Channels[0].HasCrashedOnProbation = true
	}
	require.Len(t, snapshot.ListUnconfirmedCanaries(record.DefaultChannel), 2)
	snapshot.Nodes = snapshot.Nodes[:2] // the effect of remove-node server-1
	knownissue.ExpectFailure(t, "only the report of a canary holds its crash", len(snapshot.ListUnconfirmedCanaries(record.DefaultChannel)) == 0)
}
