package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestRetryDropsNoRequestForTheCurrentRelease(t *testing.T) {
	history := new(testHistory).publishRelease("v1", "1")
	retryHooks := func(names ...string) (err error) {
		history.applyEdit(func(channel *channelEdit) { err = channel.retryHooks(buildServerSelectors(names)) })
		return err
	}
	var names []string
	for index := range record.MaxCanaryCount {
		names = append(names, fmt.Sprint("server-", index))
	}
	require.NoError(t, retryHooks(names...))
	require.NoError(t, retryHooks("a"))
	require.ErrorContains(t, retryHooks("b"), "without names")
	require.NotZero(t, history.GetChannel(record.DefaultChannel).FindHookRetry(topology.Member{Name: names[0]}))

	history.publishRelease("v2", "2")
	require.NoError(t, retryHooks("b"))
	require.Len(t, history.GetChannel(record.DefaultChannel).EarlierHookRetries, record.MaxCanaryCount)
}
