package tracker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

func TestRevertBehindAPartitionIsNoOutdatedReport(t *testing.T) {
	var none record.Position
	good, bad, retry := record.Position{Generation: 1, Sequence: 2}, record.Position{Generation: 1, Sequence: 3}, record.Position{Generation: 1, Sequence: 4}
	newReport := func(recordPosition record.Position, activation rollout.Report) *report {
		return &report{
			instanceID: 1, details: &trackerpb.Details{RecordPosition: record.EncodeOptionalPosition(recordPosition)},
			activations: []activationReport{{name: record.DefaultChannel, Report: activation}},
		}
	}
	revert := rollout.Report{RunningPosition: good, FailedPosition: bad, FailureRecordPosition: bad}
	secondRevert := rollout.Report{RunningPosition: good, FailedPosition: bad, FailureRecordPosition: retry}
	for name, test := range map[string]struct {
		retryPosition, acceptedRecordPosition record.Position
		returning                             *report
		isExpectedReachable                   bool
	}{
		"revert":                          {none, bad, newReport(bad, revert), true},
		"revert after a retry":            {retry, retry, newReport(retry, secondRevert), true},
		"revert whose failure is erased":  {retry, bad, newReport(retry, rollout.Report{RunningPosition: good}), true},
		"revert from before a retry":      {retry, retry, newReport(retry, revert), false},
		"report from before the switch":   {none, bad, newReport(bad, rollout.Report{RunningPosition: good}), false},
		"relay without a record position": {none, none, newReport(bad, rollout.Report{RunningPosition: good}), false},
	} {
		fleet := &record.State{Channels: map[string]record.Channel{record.DefaultChannel: {HookRetryPosition: test.retryPosition}}}
		order, member, now := reportOrder{}, topology.Member{Name: "server"}, time.Unix(1, 0)
		loading := newReport(test.acceptedRecordPosition, rollout.Report{RunningPosition: bad})
		require.True(t, order.acceptReport(fleet, member, loading, true, now), name)
		require.False(t, order.acceptReport(fleet, member, loading, false, now), name)
		require.Equal(t, test.isExpectedReachable, order.acceptReport(fleet, member, test.returning, true, now), name)
		require.True(t, order.acceptReport(fleet, member, test.returning, true, now.Add(rollout.LossTimeout)), name)
	}
}
