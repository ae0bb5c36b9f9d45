package swarm

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
)

// follower is the part of a Node that reports to the site's scheduler and
// executes its leases.
type follower struct {
	schedulerName   string // "" if unknown; the node's own name while it is the leader
	heardAt         time.Time
	unansweredSince time.Time // first report without a reply, or zero
	isDisconnected  bool

	uplinkCapacity uint64 // bytes per second, for the next scheduler
	standbyOrder   int
	candidacyRank  int // how many members of the site are preferred as scheduler

	// The claims of a second scheduler have arrived from splitSince to splitSeenAt.
	splitSince, splitSeenAt time.Time
	splitTakeoverAt         time.Time // when this node last took over for that reason

	permitRequests    []*swarmpb.Permit
	starvedContents   []uint64
	availableContents []uint64      // according to the latest directive
	shouldYieldUplink bool          // likewise
	jitterTolerance   time.Duration // from the scheduler

	capsIgnoredSince              time.Time // first directive that lacked the reported caps, or zero
	hasUnreportedCaps             bool
	needsSnapshot                 bool
	isReportRequested             bool
	forScheduler                  changeLog
	results                       []*swarmpb.Result
	reportInterval, batchInterval time.Duration
	reportAt, reportedAt          time.Time
	resultBytes                   int // wire bytes of results
	pacer                         scheduler.Pacer
}

// requestReport sends the next report as soon as batching allows.
func (n *Node) requestReport() {
	n.isReportRequested = true
	earliest := n.pacer.GetReadyTime()
	if interval := earliest.Sub(n.reportedAt); interval > 0 {
		earliest = n.reportedAt.Add(n.limitBatchInterval(interval))
	}
	if earliest.Before(n.reportAt) && !n.isDisconnected {
		n.reportAt = earliest
	}
}

// checkStarvation reports the downloads of which the rack peers send nothing.
func (n *Node) checkStarvation() {
	for _, c := range n.downloads {
		if n.hasWorkingNeighbor(c) { // another download may have every request slot
			c.suppliedAt = n.now
		}
	}
	var starved []uint64
	for _, c := range n.contents {
		if c.isIncomplete() && n.now.Sub(c.suppliedAt) > starvationThreshold {
			starved = append(starved, uint64(c.id))
		}
	}
	if !slices.Equal(starved, n.starvedContents) {
		n.starvedContents = starved
		n.requestReport()
	}
}

// reportResult ends f's lease. Later calls for the same fetch do nothing.
func (n *Node) reportResult(f *fetch, result *swarmpb.Result) {
	if f.needsResult {
		f.needsResult = false
		n.direct.hasFailedLease = n.direct.hasFailedLease || result.GetStatus() == swarmpb.Status_STATUS_INTERRUPTED
		n.addResult(f.Transfer, result)
	}
}

func (n *Node) addResult(transfer Transfer, result *swarmpb.Result) {
	result.Lease = encodeLease(transfer)
	n.results, n.resultBytes = append(n.results, result), n.resultBytes+int(result.GetWireBytes())
	n.requestReport()
	n.expediteReport()
}

// expediteReport shortens the batching for a node on a fast link that has finished half of its leases since
// its last report. Otherwise its rack's window would double only once per batchInterval.
func (n *Node) expediteReport() {
	const minResultBytes, intervalDivisor = 1 << 20, 8
	earliest := n.reportedAt.Add(n.batchInterval / intervalDivisor)
	if n.resultBytes < minResultBytes || n.isDisconnected || !earliest.Before(n.reportAt) {
		return
	}
	leaseCount := 0
	for _, f := range n.fetches {
		if f.needsResult {
			if leaseCount++; leaseCount > len(n.results) {
				return
			}
		}
	}
	n.reportAt = earliest
}

func (n *Node) flushReport() {
	if n.schedulerName == "" || n.now.Before(n.reportAt) {
		return
	}
	report := &swarmpb.Report{
		Results:         n.results,
		IntervalMs:      scheduler.EncodeDuration(n.reportInterval),
		IsCongested:     n.isCongested(),
		PermitRequests:  n.permitRequests,
		StarvedContents: n.starvedContents,
	}
	if n.hasUnreportedCaps || n.needsSnapshot {
		report.Caps, n.hasUnreportedCaps = scheduler.EncodeCaps(n.limits, n.limitsPosition), false
	}
	// The scheduler has no use for the progress of a member that it gives no work.
	if n.isReportRequested || n.reportInterval < n.Tuning.IdleInterval || len(n.downloads) == 0 || n.needsSnapshot {
		report.Have = n.drainChanges(&n.forScheduler)
	}
	report.HasWorkingNeighbor = slices.ContainsFunc(n.neighbors, n.isPrompt)
	reportsUnreachable := len(n.neighbors) > 1 // The sole report of a rack of two would suspect a server that is starting.
	for _, r := range n.neighbors {
		if (r.failureCount > 0 || n.isLateNeighbor(r) || (reportsUnreachable && n.isUnreachableNeighbor(r))) && len(n.downloads) > 0 {
			report.FailingPeers = append(report.FailingPeers, r.name)
		}
	}
	if n.needsSnapshot {
		report.Have, report.CapacityBytesPerSecond = n.buildSnapshot(), n.uplinkCapacity
		for _, f := range n.fetches {
			if f.needsResult {
				report.Leases = append(report.Leases, encodeLease(f.Transfer))
			}
		}
	}
	// Only a standby must notice a stopped scheduler within a heartbeat.
	replyInterval := n.Tuning.ElectionTimeout / 2
	if n.standbyOrder > 0 {
		replyInterval = n.Tuning.HeartbeatInterval / 2
	}
	if report.NeedsReply = n.now.Sub(n.heardAt) >= replyInterval; report.GetNeedsReply() && n.unansweredSince.IsZero() {
		n.unansweredSince = n.now
	}
	n.results, n.needsSnapshot, n.isReportRequested = nil, false, false
	n.resultBytes, n.reportedAt = 0, n.now
	n.pacer.AddMessage(n.now, n.batchInterval)
	// The jitter keeps the members of a site from reporting in step.
	n.reportAt = n.now.Add(n.reportInterval - time.Duration(n.Random.Int64N(int64(n.reportInterval/8))))
	n.sendMessage(n.schedulerName, &swarmpb.Message{Kind: &swarmpb.Message_Report{Report: report}})
}

func (n *Node) applyDirective(directive *swarmpb.Directive) {
	if !n.unansweredSince.IsZero() && !n.isDisconnected {
		n.observeDelay(n.now.Sub(n.unansweredSince))
	}
	n.heardAt, n.unansweredSince, n.isDisconnected = n.now, time.Time{}, false
	if !directive.GetNeedsSnapshot() {
		n.uplinkCapacity = directive.GetCapacityBytesPerSecond()
	}
	n.jitterTolerance = scheduler.DecodeDuration(directive.GetJitterToleranceMs(), n.Tuning.MaxJitterTolerance)
	n.shouldYieldUplink = directive.GetShouldYieldUplink()
	n.direct.competingRate = float64(directive.GetCompetingBytesPerSecond())
	n.standbyOrder, n.availableContents = int(directive.GetStandbyOrder()), directive.GetAvailableContents()
	n.batchInterval = scheduler.DecodeDuration(directive.GetBatchIntervalMs(), n.Tuning.IdleInterval)
	interval := max(scheduler.DecodeDuration(directive.GetReportIntervalMs(), n.Tuning.IdleInterval), n.Tuning.HeartbeatInterval)
	n.needsSnapshot = n.needsSnapshot || directive.GetNeedsSnapshot()
	if interval < n.reportInterval || n.needsSnapshot {
		n.requestReport()
	}
	n.reportInterval = interval

	for _, lease := range directive.GetCancelledLeases() {
		transfer := decodeLease(lease)
		if index := slices.IndexFunc(n.fetches, func(f *fetch) bool { return f.needsResult && f.Transfer == transfer }); index >= 0 {
			cancelled := n.fetches[index]
			cancelled.needsResult = false
			n.cancelFetches(func(f *fetch) bool { return f == cancelled })
		}
	}
	for _, lease := range directive.GetLeases() {
		n.executeLease(lease)
	}
	for _, permit := range directive.GetPermits() {
		n.executePermit(permit)
	}
}

func encodeLease(transfer Transfer) *swarmpb.Lease {
	return &swarmpb.Lease{Content: uint64(transfer.Content), Piece: uint32(transfer.Piece), Source: transfer.Peer}
}

func decodeLease(lease *swarmpb.Lease) Transfer {
	return Transfer{Peer: lease.GetSource(), Content: ContentID(lease.GetContent()), Piece: int(lease.GetPiece())}
}

func (n *Node) executeLease(lease *swarmpb.Lease) {
	transfer := decodeLease(lease)
	c := n.contentsByID[transfer.Content]
	_, isKnown := n.fleet.FindMember(transfer.Peer)
	switch {
	case c == nil || !c.IsDownloading || uint(transfer.Piece) >= c.KnownCount || !c.NeedsPiece(uint(transfer.Piece)):
		n.addResult(transfer, &swarmpb.Result{Status: swarmpb.Status_STATUS_DECLINED})
	case !isKnown || transfer.Peer == n.Self.Name || n.now.Before(n.suspendedUntil):
		n.addResult(transfer, &swarmpb.Result{Status: swarmpb.Status_STATUS_INTERRUPTED})
	case n.findFetch(transfer) >= 0 || len(n.fetches) >= 2*scheduler.MaxWindow:
		n.addResult(transfer, &swarmpb.Result{Status: swarmpb.Status_STATUS_BUSY})
	default:
		n.startFetch(c, transfer.Piece, transfer.Peer, nil, int(lease.GetQueueBudgetBytes())+n.computePortBudget(c), time.Duration(lease.GetMinRoundTripUs())*time.Microsecond)
	}
}
