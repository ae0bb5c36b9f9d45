package scheduler

import (
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

// minBypassRemainingTime is the remaining download time that justifies a trial without any evidence of a fault.
const minBypassRemainingTime = time.Minute

// A bypass decides when to lift the rules that confine imports to a few regular suppliers: the nearest
// sites, and the holders of a delta base. Only a trial shows whether they or the receivers limit a slow
// download. The bypass lasts while the site imports LateFactor times as fast as they alone supply it.
type bypass struct {
	tuning *tuning.Parameters

	isActive    bool
	activatedAt time.Time
	// These imports have completed since the activation, and have needed it or not.
	usedCount, regularCount int
	// measuredCount imports of any kind have completed since measuredFrom, the end of the trial's first round.
	measuredCount int
	measuredFrom  time.Time

	periodStartedAt   time.Time
	periodImportCount int

	// Rates are in imports per second.
	highestRate  float64
	baselineRate float64 // before the latest activation

	backoff time.Duration
	retryAt time.Time
}

// checkRate ends a period once it has lasted for StallTimeout. missingCount is the imports that
// remain, or zero if a bypass would add no supplier.
func (b *bypass) checkRate(now time.Time, missingCount uint) {
	elapsed := now.Sub(b.periodStartedAt)
	if missingCount == 0 || b.periodStartedAt.IsZero() {
		b.isActive, b.periodStartedAt, b.periodImportCount = false, now, 0
		return
	}
	if elapsed < b.tuning.StallTimeout {
		return
	}
	// The added import keeps the first piece of a very slow supplier from counting as a gain.
	rate, factor := float64(b.periodImportCount+1)/elapsed.Seconds(), b.tuning.LateFactor
	isSlow := b.periodImportCount == 0 || factor*rate < b.highestRate || float64(missingCount) > rate*minBypassRemainingTime.Seconds()
	b.periodStartedAt, b.periodImportCount, b.highestRate = now, 0, max(b.highestRate, rate)
	switch {
	case b.isActive && rate > b.tuning.LateFactor*b.baselineRate:
		b.backoff, b.regularCount = 0, 0
	case b.isActive:
		b.deactivate(now)
	case isSlow && (now.After(b.retryAt) || factor*rate < b.baselineRate):
		b.isActive, b.activatedAt, b.baselineRate, b.usedCount, b.regularCount = true, now, rate, 0, 0
		b.backoff = b.tuning.ComputeTrialBackoff(max(b.backoff, b.tuning.StallTimeout))
	}
}

// recordImport ends a trial early if the regular suppliers keep up, or two rounds of imports have shown no gain.
func (b *bypass) recordImport(now, startedAt time.Time, needsBypass, isNewToSite bool) {
	if b.periodImportCount++; !b.isActive || startedAt.Before(b.activatedAt) {
		return
	}
	roundSize := int(b.tuning.InitialWindow)
	if b.measuredCount++; needsBypass {
		if b.usedCount++; b.usedCount == roundSize {
			b.measuredFrom, b.measuredCount = now, 0
		}
	} else if isNewToSite {
		b.regularCount++
	}
	lacksGain := b.usedCount > 2*roundSize && float64(b.measuredCount) < b.tuning.LateFactor*b.baselineRate*now.Sub(b.measuredFrom).Seconds()
	if lacksGain || b.tuning.LateFactor*float64(b.regularCount-roundSize) > float64(min(b.usedCount, b.periodImportCount)) {
		b.deactivate(now)
	}
}

func (b *bypass) deactivate(now time.Time) { b.isActive, b.retryAt = false, now.Add(b.backoff) }
