package flowcontrol

import (
	"slices"
	"time"
)

const (
	// A base delay is the minimum of the last one to two periods of baseInterval,
	// so it follows a changed route, and the drift between two clocks.
	baseInterval = 5 * time.Second
	// filterDuration is the period whose minimum is the current delay. A queue
	// delays all of its probes, whereas a busy host delays only some.
	filterDuration = 30 * time.Millisecond

	// The delay of an unloaded path varies too. That noise is taken to be minNoise, plus the hosts' own
	// round trip, plus 1/distanceNoiseDivisor of the path's, and at most maxNoise.
	minNoise             = 400 * time.Microsecond
	maxNoise             = 3 * time.Millisecond
	distanceNoiseDivisor = 16
)

// Delay describes the path from a peer. The zero value means that no probe has returned.
type Delay struct {
	// Queue is the queueing delay in the direction of the data, less the noise. It is zero for an empty queue.
	Queue time.Duration
	// RoundTrip is the current round trip, and BaseRoundTrip that without any queue.
	RoundTrip, BaseRoundTrip time.Duration
	MeasuredAt               time.Time
}

// Probe is one request for a peer's clock.
type Probe struct {
	SentAt, ReceivedAt time.Time
	PeerTime           time.Duration // of the answer, on a monotonic clock with any epoch
	// HostRoundTrip is the lowest round trip to any peer, usually one in the same rack. It is
	// microseconds on switches, and up to milliseconds where software forwards the packets.
	HostRoundTrip time.Duration
}

// SiteDelay is shared by the estimators of the peers in one site. The zero value is ready for use.
type SiteDelay struct{ roundTrip delayFilter }

// DelayEstimator derives the Delay of one peer. The zero value is ready for use.
type DelayEstimator struct {
	epoch             time.Time // of the peer's clock, give or take a constant
	oneWay, roundTrip delayFilter
	delay             Delay
}

// GetDelay returns the estimate after the latest probe.
func (e *DelayEstimator) GetDelay() Delay { return e.delay }

// GetProbeInterval returns the least time between two probes. Loss shrinks the congestion window of
// their connection to a few packets, and any more would wait for it, which looks like a queue.
func (e *DelayEstimator) GetProbeInterval() time.Duration {
	return max(UpdateInterval, e.delay.BaseRoundTrip/2)
}

// AddProbe records a probe of a peer in site.
func (e *DelayEstimator) AddProbe(site *SiteDelay, probe Probe) {
	now := probe.ReceivedAt
	if e.epoch.IsZero() {
		e.epoch = now.Add(-probe.PeerTime)
	}
	e.oneWay.addSample(now, now.Sub(e.epoch)-probe.PeerTime)
	e.roundTrip.addSample(now, now.Sub(probe.SentAt))
	site.roundTrip.addSample(now, now.Sub(probe.SentAt))

	noise := min(minNoise+probe.HostRoundTrip+site.roundTrip.getBase()/distanceNoiseDivisor, maxNoise)
	// A path that is first probed under load takes the queues for part of its base. Half of them count as the data's.
	hiddenQueue := max(e.roundTrip.getBase()-site.roundTrip.getBase()-noise, 0)
	e.delay = Delay{
		Queue:         max(e.oneWay.getCurrent()-e.oneWay.getBase()+hiddenQueue/2-noise, 0),
		RoundTrip:     e.roundTrip.getCurrent(),
		BaseRoundTrip: e.roundTrip.getBase() - hiddenQueue,
		MeasuredAt:    now,
	}
}

// delayFilter tracks the minimum of a delay over filterDuration, and over the last base intervals.
type delayFilter struct {
	recent                           []delaySample // in order of time, and of delay
	intervalStart                    time.Time
	intervalMinimum, previousMinimum time.Duration
}

type delaySample struct {
	time  time.Time
	delay time.Duration
}

func (f *delayFilter) addSample(now time.Time, delay time.Duration) {
	switch age := now.Sub(f.intervalStart); {
	case age >= 2*baseInterval:
		f.intervalStart, f.intervalMinimum, f.previousMinimum = now, delay, delay
	case age >= baseInterval:
		f.intervalStart, f.intervalMinimum, f.previousMinimum = now, delay, f.intervalMinimum
	}
	f.recent = slices.DeleteFunc(f.recent, func(earlier delaySample) bool {
		return earlier.delay >= delay || now.Sub(earlier.time) > filterDuration
	})
	f.recent, f.intervalMinimum = append(f.recent, delaySample{now, delay}), min(f.intervalMinimum, delay)
}

func (f *delayFilter) getCurrent() time.Duration { return f.recent[0].delay }

func (f *delayFilter) getBase() time.Duration { return min(f.intervalMinimum, f.previousMinimum) }
