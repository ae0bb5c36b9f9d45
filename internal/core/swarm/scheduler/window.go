package scheduler

import (
	"math"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	// targetLatency is the unit of a window's gain. It covers the control round
	// trips through saturated uplinks.
	targetLatency = 200 * time.Millisecond
	// maxWindow bounds the transfers in flight on one link, for tiny pieces.
	maxWindow = 512

	// wireOverhead converts payload bytes to bytes on a link with a 1500-byte
	// MTU: Ethernet, IP, TCP and TLS headers, and acknowledgements.
	wireOverhead = 1.05
	// capBurst is how much unused time a capped link may make up.
	capBurst = 100 * time.Millisecond
)

// A window admits transfers to one direction of one link.
//
// Its size is gain times the number of transfers that complete per
// targetLatency, plus a reserve. By Little's law it grows every round trip while
// transfers take less than gain times targetLatency, and stops once they queue.
// They queue in their senders, not on the link.
type window struct {
	reserve        float64 // size when nothing has completed
	gain           float64
	minCompletions float64 // keeps the size while a slow source holds the rate down
	inFlight       int

	completions float64 // per targetLatency, smoothed
	decayedAt   time.Time
	latency     time.Duration // smoothed
	pacedUntil  time.Time     // when the bytes admitted so far will have passed at the cap
}

// getTimeConstant lengthens the smoothing on a slow link, where transfers
// complete in bursts that would pass for a high rate.
func (w *window) getTimeConstant() float64 { return float64(max(targetLatency, w.latency*2/3)) }

func (w *window) countCompletions(now time.Time) float64 {
	if now.After(w.decayedAt) {
		w.completions *= math.Exp(-float64(now.Sub(w.decayedAt)) / w.getTimeConstant())
		w.decayedAt = now
	}
	return w.completions
}

// addCompletion enlarges the window, by more if the transfer's path has a long baseLatency.
func (w *window) addCompletion(now time.Time, latency, baseLatency time.Duration) {
	completions := w.countCompletions(now)
	if w.latency == 0 {
		w.latency = latency
	}
	w.latency += (latency - w.latency) / 8
	w.completions = completions + float64(targetLatency+baseLatency)/w.getTimeConstant()
}

func (w *window) computeSize(now time.Time) int {
	return min(int(w.gain*max(w.countCompletions(now), w.minCompletions)+w.reserve), maxWindow)
}

func (w *window) hasRoom(now time.Time) bool {
	return w.inFlight < w.computeSize(now) && !now.Before(w.pacedUntil)
}

// estimateWait is proportional to the time that one more transfer would take.
func (w *window) estimateWait(now time.Time) float64 {
	return float64(w.inFlight+1) / (w.countCompletions(now) + 1)
}

// A reservation is one transfer's share of a window.
type reservation struct {
	window        *window
	admittedAt    time.Time
	byteCount     float64 // charged against the cap
	bitsPerSecond int64
}

func (w *window) admit(now time.Time, expectedBytes float64, bitsPerSecond int64) reservation {
	w.inFlight++
	if earliest := now.Add(-capBurst); w.pacedUntil.Before(earliest) {
		w.pacedUntil = earliest
	}
	r := reservation{window: w, admittedAt: now, byteCount: expectedBytes, bitsPerSecond: bitsPerSecond}
	r.charge(expectedBytes)
	return r
}

func (r reservation) charge(byteCount float64) {
	if r.bitsPerSecond > 0 {
		seconds := byteCount * 8 * wireOverhead / float64(r.bitsPerSecond)
		r.window.pacedUntil = r.window.pacedUntil.Add(time.Duration(seconds * float64(time.Second)))
	}
}

// release frees the reservation and corrects its charge to wireBytes. The
// zero reservation ignores the call.
func (r reservation) release(now time.Time, status swarmpb.Status, wireBytes uint32, baseLatency time.Duration) {
	if r.window == nil {
		return
	}
	r.window.inFlight--
	if status != swarmpb.Status_STATUS_LATE { // which has sent an unknown part
		r.charge(float64(wireBytes) - r.byteCount)
	}
	if wireBytes > 0 {
		r.window.addCompletion(now, now.Sub(r.admittedAt), baseLatency)
	}
}
