package scheduler

import (
	"slices"
)

// CountFollowers returns the number of members that report to this scheduler.
func (s *Scheduler) CountFollowers() int {
	followerCount := 0
	for _, m := range s.members {
		if m.isResponsive {
			followerCount++
		}
	}
	return followerCount
}

// isAwaitingLeader reports whether this node may have become leader only
// because it was cut off. The site's other leader paces the same uplink, so
// leases from both would double a cap.
func (s *Scheduler) isAwaitingLeader() bool {
	return HasCap(s.caps) && s.now.Sub(s.isolatedAt) < s.Tuning.ElectionTimeout && len(s.members) > 1 && s.CountFollowers() <= 1
}

// GetPredecessor returns the scheduler that this one has just succeeded, or "".
// Naming it makes it and its followers switch without a timeout. That lasts
// until the predecessor has found even its idle members silent.
func (s *Scheduler) GetPredecessor() string {
	if s.now.Sub(s.startedAt) < s.Tuning.IdleInterval+s.Tuning.MinTimeout {
		return s.Predecessor
	}
	return ""
}

// AnnounceLeadership repeats this scheduler's claim to peer, a competing leader.
func (s *Scheduler) AnnounceLeadership(peer string) {
	if m := s.members[peer]; m != nil && !m.isResponsive && !s.now.Before(m.announceAt.Add(-s.Tuning.RetryInterval)) {
		m.announceAt, s.checkAt = s.now, s.now
	}
}

// appointStandbys takes the most preferred agent of the first racks, which reports
// often anyway. The one in this node's own rack is first: no uplink delays its
// heartbeats, so it can use the shortest timeout.
func (s *Scheduler) appointStandbys() {
	var standbys []*member
	for _, r := range s.racks {
		if index := slices.IndexFunc(r.members, func(m *member) bool { return m.Name != s.Self.Name && !m.IsOrigin && m.isHealthy() }); index >= 0 {
			standbys = append(standbys, r.members[index])
		}
	}
	slices.SortStableFunc(standbys, func(a, b *member) int {
		return compareTrueFirst(a.Location == s.Self.Location, b.Location == s.Self.Location)
	})
	standbys = standbys[:min(len(standbys), s.Tuning.StandbyCount)]
	for _, m := range slices.Concat(s.standbys, standbys) {
		if order := slices.Index(standbys, m) + 1; order != m.standbyOrder {
			m.standbyOrder = order
			s.getDirective(m)
		}
	}
	s.standbys = standbys
}

// checkOwnLinks hands over to a standby if this node or its rack is late. The imports fill the queue
// of a slow link, and the reports of every other rack wait behind them.
func (s *Scheduler) checkOwnLinks() {
	self := s.members[s.Self.Name]
	if self == nil || s.now.Before(s.uplinkCheckAt) {
		return
	}
	s.uplinkCheckAt = s.now.Add(s.Tuning.StallTimeout)
	// A new scheduler imports some pieces again, so an uplink that is merely slower than the others keeps this one.
	delaysReports := minBudgetBytes > self.rack.ingress.getRate(s.now)*s.Tuning.BatchInterval.Seconds() || self.rack.ingress.queueDelay > s.Tuning.BatchInterval
	hasSlowUplink, hasSlowPort := delaysReports && s.isRackLate(self.rack), !self.lateUntil.IsZero() && !self.hasWorkingNeighbor
	for _, m := range s.standbys {
		if hasSlowPort || (hasSlowUplink && !s.isRackLate(m.rack) && m.rack.ingress.getRate(s.now) > s.Tuning.LateFactor*self.rack.ingress.getRate(s.now)) {
			s.getDirective(m).ShouldTakeOver = true
			return
		}
	}
}

func (s *Scheduler) isRackLate(r *rack) bool {
	return slices.ContainsFunc(s.contents, func(c *content) bool { return c.isActive && c.isRackLate(r) })
}

func compareTrueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	default:
		return 1
	}
}
