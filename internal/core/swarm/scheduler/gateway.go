package scheduler

import (
	"cmp"
	"math"
	"time"
)

// The times in which a rack gains or loses one flow.
const (
	flowIncreaseInterval = 200 * time.Millisecond
	flowDecreaseInterval = 10 * time.Second
)

// congestionPeriod is how long a member's report of slow ports counts.
const congestionPeriod = 2 * time.Second

// importerShareSlack lets an importer exceed an equal share of the window, so that a source seldom changes its importer.
const importerShareSlack = 1.25

// getGatewayCount returns how many members of r import, and how many supply other racks.
func (r *rack) getGatewayCount() int { return int(r.flowCount) }

// updateFlowCount is called once per CheckInterval. While pieces wait and the uplink's queue is empty,
// the limit is in a server or in the path of one pair, so it adds flows. Such a limit may
// also queue as the uplink would, so a rack always uses as many flows as its budget can fill.
func (s *Scheduler) updateFlowCount(r *rack) {
	step := -s.Tuning.CheckInterval.Seconds() / flowDecreaseInterval.Seconds()
	if r.ingress.isUnderused() || r.egress.isUnderused() || s.now.Before(r.congestedUntil) {
		step = s.Tuning.CheckInterval.Seconds() / flowIncreaseInterval.Seconds()
	}
	previousCount := r.getGatewayCount()
	budgetBytes := s.Tuning.QueueDelayTarget.Seconds() * max(r.ingress.capacity, r.egress.capacity)
	r.flowCount = min(max(r.flowCount+step, budgetBytes/s.Tuning.FlowBudgetBytes, s.Tuning.MinFlowCount), s.Tuning.MaxFlowCount)
	if r.getGatewayCount() != previousCount {
		s.invalidateRack(r)
	}
}

// An importerCost orders the importers of one piece by its fields, the first of them deciding.
type importerCost struct {
	flowExcess     int // transfers from the piece's source beyond one flow's share
	importerExcess int // transfers from any source beyond one importer's share
}

func (c importerCost) compare(other importerCost) int {
	return cmp.Or(cmp.Compare(c.flowExcess, other.flowExcess), cmp.Compare(c.importerExcess, other.importerExcess))
}

// chooseImporter returns the importer with the lowest cost for t, or nil if none has room. Each source
// tries the importers in its own fixed order, so that its pieces use few connections, which stay warm.
func (p *pass) chooseImporter(state *rackContent, t *transfer) *member {
	windowSize := state.rack.ingress.computeSize()
	flowShare := int(math.Ceil(windowSize / state.rack.flowCount))
	importerShare := int(math.Ceil(importerShareSlack * windowSize / float64(len(state.importers))))
	if p.isUrgent { // a connection delivers in order
		flowShare = 1
	}
	var best *member
	var lowestCost importerCost
	firstIndex := int(ComputeRank(t.sourceName) >> 32 % uint64(len(state.importers)))
	for offset := range state.importers {
		h := state.importers[(firstIndex+offset)%len(state.importers)]
		cost := importerCost{
			flowExcess:     max(h.importCounts[t.sourceName]+1-flowShare, 0),
			importerExcess: max(h.imports.transferCount+1-importerShare, 0),
		}
		if h.imports.hasRoom(p.now) && t.piece < h.KnownCount && !h.Pieces.Test(t.piece) && (best == nil || cost.compare(lowestCost) < 0) {
			best, lowestCost = h.member, cost
		}
	}
	return best
}
