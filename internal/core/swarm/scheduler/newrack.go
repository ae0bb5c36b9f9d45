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

// estimateNewRack gives r the window and budget of the median rack, when its own window is first full, or
// has no room for a new importer. Busy sources divide their rate by windows and budgets, so small ones would stay small.
func (s *Scheduler) estimateNewRack(r *rack) {
	if s.now.After(r.budget.estimatedUntil) {
		r.budget.estimatedBytes = 0
	}
	if !r.ingress.isFull() {
		return
	}
	isNew, untried := !r.hasFilledWindow, s.listUntriedImporters(r)
	r.hasFilledWindow = true
	measured := slices.DeleteFunc(slices.Clone(s.racks), func(other *rack) bool { return other == r || !other.hasFilledWindow })
	if len(measured) == 0 {
		return
	}
	slices.SortFunc(measured, func(a, b *rack) int { return cmp.Compare(a.ingress.capacity, b.ingress.capacity) })
	typical := measured[len(measured)/2]
	switch {
	case isNew && typical.ingress.transferCount > minEstimateGain*r.ingress.transferCount:
		r.ingress.initialCount = typical.ingress.computeSize()
	case len(untried) > 0 && r.ingress.latency > s.Tuning.OverdueTime && typical.ingress.getRate(s.now) > minEstimateGain*r.ingress.getRate(s.now):
		r.ingress.initialCount = typical.ingress.computeSize() + float64(r.ingress.transferCount)
	default:
		return
	}
	r.budget.estimatedBytes, r.budget.estimatedUntil = typical.budget.getBytes(&typical.ingress), s.now.Add(estimatePeriod)
	for _, m := range untried {
		m.hasHadImportTrial = true
	}
}

// listUntriedImporters returns the importers of r that have never had a lease.
func (s *Scheduler) listUntriedImporters(r *rack) (untried []*member) {
	for _, c := range s.contents {
		if state := c.findRack(r); c.isActive && state != nil {
			for _, h := range state.importers {
				if !h.hasHadImportTrial && len(h.importCounts) == 0 {
					untried = append(untried, h.member)
				}
			}
		}
	}
	return untried
}

// recordLateStarts sets the lateStartCount of the racks and groups that have just begun to download c.
// They would otherwise go first until they have caught up, at the expense of all others.
func (c *content) recordLateStarts() {
	leadCount := uint(0)
	for _, state := range c.racks {
		if state.IsDownloading {
			leadCount = max(leadCount, uint(state.importCount))
		}
	}
	recordStart := func(r *receiver) {
		if r.IsDownloading && !r.hasStarted {
			r.hasStarted, r.lateStartCount = true, leadCount-min(leadCount, r.Pieces.Count())
		}
	}
	for _, state := range c.racks {
		recordStart(&state.receiver)
	}
	for _, state := range c.sites {
		if state.isSibling {
			recordStart(&state.receiver)
		}
	}
}
