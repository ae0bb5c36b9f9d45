package scheduler

import (
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

// toleranceSteps are the delays that imports may take for jitter, and so do not yield to.
var toleranceSteps = [...]time.Duration{0, 6 * time.Millisecond, 18 * time.Millisecond, 54 * time.Millisecond}

const (
	// usualToleranceStep covers the jitter of most paths. Imports from another site start with it, so that their windows open.
	usualToleranceStep = 2
	// A round lasts until it has minRoundImportCount imports, and a step at least minStepRoundCount rounds before it is judged.
	minRoundImportCount = 16
	minStepRoundCount   = 3
	// minHoldDuration is the first time for which a tolerance stays after it has proven necessary.
	minHoldDuration = 10 * time.Second
	// Imports that reach fullRateShare of their best rate fill their links.
	fullRateShare = 0.85
)

// A jitterTolerance finds the least delay that imports must ignore to fill their links, while some come from other sites.
//
// One importer cannot tell jitter from a queue that other importers cause. The sum of a site's imports can: a delay
// at the full rate is their own, so the tolerance falls, and a delay at a lower rate is not, so it rises.
// If that does not bring the rate back, other traffic has taken it. See journal/jitter.md.
type jitterTolerance struct {
	step           int // index into toleranceSteps
	stepRoundCount int
	round          toleranceRound
	leasedAt       time.Time
	wasDelayed     bool // the previous round, at this step

	// These are bytes per second into all racks: over the last rounds, its highest, and in the round before the last rise of step.
	meanRate, bestRate, rateBeforeRise float64
	// holdDuration doubles each time that the tolerance has to return to usualToleranceStep.
	holdDuration time.Duration
	heldUntil    time.Time
}

// A toleranceRound accumulates the completed imports of one period.
type toleranceRound struct {
	startedAt                time.Time
	wireBytes                float64
	importCount, remoteCount int
	remoteQueueSum           time.Duration
}

func (j *jitterTolerance) getDelay() time.Duration { return toleranceSteps[j.step] }

// computeTolerance returns the jitter tolerance of r's imports. On a slow uplink, the least queue budget covers it already.
func (s *Scheduler) computeTolerance(r *rack) time.Duration {
	coveredSeconds := max(minBudgetBytes/max(r.ingress.capacity, 1)-s.Tuning.QueueDelayTarget.Seconds(), 0)
	return min(max(s.tolerance.getDelay()-tuning.ScaleDuration(time.Second, coveredSeconds), 0), s.Tuning.MaxJitterTolerance)
}

// startImport is called for each lease. The first one after a pause starts the search again.
func (j *jitterTolerance) startImport(now time.Time, isRemote bool) {
	if now.Sub(j.leasedAt) > minHoldDuration {
		if *j = (jitterTolerance{round: toleranceRound{startedAt: now}}); isRemote {
			j.step = usualToleranceStep
		}
	}
	j.leasedAt = now
}

// addImport accounts for a completed lease, whose delay exceeded the tolerance by queueDelay.
func (j *jitterTolerance) addImport(now time.Time, wireBytes float64, queueDelay, queueTarget time.Duration, isRemote bool) {
	round := &j.round
	if round.importCount, round.wireBytes = round.importCount+1, round.wireBytes+wireBytes; isRemote {
		round.remoteCount, round.remoteQueueSum = round.remoteCount+1, round.remoteQueueSum+queueDelay
	}
	elapsed := now.Sub(round.startedAt)
	if elapsed < minRoundDuration || round.importCount < minRoundImportCount {
		return
	}
	isDelayed := 4*round.remoteQueueSum > queueTarget*time.Duration(round.remoteCount) // A full link shows about queueTarget.
	j.finishRound(now, round.wireBytes/elapsed.Seconds(), isDelayed, round.remoteCount > 0)
	j.round = toleranceRound{startedAt: now}
}

func (j *jitterTolerance) finishRound(now time.Time, rate float64, isDelayed, hasRemoteImports bool) {
	isRising, wasDelayed := fullRateShare*rate > j.meanRate, j.wasDelayed
	j.meanRate, j.stepRoundCount, j.wasDelayed = (j.meanRate+rate)/2, j.stepRoundCount+1, isDelayed
	j.bestRate = max(j.bestRate, j.meanRate)
	isFull, isLow := min(j.meanRate, rate/fullRateShare) >= fullRateShare*j.bestRate, j.step < usualToleranceStep
	// A queue that is shorter than the tolerance overflows without showing a delay.
	hasOwnQueue := isDelayed && wasDelayed || j.stepRoundCount > 2*minStepRoundCount
	switch {
	case !hasRemoteImports:
		j.changeStep(-1)
	case isRising:
		j.stepRoundCount = 0
	case isFull:
		if hasOwnQueue && (isLow || now.After(j.heldUntil)) {
			j.changeStep(-1)
		}
	case !isDelayed || !isLow && j.stepRoundCount < minStepRoundCount:
	case isLow || j.needsUnusualStep():
		if j.changeStep(1); j.step >= usualToleranceStep {
			j.holdDuration = min(2*j.holdDuration+minHoldDuration, maxProbeBackoff)
			j.heldUntil = now.Add(j.holdDuration)
		}
		j.rateBeforeRise = rate
	default:
		j.bestRate, j.heldUntil = j.meanRate, time.Time{}
	}
}

// needsUnusualStep reports whether the last rise has gained, and the rate is still far from its best.
func (j *jitterTolerance) needsUnusualStep() bool {
	return j.step == usualToleranceStep && fullRateShare*j.meanRate > j.rateBeforeRise && j.meanRate < fullRateShare*fullRateShare*j.bestRate
}

func (j *jitterTolerance) changeStep(change int) {
	j.step, j.stepRoundCount, j.wasDelayed = max(j.step+change, 0), 0, false
}
