package scheduler

import "slices"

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

// checkOwnUplink hands over to a standby whose rack imports far faster than this node's. The
// imports fill the queue of a slow uplink, and the reports of every other rack wait behind them.
func (s *Scheduler) checkOwnUplink() {
	const minRateRatio = 3
	self := s.members[s.Self.Name]
	if self == nil || s.now.Before(s.uplinkCheckAt) {
		return
	}
	s.uplinkCheckAt = s.now.Add(s.Tuning.StallTimeout)
	if !self.lateUntil.IsZero() && !self.hasWorkingNeighbor && len(s.standbys) > 0 { // the same holds for a slow port
		s.getDirective(s.standbys[0]).ShouldTakeOver = true
	}
	countNewBytes := func(r *rack) float64 { return r.ingress.totalBytes - r.checkedBytes }
	index := slices.IndexFunc(s.standbys, func(m *member) bool {
		return m.rack.ingress.latency > s.Tuning.MaxQueueTime && countNewBytes(m.rack) > minRateRatio*(countNewBytes(self.rack)+m.rack.ingress.lastBytes)
	})
	// A new scheduler imports some pieces again, so an uplink that is merely slower than the others keeps this one.
	minQueueSeconds := minBudgetBytes * s.Tuning.StallTimeout.Seconds() / max(countNewBytes(self.rack), 1)
	delaysReports := max(self.rack.ingress.queueDelay.Seconds(), minQueueSeconds) > s.Tuning.BatchInterval.Seconds()
	if index >= 0 && delaysReports && s.sumTransferBytes(func(t *transfer) bool {
		return t.importer != nil && t.importer.rack == self.rack && s.now.Sub(t.startedAt) > s.Tuning.OverdueTime
	}) > 0 {
		s.getDirective(s.standbys[index]).ShouldTakeOver = true
	}
	for _, r := range s.racks {
		r.checkedBytes = r.ingress.totalBytes
	}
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
