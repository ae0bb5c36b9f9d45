package scheduler

import (
	"slices"
	"time"
)

const (
	// successionPeriod is how long a new scheduler names its predecessor, which
	// makes the predecessor and its followers switch without a timeout.
	successionPeriod = 3 * time.Second
	// minTenure bounds the handover rate when every candidate is slow.
	minTenure = 2 * time.Second
	// slowRoundTrip is the reply time, to the nearest member, of a slow scheduler.
	slowRoundTrip = 150 * time.Millisecond
	standbyCount  = 3
	// rivalTimeout is how long two schedulers of one site may take to meet after a partition.
	rivalTimeout = 2 * announceInterval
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

// isAwaitingRival reports whether this node may have taken the duty only
// because it was cut off. The site's other scheduler paces the same uplink, so
// leases from both would double a cap.
func (s *Scheduler) isAwaitingRival() bool {
	return s.Limits.hasCap() && s.now.Sub(s.isolatedAt) < rivalTimeout && len(s.members) > 1 && s.CountFollowers() <= 1
}

// GetPredecessor returns the scheduler that this one has just succeeded, or "".
func (s *Scheduler) GetPredecessor() string {
	if s.now.Sub(s.startedAt) < successionPeriod {
		return s.Predecessor
	}
	return ""
}

// Announce repeats this scheduler's claim to peer, a rival scheduler.
func (s *Scheduler) Announce(peer string) {
	if m := s.members[peer]; m != nil && !m.isResponsive && !s.now.Before(m.announceAt.Add(-announceInterval/2)) {
		m.announceAt, s.checkAt = s.now, s.now
	}
}

// checkDuty appoints the standbys, and hands the duty over if this node or
// its uplink is slow, since every lease of the site would be slow too.
func (s *Scheduler) checkDuty() {
	self := s.members[s.Self.Name]
	if self == nil {
		return
	}
	s.appointStandbys(self)
	if !s.isActive || s.now.Before(s.handoverAt) {
		return
	}
	isNodeSlow := s.now.Before(self.penalizedUntil) || self.isLagging() || s.isReplySlow(self)
	if !isNodeSlow && !s.isRackSlow(self.rack) {
		return
	}
	for _, standby := range s.standbys {
		if !s.isRackSlow(standby.rack) {
			standby.getDirective().IsHandover = true
			s.handoverAt = s.now.Add(minTenure)
			return
		}
	}
}

// appointStandbys takes one healthy agent per rack. The one in this node's own
// rack is first: no uplink delays its heartbeats, so it can use the shortest timeout.
func (s *Scheduler) appointStandbys(self *member) {
	var standbys []*member
	for _, r := range s.racks {
		if r != self.rack && s.isRackSlow(r) {
			continue
		}
		// The last of the most reliable members is the least likely to be an importer.
		var chosen *member
		for _, m := range r.members {
			if m != self && !m.IsOrigin && m.isHealthy(s.now) && !m.isLagging() && (chosen == nil || m.failureCount == chosen.failureCount) {
				chosen = m
			}
		}
		if chosen != nil {
			standbys = append(standbys, chosen)
		}
	}
	if index := slices.IndexFunc(standbys, func(m *member) bool { return m.rack == self.rack }); index > 0 {
		standbys[0], standbys[index] = standbys[index], standbys[0]
	}
	standbys = standbys[:min(len(standbys), standbyCount)]

	for _, m := range slices.Concat(s.standbys, standbys) {
		if order := slices.Index(standbys, m) + 1; order != m.standbyOrder {
			m.standbyOrder = order
			m.getDirective()
		}
	}
	s.standbys = standbys
}

func (s *Scheduler) isReplySlow(self *member) bool {
	isSlow := false
	for _, m := range s.members {
		if m != self && m.isResponsive && m.reportInterval == busyReportInterval {
			if m.roundTrip < slowRoundTrip {
				return false
			}
			isSlow = true
		}
	}
	return isSlow
}
