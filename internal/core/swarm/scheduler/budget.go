package scheduler

import (
	"math"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

const (
	// minBudgetBytes applies below 200 Mbit/s. With less, flows have too few segments to fill a link.
	minBudgetBytes = 48 << 10
	// minRoundDuration is the shortest period over which a budget's rate is measured.
	minRoundDuration = 500 * time.Millisecond
	// A probe multiplies the budget by probeGain, and succeeds if the rate rises by minProbeRateGain.
	probeGain        = 2
	minProbeRateGain = 1.35
	// minQueuedShare is the share of a budget that must be queued for a probe. With less, the budget is not the limit.
	minQueuedShare = 1.0 / 32
	// The time from a failed probe to the next doubles from two rounds to maxProbeBackoff.
	maxProbeBackoff = 30 * time.Second
	// Beside a flow that takes whatever it is left, a rack keeps between minRateShare of its capacity and what one probe adds to that.
	minRateShare = 1.0 / 3
	// maxCapacityAge is for how long of downloading a rate counts as the capacity, unless it is nearly reached again.
	maxCapacityAge = 5 * time.Minute
)

// A queueBudget is the bytes that the transfers into one rack may keep queued.
//
// Normally that is what the uplink carries in QueueDelayTarget, so other traffic goes first.
// But a standing queue would then hide the capacity, and starve the rollout. So the budget doubles
// while the rate follows it. Against traffic that does not back off, the rate does not follow.
type queueBudget struct {
	raisedBytes float64 // replaces the normal budget if it is larger

	roundStartedAt  time.Time
	roundStartBytes float64
	isMeasuring     bool // false while leases with the previous budget still run
	highestRate     float64
	capacityAge     time.Duration

	rateBeforeProbe  float64 // zero unless this round is a probe
	bytesBeforeProbe float64
	probeBackoff     time.Duration
	probeAt          time.Time
}

func (b *queueBudget) getBytes(ingress *window) float64 {
	return max(ingress.tuning.QueueDelayTarget.Seconds()*ingress.capacity, b.raisedBytes, minBudgetBytes)
}

// computeOwnDelay returns the queueing delay that the normal budget causes at w's capacity, which peakRate shows sooner.
func (w *window) computeOwnDelay() time.Duration {
	return max(w.tuning.QueueDelayTarget, tuning.ScaleDuration(time.Second, minBudgetBytes/max(w.capacity, w.peakRate, 1)))
}

// checkRound is called once per CheckInterval.
func (b *queueBudget) checkRound(now time.Time, ingress *window) {
	elapsed := now.Sub(b.roundStartedAt)
	if ingress.transferCount > 0 && elapsed < max(minRoundDuration, ingress.latency) {
		return
	}
	previousBytes := b.getBytes(ingress)
	if b.isMeasuring && ingress.transferCount > 0 {
		rate := (ingress.totalBytes - b.roundStartBytes) / elapsed.Seconds()
		if b.capacityAge += elapsed; minProbeRateGain*rate > ingress.capacity {
			b.capacityAge = 0
		} else if b.capacityAge > maxCapacityAge {
			ingress.capacity, b.highestRate = rate, 0
		}
		b.applyRate(now, ingress, rate)
	}
	b.roundStartedAt, b.roundStartBytes, b.isMeasuring = now, ingress.totalBytes, b.getBytes(ingress) == previousBytes
}

// applyRate ends a round in which ingress carried rate bytes per second.
func (b *queueBudget) applyRate(now time.Time, ingress *window, rate float64) {
	budgetBytes, rateBeforeProbe := b.getBytes(ingress), b.rateBeforeProbe
	// At the true capacity, the normal budget causes no standing queue.
	needsProbe := rate > minProbeRateGain*b.highestRate || ingress.hasStandingQueue()
	isStarved, highestShareRate := rate < minRateShare*ingress.capacity, minProbeRateGain*minRateShare*ingress.capacity
	b.rateBeforeProbe, b.highestRate = 0, max(b.highestRate, rate)
	switch {
	case rate < minProbeRateGain*rateBeforeProbe:
		if isStarved { // earlier increases have stopped gaining too
			b.bytesBeforeProbe /= probeGain
		}
		b.probeBackoff = min(2*max(b.probeBackoff, minRoundDuration), maxProbeBackoff)
		b.raisedBytes, b.probeAt = b.bytesBeforeProbe, now.Add(b.probeBackoff)
	case needsProbe && now.After(b.probeAt) && rate*ingress.queueDelay.Seconds() > minQueuedShare*budgetBytes:
		b.rateBeforeProbe, b.bytesBeforeProbe, b.raisedBytes = rate, b.raisedBytes, probeGain*budgetBytes
	case isStarved:
		b.raisedBytes = min(minProbeRateGain*b.raisedBytes, b.bytesBeforeProbe)
	case rate > highestShareRate:
		b.raisedBytes *= highestShareRate / rate
	}
}

// computeLeaseBudget returns weight shares of r's queue budget. A link divides its rate among its flows by their shares.
func (r *rack) computeLeaseBudget(weight float64) uint32 {
	shareCount := r.ingress.computeSize()
	if r.groupImportCount > 0 {
		shareCount = max(shareCount, float64(r.ingress.transferCount)+(r.ingress.tuning.GroupBudgetGain-1)*float64(r.groupImportCount))
	}
	return uint32(min(max(weight*r.budget.getBytes(&r.ingress)/shareCount, 1), math.MaxInt32))
}
