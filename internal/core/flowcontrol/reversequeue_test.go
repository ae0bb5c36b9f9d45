package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureWindowRate returns the steady rate of a window-limited flow with constant queues in both directions.
func measureWindowRate(queue, reverseQueue time.Duration) (bytesPerSecond float64) {
	var window Window
	now := time.Unix(1e9+1, 0)
	delay := Delay{Queue: queue, BaseRoundTrip: 2 * time.Millisecond}
	delay.RoundTrip = delay.BaseRoundTrip + queue + reverseQueue
	for range 300 {
		now = now.Add(UpdateInterval)
		delay.MeasuredAt = now
		sample := Sample{Time: now, ReceivedBytes: int(bytesPerSecond * UpdateInterval.Seconds()), BudgetBytes: 16 << 10, SegmentBytes: 1448, Delay: delay}
		bytesPerSecond = float64(window.AddSample(sample)) / delay.RoundTrip.Seconds()
	}
	return bytesPerSecond
}

func TestWindowCoversReverseQueueWhileDataQueues(t *testing.T) {
	const queue, longQueue = 8 * time.Millisecond, 50 * time.Millisecond
	symmetricRate := measureWindowRate(queue, queue)
	require.Positive(t, symmetricRate)
	require.Less(t, measureWindowRate(longQueue, longQueue)/symmetricRate, 0.2, "the flow still yields to a queue of data")
	rateShare := measureWindowRate(queue, longQueue) / symmetricRate
	require.Greater(t, rateShare, 0.6, "a rack with a saturated egress keeps most of its rate")
}
