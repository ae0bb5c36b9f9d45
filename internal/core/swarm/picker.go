package swarm

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/tuning"
)

// picker is the part of a Node that chooses the pieces to fetch from its neighbors.
type picker struct {
	needsPick      bool
	suspendedUntil time.Time // after a local write error
	pickCount      int       // rotates the order of the suppliers
	candidates     pieceset.Candidates

	// extraRequestCount is how many requests are allowed beyond MinRequestCount. It shrinks
	// while they are slow, so that a saturated port or switch queues little.
	extraRequestCount int
	portDelay         time.Duration // moving average of the QueueDelay of those fetches
	typicalLatency    time.Duration // moving average; zero until a fetch completes
}

// A supplier is a neighbor that shares one content.
type supplier struct {
	*neighbor
	*pieceset.Holding

	isSeed, isExhausted bool
}

func (n *Node) observeNeighborLatency(r *neighbor, latency, queueDelay time.Duration, pieceBytes int64) {
	addSample := func(average *time.Duration, sample time.Duration) {
		*average = cmp.Or(*average, sample)
		*average += (sample - *average) / 8
	}
	addSample(&n.typicalLatency, latency)
	addSample(&r.latency, latency)
	addSample(&r.pieceTime, min(latency, n.now.Sub(r.completedAt)))
	r.completedAt, n.portDelay = n.now, n.portDelay+(queueDelay-n.portDelay)/8
	if latency < n.Tuning.CongestedLatency {
		maxCountByBytes := max(int(n.Tuning.MaxRequestedBytes/pieceBytes)-n.Tuning.MinRequestCount, 0)
		n.extraRequestCount = min(n.extraRequestCount+1, n.Tuning.MaxExtraRequestCount, maxCountByBytes)
	} else {
		n.extraRequestCount = n.extraRequestCount * 3 / 4
	}
}

// isCongested reports whether the ports of the rack, and not its uplink or one neighbor, limit the download.
func (n *Node) isCongested() bool {
	isSlow := len(n.downloads) > 0 && n.typicalLatency > n.Tuning.CongestedLatency && n.extraRequestCount == 0
	return isSlow && !slices.ContainsFunc(n.neighbors, func(r *neighbor) bool { return r.failureCount > 0 })
}

// getRequestLimit returns how many requests may be in flight to all neighbors. It follows
// their latency, and so the wire size of the pieces and the time to decode them.
func (n *Node) getRequestLimit() int {
	neighborCount := min(len(n.neighbors), n.Tuning.NeighborCount+n.extraNeighborCount)
	return max(n.Tuning.MinRequestCount+n.extraRequestCount, 2*neighborCount)
}

// hasRequestRoom reports whether a further fetch from r, one of supplierCount suppliers, is estimated to complete within
// Tuning.MinQueueTime. Each working supplier gets its share of MinRequestCount in any case, so slow ports upload too.
func (n *Node) hasRequestRoom(r *neighbor, supplierCount int) bool {
	switch {
	case r.failureCount > 0:
		return r.fetchCount == 0
	case r.fetchCount > n.getRequestLimit()/n.Tuning.NeighborCount:
		return false
	case r.fetchCount*supplierCount < n.Tuning.MinRequestCount:
		return true
	default:
		return r.pieceTime > 0 && time.Duration(r.fetchCount+1)*r.pieceTime <= n.Tuning.MinQueueTime
	}
}

func (n *Node) pickPieces() {
	if !n.needsPick || n.now.Before(n.suspendedUntil) {
		return
	}
	n.needsPick = false
	n.pickDirectPieces()
	freeCount := n.getRequestLimit()
	for _, f := range n.fetches {
		if f.neighbor != nil && !f.isLate {
			freeCount--
		}
	}
	for _, c := range n.downloads {
		freeCount = n.fillPipelines(c, freeCount)
	}
}

// fillPipelines requests up to freeCount pieces of c, from the least busy neighbor first. It returns how many are left.
func (n *Node) fillPipelines(c *content, freeCount int) int {
	suppliers := make([]supplier, 0, 8)
	for index := range n.neighbors {
		// Of equally busy suppliers the first is chosen, so each takes its turn at the front.
		r := n.neighbors[(index+n.pickCount)%len(n.neighbors)]
		if holding := r.findHolding(c); holding != nil && !n.now.Before(r.retryAt) {
			suppliers = append(suppliers, supplier{neighbor: r, Holding: holding, isSeed: holding.EndPiece == c.Pieces.Len() && holding.Pieces.All()})
		}
	}
	n.pickCount++
	c.firstMissing, _ = c.Pieces.NextClear(c.firstMissing)
	for freeCount > 0 {
		var next *supplier
		for index := range suppliers {
			s := &suppliers[index]
			if !s.isExhausted && (next == nil || s.fetchCount < next.fetchCount) && n.hasRequestRoom(s.neighbor, len(suppliers)) {
				next = s
			}
		}
		if next == nil {
			break
		}
		if piece, isFound := n.choosePiece(c, next, suppliers); isFound {
			n.startFetch(c, piece, next.name, next.neighbor, 0, 0)
			freeCount--
		} else {
			next.isExhausted = true
		}
	}
	return freeCount
}

// choosePiece returns the rarest piece of from. A failing supplier gets only pieces that no working one holds.
func (n *Node) choosePiece(c *content, from *supplier, suppliers []supplier) (piece int, isFound bool) {
	others := make([]*bitset.BitSet, 0, 1+n.Tuning.MaxNeighborCount) // of the working suppliers that are incomplete
	hasOtherSeed := false
	for _, other := range suppliers {
		switch {
		case other.neighbor == from.neighbor || other.failureCount > 0:
		case other.isSeed:
			hasOtherSeed = true
		default:
			others = append(others, other.Pieces)
		}
	}
	if (hasOtherSeed && from.failureCount > 0) || !n.collectCandidates(c, from) {
		return 0, false
	}
	end := min(c.KnownCount, from.EndPiece)
	switch {
	case n.candidates.CountWords() < n.Tuning.LookaheadWordCount:
	case !from.isSeed && from.IsDownloading: // A node that is far behind can upload nothing unless it fetches what its rack is importing now.
		n.candidates.CollectLastPieces(from.Pieces, end, c.unneeded)
	case !n.candidates.CollectPieces(from.Pieces, c.firstMissing, end, n.Tuning.LookaheadWordCount, append(others, c.unneeded)...):
		n.collectCandidates(c, from)
	}
	isRare := true
	for _, pieces := range others {
		isRare = n.candidates.ExcludeHeld(pieces) && isRare
	}
	// The other subscribers of from must choose other pieces, or its port would send each several times.
	if piece = int(n.candidates.GetFirst()); isRare && len(others) > 0 {
		piece = int(n.candidates.ChooseRandom(n.Random))
	}
	isRunning := n.findFetch(Transfer{Peer: from.name, Content: c.id, Piece: piece}) >= 0
	return piece, !isRunning && (isRare || from.failureCount == 0)
}

// computePortBudget returns what a lease of c may keep queued beyond its own budget. An import yields to every queue on its path,
// so it would yield to the fetches between rack peers, and leave the ports idle once those have run out of pieces.
func (n *Node) computePortBudget(c *content) int {
	excessDelay := max(n.portDelay-n.Tuning.QueueDelayTarget, 0)
	return int(float64(c.getPieceBytes()) * min(excessDelay.Seconds()/n.Tuning.MinQueueTime.Seconds(), 1))
}

// isLateNeighbor reports whether r takes so much longer for each piece than another neighbor that it should not import for the rack.
func (n *Node) isLateNeighbor(r *neighbor) bool {
	return r.pieceTime > n.Tuning.MinQueueTime && slices.ContainsFunc(n.neighbors, func(other *neighbor) bool {
		return other.pieceTime > 0 && other.failureCount == 0 && r.pieceTime > tuning.ScaleDuration(other.pieceTime, n.Tuning.LateFactor*n.Tuning.LateFactor)
	})
}

// isPrompt reports whether r works, and has delivered pieces within Tuning.MinQueueTime each.
func (n *Node) isPrompt(r *neighbor) bool {
	return r.failureCount == 0 && r.pieceTime > 0 && r.pieceTime <= n.Tuning.MinQueueTime
}

// isLimitedByOwnPort reports whether Tuning.NeighborCount prompt neighbors have pieces that the node has had no room to request.
func (n *Node) isLimitedByOwnPort() bool {
	supplierCount := 0
	for _, r := range n.neighbors {
		if n.isPrompt(r) && slices.ContainsFunc(n.downloads, func(c *content) bool {
			holding := r.findHolding(c)
			return holding != nil && !c.unneeded.IsSuperSet(holding.Pieces)
		}) {
			supplierCount++
		}
	}
	return supplierCount >= n.Tuning.NeighborCount
}
