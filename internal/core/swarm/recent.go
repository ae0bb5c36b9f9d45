package swarm

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
)

const (
	// RecentPieceAge is about how long a node on a fast link keeps a new piece in memory, ready to send.
	RecentPieceAge = 100 * time.Millisecond
	// minRecentBytes is more than 1 Gbit/s delivers in RecentPieceAge/2. A slower node keeps its pieces long enough for any order.
	minRecentBytes = 8 << 20
)

// recentHoldings tells which pieces of one content a neighbor has announced within RecentPieceAge,
// by two copies of its holdings that are renewed in turn. The zero value is ready for use.
type recentHoldings struct {
	holding      *pieceset.Holding
	older, newer *bitset.BitSet // nil unless the neighbor had just gained minRecentBytes
	// renewedAt and pieceCount describe holding at the latest renewal.
	renewedAt  time.Time
	pieceCount int
}

// findOldPieces returns the pieces of holding that are not recent, or nil if the neighbor receives too slowly for that to matter.
func (r *recentHoldings) findOldPieces(now time.Time, holding *pieceset.Holding, pieceBytes int64) *bitset.BitSet {
	const renewalInterval = RecentPieceAge / 2
	if holding != r.holding {
		*r = recentHoldings{holding: holding, renewedAt: now, pieceCount: int(holding.Pieces.Count())}
	}
	if elapsed := now.Sub(r.renewedAt); elapsed >= renewalInterval {
		pieceCount := int(holding.Pieces.Count())
		addedBytes := int64(pieceCount-r.pieceCount) * pieceBytes
		r.older, r.newer, r.renewedAt, r.pieceCount = r.newer, nil, now, pieceCount
		if float64(addedBytes) >= minRecentBytes*float64(elapsed)/float64(renewalInterval) {
			r.newer = holding.Pieces.Clone()
		}
	}
	return r.older
}

// collectCandidates starts a search among the needed pieces of from. It keeps to the recent ones if there
// are any, since from must read, hash and encrypt any other again, whenever that is requested.
func (n *Node) collectCandidates(c *content, from *supplier) bool {
	end, wordCount := min(c.KnownCount, from.EndPiece), n.Tuning.LookaheadWordCount
	if c == n.downloads[len(n.downloads)-1] { // the largest
		old := from.recent.findOldPieces(n.now, from.Holding, c.getPieceBytes())
		if old != nil && n.candidates.CollectPieces(from.Pieces, c.firstMissing, end, wordCount, c.unneeded, old) {
			return true
		}
	}
	return n.candidates.CollectPieces(from.Pieces, c.firstMissing, end, wordCount, c.unneeded)
}
