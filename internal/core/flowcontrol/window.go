// Package flowcontrol decides how many bytes a node keeps in flight from a peer in
// another rack, and on how many connections. It performs no I/O, and only Site is safe for concurrent
// use. journal/receive-windows.md, piece-links.md and jitter.md have the measurements.
//
// A receive window holds what the path carries without any queue, plus the queue
// budgets of the link's leases. The budgets of a rack sum to a few milliseconds
// of its uplink. When other traffic builds a queue, the round trip grows and the
// rate falls at once, without any message.
//
// While the queue is empty, a window grows. The number of connections is what it
// takes to fill the window, given what TCP lets one of them send in a round trip.
package flowcontrol

import (
	"cmp"
	"math"
	"time"
)

const (
	// UpdateInterval is the least time between two samples of a link.
	UpdateInterval = 10 * time.Millisecond
	// MaxWindowBytes bounds the window of one connection, and exceeds Linux's largest default receive buffer.
	MaxWindowBytes = 32 << 20

	// minRate, in bytes per second, delivers a few blocks a second, so that a link that yields never seems stalled.
	minRate = 32 << 10
	// A window covers at most maxRoundTripCount round trips, which loss recovery
	// needs, plus maxHostStall, for which a busy host may delay packets.
	maxRoundTripCount = 2
	maxHostStall      = 10 * time.Millisecond
	// initialSegmentCount is TCP's initial congestion window.
	initialSegmentCount = 10
	// minBudgetSegmentCount is the window from which TCP acknowledges without waiting for the reader.
	minBudgetSegmentCount = 2
	// A window is a whole number of segments, plus spareSegmentShare for the kernel's rounding.
	spareSegmentShare = 0.125

	// A period is a round trip, or minPeriod. After a queue, a window grows by minGrowth of its rate per period.
	// It accelerates to doubling over memoryPeriodCount periods, which also make up the mean rate.
	minGrowth         = 2 * time.Millisecond
	memoryPeriodCount = 30
)

// Sample describes a link that is receiving.
type Sample struct {
	Time          time.Time
	ReceivedBytes int // since the previous sample
	BudgetBytes   int // sum over the unanswered requests
	SegmentBytes  int
	// ConnectionCount is the number of open connections that carry blocks.
	ConnectionCount int
	Sender          SenderState
	Delay           Delay
}

// SenderState is what the sender reports with each probe.
type SenderState struct {
	// StarvedTime is the total time for which it has had room for a block, but no payload.
	StarvedTime time.Duration
	// WindowBytes is what the socket buffers and the receive window let one connection send
	// in a round trip, and LossBytes what the measured loss does. Zero is no limit.
	WindowBytes, LossBytes int
}

// Window is the receive window of one link, which its connections share equally. The zero value is ready for use.
type Window struct {
	rate      float64 // bytes per second, while requests were waiting
	meanRate  float64 // the same over about memoryPeriodCount measurements
	rateStart time.Time
	rateBytes int
	wasIdle   bool // since rateStart

	pathBytes  float64       // the part of the window that is not queued
	measuredAt time.Time     // of the latest Delay
	queuedAt   time.Time     // zero until a probe has met a queue
	tolerance  time.Duration // of the latest Delay
}

// MarkIdle records that the link has run out of requests, so the window was not its limit.
func (w *Window) MarkIdle() { w.wasIdle = true }

// AddSample returns the new window of each connection.
func (w *Window) AddSample(sample Sample) (sizeBytes int) {
	w.updateRate(sample)
	budgetBytes := w.computeBudget(sample)
	w.followQueue(sample, budgetBytes)

	lowest, highest := w.computePathBounds(sample)
	w.pathBytes = min(max(w.pathBytes, lowest), highest)
	windowBytes := w.pathBytes + budgetBytes
	// All windows drain the queues at the start of each baseInterval of the wall clock. Otherwise their own queue would pass for the base delay.
	if time.Duration(sample.Time.UnixNano())%baseInterval < minPeriod+UpdateInterval && w.computePace(sample) < 1 {
		windowBytes = lowest
	}
	windowBytes = max(windowBytes, minRate*sample.Delay.RoundTrip.Seconds()) / float64(max(sample.ConnectionCount, 1))
	segmentBytes := float64(max(sample.SegmentBytes, 1))
	return int(min((max(math.Floor(windowBytes/segmentBytes), 1)+spareSegmentShare)*segmentBytes, MaxWindowBytes))
}

// computeBudget returns the bytes that the link may keep queued. A queue beyond the typical one, and beyond
// the one that the budget explains at the mean rate, is a burst of other traffic, and shrinks it.
func (w *Window) computeBudget(sample Sample) float64 {
	budgetBytes := max(float64(sample.BudgetBytes), float64(minBudgetSegmentCount*sample.SegmentBytes)-w.pathBytes/2)
	if sample.Delay.Queue == 0 || w.meanRate == 0 {
		return budgetBytes
	}
	usualSeconds := max(float64(sample.BudgetBytes)/w.meanRate, 1.5*sample.Delay.TypicalQueue.Seconds())
	ratio := usualSeconds / (sample.Delay.Queue + maxNoise*3/2).Seconds()
	return budgetBytes * min(ratio*ratio, 1)
}

// updateRate follows a higher rate at once, and a lower one halfway. It ignores a lower one for which requests have run out.
func (w *Window) updateRate(sample Sample) {
	w.rateStart, w.rateBytes = cmp.Or(w.rateStart, sample.Time), w.rateBytes+sample.ReceivedBytes
	elapsed := sample.Time.Sub(w.rateStart)
	if elapsed < max(sample.Delay.BaseRoundTrip, minPeriod/2) {
		return
	}
	if rate := float64(w.rateBytes) / elapsed.Seconds(); !w.wasIdle || rate > w.rate {
		w.meanRate = cmp.Or(w.meanRate, rate)
		w.meanRate += (rate - w.meanRate) / memoryPeriodCount
		w.rate = max(rate, (w.rate+rate)/2)
	}
	w.rateStart, w.rateBytes, w.wasIdle = sample.Time, 0, false
}

// computePace returns 0 while the link meets a queue, and rises to 1 after it.
func (w *Window) computePace(sample Sample) float64 {
	return min(sample.Time.Sub(w.queuedAt).Seconds()/max(sample.Delay.RoundTrip, minPeriod).Seconds()/memoryPeriodCount, 1)
}

// followQueue changes pathBytes once for each new measurement of the queue.
func (w *Window) followQueue(sample Sample, budgetBytes float64) {
	delay := sample.Delay
	if !delay.MeasuredAt.After(w.measuredAt) {
		return
	}
	step := min(delay.MeasuredAt.Sub(w.measuredAt).Seconds()/max(delay.RoundTrip, minPeriod).Seconds(), 1)
	if delay.JitterTolerance > w.tolerance+maxNoise { // The earlier delays were no queue.
		w.queuedAt = time.Time{}
	}
	switch {
	case delay.Queue > 0:
		// The noise hides a part of the queue, so only a large deficit widens the window.
		// The measurement lags, so removing the whole excess in one period would empty the link.
		excessBytes := w.rate*delay.Queue.Seconds() - budgetBytes/3
		w.pathBytes, w.queuedAt = w.pathBytes-step*excessBytes/3, sample.Time
	case delay.LatestQueue > 0 && delay.isLongPath(): // Queue would show it only after two more round trips of growth.
	default:
		pace := w.computePace(sample)
		w.pathBytes += step * max(pace*pace*(w.pathBytes+budgetBytes), w.rate*minGrowth.Seconds())
	}
	w.measuredAt, w.tolerance = delay.MeasuredAt, delay.JitterTolerance
}

// computePathBounds returns the range of pathBytes. Its lower end is half of the bandwidth-delay product, since the rate is often overestimated.
func (w *Window) computePathBounds(sample Sample) (lowest, highest float64) {
	delay := sample.Delay
	// This includes the queues that the acknowledgements meet, for which the data need not yield.
	roundTrip := max(delay.RoundTrip-delay.Queue, delay.BaseRoundTrip)
	lowest, highest = w.rate*delay.BaseRoundTrip.Seconds()/2, w.rate*(maxRoundTripCount*roundTrip+maxHostStall).Seconds()
	if sample.Sender.LossBytes > 0 && delay.isLongPath() { // The bytes behind a lost segment fill half of the window.
		highest *= 2
	}
	if delay.isLongPath() { // It starts no slower than plain TCP.
		if highest += float64(initialSegmentCount * sample.SegmentBytes); w.rate == 0 {
			lowest = highest
		}
	} else if w.queuedAt.IsZero() { // Doubling would take a third of a second to open a fast link.
		lowest = highest / 2
	}
	return lowest, highest
}
