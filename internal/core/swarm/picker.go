package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/pieceset"
)

const (
	// fullBiasLag is the lag behind the neighbors at which a node has Tuning.MaxRequestBias.
	fullBiasLag = 500 * time.Millisecond
	// maxComparableLag excludes the neighbors that started at another time.
	maxComparableLag = 3 * time.Second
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
	requestBias       float64       // the share by which the node exceeds its limit
	typicalLatency    time.Duration // moving average; zero until a fetch completes
}

// A supplier is a neighbor that shares one content.
type supplier struct {
	*neighbor
	*pieceset.Holding

	isExhausted, isSlow bool
}

func (n *Node) observeNeighborLatency(r *neighbor, latency time.Duration, pieceBytes int64) {
	for _, average := range []*time.Duration{&n.typicalLatency, &r.latency} {
		*average = cmp.Or(*average, latency)
		*average += (latency - *average) / 8
	}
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
	return int(math.Round((1 + n.requestBias) * float64(n.Tuning.MinRequestCount+n.extraRequestCount)))
}

// updateRequestBias gives a node that lags its neighbors more requests, and one that leads them fewer. Saturated
// ports divide their rate by requests, and those of a node with a busy port wait behind its own uploads.
func (n *Node) updateRequestBias() {
	if n.requestBias = 0; len(n.downloads) != 1 || n.typicalLatency == 0 || n.typicalLatency > n.Tuning.CongestedLatency {
		return
	}
	c := n.downloads[0]
	secondsPerPiece := n.typicalLatency.Seconds() / float64(n.getRequestLimit())
	var totalSeconds, neighborCount float64
	for _, r := range n.listSuppliers(c) {
		seconds := secondsPerPiece * (float64(r.findHolding(c).Pieces.Count()) - float64(c.Pieces.Count()))
		if r.failureCount == 0 && c.Skipped == nil && math.Abs(seconds) < maxComparableLag.Seconds() {
			totalSeconds, neighborCount = totalSeconds+seconds, neighborCount+1
		}
	}
	n.requestBias = n.Tuning.MaxRequestBias * min(max(totalSeconds/max(neighborCount, 1)/fullBiasLag.Seconds(), -1), 1)
}

// getPipelineDepth returns how many requests may be in flight to one neighbor.
func (n *Node) getPipelineDepth() int { return n.getRequestLimit()/n.Tuning.NeighborCount + 1 }

// isSlowNeighbor reports whether the fetches from r queue far longer than those from another neighbor.
func (n *Node) isSlowNeighbor(r *neighbor) bool {
	const minLatencyRatio = 8
	return r.latency > n.Tuning.CongestedLatency && slices.ContainsFunc(n.neighbors, func(other *neighbor) bool {
		return other.latency > 0 && other.failureCount == 0 && minLatencyRatio*other.latency < r.latency
	})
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
			suppliers = append(suppliers, supplier{neighbor: r, Holding: holding, isSlow: n.isSlowNeighbor(r)})
		}
	}
	n.pickCount++
	c.firstMissing, _ = c.Pieces.NextClear(c.firstMissing)
	depth := n.getPipelineDepth()
	for freeCount > 0 {
		var next *supplier
		for index := range suppliers {
			s := &suppliers[index]
			isFull := s.fetchCount >= depth || ((s.failureCount > 0 || s.isSlow) && s.fetchCount > 0)
			if !s.isExhausted && !isFull && (next == nil || s.fetchCount < next.fetchCount) {
				next = s
			}
		}
		if next == nil {
			break
		}
		if piece, isFound := n.choosePiece(c, next, suppliers); isFound {
			n.startFetch(c, piece, next.name, next.neighbor, 0)
			freeCount--
		} else {
			next.isExhausted = true
		}
	}
	return freeCount
}

// choosePiece returns the rarest piece of from. A failing supplier gets only pieces that no working one holds.
func (n *Node) choosePiece(c *content, from *supplier, suppliers []supplier) (piece int, isFound bool) {
	if !n.collectCandidates(c, from) {
		return 0, false
	}
	// A node that is far behind can upload nothing unless it fetches what its rack is importing now.
	if n.candidates.CountWords() == n.Tuning.LookaheadWordCount && from.IsIncomplete() {
		n.candidates.CollectLastPieces(from.Pieces, min(c.KnownCount, from.EndPiece), c.unneeded)
	}
	isSoleHolder := true
	for _, other := range suppliers {
		if other.neighbor != from.neighbor && other.failureCount == 0 && !other.isSlow {
			isSoleHolder = n.candidates.ExcludeHeld(other.Pieces) && isSoleHolder
		}
	}
	// The other subscribers of a sole holder must choose other pieces, or its port would send each several times.
	if piece = int(n.candidates.GetFirst()); isSoleHolder && len(suppliers) > 1 {
		piece = int(n.candidates.ChooseRandom(n.Random))
	}
	isRunning := n.findFetch(Transfer{Peer: from.name, Content: c.id, Piece: piece}) >= 0
	return piece, !isRunning && (isSoleHolder || from.failureCount == 0)
}
