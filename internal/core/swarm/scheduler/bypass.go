package scheduler

import "time"

const (
	// minBypassRemainingTime is the remaining download time that justifies a trial without any evidence of a fault.
	minBypassRemainingTime = time.Minute
	// A bypass must raise the rate of imports by minPlainGain, or by minDistantGain if pieces cross other sites.
	minPlainGain, minDistantGain = 2, 5
	// plainImportCredit is what a plain import earns. It causes no duplicate, unlike a distant one, which earns 1.
	plainImportCredit = 4
	// regularImportCost is the credit that an import from a regular supplier costs, so
	// distant imports end once the regular suppliers deliver more than blockedRateShare.
	regularImportCost = 1/blockedRateShare - 1
	maxBypassCredit   = 100 * regularImportCost
	// A trial imports trialShare of the pieces at once, within these bounds. If they
	// cross other sites, it must show its gain in two such rounds, and otherwise in one period.
	trialShare                 = 0.005
	minTrialSize, maxTrialSize = 3, 8
	// bypassBackoffFactor multiplies the time until the next trial after each that failed.
	bypassBackoffFactor = 3
)

// An importKind says whether an import needed a bypass.
type importKind uint8

const (
	importRegular importKind = iota // from a regular supplier
	importDistant                   // from a site that is not nearest
	importPlain                     // by or from a server without the best delta base
	importRelayed                   // of a piece that an earlier import had brought
)

// A bypass decides when to lift the rules that confine imports to a few regular suppliers: the nearest
// sites, and the holders of a delta base. Only a trial shows whether they or the receivers limit a slow
// download. The bypass lasts while it gains, and they deliver a small share of the imports.
type bypass struct {
	pieceCount uint

	isActive    bool
	activatedAt time.Time
	credit      float64
	minGain     float64
	usedCount   int // imports that have needed this activation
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

// checkRate ends a period once it has lasted for period. missingCount is the imports that
// remain, or zero if a bypass would add no supplier.
func (b *bypass) checkRate(now time.Time, period time.Duration, missingCount uint) {
	elapsed := now.Sub(b.periodStartedAt)
	if missingCount == 0 || b.periodStartedAt.IsZero() {
		b.isActive, b.periodStartedAt, b.periodImportCount = false, now, 0
		return
	}
	if elapsed < period {
		return
	}
	// The added import keeps the first piece of a very slow supplier from counting as a gain.
	rate := float64(b.periodImportCount+1) / elapsed.Seconds()
	isSlow := b.periodImportCount == 0 || rate < blockedRateShare*b.highestRate || float64(missingCount) > rate*minBypassRemainingTime.Seconds()
	b.periodStartedAt, b.periodImportCount, b.highestRate = now, 0, max(b.highestRate, rate)
	switch {
	case b.isActive && rate > b.minGain*b.baselineRate:
		b.backoff = 0
	case b.isActive:
		b.deactivate(now)
	case isSlow && (now.After(b.retryAt) || rate < blockedRateShare*b.baselineRate):
		b.isActive, b.activatedAt, b.baselineRate, b.minGain = true, now, rate, minPlainGain
		b.credit, b.usedCount = regularImportCost*float64(b.computeTrialSize()), 0
		b.backoff = bypassBackoffFactor * max(b.backoff, period)
	}
}

func (b *bypass) computeTrialSize() int {
	return min(max(int(trialShare*float64(b.pieceCount)), minTrialSize), maxTrialSize)
}

// computeTransferLimit returns how many imports may use the bypass at once, which bounds the cost of a trial.
func (b *bypass) computeTransferLimit() int { return max(b.computeTrialSize(), b.usedCount) }

// recordImport accounts for a completed import of the given kind.
func (b *bypass) recordImport(now, startedAt time.Time, kind importKind) {
	if b.periodImportCount++; !b.isActive || startedAt.Before(b.activatedAt) {
		return
	}
	b.measuredCount++
	switch kind {
	case importDistant:
		b.minGain = minDistantGain
		b.recordUse(now, 1)
	case importPlain:
		b.recordUse(now, plainImportCredit)
	case importRegular:
		b.credit -= regularImportCost
	case importRelayed:
	}
	lacksGain := b.minGain == minDistantGain && b.usedCount > 2*b.computeTrialSize() &&
		float64(b.measuredCount) < b.minGain*b.baselineRate*now.Sub(b.measuredFrom).Seconds()
	if b.credit < 0 || lacksGain {
		b.deactivate(now)
	}
}

func (b *bypass) recordUse(now time.Time, credit float64) {
	if b.credit, b.usedCount = min(b.credit+credit, maxBypassCredit), b.usedCount+1; b.usedCount == b.computeTrialSize() {
		b.measuredFrom, b.measuredCount = now, 0
	}
}

func (b *bypass) deactivate(now time.Time) { b.isActive, b.retryAt = false, now.Add(b.backoff) }
