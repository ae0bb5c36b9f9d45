package scheduler

import (
	"math"
	"time"
)

// capacityTimeConstant is the period over which a rate must last to count as a link's capacity.
const capacityTimeConstant = time.Second

// A queueMeter measures the capacity of a link and the delay in its queue.
type queueMeter struct {
	totalBytes      float64
	sustainedRate   float64 // bytes per second over capacityTimeConstant, as of sustainedRateAt
	sustainedRateAt time.Time
	capacity        float64       // maximum of sustainedRate
	queueDelay      time.Duration // moving average
	evidenceShare   float64       // of the recent time in which transfers have shown other traffic, as of evidenceAt
	evidenceAt      time.Time
}

func (m *queueMeter) addQueueSample(now time.Time, wireBytes float64, queueDelay time.Duration) {
	decay := math.Exp(-now.Sub(m.sustainedRateAt).Seconds() / capacityTimeConstant.Seconds())
	m.sustainedRate, m.sustainedRateAt = m.sustainedRate*decay+wireBytes/capacityTimeConstant.Seconds(), now
	m.totalBytes += wireBytes
	m.capacity, m.queueDelay = max(m.capacity, m.sustainedRate), addLatencySample(m.queueDelay, queueDelay)
}

// adoptCapacity takes on a previous scheduler's measurement, unless m has its own.
func (m *queueMeter) adoptCapacity(bytesPerSecond float64) {
	if m.totalBytes == 0 {
		m.capacity = max(m.capacity, bytesPerSecond)
	}
}

// isUnderused reports whether transfers wait although the queue of w's link is empty.
func (w *window) isUnderused() bool {
	return w.transferCount > 0 && w.latency > w.tuning.MinQueueTime && w.queueDelay < w.tuning.QueueDelayTarget/2
}

func (w *window) hasStandingQueue() bool { return w.queueDelay > 2*w.tuning.QueueDelayTarget }
