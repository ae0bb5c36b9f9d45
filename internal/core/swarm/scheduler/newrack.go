package scheduler

import (
	"cmp"
	"slices"
)

const (
	// minEstimateGain is how many times as large as a new rack's window the typical one must be to replace it.
	minEstimateGain = 4
	// estimatePeriod is how long a new rack has the budget of a typical one, which bounds the queueing on a slower uplink.
	estimatePeriod = 2 * capacityTimeConstant
)

// estimateNewRack gives r the window and budget of the median rack, when its own window is first full.
// Busy sources divide their rate by windows and budgets, so those of a late rack would stay small.
func (s *Scheduler) estimateNewRack(r *rack) {
	if r.hasFilledWindow || !r.ingress.isFull() {
		if s.now.After(r.budget.estimatedUntil) {
			r.budget.estimatedBytes = 0
		}
		return
	}
	r.hasFilledWindow = true
	measured := slices.DeleteFunc(slices.Clone(s.racks), func(other *rack) bool { return other == r || !other.hasFilledWindow })
	if len(measured) == 0 {
		return
	}
	slices.SortFunc(measured, func(a, b *rack) int { return cmp.Compare(a.ingress.capacity, b.ingress.capacity) })
	if typical := measured[len(measured)/2]; typical.ingress.transferCount > minEstimateGain*r.ingress.transferCount {
		r.ingress.initialCount = typical.ingress.computeSize()
		r.budget.estimatedBytes, r.budget.estimatedUntil = typical.budget.getBytes(&typical.ingress), s.now.Add(estimatePeriod)
	}
}
