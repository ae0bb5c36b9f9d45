package operator

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestLastGoodRolloutOutlastsAnyNumberOfFailedOnes(t *testing.T) {
	var channel channelEdit
	for index := range uint64(3 * record.MaxPastRolloutCount) {
		channel.AddPastRollout(record.PastRollout{Release: *fixture.NewRelease(fmt.Sprint("v", index), index), IsGood: index < 2})
	}
	require.Len(t, channel.PastRollouts, record.MaxPastRolloutCount)
	require.Equal(t, "v1", channel.PastRollouts[record.MaxPastRolloutCount-1].Release.Name)
}

func TestObservationOutlastsOnlyUnrelatedCommands(t *testing.T) {
	var cache rolloutCache
	require.True(t, cache.selectRollouts(record.Channel{Active: earlier}))
	require.False(t, cache.selectRollouts(record.Channel{Active: earlier, Publications: fixture.ListPublications(later)}))
	require.True(t, cache.selectRollouts(record.Channel{Active: awaited}))
	require.True(t, cache.selectRollouts(record.Channel{Active: awaited, Staged: &record.Release{SelectedPosition: later.Position}}))
}

func TestStaleSnapshotDoesNotClearCanaries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, isolated := fixture.NewSnapshot(record.Channel{}), fixture.NewSnapshot(record.Channel{})
		isolated.Group.Problem = "no leader"
		for _, snapshot := range []*fleetstatus.Snapshot{current, isolated, {}} {
			_, err := readCurrentSnapshot(t.Context(), func(context.Context) (*fleetstatus.Snapshot, error) { return snapshot, nil }, fixture.NewestPosition)
			require.Equal(t, snapshot == current, err == nil)
		}
	})
}

func TestOnlyAnUnreachableCanaryMakesASnapshotInsufficient(t *testing.T) {
	channel := record.Channel{Active: earlier, Staged: awaited, Canaries: []record.Selector{{Server: "canary"}}}
	for name, expected := range map[string]bool{"canary": false, "other": true} {
		require.Equal(t, expected, reachesEveryCanary(fixture.NewSnapshot(channel, fixture.NewServer(name, isAbsent)), record.DefaultChannel))
	}
}

func TestRollbackToTheActiveReleaseIsRefusedWhileThatMayHaveHalted(t *testing.T) {
	channel, repeated := record.Channel{Active: awaited}, *awaited
	repeated.IsRollback, repeated.Position = true, later.Position
	snapshot := fixture.NewSnapshot(channel, fixture.NewServer("stopped", isAbsent), fixture.NewServer("waiting", fixture.WithGrantRequest(awaited)))
	checkRollback := func() error {
		return checkRepetition(snapshot.DescribeRollout(record.DefaultChannel, awaited), record.PastRollout{}, channel, &repeated)
	}
	require.ErrorContains(t, checkRollback(), "have yet to learn")
	state := fixture.EditRollout(snapshot, awaited)
	require.NoError(t, checkRollback())
	state.Halt, state.LacksHistory = controller.HaltFailed, true
	require.ErrorContains(t, checkRollback(), "has halted")
}
