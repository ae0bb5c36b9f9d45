package flowcontrol

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// A base delay is a minimum that may rise by maxClockDrift in each baseInterval. If a whole
	// interval exceeds it by more than minRouteChange, it restarts from that interval's minimum.
	baseInterval   = 5 * time.Second
	maxClockDrift  = 750 * time.Microsecond
	minRouteChange = 8 * time.Millisecond

	// The typical queue doubles or halves towards the samples once per typicalQueuePeriod.
	typicalQueuePeriod = 500 * time.Millisecond

	// The delay of an unloaded path varies too. That noise is taken to be minNoise plus TCP's least round trip to the site, and at most maxNoise.
	minNoise = 400 * time.Microsecond
	maxNoise = 3 * time.Millisecond
	// A delay of more than maxJitterRoundTrips times that round trip is a queue, whatever the tolerance.
	maxJitterRoundTrips = 4
)

// Delay describes the path from a peer. The zero value means that no probe has returned.
type Delay struct {
	// Queue is the queueing delay in the direction of the data, less the noise. It is zero for an empty queue.
	Queue time.Duration
	// TypicalQueue is its median over the last seconds.
	TypicalQueue time.Duration
	// LatestQueue is Queue for the latest probe alone, which shows a new queue sooner.
	LatestQueue     time.Duration
	JitterTolerance time.Duration // of the latest probe
	// RoundTrip is the current round trip, and BaseRoundTrip that without any queue.
	RoundTrip, BaseRoundTrip time.Duration
	MeasuredAt               time.Time
}

func (d Delay) isLongPath() bool { return d.BaseRoundTrip > maxHostStall }

// Probe is one request for a peer's clock.
type Probe struct {
	SentAt, ReceivedAt time.Time
	PeerTime           time.Duration // of the answer, on a monotonic clock with any epoch
	// KernelRoundTrip is the least that TCP has measured. It is microseconds on switches, and up to milliseconds where software forwards the packets.
	KernelRoundTrip time.Duration
	// JitterTolerance adds to the noise.
	JitterTolerance time.Duration
}

// Site is shared by the links from one site. The zero value is ready for use, and it is safe for concurrent use.
type Site struct {
	mutex           sync.Mutex
	roundTrip       delayFilter
	kernelRoundTrip time.Duration // the least of any link
	connectionCount int           // the latest that a link with several connections has kept
}

// AddRoundTrip records the least round trip that another node has measured. Without it, a node
// whose first link starts behind a full queue takes that queue for distance, and adds its own.
func (s *Site) AddRoundTrip(now time.Time, roundTrip time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.roundTrip.addSample(now, roundTrip, 0)
	s.kernelRoundTrip = min(cmp.Or(s.kernelRoundTrip, roundTrip), roundTrip)
}

func (s *Site) getConnectionCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connectionCount
}

func (s *Site) setConnectionCount(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connectionCount = count
}

// DelayEstimator derives the Delay of one peer. The zero value is ready for use.
type DelayEstimator struct {
	startedAt         time.Time
	epoch             time.Time // of the peer's clock, give or take a constant
	oneWay, roundTrip delayFilter
	delay             Delay
}

// GetDelay returns the estimate after the latest probe.
func (e *DelayEstimator) GetDelay() Delay { return e.delay }

// GetProbeInterval returns the least time between two probes. Loss shrinks the congestion window of
// their connection to a few packets, and any more would wait for it, which looks like a queue.
func (e *DelayEstimator) GetProbeInterval() time.Duration {
	return max(minPeriod, e.delay.BaseRoundTrip) / 2
}

// AddProbe records a probe of a peer in site.
func (e *DelayEstimator) AddProbe(site *Site, probe Probe) {
	site.mutex.Lock()
	defer site.mutex.Unlock()
	now := probe.ReceivedAt
	if e.startedAt.IsZero() {
		e.startedAt, e.epoch = now, now.Add(-probe.PeerTime)
	}
	// The current delay is a minimum. A queue delays all of those probes, whereas a busy host or a loss delays only some.
	filterDuration := minPeriod - UpdateInterval/2 + maxRoundTripCount*e.delay.BaseRoundTrip
	oneWay := now.Sub(e.epoch) - probe.PeerTime
	e.oneWay.addSample(now, oneWay, filterDuration)
	e.roundTrip.addSample(now, now.Sub(probe.SentAt), filterDuration)
	site.roundTrip.addSample(now, now.Sub(probe.SentAt), 0)

	site.kernelRoundTrip = min(cmp.Or(site.kernelRoundTrip, probe.KernelRoundTrip), probe.KernelRoundTrip)
	tolerance := min(probe.JitterTolerance, maxJitterRoundTrips*site.kernelRoundTrip)
	noise := min(minNoise+site.kernelRoundTrip, maxNoise) + tolerance
	// A path that is first probed under load takes the queues for part of its base. Half of them count as the data's.
	// What remains after a drain is distance.
	var hiddenQueue time.Duration
	if now.Sub(e.startedAt) < baseInterval+minPeriod+UpdateInterval {
		hiddenQueue = max(e.roundTrip.getBase()-site.roundTrip.getBase()-noise, 0)
	}
	emptyDelay := e.oneWay.getBase() - hiddenQueue/2 + noise
	queue, typical := max(e.oneWay.getCurrent()-emptyDelay, 0), e.delay.TypicalQueue
	factor := math.Exp2(min(now.Sub(e.delay.MeasuredAt).Seconds()/typicalQueuePeriod.Seconds(), 1))
	typical = min(max(queue, time.Duration(float64(typical)/factor)), time.Duration(float64(typical)*factor))
	e.delay = Delay{
		Queue:           queue,
		TypicalQueue:    max(typical, minNoise),
		LatestQueue:     max(oneWay-emptyDelay, 0),
		RoundTrip:       e.roundTrip.getCurrent(),
		BaseRoundTrip:   e.roundTrip.getBase() - hiddenQueue,
		JitterTolerance: tolerance,
		MeasuredAt:      now,
	}
}

// delayFilter tracks the minimum of a delay over a short period, and its base.
type delayFilter struct {
	recent                        []delaySample // in order of time, and of delay
	intervalStart                 time.Time
	intervalMinimum, previousBase time.Duration
}

type delaySample struct {
	time  time.Time
	delay time.Duration
}

func (f *delayFilter) addSample(now time.Time, delay, filterDuration time.Duration) {
	if f.intervalStart.IsZero() {
		f.intervalStart, f.intervalMinimum, f.previousBase = now, delay, delay
	}
	if intervalCount := now.Sub(f.intervalStart) / baseInterval; intervalCount > 0 {
		base := f.intervalMinimum
		if base-f.previousBase <= minRouteChange {
			base = f.getBase() + maxClockDrift*intervalCount //nolint:durationcheck // intervalCount has no unit.
		}
		f.intervalStart, f.intervalMinimum, f.previousBase = now, delay, base
	}
	f.recent = slices.DeleteFunc(f.recent, func(earlier delaySample) bool {
		return earlier.delay >= delay || now.Sub(earlier.time) > filterDuration
	})
	f.recent, f.intervalMinimum = append(f.recent, delaySample{now, delay}), min(f.intervalMinimum, delay)
}

func (f *delayFilter) getCurrent() time.Duration { return f.recent[0].delay }

func (f *delayFilter) getBase() time.Duration { return min(f.intervalMinimum, f.previousBase) }
