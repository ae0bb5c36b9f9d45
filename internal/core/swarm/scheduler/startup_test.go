package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/tuning"
)

func TestWindowFillsAFastLinkAfterTwoBatchesOfResults(t *testing.T) {
	const pieceBytes, latency, targetLatency = 1 << 20, 30 * time.Millisecond, 300 * time.Millisecond
	for _, linkRate := range []float64{125e6, 1.25e9, 3.125e9} {
		parameters, now := tuning.GetDefaults(), time.Unix(1, 0)
		w := window{tuning: parameters, gain: 1, initialCount: parameters.InitialWindow}
		fullBatchCount := int(linkRate * latency.Seconds() / pieceBytes)
		for batchIndex := range 100 {
			if batchIndex >= 2 {
				require.GreaterOrEqual(t, w.countFreeSlots(now), fullBatchCount, "rate %g, batch %d", linkRate, batchIndex)
			}
			now = now.Add(latency)
			for range min(w.countFreeSlots(now), fullBatchCount) {
				w.addCompletion(now, pieceBytes, latency, targetLatency)
				w.addRecentSample(now, pieceBytes)
			}
			require.Less(t, w.peakRate, 1.1*linkRate)
		}
	}
}
