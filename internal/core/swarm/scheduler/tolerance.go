package scheduler

import (
	"slices"
	"time"
)

const (
	// minTolerance fills a path whose delay varies by 20 ms, and fits into the queue of a link.
	minTolerance = 10 * time.Millisecond
	// trialDuration is for how long a tolerance applies after one collapse of the rate.
	trialDuration = 2 * time.Second
	// A round lasts until it has minRoundImportCount imports.
	minRoundImportCount = 16
)

// A jitterTolerance is the delay that the imports into a site ignore, while some come from other sites.
//
// One importer cannot tell jitter from a queue that other importers cause. The sum of a site's imports can: a queue shrinks
// when they yield, so their rate stays near the link's. Jitter does not, so their rate collapses. A tolerance therefore starts when
// the rate collapses, and always expires. It derives only from delays that were measured without one, since
// it would otherwise grow with the queue that it permits. See journal/jitter.md.
type jitterTolerance struct {
	delay     time.Duration
	expiresAt time.Time // or when the last tolerance did
	leasedAt  time.Time

	round      toleranceRound
	isSettling bool    // round started with a change of delay
	peakRate   float64 // bytes per second into all racks
	// lowDelay and highDelay enclose most delays of the last seconds, or are negative before any.
	lowDelay, highDelay time.Duration
}

// A toleranceRound accumulates the completed imports of one period.
type toleranceRound struct {
	startedAt              time.Time
	wireBytes, remoteBytes float64
	importCount            int
	remoteDelays           []time.Duration
}

func (s *Scheduler) countImportingRacks() (rackCount int) {
	for _, r := range s.racks {
		rackCount += min(r.ingress.transferCount, 1)
	}
	return rackCount
}

// startRemoteImport is called for each lease from another site. The first one after a pause
// starts with a tolerance, since the rate must reach its peak before a collapse can show.
func (j *jitterTolerance) startRemoteImport(now time.Time) {
	if now.Sub(j.leasedAt) > 3*trialDuration && now.After(j.expiresAt) {
		*j = jitterTolerance{round: toleranceRound{startedAt: now}}
		j.setDelay(minTolerance, now.Add(trialDuration/2))
	}
	j.leasedAt = now
}

// addImport accounts for a completed lease, whose delay exceeded the tolerance by queueDelay.
func (j *jitterTolerance) addImport(now time.Time, wireBytes float64, queueDelay time.Duration, isRemote bool, countRacks func() int) {
	round := &j.round
	if round.importCount, round.wireBytes = round.importCount+1, round.wireBytes+wireBytes; isRemote {
		round.remoteBytes, round.remoteDelays = round.remoteBytes+wireBytes, append(round.remoteDelays, queueDelay)
	}
	elapsed := now.Sub(round.startedAt)
	if elapsed < minRoundDuration || round.importCount < minRoundImportCount {
		return
	}
	j.finishRound(now, round.wireBytes/elapsed.Seconds(), float64(countRacks())*round.remoteBytes/elapsed.Seconds())
	j.round = toleranceRound{startedAt: now}
}

// finishRound takes the rate into all racks, and the one that the imports from other sites could sustain.
// The second falls sooner, since the racks first exchange the pieces that they have.
func (j *jitterTolerance) finishRound(now time.Time, rate, suppliedRate float64) {
	isRising, collapsedRate := rate > minProbeRateGain*j.peakRate, j.peakRate*2/3
	j.peakRate = max(rate, j.peakRate+sampleWeight/2*(rate-j.peakRate))
	if j.isSettling {
		j.isSettling = false
		return
	}
	switch isDelayed := j.addDelays(j.round.remoteDelays); {
	case j.delay > 0: // A collapse now shows that it is too low, or that other traffic is the cause.
		if isDelayed && rate < collapsedRate || !isRising && now.After(j.expiresAt) {
			j.setDelay(0, now)
		}
	case isDelayed && min(rate, suppliedRate) < collapsedRate:
		if now.Sub(j.expiresAt) > 2*trialDuration { // A burst of other traffic looks the same, but rarely follows an expiry so closely.
			j.setDelay(minTolerance, now.Add(trialDuration))
		} else { // A standing queue raises lowDelay too, and is left to the queue budget.
			j.setDelay(max((j.highDelay-j.lowDelay)*3/2, minTolerance), now.Add(maxProbeBackoff))
		}
		j.peakRate = rate
	}
}

// addDelays updates the range of the delays, and reports whether those of this round are beyond the noise.
func (j *jitterTolerance) addDelays(delays []time.Duration) bool {
	if len(delays) == 0 {
		return false
	}
	slices.Sort(delays)
	low, high := delays[len(delays)/10], delays[len(delays)-1-len(delays)/10]
	if j.lowDelay < 0 {
		j.lowDelay, j.highDelay = low, high
	}
	j.lowDelay, j.highDelay = min(low, j.lowDelay+(low-j.lowDelay)/8), max(high, j.highDelay+(high-j.highDelay)/8)
	return high > 0
}

func (j *jitterTolerance) setDelay(delay time.Duration, expiresAt time.Time) {
	j.delay, j.expiresAt, j.isSettling, j.lowDelay = delay, expiresAt, true, -1
}
