package operator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestMergeKeepsTheRollbackAndClearHaltOfOnlyTheChosenHistory(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	rolledBack := common.fork().publishRelease("v1", "1")
	channel := rolledBack.GetChannel(record.DefaultChannel)
	channel.Active.IsRollback, channel.HaltClearedPosition = true, rolledBack.Position
	rolledBack.Channels[record.DefaultChannel] = channel
	published := common.fork().publishRelease("v3", "3").publishRelease("v4", "4")
	mergeChannel := func(choice string) record.Channel {
		state, err := mergeTestHistories(rolledBack, published, choice)
		require.NoError(t, err)
		return state.GetChannel(record.DefaultChannel)
	}
	t.Run("rollback", func(t *testing.T) { require.Nil(t, mergeChannel("v4").ReplacedRollback) })
	t.Run("clear-halt", func(t *testing.T) {
		require.Zero(t, mergeChannel("v4").HaltClearedPosition)
		require.Equal(t, rolledBack.Position, mergeChannel("v1").HaltClearedPosition)
	})
}

func TestMergeUnstagesAReleaseWhoseCanariesItRecalls(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	withCanary := common.fork().publishRelease("v3", "3").commitRelease(record.DefaultChannel, "v4", "4", true, record.Selector{Server: "canary"})
	other := common.fork().publishRelease("a", "a").publishRelease("b", "b").publishRelease("c", "c")
	actual, err := mergeTestHistories(withCanary, other, "c")
	require.NoError(t, err)
	require.Nil(t, actual.GetChannel(record.DefaultChannel).Staged)
	require.NotNil(t, findRecent(actual.GetChannel(record.DefaultChannel), "v4"))
}

func TestMergeKeepsTheClearHaltOfAHistoryThatHasReplacedTheChosenRelease(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	cleared := common.fork().publishRelease("v3", "3")
	channel := cleared.GetChannel(record.DefaultChannel)
	channel.HaltClearedPosition = cleared.Position
	cleared.Channels[record.DefaultChannel] = channel
	actual, err := mergeTestHistories(common.fork(), cleared, "v2")
	require.NoError(t, err)
	require.Equal(t, cleared.Position, actual.GetChannel(record.DefaultChannel).HaltClearedPosition)
}

func TestMergeKeepsOnlyTheRollbacksThatPrecedeAReplacedChoice(t *testing.T) {
	// rollBackAndPublish leaves a successful rollback to v1 among the past rollouts.
	rollBackAndPublish := func(history *testHistory, name string) (*testHistory, record.Position) {
		rollback := *history.publishRelease("v1", "1").GetChannel(record.DefaultChannel).Active
		rollback.IsRollback = true
		channel := history.publishRelease(name, name).GetChannel(record.DefaultChannel)
		channel.ReplacedRollback, channel.PastRollouts = &rollback, slices.Insert(channel.PastRollouts, 0, record.PastRollout{Release: rollback, IsGood: true})
		history.Channels[record.DefaultChannel] = channel
		return history, rollback.Position
	}
	common, commonPosition := rollBackAndPublish(new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2"), "v3")
	rejected, rejectedPosition := rollBackAndPublish(common.fork(), "a")
	state, err := mergeTestHistories(rejected, common.fork().publishRelease("b", "b"), "v3")
	require.NoError(t, err)
	actual := state.GetChannel(record.DefaultChannel)
	t.Run("common", func(t *testing.T) {
		require.NotNil(t, actual.ReplacedRollback)
		require.Equal(t, commonPosition, actual.ReplacedRollback.Position)
	})
	t.Run("common, after the choice", func(t *testing.T) {
		state, err := mergeTestHistories(common.fork(), common.fork().publishRelease("b", "b"), "v2")
		require.NoError(t, err)
		require.NotNil(t, state.GetChannel(record.DefaultChannel).ReplacedRollback)
	})
	t.Run("rejected", func(t *testing.T) {
		for _, candidate := range actual.ListFallbackCandidates() {
			require.NotEqual(t, rejectedPosition, candidate.Position)
		}
	})
}
