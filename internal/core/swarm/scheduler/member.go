package scheduler

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// How often a member reports when nothing changes.
const (
	// IdleReportInterval applies while nothing is being downloaded.
	IdleReportInterval = 5 * time.Second
	// DownloadReportInterval applies to a member that is downloading.
	DownloadReportInterval = time.Second
	// busyReportInterval applies to importers, sources and standbys.
	busyReportInterval = 150 * time.Millisecond
)

const (
	// silenceMargin is how late a heartbeat may be. It covers the queues on the
	// way and one TCP retransmission timeout.
	silenceMargin = 550 * time.Millisecond
	// busyPeriod is how long a member reports often after its last transfer.
	busyPeriod = 2 * time.Second
	// announceInterval spaces the directives to a member that does not follow.
	announceInterval = time.Second
)

// A member is a node of this site.
type member struct {
	topology.Member

	rack     *rack
	rank     uint64
	holdings map[uint64]*holding // by content; nil until a snapshot arrives

	isResponsive bool
	silentAt     time.Time // when the member counts as stalled
	announceAt   time.Time
	roundTrip    time.Duration

	health
	refusedUntil     time.Time // it answered "busy"
	busyUntil        time.Time
	imports, uploads activity

	directive      *swarmpb.Directive // pending, or nil
	reportInterval time.Duration      // last one sent
	standbyOrder   int
}

// A holding is what one member has of one content.
type holding struct {
	pieces        *bitset.BitSet
	isDownloading bool
	knownCount    uint
	hasBase       bool
	isLagging     bool // far behind the rack's best member
}

func (m *member) hasPiece(c *content, piece uint) bool {
	h := m.holdings[c.id]
	return h != nil && h.pieces.Test(piece)
}

func (m *member) getDirective() *swarmpb.Directive {
	if m.directive == nil {
		m.directive = &swarmpb.Directive{}
	}
	return m.directive
}

// HandleReport applies a member's report.
func (s *Scheduler) HandleReport(now time.Time, peer string, report *swarmpb.Report) {
	s.now = now
	m := s.members[peer]
	if m == nil {
		return
	}
	isSnapshot := report.GetHave().GetIsSnapshot()
	if m.holdings == nil && !isSnapshot {
		m.getDirective().NeedsSnapshot = true
		s.needsPass = true
		return
	}
	m.silentAt = now.Add(parseInterval(report.GetIntervalMs()) + silenceMargin)
	m.roundTrip = time.Duration(report.GetRoundTripMs()) * time.Millisecond
	if !m.isResponsive {
		m.isResponsive = true
		s.invalidateRack(m.rack)
	}
	if isSnapshot {
		s.replaceHoldings(m, report.GetHave().GetHoldings())
	} else {
		s.addHoldings(m, report.GetHave().GetHoldings())
	}
	for _, result := range report.GetResults() {
		s.handleLeaseResult(m, result)
	}
	if isSnapshot {
		s.adoptLeases(m, report.GetLeases())
	}
	for _, name := range report.GetFailedPeers() {
		s.handleComplaint(m, s.members[name])
	}
	for _, id := range report.GetStarvedContents() {
		s.leaseWithinRack(m, s.findContent(id))
	}
	if report.GetNeedsReply() {
		m.getDirective()
		s.flushDirective(m)
	}
}

func (s *Scheduler) replaceHoldings(m *member, snapshot []*swarmpb.Holdings) {
	m.holdings = map[uint64]*holding{}
	for _, reported := range pieceset.LimitContents(snapshot) {
		pieces, err := pieceset.Decode(reported.GetRuns(), reported.GetPieceCount())
		if err != nil || pieces.Len() == 0 {
			continue
		}
		if c := s.addContent(m, reported); c != nil {
			m.holdings[c.id] = &holding{
				pieces: pieces, isDownloading: reported.GetIsDownloading(), hasBase: reported.GetHasBase(),
				knownCount: pieces.Len() - min(uint(reported.GetUnknownPieceCount()), pieces.Len()),
			}
			c.addView(m.rack, s.now).reportedAt = s.now
		}
	}
	s.invalidateRack(m.rack)
}

func (s *Scheduler) addHoldings(m *member, deltas []*swarmpb.Holdings) {
	for _, delta := range pieceset.LimitContents(deltas) {
		h := m.holdings[delta.GetContent()]
		if h == nil || pieceset.Apply(h.pieces, delta.GetRuns(), true) != nil {
			continue
		}
		if v := s.findContent(delta.GetContent()).findView(m.rack); v != nil && m.isHealthy(s.now) {
			_ = pieceset.Apply(v.present, delta.GetRuns(), true) // validated against the same length above
			s.needsPass = true
		}
	}
}

func (s *Scheduler) checkMembers() {
	for _, r := range s.racks {
		r.updateCapacity(s.now)
		for _, m := range r.members {
			if m.isResponsive && s.now.After(m.silentAt) {
				s.suspendMember(m)
			}
			if !m.isResponsive && !s.now.Before(m.announceAt) {
				m.getDirective().NeedsSnapshot = true
				m.announceAt = s.now.Add(announceInterval)
			}
			if m.isResponsive && m.reportInterval != s.chooseReportInterval(m) {
				m.getDirective()
			}
		}
	}
}

// suspendMember stops relying on m until its next report.
func (s *Scheduler) suspendMember(m *member) {
	if m.imports.inFlight+m.uploads.inFlight > 0 {
		m.failureCount++
		s.sortMembers(m.rack)
	}
	m.isResponsive = false
	m.announceAt = s.now.Add(announceInterval)
	s.cancelLeasesOf(m)
	s.invalidateRack(m.rack)
}

func (s *Scheduler) disconnectMember(m *member) {
	m.silentAt = s.now
	if m.isResponsive {
		s.suspendMember(m)
	}
	m.holdings = nil
}
