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
	// minRateInterval is the shortest period over which a rate is measured.
	minRateInterval     = 20 * time.Millisecond
	meanRateSampleCount = 32
	// A window covers at most maxRoundTripCount round trips, which loss recovery
	// needs, plus maxHostStall, for which a busy host may delay packets.
	maxRoundTripCount = 2
	maxHostStall      = 10 * time.Millisecond
	// A window that covers saturatedRoundTripCount round trips is not what limits its connection.
	saturatedRoundTripCount = 1.5
	// initialSegmentCount is TCP's initial congestion window.
	initialSegmentCount = 10
	// minBudgetSegmentCount is the window from which TCP acknowledges without waiting for the reader.
	minBudgetSegmentCount = 2
	// A window is a whole number of segments, plus spareSegmentShare for the kernel's rounding.
	spareSegmentShare = 0.125

	// On an empty queue a window doubles each round trip, or each minDoublingTime. After a queue it starts at minGrowth
	// of its rate per period, or a third of the jitter tolerance, and accelerates over rampPeriodCount periods, so it overshoots little.
	minGrowth       = 2 * time.Millisecond
	minDoublingTime = 40 * time.Millisecond
	rampPeriodCount = 30

	// For its first startupDuration, a window covers at least startupWindow, less twice the queue.
	startupDuration = 500 * time.Millisecond
	startupWindow   = 4 * time.Millisecond

	// A queue beyond the usual one is a burst of other
	// traffic, and shrinks the budget down to minBudgetShare.
	minBudgetShare = 0.125
	// fastLinkQueue is the most that budgets keep queued on a fast link, where the typical queue is the better measure.
	fastLinkQueue = 3 * time.Millisecond

	// drainDuration is for how long all windows empty the queues at the start of each
	// baseInterval of the wall clock. Otherwise a rollout's own queue would pass for the base delay.
	drainDuration = 50 * time.Millisecond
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
	meanRate  float64 // the same over about meanRateSampleCount samples
	rateStart time.Time
	rateBytes int

	startedAt, sampledAt time.Time // of the first and the latest sample
	startupRate          float64   // the highest of one sample

	pathBytes  float64   // the part of the window that is not queued
	measuredAt time.Time // of the latest Delay
	queuedAt   time.Time
	// isSaturated is set while something other than the window and a queue limits the rate, such as loss, a policer or the socket buffers.
	isSaturated bool
}

// MarkIdle records that the link has run out of requests, so the window was not its limit.
func (w *Window) MarkIdle() {
	w.rateStart = time.Time{}
	if !w.isSaturated {
		w.pathBytes /= 2
	}
}

// AddSample returns the new window of each connection.
func (w *Window) AddSample(sample Sample) (sizeBytes int) {
	w.updateRate(sample)
	delay, budgetBytes := sample.Delay, w.computeBudget(sample)
	w.followQueue(sample, budgetBytes)

	lowest, highest := w.computePathBounds(sample)
	w.pathBytes = min(max(w.pathBytes, lowest), highest)
	windowBytes := max(w.pathBytes, w.updateStartupWindow(sample)) + budgetBytes

	w.isSaturated = delay.Queue == 0 && w.rate > 0 && w.pathBytes > saturatedRoundTripCount*w.rate*delay.RoundTrip.Seconds()
	if time.Duration(sample.Time.UnixNano())%baseInterval < drainDuration && !w.isSaturated {
		windowBytes = lowest / 2
	}
	windowBytes = max(windowBytes, minRate*delay.RoundTrip.Seconds()) / float64(max(sample.ConnectionCount, 1))
	segmentBytes := float64(max(sample.SegmentBytes, 1))
	return int(min((max(math.Floor(windowBytes/segmentBytes), 1)+spareSegmentShare)*segmentBytes, MaxWindowBytes))
}

// updateStartupWindow returns a lower bound on pathBytes for a new link. Its requests run
// out too often for w.rate to follow a fast link, and a busy host's delays would end its doubling.
func (w *Window) updateStartupWindow(sample Sample) float64 {
	if w.startedAt = cmp.Or(w.startedAt, sample.Time); sample.Time.Sub(w.startedAt) > startupDuration {
		return 0
	}
	rate := float64(sample.ReceivedBytes) / max(sample.Time.Sub(w.sampledAt), UpdateInterval).Seconds()
	w.startupRate, w.sampledAt = max(w.startupRate, rate), sample.Time
	return w.startupRate * (startupWindow - 2*sample.Delay.Queue).Seconds()
}

// computeBudget returns the bytes that the link may keep queued.
func (w *Window) computeBudget(sample Sample) float64 {
	budgetBytes := max(float64(sample.BudgetBytes), float64(minBudgetSegmentCount*sample.SegmentBytes)-w.pathBytes/2)
	if sample.Delay.Queue == 0 {
		return budgetBytes
	}
	usualSeconds := sample.Delay.TypicalQueue.Seconds()
	if w.meanRate > 0 { // On a slow link the budget alone explains a long queue.
		usualSeconds = max(usualSeconds, float64(sample.BudgetBytes)/w.meanRate-fastLinkQueue.Seconds())
	}
	ratio := usualSeconds / sample.Delay.Queue.Seconds()
	return budgetBytes * min(max(ratio*ratio, minBudgetShare), 1)
}

// updateRate follows a higher rate at once, and a lower one halfway.
func (w *Window) updateRate(sample Sample) {
	if w.rateStart.IsZero() {
		w.rateStart, w.rateBytes = sample.Time, 0
		return
	}
	w.rateBytes += sample.ReceivedBytes
	if elapsed := sample.Time.Sub(w.rateStart); elapsed >= max(sample.Delay.BaseRoundTrip, minRateInterval) {
		rate := float64(w.rateBytes) / elapsed.Seconds()
		w.meanRate = cmp.Or(w.meanRate, rate)
		w.meanRate += (rate - w.meanRate) / meanRateSampleCount
		w.rate, w.rateStart, w.rateBytes = max(rate, (w.rate+rate)/2), sample.Time, 0
	}
}

// followQueue changes pathBytes once for each new measurement of the queue.
func (w *Window) followQueue(sample Sample, budgetBytes float64) {
	delay := sample.Delay
	if !delay.MeasuredAt.After(w.measuredAt) {
		return
	}
	doublingSeconds := max(delay.RoundTrip, minDoublingTime).Seconds()
	step := min(delay.MeasuredAt.Sub(w.measuredAt).Seconds()/doublingSeconds, 1)
	if delay.Queue > 0 {
		// The measurement lags, so removing the whole excess in one period would empty the link.
		excessBytes := max(w.rate*delay.Queue.Seconds()-budgetBytes, 0)
		w.pathBytes, w.queuedAt = w.pathBytes-step*excessBytes/2, sample.Time
	} else {
		pace := min(sample.Time.Sub(w.queuedAt).Seconds()/doublingSeconds/rampPeriodCount, 1)
		w.pathBytes += step * max(pace*pace*(w.pathBytes+budgetBytes), w.rate*max(minGrowth, delay.JitterTolerance/3).Seconds())
	}
	w.measuredAt = delay.MeasuredAt
}

// computePathBounds returns the range of pathBytes. Its lower end is the bandwidth-delay product.
func (w *Window) computePathBounds(sample Sample) (lowest, highest float64) {
	delay := sample.Delay
	// This includes the queues that the acknowledgements meet, for which the data need not yield.
	roundTrip := max(delay.RoundTrip-delay.Queue, delay.BaseRoundTrip)
	lowest, highest = w.rate*delay.BaseRoundTrip.Seconds(), w.rate*(maxRoundTripCount*roundTrip+maxHostStall).Seconds()
	if delay.BaseRoundTrip > maxHostStall { // A long path starts no slower than plain TCP.
		if highest += float64(initialSegmentCount * sample.SegmentBytes); w.rate == 0 {
			lowest = highest
		}
	}
	return lowest, highest
}
