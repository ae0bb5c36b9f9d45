package swarm

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	// minReportGap batches the results of leases that finish close together.
	minReportGap = 5 * time.Millisecond
	// minReportInterval bounds the heartbeat rate that a scheduler can demand.
	minReportInterval = 50 * time.Millisecond
	// maxLeaseCount bounds the fetches that a scheduler can demand.
	maxLeaseCount = 1024
)

// follower is the part of a Node that reports to the site's scheduler and
// executes its leases.
type follower struct {
	schedulerName   string // "" if unknown; the node's own name while it holds the duty
	heardAt         time.Time
	unansweredSince time.Time // first report without a reply, or zero
	isDisconnected  bool
	roundTrip       time.Duration

	standbyOrder  int
	candidacyRank int // how many members of the site are preferred as scheduler

	forScheduler   changeLog
	results        []*swarmpb.Result
	failedPeers    []string
	reportInterval time.Duration
	reportedAt     time.Time
	reportAt       time.Time
}

// requestReport sends the next report as soon as batching allows.
func (n *Node) requestReport() {
	if earliest := n.reportedAt.Add(minReportGap); earliest.Before(n.reportAt) && !n.isDisconnected {
		n.reportAt = earliest
	}
}

// reportResult ends f's lease. Later calls for the same fetch do nothing.
func (n *Node) reportResult(f *fetch, status swarmpb.Status, wireBytes int) {
	if f.isLeased {
		f.isLeased = false
		n.addResult(f.Transfer, status, wireBytes)
	}
}

func (n *Node) addResult(transfer Transfer, status swarmpb.Status, wireBytes int) {
	n.results = append(n.results, &swarmpb.Result{
		Content: uint64(transfer.Content), Piece: uint32(transfer.Piece), Source: transfer.Peer, Status: status, WireBytes: uint32(wireBytes),
	})
	n.requestReport()
}

// reportFailedPeer tells the scheduler that the neighbour name does not deliver,
// unless most neighbours do not: then this node or its switch is the slow one.
func (n *Node) reportFailedPeer(name string) {
	slowCount := 0
	for _, other := range n.neighbors {
		if n.now.Before(other.slowUntil) {
			slowCount++
		}
	}
	isException := 2*(slowCount-1) < len(n.neighbors) && n.typicalLatency < congestedLatency
	if isException && n.findNeighbor(name) != nil && !slices.Contains(n.failedPeers, name) {
		n.failedPeers = append(n.failedPeers, name)
		n.requestReport()
	}
}

func (n *Node) flushReport() {
	if n.schedulerName == "" || n.now.Before(n.reportAt) {
		return
	}
	interval := n.reportInterval
	if n.isDownloading() || n.isDisconnected {
		interval = min(interval, scheduler.DownloadReportInterval)
	}
	report := &swarmpb.Report{
		Have: n.drainChanges(&n.forScheduler), Results: n.results, StarvedContents: n.listStarvedContents(),
		FailedPeers: n.failedPeers, IntervalMs: uint32(interval.Milliseconds()), RoundTripMs: uint32(n.roundTrip.Milliseconds()),
	}
	if report.GetHave().GetIsSnapshot() {
		for _, f := range n.fetches {
			if f.isLeased {
				report.Leases = append(report.Leases, &swarmpb.Lease{Content: uint64(f.Content), Piece: uint32(f.Piece), Source: f.Peer})
			}
		}
	}
	// A standby must notice a stopped scheduler as soon as a download starts.
	isProbe := n.standbyOrder > 0 && report.GetHave().GetIsSnapshot()
	if report.NeedsReply = isProbe || n.now.Sub(n.heardAt) >= interval/2; report.GetNeedsReply() && n.unansweredSince.IsZero() {
		n.unansweredSince = n.now
	}
	n.results, n.failedPeers, n.reportedAt = nil, nil, n.now
	// The jitter keeps the members of a site from reporting in step.
	n.reportAt = n.now.Add(interval - time.Duration(n.Random.Int64N(int64(interval/8))))
	n.send(n.schedulerName, &swarmpb.Message{Kind: &swarmpb.Message_Report{Report: report}})
}

func (n *Node) obeyDirective(directive *swarmpb.Directive) {
	if !n.unansweredSince.IsZero() && !n.isDisconnected {
		n.roundTrip += (n.now.Sub(n.unansweredSince) - n.roundTrip) / 4
	}
	n.heardAt, n.unansweredSince, n.isDisconnected = n.now, time.Time{}, false
	n.standbyOrder = int(directive.GetStandbyOrder())
	interval := time.Duration(directive.GetReportIntervalMs()) * time.Millisecond
	interval = min(max(interval, minReportInterval), scheduler.IdleReportInterval)
	n.forScheduler.needsSnapshot = n.forScheduler.needsSnapshot || directive.GetNeedsSnapshot()
	if interval < n.reportInterval || n.forScheduler.needsSnapshot {
		n.requestReport()
	}
	n.reportInterval = interval

	for _, lease := range directive.GetCancelledLeases() {
		if index := n.findFetch(parseLease(lease)); index >= 0 {
			cancelled := n.fetches[index]
			cancelled.isLeased = false
			n.cancelFetches(func(f *fetch) bool { return f == cancelled })
		}
	}
	for _, lease := range directive.GetLeases() {
		n.executeLease(parseLease(lease))
	}
}

func parseLease(lease *swarmpb.Lease) Transfer {
	return Transfer{Peer: lease.GetSource(), Content: ContentID(lease.GetContent()), Piece: int(lease.GetPiece())}
}

func (n *Node) executeLease(transfer Transfer) {
	c := n.findContent(transfer.Content)
	source, isKnown := n.fleet.FindMember(transfer.Peer)
	switch {
	case c == nil || !c.isDownloading || !c.containsPiece(transfer.Piece) || transfer.Piece >= c.knownCount || c.held.Test(uint(transfer.Piece)):
		n.addResult(transfer, swarmpb.Status_STATUS_DECLINED, 0)
	case !isKnown || transfer.Peer == n.Self.Name:
		n.addResult(transfer, swarmpb.Status_STATUS_SOURCE_FAILED, 0)
	case n.findFetch(transfer) >= 0 || len(n.fetches) >= maxLeaseCount || n.now.Before(n.suspendedUntil):
		n.addResult(transfer, swarmpb.Status_STATUS_BUSY, 0)
	default:
		n.startFetch(c, transfer.Piece, transfer.Peer, true)
		// A lease within the rack names a peer that has what the neighbours lack.
		if source.Location == n.Self.Location {
			n.addExtraNeighbor(transfer.Peer)
		}
	}
}
