package scheduler

import (
	"math"
	"time"
)

const (
	// minBudgetBytes applies to a rack whose rate is low or unknown. It gives each flow a few segments.
	minBudgetBytes = 32 << 10
	// minRoundDuration is the least time for which a budget is tried.
	minRoundDuration = 500 * time.Millisecond
	// A probe multiplies the budget by probeGain, and succeeds if the rate rises by minProbeRateGain.
	probeGain        = 2
	minProbeRateGain = 1.2
	// minQueuedShare is the share of a budget that must be queued for a probe. With less, the budget is not the limit.
	minQueuedShare = 1.0 / 8
	// probeBackoff is the time from a failed probe to the next.
	probeBackoff = 4 * time.Second
	// maxCapacityAge is for how long of downloading a rate counts as the capacity, unless it is nearly reached again.
	maxCapacityAge = 5 * time.Minute
	// Beside a flow that takes whatever it is left, a rack keeps between minRateShare and maxRateShare of its capacity.
	minRateShare = 0.3
	maxRateShare = 0.4
)

// A queueBudget is the bytes that the transfers into one rack may keep queued.
//
// Normally that is what the uplink carries in QueueDelayTarget, so other traffic goes first.
// But a standing queue would then hide the capacity, and starve the rollout. So the budget
// doubles while the rate follows it, at the start and whenever the rate is below minRateShare.
// It never stays raised against traffic that does not back off, since the rate then does not follow.
type queueBudget struct {
	raisedBytes float64 // replaces the normal budget if it is larger

	// A round ends when the leases from before it have completed, and as long again.
	roundStartedAt  time.Time
	roundStartBytes float64
	isMeasuring     bool // false in the first half of a round

	rateBeforeProbe float64 // zero unless this round is a probe
	probeAt         time.Time
	highestRate     float64 // of any round
	capacityAge     time.Duration
}

func (b *queueBudget) getBytes(ingress *window) float64 {
	return max(ingress.tuning.QueueDelayTarget.Seconds()*ingress.capacity, b.raisedBytes, minBudgetBytes)
}

// update is called once per CheckInterval.
func (b *queueBudget) update(now time.Time, ingress *window) {
	elapsed := now.Sub(b.roundStartedAt)
	if ingress.transferCount > 0 && elapsed < max(minRoundDuration, ingress.targetLatency) {
		return
	}
	rate := (ingress.totalBytes - b.roundStartBytes) / elapsed.Seconds()
	b.roundStartedAt, b.roundStartBytes = now, ingress.totalBytes
	if !b.isMeasuring || ingress.transferCount == 0 {
		b.isMeasuring = true
		return
	}
	if b.capacityAge += elapsed; minProbeRateGain*rate > ingress.capacity {
		b.capacityAge = 0
	} else if b.capacityAge > maxCapacityAge {
		ingress.capacity, b.highestRate = rate, 0
	}
	budgetBytes, rateBeforeProbe := b.getBytes(ingress), b.rateBeforeProbe
	needsProbe := rate > minProbeRateGain*b.highestRate || rate < minRateShare*ingress.capacity
	b.rateBeforeProbe, b.highestRate = 0, max(b.highestRate, rate)
	switch {
	case rate < minProbeRateGain*rateBeforeProbe:
		b.raisedBytes, b.probeAt = b.raisedBytes/probeGain, now.Add(probeBackoff)
	case needsProbe && rate*ingress.queueDelay.Seconds() > minQueuedShare*budgetBytes && now.After(b.probeAt):
		b.raisedBytes, b.rateBeforeProbe = probeGain*budgetBytes, rate
	case rate > maxRateShare*ingress.capacity:
		b.raisedBytes *= maxRateShare * ingress.capacity / rate
	}
	b.isMeasuring = b.getBytes(ingress) == budgetBytes
}

// computeLeaseBudget returns one transfer's share of r's queue budget.
func (r *rack) computeLeaseBudget() uint32 {
	return uint32(min(max(r.budget.getBytes(&r.ingress)/r.ingress.computeSize(), 1), math.MaxInt32))
}
