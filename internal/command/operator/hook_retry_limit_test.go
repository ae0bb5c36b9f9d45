package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestRetryDropsNoRequestForTheCurrentRelease(t *testing.T) {
	history := new(fleetModel)
	history.publishRelease(t, "v1", false)
	retryHooks := func(names ...string) error {
		return history.applyChange(func(channel *channelEdit) error { return channel.retryHooks(buildServerSelectors(names)) })
	}
	var names []string
	for index := range record.MaxCanaryCount {
		names = append(names, fmt.Sprint("server-", index))
	}
	require.NoError(t, retryHooks(names...))
	require.NoError(t, retryHooks("a"))
	require.ErrorContains(t, retryHooks("b"), "without names")
	require.NotZero(t, history.state.GetChannel(record.DefaultChannel).FindHookRetry(topology.Member{Name: names[0]}))

	history.publishRelease(t, "v2", false)
	require.NoError(t, retryHooks("b"))
	require.Len(t, history.state.GetChannel(record.DefaultChannel).EarlierHookRetries, record.MaxCanaryCount)
}
