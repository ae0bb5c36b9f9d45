package scheduler

import (
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
)

// markBusy makes m report often, so that its failure is noticed quickly.
func (s *Scheduler) markBusy(m *member) {
	m.busyUntil = s.now.Add(busyPeriod)
	if m.reportInterval != busyReportInterval {
		m.getDirective()
	}
}

func (s *Scheduler) chooseReportInterval(m *member) time.Duration {
	if s.now.Before(m.busyUntil) || m.imports.inFlight+m.uploads.inFlight > 0 || (s.isActive && m.standbyOrder > 0) {
		return busyReportInterval
	}
	return IdleReportInterval
}

func (s *Scheduler) flushDirectives() {
	for _, r := range s.racks {
		for _, m := range r.members {
			s.flushDirective(m)
		}
	}
}

func (s *Scheduler) flushDirective(m *member) {
	directive := m.directive
	if directive == nil {
		return
	}
	interval := s.chooseReportInterval(m)
	if silentAt := s.now.Add(interval + silenceMargin); interval < m.reportInterval && silentAt.Before(m.silentAt) {
		m.silentAt = silentAt
	}
	m.directive, m.reportInterval = nil, interval
	directive.ReportIntervalMs = toMilliseconds(interval)
	directive.StandbyOrder = uint32(m.standbyOrder)
	if directive.GetNeedsSnapshot() {
		directive.FollowerCount = uint32(s.CountFollowers())
		directive.Predecessor = s.GetPredecessor()
	}
	s.Send(m.Name, &swarmpb.Message{Kind: &swarmpb.Message_Directive{Directive: directive}})
}
