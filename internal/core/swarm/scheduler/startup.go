package scheduler

import (
	"math"
	"time"
)

// A window that follows only its long-term rate doubles once per batch of results,
// so it fills a fast link after about eight of them. See journal/ramp-up.md.
const (
	// Up to minRecentRate, in bytes per second, the initial window nearly fills a link with a short round trip.
	minRecentRate = 150e6
	// recentRateShare is the share of the recent rate that counts. Batched results raise that rate to twice the link's.
	recentRateShare = 0.5
)

// recentRateMeter averages the rate of a window over about one latency of its transfers.
type recentRateMeter struct {
	bytesPerSecond float64 // as of updatedAt
	updatedAt      time.Time
}

// followRecentRate enlarges the windows of t, which has completed with wireBytes, unless their transfers queue.
// It does nothing in a fleet of several groups, where the first racks would take the origin's capacity from the others.
func (s *Scheduler) followRecentRate(t *transfer, wireBytes float64) {
	if len(s.remoteGroups) > 0 {
		return
	}
	for _, w := range t.windows {
		w.addRecentSample(s.now, wireBytes)
	}
}

func (w *window) addRecentSample(now time.Time, wireBytes float64) {
	seconds := max(w.tuning.BatchInterval/2, w.latency).Seconds()
	rate := w.recent.bytesPerSecond*math.Exp(-now.Sub(w.recent.updatedAt).Seconds()/seconds) + wireBytes/seconds
	if w.recent = (recentRateMeter{rate, now}); rate > minRecentRate && w.latency < w.tuning.BatchInterval {
		w.peakRate = max(w.peakRate, recentRateShare*rate)
	}
}
