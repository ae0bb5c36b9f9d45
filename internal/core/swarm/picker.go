package swarm

import (
	"math"
	"math/bits"
	"time"

	"github.com/bits-and-blooms/bitset"
)

const (
	// The requests in flight to one neighbour cover pipelineBytes, within bounds.
	pipelineBytes    = 1 << 20
	minPipelineDepth = 3
	maxPipelineDepth = 32
	// pickWindow is how many of a neighbour's oldest useful pieces compete on
	// rarity. It keeps disk writes near sequential and forwarding in the cache.
	pickWindow = 32

	// The requests to all neighbours together shrink to minRequestCount while they
	// take longer than congestedLatency. A saturated port or switch then queues
	// little, and control messages still pass.
	congestedLatency = 120 * time.Millisecond
	minRequestCount  = 2
	maxRequestCount  = neighborCount * maxPipelineDepth
)

func (n *Node) observeNeighborLatency(latency time.Duration) {
	n.typicalLatency += (latency - n.typicalLatency) / 8
	if latency < congestedLatency {
		n.extraRequestCount = min(n.extraRequestCount+1, maxRequestCount)
	} else {
		n.extraRequestCount = n.extraRequestCount * 3 / 4
	}
}

func (n *Node) countFreeRequests() int {
	freeCount := minRequestCount + n.extraRequestCount
	for _, f := range n.fetches {
		if !f.isLeased && !f.isLate {
			freeCount--
		}
	}
	return freeCount
}

// pickPieces fills the neighbours' pipelines, the emptiest first.
func (n *Node) pickPieces() {
	if !n.needsPick || n.limits.IsPaused || n.now.Before(n.suspendedUntil) {
		return
	}
	n.needsPick = false
	for _, c := range n.contents {
		if c.isIncomplete() {
			n.fillPipelines(c)
		}
	}
}

// A supplier is a neighbour that shares one content.
type supplier struct {
	*neighbor

	pieces      *bitset.BitSet
	isSlow      bool
	isExhausted bool
}

func (n *Node) fillPipelines(c *content) {
	suppliers := make([]supplier, 0, 2*neighborCount+extraNeighborCount)
	for _, candidate := range n.neighbors {
		if pieces := candidate.holdings[c.id]; pieces != nil && pieces.Len() == c.held.Len() && !n.now.Before(candidate.avoidedUntil) {
			suppliers = append(suppliers, supplier{neighbor: candidate, pieces: pieces, isSlow: n.now.Before(candidate.slowUntil)})
		}
	}
	// Of equally busy suppliers the first is chosen, so each takes its turn at the front.
	if n.pickCount++; len(suppliers) > 1 {
		other := n.pickCount % len(suppliers)
		suppliers[0], suppliers[other] = suppliers[other], suppliers[0]
	}
	for words := c.held.Words(); c.firstWord < len(words) && words[c.firstWord] == math.MaxUint64; {
		c.firstWord++
	}
	depth := int(min(max(pipelineBytes*int64(c.held.Len())/max(c.sizeBytes, 1), minPipelineDepth), maxPipelineDepth))
	for freeCount := n.countFreeRequests(); freeCount > 0; {
		var next *supplier
		for index := range suppliers {
			s := &suppliers[index]
			isFull := s.fetchCount >= depth || (s.isSlow && s.fetchCount > 0)
			if !s.isExhausted && !isFull && (next == nil || s.fetchCount < next.fetchCount) {
				next = s
			}
		}
		if next == nil {
			return
		}
		if piece, isFound := n.chooseRarestPiece(c, next, suppliers); isFound {
			n.startFetch(c, piece, next.name, false)
			freeCount--
		} else {
			next.isExhausted = true
		}
	}
}

// chooseRarestPiece returns the piece of from that the fewest other suppliers
// hold, among its pickWindow oldest. A slow supplier gets only pieces that no
// other supplier holds.
func (n *Node) chooseRarestPiece(c *content, from *supplier, suppliers []supplier) (piece int, isFound bool) {
	offered, unneeded := from.pieces.Words(), c.unneeded.Words()
	lowestCount, candidateCount := math.MaxInt, 0
	for wordIndex := c.firstWord; wordIndex < len(offered); wordIndex++ {
		for word := offered[wordIndex] &^ unneeded[wordIndex]; word != 0; word &= word - 1 {
			candidate := wordIndex*64 + bits.TrailingZeros64(word)
			if candidate >= c.knownCount {
				return piece, isFound
			}
			holderCount := 0
			for index := range suppliers {
				if other := &suppliers[index]; other != from && !other.isSlow && other.pieces.Test(uint(candidate)) {
					holderCount++
				}
			}
			isAllowed := holderCount < lowestCount && (!from.isSlow || holderCount == 0)
			if isAllowed && n.findFetch(Transfer{Peer: from.name, Content: c.id, Piece: candidate}) < 0 {
				piece, isFound, lowestCount = candidate, true, holderCount
			}
			if candidateCount++; lowestCount == 0 || candidateCount == pickWindow {
				return piece, isFound
			}
		}
	}
	return piece, isFound
}
