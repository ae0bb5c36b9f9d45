package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestSelectDeltaBase(t *testing.T) {
	v1, v2 := fleetstatustest.NewRelease("v1", 1), fleetstatustest.NewRelease("v2", 2)
	v2.Delta.BaseDigest = v1.ManifestDigest
	channel := record.Channel{Active: v2, Recent: []record.Release{*v2, *v1}}
	runningV1 := []fleetstatustest.Option{fleetstatustest.WithActive(v1, fleetstatus.HookSucceeded), fleetstatustest.WithSealed(v1)}
	runningV2 := []fleetstatustest.Option{fleetstatustest.WithSealed(v1), fleetstatustest.WithActive(v2, fleetstatus.HookSucceeded), fleetstatustest.WithSealed(v2)}
	for name, test := range map[string]struct {
		v1Count, v2Count, unreachableV1Count, emptyCount int
		expected                                         string
	}{
		"no servers":                {expected: "v2"},
		"finished rollout":          {v2Count: 20, expected: "v2"},
		"one server lags":           {v2Count: 19, v1Count: 1, expected: "v2"},
		"one rack lags":             {v2Count: 15, v1Count: 5, expected: "v1"},
		"rollout has begun":         {v1Count: 20, expected: "v1"},
		"lagging rack is down":      {v2Count: 15, unreachableV1Count: 25, expected: "v2"},
		"most servers have nothing": {v2Count: 5, emptyCount: 15, expected: "v2"},
	} {
		t.Run(name, func(t *testing.T) {
			var servers []*fleetstatus.NodeStatus
			addServers := func(count int, options ...fleetstatustest.Option) {
				for range count {
					servers = append(servers, new(fleetstatustest.NewServer("ams/r1/server", options...)))
				}
			}
			addServers(test.v1Count, runningV1...)
			addServers(test.v2Count, runningV2...)
			addServers(test.unreachableV1Count, runningV1[0], runningV1[1], fleetstatustest.WithSilence(time.Hour))
			addServers(test.emptyCount)
			require.Equal(t, test.expected, selectDeltaBase(record.DefaultChannel, channel, servers).Name)
		})
	}
}
