package pieceset

import "github.com/bits-and-blooms/bitset"

// A Request is the pieces of a content that a node downloads, or that any downloading member of a rack does.
type Request struct {
	// Skipped has the pieces that are not requested. It is nil if all are, and is replaced, never modified.
	Skipped *bitset.BitSet
	// Priority puts the download before those with a lower one. Among equals, the smallest goes first.
	Priority uint32
}

// IsRequested reports whether piece is outside Skipped.
func (r *Request) IsRequested(piece uint) bool { return r.Skipped == nil || !r.Skipped.Test(piece) }

// Covers reports whether r requests every piece that other does.
func (r *Request) Covers(other *Request) bool {
	return r.Skipped == nil || (other.Skipped != nil && other.Skipped.IsSuperSet(r.Skipped))
}

// NeedsPiece reports whether piece is requested and not held.
func (h *Holding) NeedsPiece(piece uint) bool { return h.IsRequested(piece) && !h.Pieces.Test(piece) }

// GetUnneeded returns the pieces that are held or skipped. The caller must not modify or retain the result.
func (h *Holding) GetUnneeded() *bitset.BitSet {
	if h.Skipped == nil {
		return h.Pieces
	}
	return h.Pieces.Union(h.Skipped)
}

// CountNeeded returns the number of pieces that are requested and not held.
func (h *Holding) CountNeeded() uint {
	if h.Skipped == nil {
		return h.Pieces.Len() - h.Pieces.Count()
	}
	return h.Pieces.Len() - h.Pieces.UnionCardinality(h.Skipped)
}

// decodeSkipped returns nil for no runs.
func decodeSkipped(runs []uint32, pieceCount uint) (skipped *bitset.BitSet, err error) {
	if len(runs) > 0 {
		skipped = bitset.New(pieceCount)
		err = ApplyRuns(skipped, runs, true)
	}
	return skipped, err
}
