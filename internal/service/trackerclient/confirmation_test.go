package trackerclient

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConfirmationIsOverdueUntilAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var session Session
		var timeoutCount atomic.Int64
		session.streams.Store(&[]*stream{})
		session.confirmations.onTimeout = func() { timeoutCount.Add(1) }
		first := session.RequestConfirmation()
		time.Sleep(confirmationTimeout - time.Second)
		second := session.RequestConfirmation()
		require.False(t, session.IsConfirmationOverdue())
		time.Sleep(time.Second)
		synctest.Wait()
		require.True(t, session.IsConfirmationOverdue(), "a later request extends no deadline")
		require.EqualValues(t, 1, timeoutCount.Load())

		require.False(t, session.confirmations.addAnswer(second+1))
		require.True(t, session.confirmations.addAnswer(first))
		require.True(t, session.IsConfirmed(first))
		require.False(t, session.IsConfirmed(second))
		require.False(t, session.IsConfirmationOverdue())
		require.Equal(t, second, session.confirmations.getUnansweredNumber())

		require.True(t, session.confirmations.addAnswer(second))
		time.Sleep(2 * confirmationTimeout)
		require.False(t, session.IsConfirmationOverdue())
		require.EqualValues(t, 1, timeoutCount.Load())
	})
}
