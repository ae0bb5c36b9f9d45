package trackerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/support/wakeup"
)

func TestConfirmationCoversOnlyEarlierRequests(t *testing.T) {
	session := &Session{}
	first, answered := session.RequestConfirmation(), session.WatchConfirmations()
	second := session.RequestConfirmation()
	session.AddConfirmation(second + 1)
	require.False(t, session.IsConfirmed(first), "no request had that number")
	session.AddConfirmation(first)
	require.True(t, wakeup.IsClosed(answered))
	require.True(t, session.IsConfirmed(first))
	require.False(t, session.IsConfirmed(second))
}
