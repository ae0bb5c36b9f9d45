package operator

import (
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
