package swarm

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
)

const maxSilenceDoublings = 3

// A fetch is a FetchPiece whose FetchFinished has not arrived.
type fetch struct {
	Transfer

	content      *content
	neighbor     *neighbor     // nil unless Peer is in this rack
	remote       *remoteSource // nil unless the fetch is direct
	startedAt    time.Time
	waitingSince time.Time // when it last waited for this node and not its peer, or else startedAt
	progressAt   time.Time // when its peer last sent bytes, or else startedAt
	needsResult  bool      // the scheduler expects one
	isLate       bool      // another fetch may take its piece
	isCancelled  bool
}

func (n *Node) findFetch(transfer Transfer) int {
	if n.fetchCounts[transfer.Piece] == 0 {
		return -1
	}
	return slices.IndexFunc(n.fetches, func(f *fetch) bool { return f.Piece == transfer.Piece && f.Transfer == transfer })
}

// startFetch fetches from the neighbor r, or from another rack if r is nil. The last two arguments are those of FetchPiece.
func (n *Node) startFetch(c *content, piece int, source string, r *neighbor, queueBudgetBytes int, minRoundTrip time.Duration) *fetch {
	f := &fetch{
		Transfer: Transfer{Peer: source, Content: c.id, Piece: piece}, content: c, neighbor: r,
		startedAt: n.now, waitingSince: n.now, progressAt: n.now, needsResult: r == nil,
	}
	if r != nil {
		r.fetchCount++
	}
	c.unneeded.Set(uint(piece))
	n.fetches = append(n.fetches, f)
	n.fetchCounts[piece]++
	n.actions = append(n.actions, FetchPiece{
		Transfer: f.Transfer, IsCrossRack: r == nil, QueueBudgetBytes: queueBudgetBytes, JitterTolerance: n.jitterTolerance, MinRoundTrip: minRoundTrip,
	})
	return f
}

// releasePiece lets another fetch take f's piece.
func (n *Node) releasePiece(f *fetch) {
	if !f.isLate && f.content.NeedsPiece(uint(f.Piece)) {
		f.content.unneeded.Clear(uint(f.Piece))
		n.needsPick = true
	}
	f.isLate = true
}

func (n *Node) cancelFetches(shouldCancel func(*fetch) bool) {
	for _, f := range n.fetches {
		if !f.isCancelled && shouldCancel(f) {
			f.isCancelled = true
			n.releasePiece(f)
			n.reportResult(f, &swarmpb.Result{Status: swarmpb.Status_STATUS_DECLINED})
			n.actions = append(n.actions, CancelFetch{Transfer: f.Transfer})
		}
	}
}

var statusesByOutcome = map[Outcome]swarmpb.Status{
	OutcomeStored:      swarmpb.Status_STATUS_STORED,
	OutcomeBusy:        swarmpb.Status_STATUS_BUSY,
	OutcomeMissing:     swarmpb.Status_STATUS_SOURCE_FAILED,
	OutcomeCorrupt:     swarmpb.Status_STATUS_SOURCE_FAILED,
	OutcomeUnreachable: swarmpb.Status_STATUS_INTERRUPTED,
	OutcomeCancelled:   swarmpb.Status_STATUS_DECLINED,
	OutcomeLocalError:  swarmpb.Status_STATUS_DECLINED,
}

func (n *Node) finishFetch(event FetchFinished) {
	index := n.findFetch(event.Transfer)
	if index < 0 {
		return
	}
	f := n.fetches[index]
	n.fetches, n.needsPick = slices.Delete(n.fetches, index, index+1), true
	if n.fetchCounts[f.Piece]--; n.fetchCounts[f.Piece] == 0 {
		delete(n.fetchCounts, f.Piece)
	}
	switch {
	case f.neighbor != nil:
		n.updateNeighborHealth(f, event)
	case f.remote != nil:
		n.finishDirectFetch(f, event.Outcome)
	case event.Outcome == OutcomeStored:
		n.silenceCount = 0
		n.recordCompletedLease(f)
	}
	n.reportResult(f, &swarmpb.Result{
		Status: statusesByOutcome[event.Outcome], WireBytes: uint32(event.WireBytes), QueueDelayUs: uint32(max(event.QueueDelay.Microseconds(), 0)),
		MinRoundTripUs: uint32(event.MinRoundTrip.Microseconds()),
	})
	if event.Outcome == OutcomeLocalError {
		n.suspendedUntil = n.now.Add(n.Tuning.RetryInterval)
	}
	if event.Outcome != OutcomeStored {
		n.releasePiece(f)
	} else if n.contentsByID[f.Content] == f.content {
		n.addPiece(f.content, f.Piece)
	}
}

func (n *Node) updateNeighborHealth(f *fetch, event FetchFinished) {
	r := f.neighbor
	r.fetchCount--
	switch event.Outcome {
	case OutcomeStored:
		if holding := r.findHolding(f.content); n.extraNeighborCount > 0 && holding != nil && !holding.IsIncomplete() {
			n.haveAt = n.now // before another subscriber of r requests the same piece
		}
		f.content.suppliedAt = n.now
		n.observeNeighborLatency(r, n.now.Sub(f.startedAt), event.QueueDelay, f.content.getPieceBytes())
		if !f.isLate && r.failureCount > 0 {
			r.failureCount = 0
			n.requestReport()
		}
	case OutcomeBusy:
		r.retryAt = n.now.Add(n.Tuning.MinBackoff)
	case OutcomeMissing, OutcomeCorrupt, OutcomeUnreachable:
		if !f.isCancelled && !n.now.Before(r.retryAt) {
			n.recordNeighborFailure(r)
			r.retryAt = n.now.Add(n.Tuning.ComputeBackoff(r.failureCount))
		}
	case OutcomeCancelled, OutcomeLocalError:
	}
}

func (n *Node) recordNeighborFailure(r *neighbor) {
	if r.failureCount++; r.failureCount == 1 {
		n.requestReport()
	}
}

func (n *Node) recordProgress(peer string, isBlocked bool) {
	for _, f := range n.fetches {
		if f.Peer == peer {
			if f.progressAt = n.now; f.neighbor != nil {
				f.content.suppliedAt = n.now
			}
			n.direct.hasLeasedBytes = n.direct.hasLeasedBytes || f.needsResult
			if isBlocked {
				n.direct.wasBlocked = true
				f.waitingSince = n.now
			}
		}
	}
}

// computeLateAge returns the age at which a fetch from a neighbor is late. A slow neighbor
// that supplies most pieces sets the typical latency itself, so a far faster one bounds it.
func (n *Node) computeLateAge() time.Duration {
	latency := cmp.Or(n.typicalLatency, n.Tuning.InitialLatency)
	for _, r := range n.neighbors {
		if r.latency > 0 && r.failureCount == 0 {
			latency = min(latency, max(tuning.ScaleDuration(r.latency, n.Tuning.LateFactor), n.computeTimeout()))
		}
	}
	return max(n.computeTimeout(), tuning.ScaleDuration(latency, n.Tuning.LateFactor))
}

// listSuppliers returns the neighbors that share c.
func (n *Node) listSuppliers(c *content) []*neighbor {
	return slices.DeleteFunc(slices.Clone(n.neighbors), func(r *neighbor) bool { return r.findHolding(c) == nil })
}

// checkFetches lets another neighbor supply each late piece, and ends the leases of
// silent sources. The scheduler decides when a lease that makes progress is late.
func (n *Node) checkFetches() {
	n.needsPick = true
	silenceTimeout := 2 * n.computeTimeout()
	lateAge := n.computeLateAge()
	for _, f := range n.fetches {
		isSilent := n.now.Sub(f.progressAt) > max(silenceTimeout, n.typicalLatency)
		// One report makes the rack import the pieces of a sole supplier, although this node's port may be the slow one.
		age := n.now.Sub(f.waitingSince)
		isOverdue := f.neighbor != nil && age > lateAge && (age > n.Tuning.InitialLatency || len(n.listSuppliers(f.content)) > 1)
		if f.neighbor != nil && !f.isLate && (isSilent || isOverdue) {
			n.releasePiece(f)
			n.recordNeighborFailure(f.neighbor)
		}
	}
	// The timeout doubles while no lease completes, for very slow or lossy links.
	silenceTimeout <<= min(n.silenceCount, maxSilenceDoublings)
	silenceCount := n.silenceCount
	n.cancelFetches(func(f *fetch) bool {
		isSilent := f.needsResult && n.now.Sub(f.progressAt) > silenceTimeout
		if source, _ := n.fleet.FindMember(f.Peer); isSilent && f.progressAt.Equal(f.startedAt) && source.Site != n.Self.Site && !n.fleet.AreLinked(source.Site, n.Self.Site) {
			isSilent = n.now.Sub(f.startedAt) > silenceTimeout+n.computeTimeout() // A handshake takes several round trips of each link.
		}
		if isSilent {
			n.silenceCount = silenceCount + 1
			n.reportResult(f, &swarmpb.Result{Status: swarmpb.Status_STATUS_INTERRUPTED})
		}
		return isSilent
	})
}
