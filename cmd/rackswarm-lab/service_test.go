package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServiceTrafficIsMeasuredApartFromTheRollout(t *testing.T) {
	measurements := runLab(t, "service/heavy").Measurements
	baseline, rollout := measurements[0].Metrics, measurements[1].Metrics
	require.Less(t, baseline["rack_ingress_copies"], 0.1, "the service's bytes are no copies of the release")
	require.InDelta(t, 0.6, rollout["service_share"], 0.15)
	require.InEpsilon(t, rollout["floors"]*(1-rollout["service_share"]), rollout["spare_floors"], 1e-9)
	require.InDelta(t, rollout["stream_p99_ms"]-baseline["stream_p99_ms"], rollout["stream_added_p99_ms"], 1e-9)
	require.Greater(t, rollout["upload_p50_ms"], 70.0, "an upload is 80 ms of the uplink, less its token bucket")
}

// Plain TCP fills a queue of any length, and a window limits it to the same few milliseconds.
func TestRolloutLeavesDeepQueueEmpty(t *testing.T) {
	result := runLab(t, "quick", "--queue", "2s", "--size", "24MB", "--set", "topology.sites=1")
	require.Less(t, result.Measurements[0].Metrics["latency_p50_ms"], 80.0)
}
