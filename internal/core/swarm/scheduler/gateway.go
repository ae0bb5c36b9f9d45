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

// gatewayShareGain lets a gateway exceed an equal share of its rack's transfers, so that flows seldom move.
const gatewayShareGain = 1.25

// minFlowsPerBusyPort is the flows per importer from which its port may be the limit.
const minFlowsPerBusyPort = 4

// getGatewayCount returns how many members of r import, and how many supply other racks.
func (r *rack) getGatewayCount() int { return int(r.flowCount) }

// updateFlowCount is called once per CheckInterval. While pieces wait and the uplink's queue is empty,
// the limit is in a server or in the path of one pair, so it adds flows. Such a limit may
// also queue as the uplink would, so a rack always uses as many flows as its budget can fill.
func (s *Scheduler) updateFlowCount(r *rack) {
	step := -s.Tuning.CheckInterval.Seconds() / flowDecreaseInterval.Seconds()
	if r.ingress.isUnderused() || r.egress.isUnderused() {
		step = s.Tuning.CheckInterval.Seconds() / flowIncreaseInterval.Seconds()
	}
	s.addFlows(r, step)
}

// addFlows changes the flow count of r by step, within its bounds.
func (s *Scheduler) addFlows(r *rack, step float64) {
	previousCount := r.getGatewayCount()
	budgetBytes := s.Tuning.QueueDelayTarget.Seconds() * max(r.ingress.capacity, r.egress.capacity)
	r.flowCount = min(max(r.flowCount+step, budgetBytes/s.Tuning.FlowBudgetBytes, s.Tuning.MinFlowCount), s.Tuning.MaxFlowCount)
	if r.getGatewayCount() != previousCount {
		s.invalidateRack(r)
	}
}

// flowCounts holds the running transfers of one receiver or importer, by source.
// A source stays listed at zero, since its connection stays open.
type flowCounts map[string]int

// A gatewayCost orders the members that could be one end of a transfer. Earlier fields take precedence.
type gatewayCost struct {
	failureCount  int  // consecutive
	isLate        bool // another member would complete the transfer far sooner
	excessCount   int  // transfers beyond its share, or its flow's
	isIdleFlow    bool // no transfer runs between the two ends
	isNewFlow     bool // the two ends need a handshake
	transferCount int
}

// computeGatewayCost returns the cost of p for a further transfer from sourceName.
// gatewayShare and flowShare are the most transfers that it should have in all, and in that flow.
func computeGatewayCost(p *port, flows flowCounts, sourceName string, gatewayShare, flowShare float64) gatewayCost {
	flowCount, isKnown := flows[sourceName]
	return gatewayCost{
		failureCount: p.getPenalty(),
		excessCount:  max(p.transferCount+1-int(math.Ceil(gatewayShare)), flowCount+1-int(math.Ceil(flowShare)), 0),
		isIdleFlow:   flowCount == 0, isNewFlow: !isKnown, transferCount: p.transferCount,
	}
}

// computeDistantCost is computeGatewayCost for a transfer between sites. It fills one flow with its largest share of windowSize before
// it uses the next: on a long path, a flow that runs out of transfers loses its window, and needs many round trips to regain it.
// A small window uses several flows, so that a slow server can be compared with another.
func (s *Scheduler) computeDistantCost(p *port, flows flowCounts, sourceName string, windowSize float64) gatewayCost {
	flowShare := windowSize / s.Tuning.MinFlowCount
	if windowSize >= s.Tuning.InitialWindow-1 {
		flowShare = max(flowShare, min(s.Tuning.InitialWindow, windowSize/2))
	}
	cost := computeGatewayCost(p, flows, sourceName, MaxWindow, flowShare)
	if !cost.isIdleFlow {
		cost.transferCount = -flows[sourceName]
	}
	return cost
}

func (c gatewayCost) compare(other gatewayCost) int {
	return cmp.Or(
		cmp.Compare(c.failureCount, other.failureCount),
		compareTrueFirst(!c.isLate, !other.isLate),
		cmp.Compare(c.excessCount, other.excessCount),
		compareTrueFirst(!c.isIdleFlow, !other.isIdleFlow),
		compareTrueFirst(!c.isNewFlow, !other.isNewFlow),
		cmp.Compare(c.transferCount, other.transferCount),
	)
}

// chooseImporter returns the importer with the lowest cost for t, or nil if none has room.
func (p *pass) chooseImporter(state *rackContent, t *transfer) *member {
	windowSize := state.rack.ingress.computeSize()
	flowShare := windowSize / state.rack.flowCount
	if p.isUrgent { // a connection delivers in order
		flowShare = 1
	}
	maxPortLoad := p.computeMaxPortLoad(state, t)
	deadline := time.Duration(math.MaxInt64)
	for _, h := range state.importers {
		deadline = min(deadline, p.computeDeadline(t, h.importDelay))
	}
	var best *member
	var lowestCost gatewayCost
	for _, h := range state.importers {
		cost := computeGatewayCost(&h.imports, h.importCounts, t.sourceName, gatewayShareGain*windowSize/float64(len(state.importers)), flowShare)
		if p.isFromOtherSite(t) && !p.isUrgent {
			cost = p.computeDistantCost(&h.imports, h.importCounts, t.sourceName, windowSize)
		} else if maxPortLoad < math.MaxInt {
			cost.excessCount = max(p.computePortLoad(h.member)-maxPortLoad, 0)
		}
		cost.isLate = h.importDelay > deadline
		if h.imports.hasRoom(p.now) && t.piece < h.KnownCount && h.NeedsPiece(t.piece) && (best == nil || cost.compare(lowestCost) < 0) {
			best, lowestCost = h.member, cost
		}
	}
	return best
}

// computePortLoad returns the transfers that m runs, and the uploads that its imports of new pieces will cause.
func (p *pass) computePortLoad(m *member) int {
	return m.uploads.transferCount + m.imports.transferCount + m.newImportCount*len(p.content.racks)
}

// computeMaxPortLoad returns the port load above which a member should not import t, or math.MaxInt.
// The importer of a new piece sends it to every other rack, which can fill its port.
func (p *pass) computeMaxPortLoad(state *rackContent, t *transfer) int {
	switch {
	case !t.isNewToSite() || len(state.importers) == 0:
		return math.MaxInt
	case float64(len(state.importers)*minFlowsPerBusyPort) <= state.rack.flowCount:
		return 0
	case p.groupName == p.Self.Site:
		return math.MaxInt
	}
	totalLoad := 0
	for _, h := range state.importers {
		totalLoad += p.computePortLoad(h.member)
	}
	return totalLoad/len(state.importers) + len(p.content.racks)
}
