package scheduler

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// failureQuorum is how many rack peers must report that a member does not deliver.
const failureQuorum = 2

// failedImporterPeriod is how long the reports of a member are ignored after its imports have failed repeatedly.
const failedImporterPeriod = time.Minute

// activePeriod is how long a member reports often after the start of its latest transfer.
const activePeriod = 2 * time.Second

// A member is a node of this site.
type member struct {
	topology.Member

	rack             *rack
	rank             uint64
	inventory        pieceset.Inventory
	imports, uploads port
	importDelay      time.Duration // from the start of its latest lease until that completed or was late
	importCounts     flowCounts
	newImportCount   int // running imports of pieces that are new to the site

	isResponsive       bool
	silentAt           time.Time // when it stops being responsive
	announceAt         time.Time
	holdingsAt         time.Time         // of its latest report that included its progress
	failingPeers       []*member         // according to its latest report
	hasWorkingNeighbor bool              // likewise
	starvedContents    []uint64          // likewise
	permitRequests     []*swarmpb.Permit // likewise, less those granted since
	caps               *swarmpb.Caps     // of its newest record, or nil
	// suspectedAt is when it became unresponsive or was reported as failing, or zero.
	suspectedAt   time.Time
	lateUntil     time.Time // zero unless it will complete far later than its rack
	demotionCount int

	directive      *swarmpb.Directive // pending, or nil
	reportInterval time.Duration      // last one sent
	activeUntil    time.Time          // until then it reports often
	standbyOrder   int
}

func (m *member) isHealthy() bool { return m.isResponsive && m.suspectedAt.IsZero() }

func (m *member) isReliableSource() bool { return m.isHealthy() && m.uploads.getPenalty() == 0 }

// hasUploadRoom admits one transfer at a time from a suspected member.
func (m *member) hasUploadRoom(now time.Time) bool {
	return m.uploads.hasRoom(now) && (m.isHealthy() || m.uploads.transferCount == 0)
}

func (m *member) hasTransfers() bool { return m.imports.transferCount+m.uploads.transferCount > 0 }

func (m *member) findHolding(c *content) *pieceset.Holding {
	return m.inventory.FindHolding(c.id, c.pieceCount)
}

// HandleReport applies a member's report.
func (s *Scheduler) HandleReport(now time.Time, peer string, report *swarmpb.Report) {
	s.now = now
	m, have := s.members[peer], report.GetHave()
	if m == nil {
		return
	}
	entries := m.inventory.ApplyHave(have)
	if !m.inventory.HasSnapshot() {
		s.getDirective(m).NeedsSnapshot = true
		if now.After(m.silentAt) { // its route works, so the reply is no probe
			m.silentAt = now
		}
		return
	}
	m.silentAt = now.Add(DecodeDuration(report.GetIntervalMs(), s.Tuning.IdleInterval) + s.Tuning.MinTimeout)
	if have != nil || DecodeDuration(report.GetIntervalMs(), s.Tuning.IdleInterval) < s.Tuning.IdleInterval {
		m.holdingsAt = now
	}
	if have.GetIsSnapshot() {
		s.invalidateRack(m.rack)
	}
	m.hasWorkingNeighbor = report.GetHasWorkingNeighbor()
	s.updateHealth(m, true, report.GetFailingPeers())
	s.setStarvedContents(m, report.GetStarvedContents())
	s.setPermitRequests(m, report.GetPermitRequests())
	if report.GetCaps() != nil || have.GetIsSnapshot() {
		m.caps = report.GetCaps()
	}
	if report.GetIsCongested() && m.hasTransfers() && m.isHealthy() {
		s.addFlows(m.rack, 1) // the queue that its imports meet is that of a port
	}
	for _, entry := range entries {
		s.applyHoldings(m, entry)
	}
	isAccused := slices.ContainsFunc(m.rack.members, func(other *member) bool { return slices.Contains(other.failingPeers, m) })
	if isAccused && slices.ContainsFunc(entries, func(entry *swarmpb.Holdings) bool { return entry.GetPieceCount() > 0 || entry.GetIsRemoved() }) {
		s.updateSuspects(m.rack) // one of its downloads may have started or ended
	}
	for _, result := range report.GetResults() {
		s.handleResult(result, m, nil)
	}
	if have.GetIsSnapshot() {
		m.rack.ingress.adoptCapacity(float64(report.GetCapacityBytesPerSecond()))
		s.adoptLeases(m, report.GetLeases())
	}
	if report.GetNeedsReply() {
		s.getDirective(m)
	}
}

// updateHealth records whether reporter is responsive and which peers fail it,
// and updates which members of its rack are suspected.
func (s *Scheduler) updateHealth(reporter *member, isResponsive bool, failingNames []string) {
	var failingPeers []*member
	for _, name := range failingNames[:min(len(failingNames), len(reporter.rack.members))] {
		if m := s.members[name]; m != nil && m != reporter && m.rack == reporter.rack && !slices.Contains(failingPeers, m) {
			failingPeers = append(failingPeers, m)
		}
	}
	if isResponsive == reporter.isResponsive && slices.Equal(failingPeers, reporter.failingPeers) {
		return
	}
	reporter.isResponsive, reporter.failingPeers = isResponsive, failingPeers
	s.updateSuspects(reporter.rack)
}

// listCredibleReports returns the peers that m reports, unless m is late itself, or cannot fetch from outside its rack either.
func (m *member) listCredibleReports(now time.Time) []*member {
	if !m.lateUntil.IsZero() || (m.imports.failureCount > 1 && now.Sub(m.imports.failedAt) < failedImporterPeriod) {
		return nil
	}
	return m.failingPeers
}

// updateSuspects suspects the unresponsive members of r, and those that enough others report.
// A slow member finds its neighbors slow too, so a suspect's own reports count only if some neighbor works for it.
func (s *Scheduler) updateSuspects(r *rack) {
	reportCounts := map[*member]int{}
	for _, m := range r.members {
		for _, failing := range m.listCredibleReports(s.now) {
			reportCounts[failing]++
		}
	}
	for _, m := range slices.SortedStableFunc(slices.Values(r.members), func(a, b *member) int { return reportCounts[b] - reportCounts[a] }) {
		if m.isResponsive && m.lateUntil.IsZero() && reportCounts[m] < failureQuorum {
			m.suspectedAt = time.Time{}
			continue
		}
		for _, failing := range m.listCredibleReports(s.now) {
			if !m.hasWorkingNeighbor {
				reportCounts[failing]--
			}
		}
		if m.suspectedAt.IsZero() {
			m.suspectedAt = s.now
			for t := range s.transfers.iterateAll() {
				if t.importer == m || t.source == m {
					s.markLate(t, swarmpb.Status_STATUS_DECLINED)
				}
			}
		}
	}
	s.invalidateRack(r)
}

// shouldYieldUplink reports whether m is suspected but supplied by its rack, for which a healthy member is importing.
func (m *member) shouldYieldUplink() bool {
	return !m.isHealthy() && m.hasWorkingNeighbor &&
		slices.ContainsFunc(m.rack.members, func(other *member) bool { return other.isHealthy() && other.imports.transferCount > 0 })
}

func (s *Scheduler) checkMembers() {
	for _, r := range s.racks {
		for _, m := range slices.Clone(r.members) {
			s.expireLateMember(m)
			m.imports.checkTrial(s.now, s.Tuning)
			m.uploads.checkTrial(s.now, s.Tuning)
			if m.isResponsive && s.now.After(m.silentAt) {
				s.suspendMember(m)
			}
			if m.isResponsive && m.reportInterval != s.chooseReportInterval(m) {
				s.getDirective(m)
			}
			if !m.isResponsive && !s.now.Before(m.announceAt) {
				s.getDirective(m).NeedsSnapshot = true
				m.announceAt = s.now.Add(2 * s.Tuning.RetryInterval)
			}
		}
	}
}

// suspendMember gives m no further work until its next report.
func (s *Scheduler) suspendMember(m *member) {
	m.announceAt = s.now.Add(2 * s.Tuning.RetryInterval)
	s.updateHealth(m, false, nil)
}

func (s *Scheduler) disconnectMember(m *member) {
	if m.isResponsive {
		s.suspendMember(m)
	}
	s.cancelTransfers(func(t *transfer) bool { return t.importer == m || t.source == m })
	m.silentAt, m.inventory = s.now, pieceset.Inventory{}
	s.invalidateRack(m.rack)
}

// demoteMember prefers the other members of m's rack from now on.
func (s *Scheduler) demoteMember(m *member) {
	m.demotionCount++
	s.sortMembers(m.rack)
}

// recordFailure backs off p, a port of m, and demotes m if p fails repeatedly.
func (s *Scheduler) recordFailure(m *member, p *port, startedAt time.Time) {
	switch {
	case !p.recordFailure(s.now, startedAt, s.Tuning):
	case p.failureCount > 1:
		s.demoteMember(m)
	default: // another member joins the importers
		s.invalidateRack(m.rack)
	}
}

// markActive makes m report often, so that its failure is noticed quickly.
func (s *Scheduler) markActive(m *member) {
	m.activeUntil = s.now.Add(activePeriod)
	s.activeUntil = m.activeUntil
	if m.reportInterval != s.chooseReportInterval(m) {
		s.getDirective(m)
	}
}

func (s *Scheduler) chooseReportInterval(m *member) time.Duration {
	if s.now.Before(m.activeUntil) || m.hasTransfers() || (s.isActive && m.standbyOrder > 0) {
		return max(s.Tuning.HeartbeatInterval, 3*s.computeBatchInterval())
	}
	return s.Tuning.IdleInterval
}

// getDirective returns the directive that m gets in the next pass.
func (s *Scheduler) getDirective(m *member) *swarmpb.Directive {
	if m.directive == nil {
		m.directive, s.directed, s.needsPass = &swarmpb.Directive{}, append(s.directed, m), true
	}
	return m.directive
}

func (s *Scheduler) flushDirectives() {
	followerCount := -1
	clear(s.workingPaths)
	for _, m := range s.directed {
		directive, interval := m.directive, s.chooseReportInterval(m)
		// A member whose interval shrinks reports at once.
		if silentAt := s.now.Add(interval + 2*s.Tuning.MinTimeout); interval < m.reportInterval && silentAt.Before(m.silentAt) {
			m.silentAt = silentAt
		}
		m.directive, m.reportInterval = nil, interval
		directive.ReportIntervalMs, directive.BatchIntervalMs = EncodeDuration(interval), EncodeDuration(s.computeBatchInterval())
		directive.StandbyOrder, directive.CapacityBytesPerSecond = uint32(m.standbyOrder), uint64(m.rack.ingress.capacity)
		directive.JitterToleranceMs = EncodeDuration(s.computeTolerance(m.rack))
		directive.ShouldYieldUplink = m.shouldYieldUplink()
		directive.CompetingBytesPerSecond = uint64(s.computeCompetingRate(m))
		if directive.GetNeedsSnapshot() {
			if followerCount < 0 {
				followerCount = s.CountFollowers()
			}
			directive.FollowerCount, directive.Predecessor = uint32(followerCount), s.GetPredecessor()
		}
		if s.members[m.Name] == m {
			directive.AvailableContents, directive.HasMemberCaps = s.listAvailableContents(m), m.caps != nil
			isProbe := directive.GetNeedsSnapshot() && s.isUnreachable(m.silentAt)
			s.sendMessage(m.Name, &swarmpb.Message{Kind: &swarmpb.Message_Directive{Directive: directive}}, isProbe)
		}
	}
	s.directed = s.directed[:0]
}
