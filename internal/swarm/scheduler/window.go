package scheduler

import (
	"math"
	"time"
)

const (
	// targetLatency is the time from lease to result at which a window stops
	// growing. It covers the control round trips through saturated uplinks.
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
// Its size is the number of transfers that completed in the last
// targetLatency, plus a reserve. By Little's law it doubles every round trip
// while transfers take less than that, and stops growing once they queue.
type window struct {
	reserve  float64 // size when nothing has completed
	gain     float64 // multiplies targetLatency
	inFlight int

	completions float64 // decays exponentially, with time constant targetLatency
	decayedAt   time.Time
	pacedUntil  time.Time // when the bytes admitted so far will have passed at the cap
}

func (w *window) countCompletions(now time.Time) float64 {
	if now.After(w.decayedAt) {
		w.completions *= math.Exp(-float64(now.Sub(w.decayedAt)) / float64(targetLatency))
		w.decayedAt = now
	}
	return w.completions
}

func (w *window) computeSize(now time.Time) int {
	return min(int(w.gain*w.countCompletions(now)+w.reserve), maxWindow)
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
	byteCount     float64 // charged against the cap
	bitsPerSecond int64
}

func (w *window) admit(now time.Time, expectedBytes float64, bitsPerSecond int64) reservation {
	w.inFlight++
	if earliest := now.Add(-capBurst); w.pacedUntil.Before(earliest) {
		w.pacedUntil = earliest
	}
	r := reservation{window: w, byteCount: expectedBytes, bitsPerSecond: bitsPerSecond}
	r.charge(expectedBytes)
	return r
}

func (r reservation) charge(byteCount float64) {
	if r.bitsPerSecond > 0 {
		seconds := byteCount * 8 * wireOverhead / float64(r.bitsPerSecond)
		r.window.pacedUntil = r.window.pacedUntil.Add(time.Duration(seconds * float64(time.Second)))
	}
}

// release frees the reservation and corrects its charge to wireBytes. A
// transfer that delivered bytes enlarges the window, by more if its path has a
// long baseLatency. The zero reservation ignores the call.
func (r reservation) release(now time.Time, wireBytes uint32, baseLatency time.Duration) {
	if r.window == nil {
		return
	}
	r.window.inFlight--
	r.charge(float64(wireBytes) - r.byteCount)
	if wireBytes > 0 {
		r.window.completions = r.window.countCompletions(now) + 1 + float64(baseLatency)/float64(targetLatency)
	}
}
