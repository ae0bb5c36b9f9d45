package scheduler

import (
	"slices"
	"time"

	"rackswarm/internal/swarm/swarmpb"
)

const (
	// lateFactor times a rack's typical latency is the age at which a lease
	// that still makes progress is given to another pair of servers.
	lateFactor = 4
	// initialLatency stands in for the typical latency before any lease completes.
	initialLatency = 2500 * time.Millisecond
	// refusalPeriod is how long a source that answered "busy" is left alone.
	refusalPeriod = 50 * time.Millisecond
)

// A lease is one piece on its way into one rack.
type lease struct {
	content  *content
	view     *view
	piece    uint
	importer *member
	issuedAt time.Time

	sourceName string
	source     *member   // nil if the source is in another site
	neighbor   *neighbor // nil if the source is in this site

	ingress, egress reservation
}

func (l *lease) encode() *swarmpb.Lease {
	return &swarmpb.Lease{Content: l.content.id, Piece: uint32(l.piece), Source: l.sourceName}
}

func (l *lease) isCrossRack() bool { return l.source == nil || l.source.rack != l.view.rack }

// issueLease records l and tells its importer.
func (s *Scheduler) issueLease(l *lease) {
	s.recordLease(l)
	directive := l.importer.getDirective()
	directive.Leases = append(directive.Leases, l.encode())
}

func (s *Scheduler) recordLease(l *lease) {
	c := l.content
	l.issuedAt = s.now
	s.leases = append(s.leases, l)
	l.view.leased.Set(l.piece)
	c.claimed.Set(l.piece)
	c.unsent.Clear(l.piece)
	l.importer.importCount++
	s.markBusy(l.importer)
	if l.isCrossRack() {
		l.ingress = l.view.rack.admitIngress(s.now, c.expectedBytes, s.Limits)
	}
	if l.source != nil {
		l.source.uploadCount++
		s.markBusy(l.source)
		if l.isCrossRack() {
			l.egress = l.source.rack.admitEgress(s.now, c.expectedBytes, s.Limits)
		}
	}
}

// admitIngress and admitEgress apply no cap at the core, which has no uplink.
func (r *rack) admitIngress(now time.Time, expectedBytes float64, limits Limits) reservation {
	if r.IsCore() {
		limits = Limits{}
	}
	return r.ingress.admit(now, expectedBytes, limits.RackIngressBitsPerSecond)
}

func (r *rack) admitEgress(now time.Time, expectedBytes float64, limits Limits) reservation {
	if r.IsCore() {
		limits = Limits{}
	}
	return r.egress.admit(now, expectedBytes, limits.RackEgressBitsPerSecond)
}

// endLease removes l and passes its outcome on to the source's scheduler.
func (s *Scheduler) endLease(l *lease, status swarmpb.Status, wireBytes uint32) {
	index := slices.Index(s.leases, l)
	s.leases = slices.Delete(s.leases, index, index+1)
	s.needsPass = true
	l.view.leased.Clear(l.piece)
	l.importer.importCount--

	var baseLatency time.Duration
	if l.neighbor != nil {
		if wireBytes > 0 {
			l.neighbor.observeLatency(s.now.Sub(l.issuedAt))
		}
		baseLatency = l.neighbor.baseLatency
		s.answerOffer(l.neighbor, l.encode(), status, wireBytes)
	}
	l.ingress.release(s.now, wireBytes, baseLatency)
	l.egress.release(s.now, wireBytes, 0)
	if l.source != nil {
		s.endUpload(l.source, status)
	}
}

func (s *Scheduler) endUpload(source *member, status swarmpb.Status) {
	source.uploadCount--
	switch status {
	case swarmpb.Status_STATUS_SOURCE_FAILED:
		s.penalizeMember(source)
		source.refusedUntil = s.now.Add(refusalPeriod)
	case swarmpb.Status_STATUS_BUSY:
		source.refusedUntil = s.now.Add(refusalPeriod)
	case swarmpb.Status_STATUS_STORED, swarmpb.Status_STATUS_DECLINED:
	}
}

func (s *Scheduler) handleLeaseResult(importer *member, result *swarmpb.Result) {
	index := slices.IndexFunc(s.leases, func(l *lease) bool {
		return l.importer == importer && l.content.id == result.GetContent() && l.piece == uint(result.GetPiece())
	})
	if index < 0 {
		return
	}
	l := s.leases[index]
	s.endLease(l, result.GetStatus(), result.GetWireBytes())
	if result.GetWireBytes() == 0 || !l.isCrossRack() {
		return
	}
	c, v, latency := l.content, l.view, s.now.Sub(l.issuedAt)
	c.observeWireBytes(result.GetWireBytes())
	if v.typicalLatency == 0 {
		v.typicalLatency = latency
	}
	v.typicalLatency += (latency - v.typicalLatency) / 8
	v.importedCount++
	v.recentImports = append(v.recentImports, completedImport{importer: importer, piece: l.piece, storedAt: s.now})
}

func (c *content) observeWireBytes(wireBytes uint32) {
	c.expectedBytes += (float64(wireBytes) - c.expectedBytes) / 8
}

// cancelLeases ends the leases that shouldCancel selects, and tells their importers.
func (s *Scheduler) cancelLeases(status swarmpb.Status, shouldCancel func(*lease) bool) {
	for _, l := range slices.Clone(s.leases) {
		if shouldCancel(l) {
			directive := l.importer.getDirective()
			directive.CancelledLeases = append(directive.CancelledLeases, l.encode())
			s.endLease(l, status, 0)
		}
	}
}

func (s *Scheduler) cancelLeasesOf(m *member) {
	s.cancelLeases(swarmpb.Status_STATUS_DECLINED, func(l *lease) bool { return l.importer == m || l.source == m })
	for _, n := range s.neighbors {
		s.endOffers(n, func(o *offer) bool { return o.source == m })
	}
}

// expireLeases reassigns late leases. Either end may be at fault and both have
// substitutes, so both are penalized.
func (s *Scheduler) expireLeases() {
	var lateViews []*view
	s.cancelLeases(swarmpb.Status_STATUS_SOURCE_FAILED, func(l *lease) bool {
		if s.now.Sub(l.issuedAt) < lateFactor*l.view.estimateLatency() {
			return false
		}
		s.penalizeMember(l.importer)
		if !slices.Contains(lateViews, l.view) {
			lateViews = append(lateViews, l.view)
		}
		return true
	})
	// Without this backoff, an uplink that became slow would never finish a lease.
	for _, v := range lateViews {
		v.typicalLatency = min(2*v.estimateLatency(), time.Minute)
	}
}

func (v *view) estimateLatency() time.Duration {
	if v.typicalLatency == 0 {
		return initialLatency
	}
	return max(v.typicalLatency, targetLatency)
}

// adoptLeases takes on the running leases that m's snapshot lists and this
// scheduler does not know, which its predecessor issued.
func (s *Scheduler) adoptLeases(m *member, running []*swarmpb.Lease) {
	for _, reported := range running[:min(len(running), maxWindow)] {
		c, piece := s.findContent(reported.GetContent()), uint(reported.GetPiece())
		if v := c.findView(m.rack); v != nil && piece < c.pieceCount && !v.leased.Test(piece) {
			s.recordLease(&lease{
				content: c, view: v, piece: piece, importer: m,
				sourceName: reported.GetSource(), source: s.members[reported.GetSource()],
			})
		}
	}
}

// leaseWithinRack gives m, which finds nothing to fetch, a piece that its rack
// is believed to have. If the holder does not deliver, it is penalized, and
// the piece is imported again.
func (s *Scheduler) leaseWithinRack(m *member, c *content) {
	v := c.findView(m.rack)
	if v == nil || m.holdings[c.id] == nil || m.importCount > 0 || s.Limits.IsPaused {
		return
	}
	missing := v.present.Difference(m.holdings[c.id].pieces)
	missing.InPlaceDifference(v.leased)
	if piece, isFound := missing.NextSet(0); isFound {
		if source := s.chooseSourceMember(c, v, piece); source != nil {
			s.issueLease(&lease{content: c, view: v, piece: piece, importer: m, source: source, sourceName: source.Name})
			s.needsPass = true
		}
	}
}
