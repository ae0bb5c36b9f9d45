package scheduler

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
)

// A transfer is one piece on its way into a rack of this site (a lease), or to another site (an offer).
type transfer struct {
	content    *content
	receiver   *receiver
	piece      uint
	sourceName string
	source     *member      // nil if the source is in another site
	importer   *member      // nil for an offer
	site       *remoteGroup // the other site, or nil
	path       *path
	// hasCloserHolder is set if a holder of a closer delta base than the source's has the piece too.
	hasCloserHolder bool
	wasNewToSite    bool // when the lease started

	windows      []*window // for a lease, the ingress of its rack is first
	expectedSize float64   // charged to each of windows
	startedAt    time.Time
	slotIndex    int        // in the transferList
	windowArray  [3]*window // backs windows
	// lateAt is zero until the transfer is late. It then occupies no window, but may still complete.
	lateAt time.Time
}

func (t *transfer) encodeLease() *swarmpb.Lease {
	return &swarmpb.Lease{Content: t.content.id, Piece: uint32(t.piece), Source: t.sourceName}
}

func (t *transfer) matchesLease(lease *swarmpb.Lease) bool {
	return t.piece == uint(lease.GetPiece()) && t.content.id == lease.GetContent() && t.sourceName == lease.GetSource()
}

func (t *transfer) hasSuspectedEnd() bool {
	return (t.importer != nil && !t.importer.isHealthy()) || (t.source != nil && !t.source.isHealthy())
}

func (s *Scheduler) isFromOtherSite(t *transfer) bool { return t.site != nil && !s.isSibling(t.site) }

// getSourceSite returns the name of the site from which the lease t imports.
func (s *Scheduler) getSourceSite(t *transfer) string {
	if t.site == nil {
		return s.Self.Site
	}
	return t.site.siteName
}

// isFromGroup reports whether the source of the lease t is in a split site, whose uplinks carry transfers with GroupBudgetGain.
func (t *transfer) isFromGroup() bool { return t.site != nil && !t.site.isWholeSite() }

// startTransfer charges t to the resources of this site on its path.
func (s *Scheduler) startTransfer(t *transfer) {
	t.windows, t.path = t.windowArray[:0], t.receiver.getPath(t.getSupplier())
	t.path.addTransfer(s.now)
	if t.importer != nil {
		t.windows = append(t.windows, &t.importer.rack.ingress)
		if t.isFromGroup() {
			t.importer.rack.groupImportCount++
		}
		t.importer.imports.transferCount++
		if t.wasNewToSite = t.isNewToSite(); t.wasNewToSite {
			t.importer.newImportCount++
		}
		t.importer.importCounts[t.sourceName]++
		if t.site != nil {
			t.windows = append(t.windows, t.site.listRouteWindows()...)
		}
		if s.isFromOtherSite(t) {
			s.tolerance.startImport(s.now)
		}
	}
	if t.source != nil {
		t.windows = append(t.windows, &t.source.rack.egress)
		t.source.uploads.transferCount++
	}
	t.startedAt, t.expectedSize = s.now, t.receiver.expectedSize
	for _, w := range t.windows {
		w.addTransfer(s.now, t.expectedSize, t.content.pieceBytes)
	}
	for _, m := range []*member{t.importer, t.source} {
		if m != nil {
			s.markActive(m)
		}
	}
	t.receiver.sourceCounts[t.sourceName]++
	t.receiver.coveredCount, t.receiver.isIdle = t.receiver.coveredCount+1, false
	s.transfers.addTransfer(t)
}

// adoptLeases takes on the running leases that m's snapshot lists and this
// scheduler does not know, which its predecessor issued.
func (s *Scheduler) adoptLeases(m *member, running []*swarmpb.Lease) {
	for _, lease := range running[:min(len(running), MaxWindow)] {
		c, piece := s.contentsByID[lease.GetContent()], uint(lease.GetPiece())
		if c == nil || piece >= c.pieceCount {
			continue
		}
		if state := c.findRack(m.rack); state != nil && !state.pending.Test(piece) {
			t := &transfer{
				content: c, receiver: &state.receiver, piece: piece, importer: m,
				sourceName: lease.GetSource(), source: s.members[lease.GetSource()], site: s.findRemoteGroup(lease.GetSource()),
			}
			if s.startTransfer(t); t.hasSuspectedEnd() {
				s.markLate(t, swarmpb.Status_STATUS_DECLINED)
			}
		}
	}
}

// findTransfer returns the transfer of piece into the rack of importer or, if that is nil, into site.
func (c *content) findTransfer(piece uint, importer *member, site *remoteGroup) *transfer {
	if importer != nil {
		if state := c.findRack(importer.rack); state != nil {
			return state.transfers[piece]
		}
	} else if state := c.findGroup(site); state != nil {
		return state.transfers[piece]
	}
	return nil
}

// handleResult ends the transfer that result names, if it is a lease of importer or, with a nil importer, an offer to site.
func (s *Scheduler) handleResult(result *swarmpb.Result, importer *member, site *remoteGroup) {
	lease := result.GetLease()
	var t *transfer
	if c := s.contentsByID[lease.GetContent()]; c != nil {
		t = c.findTransfer(uint(lease.GetPiece()), importer, site)
	}
	if t == nil || t.importer != importer || !t.matchesLease(lease) {
		return
	}
	s.transfers.removeTransfer(t)
	answer := &swarmpb.Result{Lease: lease, Status: result.GetStatus(), WireBytes: result.GetWireBytes(), QueueDelayUs: result.GetQueueDelayUs()}
	if result.GetStatus() == swarmpb.Status_STATUS_STORED {
		answer.TargetLatencyMs = EncodeDuration(s.recordCompletion(t, result))
	}
	// An interrupted transfer has sent an unknown part, and stays charged in full.
	if result.GetStatus() != swarmpb.Status_STATUS_INTERRUPTED {
		for _, w := range t.windows {
			w.chargeCap(float64(result.GetWireBytes()) - t.expectedSize)
		}
	}
	s.releaseTransfer(t, answer)
}

// recordCompletion updates the measurements of t's path. It returns the latency that the source's windows should allow for.
func (s *Scheduler) recordCompletion(t *transfer, result *swarmpb.Result) time.Duration {
	if t.hasSuspectedEnd() && !t.lateAt.IsZero() { // says nothing about the links in between
		return 0
	}
	if site, roundTripUs := s.getSourceSite(t), result.GetMinRoundTripUs(); t.importer != nil && roundTripUs > 0 {
		s.minRoundTripsUs[site] = min(cmp.Or(s.minRoundTripsUs[site], roundTripUs), roundTripUs)
	}
	latency, wireBytes := s.now.Sub(t.startedAt), max(float64(result.GetWireBytes()), 1)
	t.path.addCompletion(s.now, t.startedAt)
	t.receiver.latency = addLatencySample(t.receiver.latency, latency)
	t.receiver.expectedSize += sampleWeight * (wireBytes - t.receiver.expectedSize)

	if !t.lateAt.IsZero() { // A long latency would slow the growth of windows that it has left.
		latency = min(latency, cmp.Or(t.windows[0].latency, latency))
	}
	targetLatency, windows := DecodeDuration(result.GetTargetLatencyMs(), time.Minute), t.windows
	if t.importer != nil {
		targetLatency, windows = s.recordImport(t, wireBytes, latency), windows[1:]
	}
	queueDelay := time.Duration(result.GetQueueDelayUs()) * time.Microsecond
	if t.importer != nil && s.isFromOtherSite(t) {
		s.tolerance.addImport(s.now, wireBytes, queueDelay, t.importer.rack.ingress.computeOwnDelay())
	}
	for _, w := range t.windows {
		w.addQueueSample(s.now, wireBytes, queueDelay)
		w.observeQueue(s.now, queueDelay)
	}
	for _, w := range windows {
		w.addCompletion(s.now, wireBytes, latency, targetLatency)
	}
	if t.source != nil {
		t.source.uploads.recordSuccess(t.startedAt)
		if state := t.content.findRack(t.source.rack); state != nil && !state.hasUnreplicatedPieces {
			state.exportCount++
		}
	} else if t.site != nil { // the exporter also counts the time until an offer is accepted
		targetLatency += s.computeLeadTime(t.site) / 2
	}
	return targetLatency
}

// recordImport updates the ingress window of t's rack, and returns the latency that this window allows for.
func (s *Scheduler) recordImport(t *transfer, wireBytes float64, latency time.Duration) time.Duration {
	c, r := t.content, t.importer.rack
	t.importer.imports.recordSuccess(t.startedAt)
	s.observeLocalImport(t)
	c.bypass.recordImport(s.now, t.startedAt, c.needsBypass(t), t.isNewToSite())
	c.findRack(r).importCount++
	s.recordEntry(c, t.site)
	remote := c.findGroup(t.site)
	c.recordProgress(s.now.Add(latency), (remote != nil && remote.isNearest) || (t.source != nil && t.source.IsOrigin))
	baseLatency := &r.baseLatency
	if t.site != nil {
		baseLatency = &t.site.baseLatency
	}
	*baseLatency = min(cmp.Or(*baseLatency, latency), latency)
	targetLatency := *baseLatency + s.computeBatchInterval() + s.computeQueueTime(c.findRack(r))
	r.ingress.addCompletion(s.now, wireBytes, latency, targetLatency)
	return targetLatency + tuning.ScaleDuration(time.Second, s.Tuning.WindowReserve*wireBytes/r.ingress.peakRate)
}

// releaseTransfer frees t's windows, applies result to the health of its ends, and
// passes it on to the source's scheduler. Only the first call for t has an effect.
func (s *Scheduler) releaseTransfer(t *transfer, result *swarmpb.Result) {
	t.content.isChanged, s.needsPass = true, true
	if !t.lateAt.IsZero() {
		return
	}
	for _, w := range t.windows {
		w.removeTransfer(t.expectedSize, t.content.pieceBytes)
	}
	t.receiver.sourceCounts[t.sourceName]--
	t.path.removeTransfer(s.now)
	if t.source != nil {
		t.source.uploads.transferCount--
	}
	if t.importer != nil {
		if t.isFromGroup() {
			t.importer.rack.groupImportCount--
		}
		t.importer.imports.transferCount--
		if t.wasNewToSite {
			t.importer.newImportCount--
		}
		t.importer.importCounts[t.sourceName]--
	}
	status := result.GetStatus()
	// An end that has completed a later transfer works, so the other end is at fault.
	isInterrupted := status == swarmpb.Status_STATUS_INTERRUPTED
	if t.importer != nil && (isInterrupted || status == swarmpb.Status_STATUS_STORED || s.now.Sub(t.startedAt) > t.importer.importDelay) {
		t.importer.importDelay = s.now.Sub(t.startedAt)
	}
	if t.importer != nil && isInterrupted && !t.importer.imports.succeededAt.After(t.startedAt) {
		s.recordFailure(t.importer, &t.importer.imports, t.startedAt)
	}
	if t.importer != nil && isInterrupted && !t.path.succeededAt.After(t.startedAt) {
		t.path.addFailure(s.now, t.startedAt, s.Tuning)
	}
	switch {
	case t.source == nil && t.site != nil:
		t.site.addResult(result)
	case t.source == nil:
	case status == swarmpb.Status_STATUS_BUSY:
		t.source.uploads.retryAt = s.now.Add(s.Tuning.MinBackoff)
	case status == swarmpb.Status_STATUS_SOURCE_FAILED, isInterrupted && !t.source.uploads.succeededAt.After(t.startedAt):
		s.recordFailure(t.source, &t.source.uploads, t.startedAt)
	}
}

// markLate frees t's windows. It may still complete, so it stays charged to the caps.
func (s *Scheduler) markLate(t *transfer, status swarmpb.Status) {
	if t.lateAt.IsZero() {
		s.releaseTransfer(t, &swarmpb.Result{Lease: t.encodeLease(), Status: status, WireBytes: uint32(t.expectedSize)})
		t.lateAt = s.now
	}
}

// cancelTransfers ends the transfers that shouldCancel selects, and tells their importers.
func (s *Scheduler) cancelTransfers(shouldCancel func(*transfer) bool) {
	for t := range s.transfers.iterateAll() {
		if shouldCancel(t) {
			s.cancelTransfer(t)
		}
	}
}

func (s *Scheduler) cancelTransfer(t *transfer) {
	lease := t.encodeLease()
	s.releaseTransfer(t, &swarmpb.Result{Lease: lease, Status: swarmpb.Status_STATUS_DECLINED})
	s.transfers.removeTransfer(t)
	if t.importer != nil {
		directive := s.getDirective(t.importer)
		// A member applies cancellations first, so it must not get a lease with its own.
		directive.Leases = slices.DeleteFunc(directive.Leases, t.matchesLease)
		directive.CancelledLeases = append(directive.CancelledLeases, lease)
	}
}

// computeTimeout returns the age at which t is late.
func (s *Scheduler) computeTimeout(t *transfer) time.Duration {
	latency := max(cmp.Or(t.receiver.latency, s.Tuning.InitialLatency), s.Tuning.MinQueueTime)
	if t.importer == nil { // the importing site decides first
		return tuning.ScaleDuration(latency, 2*s.Tuning.LateFactor)
	}
	// A slow link delays all of its transfers, but a slow port is the fault of one server.
	if t.site != nil {
		latency = max(latency, cmp.Or(t.site.link.latency, s.Tuning.InitialLatency))
	} else if t.source != nil && !t.content.isRackLate(t.source.rack) {
		latency = max(latency, t.source.rack.egress.latency)
	}
	if t.receiver.coveredCount >= t.content.pieceCount && t.receiver.latency > 0 { // the rack has nothing else to request
		latency /= 2
	}
	timeout := min(tuning.ScaleDuration(latency, s.Tuning.LateFactor), s.computeAlternativeDeadline(t))
	if t.importer.rack.hasLateWindow { // The mean latencies follow the slow transfers.
		return min(timeout, s.computeDeadline(t, s.timeout/2))
	}
	return timeout
}

// checkTransfers frees the windows of late transfers, and cancels those that their racks cannot wait for.
func (s *Scheduler) checkTransfers() {
	s.transfers.compactSlots()
	for _, r := range s.racks {
		r.hasLateWindow = r.ingress.isLate(s.now)
	}
	for t := range s.transfers.iterateUntil(s.now.Add(-tuning.ScaleDuration(s.Tuning.MinQueueTime, s.Tuning.LateFactor/2))) {
		if s.now.Sub(t.startedAt) > s.computeTimeout(t) {
			status := swarmpb.Status_STATUS_INTERRUPTED
			if t.importer == nil {
				status = swarmpb.Status_STATUS_DECLINED
			}
			s.markLate(t, status)
		}
	}
	var slowReceivers []*receiver
	s.cancelTransfers(func(t *transfer) bool {
		if t.lateAt.IsZero() || t.importer == nil {
			return !t.lateAt.IsZero() && s.now.Sub(t.lateAt) > s.Tuning.MaxDuplicateDelay
		}
		isCancelled := s.now.Sub(t.lateAt) >= s.computeCancelDelay(t)
		if isCancelled && t.importer.isResponsive && !slices.Contains(slowReceivers, t.receiver) {
			slowReceivers = append(slowReceivers, t.receiver)
		}
		return isCancelled
	})
	// Without this backoff, a rack whose uplink became slow would never finish a transfer.
	for _, r := range slowReceivers {
		r.latency = min(cmp.Or(r.latency, s.Tuning.InitialLatency)*3/2, time.Minute)
	}
}
