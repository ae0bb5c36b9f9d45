package scheduler

import "slices"

func (m *member) isReportedBy(reporter *member) bool {
	return reporter.isResponsive && slices.Contains(reporter.failingPeers, m)
}

// countReports returns how many rack peers report m as failing, including suspects.
func (m *member) countReports() (reportCount int) {
	for _, other := range m.rack.members {
		if m.isReportedBy(other) {
			reportCount++
		}
	}
	return reportCount
}

// failsServingPeer reports whether m reports at least half of its rack peers, and a quorum reports m, including a member that nobody
// reports. If one server of a rack can serve, the reports of all the others are discounted, and the last of them would count as healthy.
func (m *member) failsServingPeer() bool {
	return 2*len(m.failingPeers) >= len(m.rack.members)-1 && m.countReports() >= failureQuorum &&
		slices.ContainsFunc(m.rack.members, func(other *member) bool { return m.isReportedBy(other) && other.countReports() == 0 })
}

// shouldYieldUplink reports whether m cannot serve its rack, for which a healthy member is importing.
func (m *member) shouldYieldUplink() bool {
	return !m.isHealthy() && m.failsServingPeer() &&
		slices.ContainsFunc(m.rack.members, func(other *member) bool { return other.isHealthy() && other.imports.transferCount > 0 })
}
