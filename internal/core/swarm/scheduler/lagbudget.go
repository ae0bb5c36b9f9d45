package scheduler

import (
	"math"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

// A busy link divides its rate by the receive windows of its connections, and each connection has a minimum window.
// A lagging rack finds its pieces at fewer sources, so it has fewer connections and would fall further behind.
// It therefore gets a larger queue budget. Since that cannot overcome a full egress
// queue, a large lag also reduces its export quota. See journal/lagging-groups.md.
const (
	// The budget rises from a lag of minLagWindowCount ingress windows, and reaches MaxLagBudgetBytes at fullLagWindowCount.
	minLagWindowCount  = 0.5
	fullLagWindowCount = 3
	// The budget doubles or halves at most once per lagBudgetDoublingTime, which is about the duration of a lease.
	lagBudgetDoublingTime = 500 * time.Millisecond
	// maxQueueDelayRatio bounds the queue delay of a lagging rack's imports, relative to the leader's.
	// A longer queue is in its own uplink, which is slow or carries other traffic.
	maxQueueDelayRatio = 1.5
)

// updateLagBudget sets the lagBytes of r's budget, and its withheldShare. It is called once per CheckInterval.
func (s *Scheduler) updateLagBudget(r *rack) {
	if r.withheldShare = 0; s.groupName == s.Self.Site { // Only in a split site must the racks export as much as they import.
		r.budget.lagBytes = 0
		return
	}
	lagPieceCount, leader := s.findLargestLag(r)
	lagWindowCount := float64(lagPieceCount) / r.ingress.computeSizeAtRate(r.ingress.peakRate)
	if lagWindowCount <= minLagWindowCount {
		r.budget.lagBytes = 0
		return
	}
	level := min((lagWindowCount-minLagWindowCount)/(fullLagWindowCount-minLagWindowCount), 1)
	r.withheldShare = level * level * s.Tuning.MaxLagQuotaReduction
	factor := math.Exp2(s.Tuning.CheckInterval.Seconds() / lagBudgetDoublingTime.Seconds())
	if r.ingress.queueDelay > tuning.ScaleDuration(leader.ingress.queueDelay, maxQueueDelayRatio) {
		factor = 1 / factor
	}
	r.budget.lagBytes = min(factor*max(r.budget.lagBytes, minBudgetBytes), minBudgetBytes+level*(s.Tuning.MaxLagBudgetBytes-minBudgetBytes))
}

// findLargestLag returns the most pieces by which r is behind another rack in any content, each counted from its own start, and that rack.
// That rack must have a smaller excess of exports over imports, or the lag has another cause.
func (s *Scheduler) findLargestLag(r *rack) (pieceCount int, leader *rack) {
	for _, c := range s.contents {
		if !c.isActive {
			continue
		}
		state := c.findRack(r)
		if state == nil || !state.IsDownloading || state.hasUnreplicatedPieces || state.isOutpaced {
			continue
		}
		for _, other := range c.racks {
			lagCount := int(other.coveredCount+other.lateStartCount) - int(state.coveredCount+state.lateStartCount)
			exportsMore := state.exportCount-state.importCount > other.exportCount-other.importCount
			if lagCount > pieceCount && exportsMore && other.IsDownloading && !other.hasUnreplicatedPieces {
				pieceCount, leader = lagCount, other.rack
			}
		}
	}
	return pieceCount, leader
}
