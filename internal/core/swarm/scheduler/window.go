package scheduler

import (
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

const (
	// MaxWindow bounds the transfers in flight on one resource, for tiny pieces.
	MaxWindow = 1024
	// wireOverhead converts payload bytes to bytes on a link with a 1500-byte
	// MTU: Ethernet, IP, TCP and TLS headers, and acknowledgements.
	wireOverhead = 1.05
	// capBurst is how much unused time a capped link may make up.
	capBurst = 100 * time.Millisecond
	// maxCapDebt bounds the time that the transfers in flight would take at the cap if no piece shrank on the wire.
	maxCapDebt = 2500 * time.Millisecond
	// sampleWeight is the weight of one transfer in a moving average.
	sampleWeight = 1.0 / 8
)

// A window admits transfers to one direction of one link.
//
// It holds the bytes that the resource has been seen to carry in its target
// latency, plus a reserve. By Little's law it grows while transfers take less than
// that latency, and stops once they queue. They queue in their senders, not on the link.
type window struct {
	tuning *tuning.Parameters
	gain   float64 // multiplies targetLatency
	queueMeter

	transferCount int
	byteCount     float64 // expected wire bytes of those transfers
	rawByteCount  float64 // of their pieces
	lastBytes     float64 // of the latest completed transfer
	initialCount  float64 // the size until the rate is known

	rate          float64 // bytes per second, as of rateAt
	rateAt        time.Time
	peakRate      float64
	latency       time.Duration // moving average
	targetLatency time.Duration // moving average

	capBitsPerSecond   int64
	otherImporterCount int       // sites that share the cap
	pacedUntil         time.Time // when the bytes admitted so far will have passed at the cap
}

// newWindow returns a window that initially feeds rackCount racks.
func (s *Scheduler) newWindow(rackCount, gain float64) window {
	return window{tuning: s.Tuning, gain: gain, initialCount: rackCount * s.Tuning.InitialWindow}
}

// computeSize returns the number of transfers that w admits.
func (w *window) computeSize() float64 { return w.computeSizeAtRate(w.gain * w.peakRate) }

func (w *window) computeSizeAtRate(bytesPerSecond float64) float64 {
	meanBytes := w.lastBytes
	if w.transferCount > 0 {
		meanBytes = w.byteCount / float64(w.transferCount)
	}
	size := w.tuning.WindowReserve + bytesPerSecond*w.targetLatency.Seconds()/max(meanBytes, 1)
	return min(max(size, w.initialCount), MaxWindow)
}

func (w *window) countFreeSlots(now time.Time) int {
	if w.isAtCap(now) {
		return 0
	}
	return max(int(w.computeSize())-w.transferCount, 0)
}

// isAtCap reports whether the cap admits no further transfer. A transfer is charged the size of
// earlier ones until it ends, so a run of small deltas must not admit a whole window of large pieces.
func (w *window) isAtCap(now time.Time) bool {
	return now.Before(w.pacedUntil) ||
		(w.capBitsPerSecond > 0 && w.transferCount > 1 && 8*w.rawByteCount > maxCapDebt.Seconds()*float64(w.capBitsPerSecond))
}

func isAnyAtCap(now time.Time, windows []*window) bool {
	return slices.ContainsFunc(windows, func(w *window) bool { return w.isAtCap(now) })
}

// addTrialSlots briefly makes room in a window that the transfers of a slow source may have filled.
func (w *window) addTrialSlots() {
	w.initialCount = max(w.initialCount, float64(w.transferCount)+w.tuning.InitialWindow)
}

func (w *window) hasRoom(now time.Time) bool { return w.countFreeSlots(now) > 0 }

// estimateWait returns the seconds that a further transfer of byteCount would take.
// A resource without a measured rate is assumed to carry one such transfer per RateTimeConstant.
func (w *window) estimateWait(byteCount float64) float64 {
	if w.peakRate == 0 {
		return float64(w.transferCount) * w.tuning.RateTimeConstant.Seconds() / w.initialCount
	}
	return (w.byteCount + byteCount) / w.peakRate
}

func (w *window) addTransfer(now time.Time, byteCount, rawByteCount float64) {
	w.rawByteCount += rawByteCount
	w.transferCount++
	w.byteCount += byteCount
	w.chargeNewTransfer(now, byteCount)
}

func (w *window) chargeNewTransfer(now time.Time, byteCount float64) {
	if earliest := now.Add(-capBurst); w.pacedUntil.Before(earliest) {
		w.pacedUntil = earliest
	}
	w.chargeCap(byteCount)
}

func (w *window) removeTransfer(byteCount, rawByteCount float64) {
	w.rawByteCount -= rawByteCount
	w.transferCount--
	w.byteCount -= byteCount
}

// setCap forgets the bytes that were charged at another cap.
func (w *window) setCap(bitsPerSecond int64) {
	if bitsPerSecond != w.capBitsPerSecond {
		w.capBitsPerSecond, w.pacedUntil = bitsPerSecond, time.Time{}
	}
}

func (w *window) chargeCap(byteCount float64) {
	if w.capBitsPerSecond > 0 {
		bitsPerSecond := float64(w.capBitsPerSecond) / float64(1+w.otherImporterCount)
		w.pacedUntil = w.pacedUntil.Add(tuning.ScaleDuration(time.Second, byteCount*8*wireOverhead/bitsPerSecond))
	}
}

// getTimeConstant lengthens the average on a slow link, where transfers
// complete in bursts that would pass for a high rate.
func (w *window) getTimeConstant() float64 {
	return max(w.tuning.RateTimeConstant, w.latency).Seconds()
}

func (w *window) getRate(now time.Time) float64 {
	if now.After(w.rateAt) {
		w.rate, w.rateAt = w.rate*math.Exp(-now.Sub(w.rateAt).Seconds()/w.getTimeConstant()), now
	}
	return w.rate
}

func (w *window) addCompletion(now time.Time, wireBytes float64, latency, targetLatency time.Duration) {
	rate := w.getRate(now)
	w.latency, w.targetLatency = addLatencySample(w.latency, latency), addLatencySample(w.targetLatency, targetLatency)
	w.rate, w.lastBytes = rate+wireBytes/w.getTimeConstant(), wireBytes
	w.peakRate = max(w.peakRate, w.rate)
}

func (w *window) exceedsShare(share float64) bool {
	return float64(w.transferCount) > share*w.computeSize()
}

func (w *window) isFull() bool { return float64(w.transferCount+1) > w.computeSize() }

func (w *window) decayPeak(now time.Time) {
	weight := w.tuning.CheckInterval.Seconds() / w.tuning.PeakTimeConstant.Seconds()
	w.peakRate += weight * (w.getRate(now) - w.peakRate)
	w.initialCount += weight * (1 - w.initialCount)
}

// decayIfCongested is called once per CheckInterval. Only the rate of a congested window
// shows its resource's capacity, so any other keeps its size.
func (w *window) decayIfCongested(now time.Time) {
	if w.isFull() || (w.transferCount > 0 && w.latency > tuning.ScaleDuration(w.targetLatency, w.gain)) {
		w.decayPeak(now)
	}
}

// decayIngress ignores all but an extreme latency, since a slow source raises it too.
func (w *window) decayIngress(now time.Time) {
	if w.isFull() || (w.transferCount > 0 && w.latency > tuning.ScaleDuration(w.targetLatency, w.tuning.LateFactor)) {
		w.decayPeak(now)
	}
}

// addLatencySample returns the moving average after sample. An average of zero has no samples.
func addLatencySample(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + tuning.ScaleDuration(sample-average, sampleWeight)
}

// A port is one direction of a member's network port, with the member's health in that role.
type port struct {
	transferCount int
	succeededAt   time.Time // latest start of a transfer that completed
	failedAt      time.Time
	failureCount  int // consecutive
	retryAt       time.Time
	successCount  int // since failedAt
	isTrialDue    bool
}

// checkTrial lets p compete for one transfer some time after a failure, which may have been the other end's.
func (p *port) checkTrial(now time.Time, parameters *tuning.Parameters) {
	p.isTrialDue = p.failureCount > 0 && now.Sub(p.failedAt) > tuning.ScaleDuration(parameters.ComputeBackoff(2*p.failureCount-1), parameters.LateFactor)
}

// getPenalty returns the failures that count against a further transfer through p.
func (p *port) getPenalty() int {
	if p.isTrialDue && p.transferCount == 0 {
		return 0
	}
	return p.failureCount
}

// hasRoom admits one transfer at a time after a failure.
func (p *port) hasRoom(now time.Time) bool {
	return !now.Before(p.retryAt) && (p.failureCount == 0 || p.transferCount == 0)
}

// recordFailure backs off p, and reports whether the failure counts. The transfers that had
// started before the previous failure have the same cause, and do not.
func (p *port) recordFailure(now, startedAt time.Time, parameters *tuning.Parameters) bool {
	if startedAt.Before(p.failedAt) {
		return false
	}
	p.failureCount, p.successCount, p.isTrialDue = p.failureCount+1, 0, false
	p.failedAt, p.retryAt = now, now.Add(parameters.ComputeBackoff(p.failureCount))
	return true
}

func (p *port) recordSuccess(startedAt time.Time) {
	if startedAt.After(p.succeededAt) {
		p.succeededAt = startedAt
	}
	// A closed connection fails the newest transfers at once, while the older ones of a working end still complete.
	const minSuccessCount = 8
	if p.successCount++; !startedAt.Before(p.failedAt) || (p.failureCount == 1 && p.successCount >= minSuccessCount) {
		p.failureCount = 0
	}
}

// A Pacer spaces the messages to one peer. After a quiet period a few leave at
// once, so that a small content takes no longer than its round trips.
type Pacer struct{ readyAt time.Time }

const pacerBurstCount = 8

// GetReadyTime returns the earliest time of the next message.
func (p *Pacer) GetReadyTime() time.Time { return p.readyAt }

// AddMessage accounts for a message that is sent at now.
func (p *Pacer) AddMessage(now time.Time, interval time.Duration) {
	if earliest := now.Add(-pacerBurstCount * interval); p.readyAt.Before(earliest) {
		p.readyAt = earliest
	}
	p.readyAt = p.readyAt.Add(interval)
	if latest := now.Add(interval); p.readyAt.After(latest) {
		p.readyAt = latest
	}
}
