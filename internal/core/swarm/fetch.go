package swarm

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	// A fetch from a neighbour is late, and duplicated to another, at lateFactor
	// times the typical latency, but no earlier than minLateAge.
	lateFactor = 4
	minLateAge = 300 * time.Millisecond
	// slowPeriod is how long a neighbour with a late fetch is a last resort.
	slowPeriod = 2 * time.Second

	// baseSilenceTimeout is how long a peer may send no byte of a requested piece.
	// It doubles with each consecutive timeout, for very slow or lossy links.
	baseSilenceTimeout  = 800 * time.Millisecond
	maxSilenceDoublings = 4

	// How long a peer is not asked again after each kind of failure.
	busyBackoff    = 20 * time.Millisecond
	failureBackoff = 2 * time.Second
	corruptBackoff = time.Minute
)

// A peer is this node's experience of fetching from another node.
type peer struct {
	fetchCount   int
	progressAt   time.Time // last byte received, or start of the first fetch
	slowUntil    time.Time
	avoidedUntil time.Time
}

// A fetch is a FetchPiece whose FetchFinished has not arrived.
type fetch struct {
	Transfer

	content     *content
	peer        *peer
	startedAt   time.Time
	isLeased    bool // the scheduler expects a result
	isLate      bool
	isCancelled bool
}

func (n *Node) getPeer(name string) *peer {
	p := n.peers[name]
	if p == nil {
		p = &peer{}
		n.peers[name] = p
	}
	return p
}

func (n *Node) findFetch(transfer Transfer) int {
	return slices.IndexFunc(n.fetches, func(f *fetch) bool { return f.Piece == transfer.Piece && f.Transfer == transfer })
}

func (n *Node) startFetch(c *content, piece int, source string, isLeased bool) {
	f := &fetch{
		Transfer: Transfer{Peer: source, Content: c.id, Piece: piece},
		content:  c, peer: n.getPeer(source), startedAt: n.now, isLeased: isLeased,
	}
	if f.peer.fetchCount == 0 {
		f.peer.progressAt = n.now
	}
	f.peer.fetchCount++
	c.unneeded.Set(uint(piece))
	n.fetches = append(n.fetches, f)
	member, _ := n.fleet.FindMember(source)
	n.actions = append(n.actions, FetchPiece{Transfer: f.Transfer, IsCrossRack: member.Location != n.Self.Location})
}

// releasePiece lets another fetch take f's piece.
func (n *Node) releasePiece(f *fetch) {
	if !f.isLate && !f.content.held.Test(uint(f.Piece)) {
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
			n.reportResult(f, swarmpb.Status_STATUS_DECLINED, 0)
			n.actions = append(n.actions, CancelFetch{Transfer: f.Transfer})
		}
	}
}

func (n *Node) finishFetch(event FetchFinished) {
	index := n.findFetch(event.Transfer)
	if index < 0 {
		return
	}
	f := n.fetches[index]
	n.fetches = slices.Delete(n.fetches, index, index+1)
	f.peer.fetchCount--
	n.needsPick = true

	status, backoff := swarmpb.Status_STATUS_SOURCE_FAILED, failureBackoff
	switch event.Outcome {
	case OutcomeStored:
		n.storePiece(f, event.WireBytes)
		return
	case OutcomeBusy:
		status, backoff = swarmpb.Status_STATUS_BUSY, busyBackoff
	case OutcomeMissing:
		// The peer may just have withdrawn a damaged piece; the rest is still good.
		n.forgetNeighborPiece(f.Transfer)
		backoff = busyBackoff
	case OutcomeCorrupt:
		backoff = corruptBackoff
		n.reportFailedPeer(f.Peer)
	case OutcomeCancelled:
		status, backoff = swarmpb.Status_STATUS_DECLINED, 0
	case OutcomeLocalError:
		status, backoff = swarmpb.Status_STATUS_DECLINED, 0
		n.suspendedUntil = n.now.Add(failureBackoff / 4)
	case OutcomeUnreachable:
		status = swarmpb.Status_STATUS_SILENT
		if f.isCancelled {
			backoff = 0
		}
	}
	n.avoidPeer(f.peer, backoff)
	n.releasePiece(f)
	n.reportResult(f, status, 0)
}

func (n *Node) avoidPeer(p *peer, backoff time.Duration) {
	if until := n.now.Add(backoff); until.After(p.avoidedUntil) {
		p.avoidedUntil = until
	}
}

func (n *Node) storePiece(f *fetch, wireBytes int) {
	f.peer.progressAt, n.silenceCount = n.now, 0
	if !f.isLeased {
		n.observeNeighborLatency(n.now.Sub(f.startedAt))
	}
	n.reportResult(f, swarmpb.Status_STATUS_STORED, wireBytes)
	if n.findContent(f.Content) == f.content {
		n.addPiece(f.content, f.Piece)
		n.cancelFetches(func(other *fetch) bool { return other.Piece == f.Piece && other.content == f.content })
	}
}

// checkFetches gives up on silent peers and starts the endgame for late pieces.
// The scheduler decides when a leased fetch that makes progress is late.
func (n *Node) checkFetches() {
	n.needsPick = true
	silenceTimeout := baseSilenceTimeout << min(n.silenceCount, maxSilenceDoublings)
	lateAge := max(minLateAge, lateFactor*n.typicalLatency)
	isAnySilent := false
	var latePeers []string
	n.cancelFetches(func(f *fetch) bool {
		if n.now.Sub(f.peer.progressAt) > max(silenceTimeout, lateAge) {
			isAnySilent = true
			n.avoidPeer(f.peer, failureBackoff)
			n.reportResult(f, swarmpb.Status_STATUS_SILENT, 0)
			return true
		}
		if !f.isLeased && !f.isLate && n.now.Sub(f.startedAt) > lateAge {
			f.peer.slowUntil = n.now.Add(slowPeriod)
			n.releasePiece(f)
			latePeers = append(latePeers, f.Peer)
		}
		return false
	})
	for _, name := range latePeers {
		n.reportFailedPeer(name)
		n.updateSubscriptions()
	}
	if isAnySilent {
		n.silenceCount++
	}
}
