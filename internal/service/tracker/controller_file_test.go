package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
)

func TestHungWriteDelaysTheAssignmentsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, diskReady, lateEndCount, writeCount := time.Now(), make(chan struct{}), 0, 0
		writes := boundedWrites{onLateEnd: func() { lateEndCount++ }}
		write := func() {
			<-diskReady
			writeCount++
		}
		writes.runWrite(write)
		writes.runWrite(write)
		require.Equal(t, maxSaveDelay, time.Since(startedAt))
		close(diskReady)
		writes.running.Wait()
		writes.runWrite(write)
		writes.running.Wait()
		require.Equal(t, []int{2, 1}, []int{writeCount, lateEndCount})
	})
}

func newViewWithResult(version uint64, result rollout.Result) consensus.ControllerView {
	channel := rollout.Channel{Rollouts: []*rollout.Rollout{{Position: record.Position{Generation: 1, Sequence: 1}, Result: result}}}
	return consensus.ControllerView{IsCurrent: true, Log: rollout.Log{State: rollout.State{Version: version, Channels: map[string]rollout.Channel{record.DefaultChannel: channel}}}}
}

func TestSnapshotShowsASuccessOnlyAfterItsSave(t *testing.T) {
	f, succeeded := newFixture(t), newViewWithResult(3, rollout.ResultSucceeded)
	f.publishAssignments(newViewWithResult(1, rollout.ResultNone))
	require.EqualValues(t, 1, f.selectShownState(succeeded.Log.State).Version)
	require.EqualValues(t, 2, f.selectShownState(newViewWithResult(2, rollout.ResultNone).Log.State).Version)
	require.EqualValues(t, 2, f.selectShownState(succeeded.Log.State).Version, "a snapshot must not precede an earlier one")

	f.observation.changed = make(chan struct{})
	f.publishAssignments(succeeded)
	require.Nil(t, f.observation.changed, "the watches need a new snapshot")
	require.EqualValues(t, 4, f.selectShownState(newViewWithResult(4, rollout.ResultSucceeded).Log.State).Version)
}

func TestEventLogReceivesASuccessOnlyAfterItsSave(t *testing.T) {
	f := newFixture(t)
	f.publishAssignments(newViewWithResult(1, rollout.ResultNone))
	for result, expected := range map[rollout.Result][]string{rollout.ResultNone: {"observe", "save"}, rollout.ResultSucceeded: {"save", "observe"}} {
		var calls []string
		f.saveAndObserveView(newViewWithResult(2, result), func() { calls = append(calls, "save") }, func(consensus.ControllerView) { calls = append(calls, "observe") })
		require.Equal(t, expected, calls, result)
	}
}
