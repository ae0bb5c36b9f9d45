package scheduler

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	// lateFactor times a rack's typical latency is the age at which a lease
	// that still makes progress is given to another pair of servers.
	lateFactor = 4
	// minTypicalLatency is about the latency that a full ingress window causes.
	minTypicalLatency = 300 * time.Millisecond
	// latencyTimeConstant is long, so that slow leases are late before they are typical.
	latencyTimeConstant = 3 * time.Second
	// usefulRateShare is the share of an uplink at which a connection is never late.
	usefulRateShare = 0.125
	// warmupImports is how many first leases set the typical latency to their maximum.
	warmupImports = 8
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
	source     *member     // nil if the source is in another site
	remoteSite *remoteSite // nil if the source is in this site

	ingress, egress reservation
	// queueAllowance discounts the time spent behind other pieces on a
	// connection that delivers at a useful rate.
	queueAllowance time.Duration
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
	l.importer.imports.inFlight++
	s.markBusy(l.importer)
	if l.remoteSite != nil {
		l.remoteSite.importCount++
	}
	if l.isCrossRack() {
		l.ingress = l.view.rack.admitIngress(s.now, l.view.expectedBytes, s.Limits)
	}
	if l.source != nil {
		l.source.uploads.inFlight++
		l.view.rack.importCounts[l.source.rack]++
		s.markBusy(l.source)
		if l.isCrossRack() {
			l.egress = l.source.rack.admitEgress(s.now, c.expectedBytes, s.Limits)
		}
	}
}

// endLease removes l and passes its outcome on to the source's scheduler.
func (s *Scheduler) endLease(l *lease, status swarmpb.Status, wireBytes uint32) {
	index := slices.Index(s.leases, l)
	s.leases = slices.Delete(s.leases, index, index+1)
	s.needsPass = true
	l.view.leased.Clear(l.piece)
	isTimely := wireBytes > 0 && s.now.Sub(l.issuedAt) < 2*l.view.estimateLatency()
	l.importer.imports.endTransfer(s.now, l.issuedAt, wireBytes > 0, isTimely)
	if isTimely {
		s.endPenalty(l.importer, l.issuedAt)
		l.view.provenAt = l.importer.imports.provenAt
	}
	if status == swarmpb.Status_STATUS_LATE && l.isCrossRack() && !l.importer.imports.provenAt.After(l.issuedAt) {
		s.penalizeMember(l.importer)
	}

	var baseLatency time.Duration
	if l.remoteSite != nil {
		l.remoteSite.importCount--
		l.view.entryLatency += (s.now.Sub(l.issuedAt) - l.view.entryLatency) / 2
		if wireBytes > 0 {
			l.remoteSite.observeLatency(s.now.Sub(l.issuedAt))
		}
		baseLatency = l.remoteSite.baseLatency
		s.answerOffer(l.remoteSite, l.encode(), status, wireBytes)
	}
	l.ingress.release(s.now, status, wireBytes, baseLatency)
	l.egress.release(s.now, status, wireBytes, 0)
	if l.source != nil {
		l.view.rack.importCounts[l.source.rack]--
		if l.isCrossRack() && !l.source.IsCore() && (wireBytes > 0 || status == swarmpb.Status_STATUS_LATE) {
			slowness := float64(s.now.Sub(l.issuedAt)) / float64(l.view.estimateLatency())
			l.source.rack.uploadSlowness += (slowness - l.source.rack.uploadSlowness) / 8
		}
		s.endUpload(l.source, l.issuedAt, status)
	}
}

func (s *Scheduler) endUpload(source *member, issuedAt time.Time, status swarmpb.Status) {
	isStored := status == swarmpb.Status_STATUS_STORED
	source.uploads.endTransfer(s.now, issuedAt, isStored, isStored)
	s.judgeSource(source, issuedAt, status)
}

// judgeSource applies the outcome of an upload to the health of its source.
func (s *Scheduler) judgeSource(source *member, issuedAt time.Time, status swarmpb.Status) {
	switch status {
	case swarmpb.Status_STATUS_LATE, swarmpb.Status_STATUS_SILENT:
		if !source.uploads.provenAt.After(issuedAt) {
			s.penalizeSource(source, issuedAt)
			source.refusedUntil = s.now.Add(refusalPeriod)
		}
	case swarmpb.Status_STATUS_SOURCE_FAILED:
		s.penalizeSource(source, issuedAt)
		source.refusedUntil = s.now.Add(refusalPeriod)
	case swarmpb.Status_STATUS_BUSY:
		source.refusedUntil = s.now.Add(refusalPeriod)
	case swarmpb.Status_STATUS_STORED:
		s.endPenalty(source, issuedAt)
	case swarmpb.Status_STATUS_DECLINED:
	}
}

func (s *Scheduler) handleLeaseResult(importer *member, result *swarmpb.Result) {
	index := slices.IndexFunc(s.leases, func(l *lease) bool {
		return l.importer == importer && l.content.id == result.GetContent() && l.piece == uint(result.GetPiece()) &&
			l.sourceName == result.GetSource()
	})
	if index < 0 {
		return
	}
	l := s.leases[index]
	s.endLease(l, result.GetStatus(), result.GetWireBytes())
	if result.GetWireBytes() > 0 && l.isCrossRack() {
		l.content.observeWireBytes(result.GetWireBytes())
		l.view.expectedBytes = smoothWireBytes(l.view.expectedBytes, result.GetWireBytes())
		l.content.progressAt = s.now
		for _, queued := range s.leases {
			if queued.importer == importer && queued.sourceName == l.sourceName {
				queued.queueAllowance += time.Duration(float64(targetLatency) / (usefulRateShare * max(importer.rack.capacity, 1)))
			}
		}
		l.view.observeImport(s.now, s.now.Sub(l.issuedAt))
	}
}

func (v *view) observeImport(now time.Time, latency time.Duration) {
	if v.importedCount < warmupImports {
		v.typicalLatency = max(v.typicalLatency, latency)
	}
	weight := min(now.Sub(v.importedAt).Seconds()/latencyTimeConstant.Seconds(), 0.25)
	v.typicalLatency += time.Duration(weight * float64(min(latency, v.estimateLatency()*3/2)-v.typicalLatency))
	v.importedCount++
	v.importedAt = now
}

func (c *content) observeWireBytes(wireBytes uint32) {
	c.expectedBytes = smoothWireBytes(c.expectedBytes, wireBytes)
}

func smoothWireBytes(expectedBytes float64, wireBytes uint32) float64 {
	return expectedBytes + (float64(wireBytes)-expectedBytes)/8
}

// cancelLeases ends the leases that shouldCancel selects, and tells their importers.
func (s *Scheduler) cancelLeases(status swarmpb.Status, shouldCancel func(*lease) bool) {
	for _, l := range slices.Clone(s.leases) {
		if shouldCancel(l) {
			directive := l.importer.getDirective()
			// A member applies cancellations first, so it must not get a lease with its own.
			directive.Leases = slices.DeleteFunc(directive.Leases, func(pending *swarmpb.Lease) bool { return proto.Equal(pending, l.encode()) })
			directive.CancelledLeases = append(directive.CancelledLeases, l.encode())
			s.endLease(l, status, 0)
		}
	}
}

func (s *Scheduler) cancelLeasesOf(m *member) {
	s.cancelLeases(swarmpb.Status_STATUS_DECLINED, func(l *lease) bool { return l.importer == m || l.source == m })
	for _, n := range s.remoteSites {
		s.endOffers(n, func(o *offer) bool { return o.source == m })
	}
}

// expireLeases reassigns late leases, and the other leases of a server at fault.
func (s *Scheduler) expireLeases() {
	var slowViews []*view
	s.cancelLeases(swarmpb.Status_STATUS_LATE, func(l *lease) bool {
		if s.now.Sub(l.issuedAt) < l.computeTimeout() {
			return false
		}
		if l.isCrossRack() && !l.view.provenAt.After(l.issuedAt) && !slices.Contains(slowViews, l.view) {
			slowViews = append(slowViews, l.view)
		}
		return true
	})
	// Without this backoff, an uplink that became slow would never finish a lease.
	for _, v := range slowViews {
		v.typicalLatency = min(v.estimateLatency()*3/2, time.Minute)
	}
	s.cancelLeases(swarmpb.Status_STATUS_DECLINED, func(l *lease) bool {
		isPenalized := l.importer.isPenalizedSince(s.now, l.issuedAt) || (l.source != nil && l.source.isPenalizedSince(s.now, l.issuedAt))
		return isPenalized && s.now.Sub(l.issuedAt) > minTypicalLatency
	})
}

func (l *lease) computeTimeout() time.Duration {
	timeout := lateFactor*l.view.estimateLatency() + l.queueAllowance
	switch {
	case l.view.isEndgame: // the rack has nothing better to do than to try again
		return timeout / 2
	case l.source != nil && l.source.uploads.provenAt.After(l.issuedAt) && l.importer.imports.provenAt.After(l.issuedAt):
		return timeout * 2 // both ends work, so only their connection is slow
	default:
		return timeout
	}
}

func (v *view) estimateLatency() time.Duration {
	if v.typicalLatency == 0 {
		return initialLatency
	}
	return max(v.typicalLatency, minTypicalLatency)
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
	if v == nil || m.holdings[c.id] == nil || m.imports.inFlight > 0 || s.Limits.IsPaused {
		return
	}
	if piece, isFound := pieceset.FindNext(v.present, 0, m.holdings[c.id].pieces, v.leased); isFound {
		if source := s.chooseSourceMember(c, v, piece); source != nil {
			s.issueLease(&lease{content: c, view: v, piece: piece, importer: m, source: source, sourceName: source.Name})
			s.needsPass = true
		}
	}
}
