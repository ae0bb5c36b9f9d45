package tracker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestRevertBehindAPartitionIsNoOutdatedReport(t *testing.T) {
	good, bad := record.Position{Generation: 1, Sequence: 2}, record.Position{Generation: 1, Sequence: 3}
	newReport := func(activation rollout.Report) *report {
		return &report{instanceID: 1, activations: []activationReport{{name: record.DefaultChannel, Report: activation}}}
	}
	order, now, loading := reportOrder{}, time.Unix(1, 0), newReport(rollout.Report{RunningPosition: bad})
	require.True(t, order.acceptReport("server", loading, true, now))
	require.False(t, order.acceptReport("server", loading, false, now))

	reverted := newReport(rollout.Report{RunningPosition: good, FailedPosition: bad})
	isReachable := order.acceptReport("server", reverted, true, now)
	require.True(t, order.acceptReport("server", reverted, true, now.Add(rollout.LossTimeout)))
	knownissue.ExpectFailure(t, "a server that has reverted behind a partition stays unreachable for a minute", !isReachable)
}
