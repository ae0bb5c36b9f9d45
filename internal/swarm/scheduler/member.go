package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/swarm/pieceset"
	"rackswarm/internal/swarm/swarmpb"
	"rackswarm/internal/topology"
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

	// basePenalty doubles with each failure of a member, up to maxPenalty.
	basePenalty = 4 * time.Second
	maxPenalty  = time.Minute

	ingressReserve = 3
	// egressGain and egressReserve make an egress window larger than the
	// ingress windows that it feeds, so it fills only when egress is the bottleneck.
	egressGain    = 1.25
	egressReserve = 6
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

	failureCount   int
	penalizedUntil time.Time // until then its pieces count as absent
	refusedUntil   time.Time // it answered "busy"
	busyUntil      time.Time
	importCount    int
	uploadCount    int

	directive      *swarmpb.Directive // pending, or nil
	reportInterval time.Duration      // last one sent
	standbyOrder   int
}

// A holding is what one member has of one content.
type holding struct {
	pieces        *bitset.BitSet
	isDownloading bool
}

func (m *member) isHealthy(now time.Time) bool {
	return m.isResponsive && !now.Before(m.penalizedUntil)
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

// A rack is the members behind one uplink, or those at the core.
type rack struct {
	topology.Location

	members []*member // most preferred for cross-rack transfers first
	ingress window
	egress  window
}

func (s *Scheduler) rebuildRacks() {
	previousMembers, previousRacks := s.members, s.racks
	s.members, s.racks = map[string]*member{}, nil
	for _, location := range s.Fleet.ListRacks(s.Self.Site) {
		r := &rack{
			Location: location,
			ingress:  window{reserve: ingressReserve, gain: 1},
			egress:   window{reserve: egressReserve, gain: egressGain},
		}
		if index := slices.IndexFunc(previousRacks, func(r *rack) bool { return r.Location == location }); index >= 0 {
			r = previousRacks[index]
		}
		s.racks = append(s.racks, r)
		previous := r.members
		r.members = nil
		for _, node := range s.Fleet.ListRackMembers(location) {
			m := previousMembers[node.Name]
			if m == nil || m.rack != r {
				m = &member{rack: r, rank: ComputeRank(node.Name), silentAt: s.now.Add(silenceMargin)}
			}
			m.Member = node
			s.members[node.Name] = m
			r.members = append(r.members, m)
		}
		s.sortMembers(r)
		for _, m := range previous {
			if s.members[m.Name] != m {
				s.disconnectMember(m)
			}
		}
	}
	for _, r := range previousRacks {
		if !slices.Contains(s.racks, r) {
			for _, m := range r.members {
				s.disconnectMember(m)
			}
		}
	}
}

// sortMembers puts reliable members first. The order is the same for every
// content and every scheduler, so few pairs of servers ever need a connection.
func (s *Scheduler) sortMembers(r *rack) {
	computeCost := func(m *member) int {
		if m.Name == s.Self.Name || m.IsOrigin {
			return 2*m.failureCount + 1
		}
		return 2 * m.failureCount
	}
	slices.SortFunc(r.members, func(a, b *member) int {
		return cmp.Or(cmp.Compare(computeCost(a), computeCost(b)), cmp.Compare(a.rank, b.rank))
	})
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
	for _, reported := range snapshot[:min(len(snapshot), pieceset.MaxContentCount)] {
		pieces, err := pieceset.Decode(reported.GetRuns(), reported.GetPieceCount())
		if err != nil || pieces.Len() == 0 {
			continue
		}
		if c := s.addContent(reported); c.pieceCount == pieces.Len() {
			m.holdings[c.id] = &holding{pieces: pieces, isDownloading: reported.GetIsDownloading()}
			c.addView(m.rack, s.now).reportedAt = s.now
		}
	}
	s.invalidateRack(m.rack)
}

func (s *Scheduler) addHoldings(m *member, deltas []*swarmpb.Holdings) {
	for _, delta := range deltas {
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
	if m.importCount+m.uploadCount > 0 {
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

// penalizeMember avoids m, which reports but does not deliver. Further
// failures during the penalty have the same cause, and do not extend it.
func (s *Scheduler) penalizeMember(m *member) {
	if s.now.Before(m.penalizedUntil) {
		return
	}
	m.penalizedUntil = s.now.Add(min(basePenalty<<min(m.failureCount, 4), maxPenalty))
	m.failureCount++
	s.sortMembers(m.rack)
	s.invalidateRack(m.rack)
}

// markBusy makes m report often, so that its failure is noticed quickly.
func (s *Scheduler) markBusy(m *member) {
	m.busyUntil = s.now.Add(busyPeriod)
	if m.reportInterval != busyReportInterval {
		m.getDirective()
	}
}

func (s *Scheduler) chooseReportInterval(m *member) time.Duration {
	if s.now.Before(m.busyUntil) || m.importCount+m.uploadCount > 0 || (s.isActive && m.standbyOrder > 0) {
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
