package simulator

import (
	"time"

	"rackswarm/internal/core/swarm"
)

// The CPU time of a node's event loop. journal/scheduling-groups.md has the calibration.
const (
	messageCost = 5 * time.Microsecond
	fetchCost   = 5 * time.Microsecond
	// A lease or an offer costs leaseCost, plus leaseCostPerRack for each rack to which its scheduler leases.
	leaseCost        = 6 * time.Microsecond
	leaseCostPerRack = 300 * time.Nanosecond
	// minLoopBacklog is the backlog from which messages are delayed. A shorter one is not worth a timer.
	minLoopBacklog = 5 * time.Millisecond
	// peakPeriod is the time over which the peak load of an event loop is averaged.
	peakPeriod = 5 * time.Second
)

// An eventLoop accounts for the CPU time and the control bytes of one node. The node
// handles each event at once, but its messages leave only when the loop has caught up.
type eventLoop struct {
	loopBusyUntil    time.Duration
	lastDelayedAt    time.Duration // departure of the latest delayed message
	leasedRacks      map[*rack]bool
	cpuTime          time.Duration // since the clock started
	controlByteCount int           // sent and received since then

	periodStartedAt            time.Duration // of the current peakPeriod
	periodCPUTime, peakCPUTime time.Duration
}

func (s *server) chargeAction(action swarm.Action) {
	var cost time.Duration
	switch action := action.(type) {
	case swarm.FetchPiece:
		cost = time.Duration(s.options.PieceScale) * fetchCost
	case swarm.SendMessage:
		leaseCount := len(action.Message.GetDirective().GetLeases())
		if leaseCount > 0 {
			s.leasedRacks[s.serversByName[action.Peer].rack] = true
		}
		leaseCount += len(action.Message.GetSiteUpdate().GetOffers())
		cost = messageCost + time.Duration(s.options.PieceScale*leaseCount)*(leaseCost+time.Duration(len(s.leasedRacks))*leaseCostPerRack)
	}
	s.cpuTime, s.loopBusyUntil = s.cpuTime+cost, max(s.loopBusyUntil, s.now)+cost
	if s.now-s.periodStartedAt >= peakPeriod {
		s.periodStartedAt, s.periodCPUTime = s.now, 0
	}
	s.periodCPUTime += cost
	s.peakCPUTime = max(s.peakCPUTime, s.periodCPUTime)
}

// queueMessage sends the message of action after the event loop's backlog, and after all earlier messages.
func (s *server) queueMessage(action swarm.SendMessage) {
	if s.loopBusyUntil-s.now < minLoopBacklog && s.now > s.lastDelayedAt {
		s.sendMessage(action)
		return
	}
	node := s.node
	s.lastDelayedAt = s.loopBusyUntil
	s.runAfter(s.loopBusyUntil-s.now, func() {
		if s.node == node {
			s.sendMessage(action)
		}
	})
}
