package scheduler

import (
	"slices"
	"time"
)

const (
	// minTolerance fills a path whose delay varies by 20 ms, and fits into the queue of a link.
	minTolerance = 10 * time.Millisecond
	// A round lasts until it has minRoundImportCount imports.
	minRoundImportCount = 16
)

// A jitterTolerance is the delay that the imports into a site ignore, while some come from other sites.
//
// A queue shrinks within a round when the imports yield, so few of them meet it, and their rate stays near the link's. Jitter
// does not: most imports stay delayed while their rate falls. Only the sum of a site's imports shows that, since one importer also
// loses its rate to the others. The tolerance then rises, and it ends maxProbeBackoff later. See journal/jitter.md.
type jitterTolerance struct {
	delay                          time.Duration
	startedAt, expiresAt, leasedAt time.Time
	round                          toleranceRound

	// These are moving averages over the rounds. delayedShare is that of the imports from other sites, since the last change of delay.
	meanRate, delayedShare float64
	peakRate               float64 // of meanRate, which it follows slowly
}

// A toleranceRound accumulates the imports from other sites that complete in one period.
type toleranceRound struct {
	startedAt    time.Time
	wireBytes    float64
	delays       []time.Duration
	delayedCount int
}

// computeTolerance returns the jitter tolerance of r's imports. On a slow uplink, the least queue budget covers it already.
// The first rounds show only a part of the uplink's capacity.
func (s *Scheduler) computeTolerance(r *rack) time.Duration {
	tolerance := s.tolerance.delay
	if s.now.Sub(s.tolerance.startedAt) > 8*minRoundDuration {
		tolerance -= r.ingress.computeOwnDelay() - s.Tuning.QueueDelayTarget
	}
	return min(max(tolerance, 0), s.Tuning.MaxJitterTolerance)
}

// startImport is called for each lease from another site. The first one after a pause starts with a tolerance, so that the windows open.
func (j *jitterTolerance) startImport(now time.Time) {
	if now.Sub(j.leasedAt) > evidencePeriod && now.After(j.expiresAt) {
		*j = jitterTolerance{delay: minTolerance, startedAt: now, expiresAt: now.Add(2 * minRoundDuration), round: toleranceRound{startedAt: now}}
	}
	j.leasedAt = now
}

// addImport accounts for a completed lease from another site. Its delay exceeded the tolerance by queueDelay, and its budget explains ownDelay.
func (j *jitterTolerance) addImport(now time.Time, wireBytes float64, queueDelay, ownDelay time.Duration) {
	round := &j.round
	if round.wireBytes, round.delays = round.wireBytes+wireBytes, append(round.delays, queueDelay); queueDelay > ownDelay {
		round.delayedCount++
	}
	if elapsed := now.Sub(round.startedAt); elapsed >= minRoundDuration && len(round.delays) >= minRoundImportCount {
		j.finishRound(now, round.wireBytes/elapsed.Seconds())
		j.round = toleranceRound{startedAt: now, delays: round.delays[:0]}
	}
}

func (j *jitterTolerance) finishRound(now time.Time, rate float64) {
	delays, isRising := j.round.delays, rate > 1.5*j.meanRate
	j.delayedShare += (float64(j.round.delayedCount)/float64(len(delays)) - j.delayedShare) / 3
	j.meanRate = (j.meanRate + rate) / 2
	j.peakRate = max(j.meanRate, j.peakRate+sampleWeight/4*(j.meanRate-j.peakRate))
	slices.Sort(delays)
	// A standing queue has no spread, and is left to the queue budget.
	median, spread := delays[len(delays)/2], delays[len(delays)-1-len(delays)/10]-delays[len(delays)/10]
	isSlowed := j.delayedShare > 0.5 && j.meanRate < yieldingRateShare*j.peakRate
	isHeldBack := j.delayedShare > 2.0/3 && j.delay == 0 // A rate that has never reached the link's does not fall.
	switch {
	case (isSlowed || isHeldBack) && 2*spread > median:
		j.delay = max(j.delay+min(2*median, spread), minTolerance)
		j.expiresAt, j.peakRate, j.delayedShare = now.Add(maxProbeBackoff), j.meanRate, 0
	case j.delay > 0 && now.After(j.expiresAt) && !isRising:
		j.delay, j.delayedShare = 0, 0
	}
}
