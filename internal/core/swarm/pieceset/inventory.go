package pieceset

import (
	"errors"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/swarmpb"
)

// Limits on what one peer can make a node allocate.
const (
	// MaxPieceCount bounds the pieces of one content, as a manifest does.
	MaxPieceCount = 1 << 20
	// MaxContentCount and MaxTotalPieceCount bound all contents of one peer together.
	MaxContentCount    = 32768
	MaxTotalPieceCount = 64 * MaxPieceCount
)

// A Holding is what one node or site has of one content.
type Holding struct {
	Request

	Pieces        *bitset.BitSet
	EndPiece      uint // above the highest of Pieces; set by an Inventory only
	SizeBytes     uint64
	KnownCount    uint // length of the prefix whose hashes are known
	OfferLimit    int
	IsDownloading bool
	HasSeed       bool
	BaseRank      int      // of the closest delta base; 0 for none
	SourceSites   []string // from which a site with a delta base imports

	IsSeedExhausted bool // the seed has no piece that the receiving site needs
	EntryStallCount uint32
	DeferredStripes uint8 // one bit for each stripe that the group gets from others than the receiver
}

// IsIncomplete reports whether the holder is downloading, and needs a piece.
func (h *Holding) IsIncomplete() bool { return h.IsDownloading && h.CountNeeded() > 0 }

// GetFraction returns the share of the pieces that the holder has.
func (h *Holding) GetFraction() float64 {
	return float64(h.Pieces.Count()) / float64(max(h.Pieces.Len(), 1))
}

// An Inventory is what one peer has announced. The zero value is empty.
type Inventory struct {
	holdings   map[uint64]*Holding
	pieceCount uint
}

// HasSnapshot reports whether a snapshot has arrived.
func (i *Inventory) HasSnapshot() bool { return i.holdings != nil }

// GetHolding returns nil unless the peer shares content.
func (i *Inventory) GetHolding(content uint64) *Holding { return i.holdings[content] }

// FindHolding returns nil unless the peer shares content with pieceCount pieces.
func (i *Inventory) FindHolding(content uint64, pieceCount uint) *Holding {
	if holding := i.holdings[content]; holding != nil && holding.Pieces.Len() == pieceCount {
		return holding
	}
	return nil
}

// ApplyHave ignores deltas before the first snapshot, and drops a content that is
// invalid or exceeds a limit. It returns the entries of have that it applied.
func (i *Inventory) ApplyHave(have *swarmpb.Have) []*swarmpb.Holdings {
	if have.GetIsSnapshot() {
		*i = Inventory{holdings: map[uint64]*Holding{}}
	}
	if !i.HasSnapshot() {
		return nil
	}
	// The budget bounds the work of one message, which can name a content repeatedly.
	budget := MaxTotalPieceCount
	for index, entry := range have.GetHoldings() {
		if holding := i.applyEntry(entry); holding != nil {
			budget -= int(holding.Pieces.Len())
		}
		if budget < 0 {
			return have.GetHoldings()[:index+1]
		}
	}
	return have.GetHoldings()
}

func (i *Inventory) applyEntry(entry *swarmpb.Holdings) *Holding {
	id, count := entry.GetContent(), uint(entry.GetPieceCount())
	if count > 0 || entry.GetIsRemoved() {
		i.removeHolding(id)
	}
	if count > 0 && count <= MaxPieceCount && i.pieceCount+count <= MaxTotalPieceCount && len(i.holdings) < MaxContentCount {
		skipped, err := decodeSkipped(entry.GetSkippedRuns(), count)
		if err != nil {
			return nil
		}
		i.pieceCount += count
		i.holdings[id] = &Holding{
			Request: Request{Skipped: skipped}, Pieces: bitset.New(count), SizeBytes: entry.GetSizeBytes(),
			IsDownloading: entry.GetIsDownloading(), BaseRank: int(entry.GetBaseRank()), HasSeed: entry.GetHasSeed(),
			SourceSites: entry.GetSourceSites(),
		}
	}
	holding := i.holdings[id]
	if holding == nil {
		return nil
	}
	holding.KnownCount = holding.Pieces.Len() - min(uint(entry.GetUnknownPieceCount()), holding.Pieces.Len())
	holding.OfferLimit, holding.IsSeedExhausted = int(entry.GetOfferLimit()), entry.GetIsSeedExhausted()
	holding.Priority = entry.GetPriority()
	holding.DeferredStripes, holding.EntryStallCount = uint8(entry.GetDeferredStripes()), entry.GetEntryStallCount()
	if errors.Join(ApplyRuns(holding.Pieces, entry.GetRuns(), true), ApplyRuns(holding.Pieces, entry.GetRemovedRuns(), false)) != nil {
		i.removeHolding(id)
	}
	holding.EndPiece = max(holding.EndPiece, uint(sumRuns(entry.GetRuns())))
	return holding
}

func (i *Inventory) removeHolding(id uint64) {
	if holding := i.holdings[id]; holding != nil {
		i.pieceCount -= holding.Pieces.Len()
		delete(i.holdings, id)
	}
}

// EncodeHolding returns the entry that replaces a receiver's holding of content with h.
func EncodeHolding(content uint64, h *Holding) *swarmpb.Holdings {
	entry := EncodeDelta(content, h, Encode(h.Pieces.EachSet()))
	entry.PieceCount, entry.SizeBytes = uint32(h.Pieces.Len()), h.SizeBytes
	entry.IsDownloading, entry.BaseRank, entry.HasSeed = h.IsDownloading, uint32(h.BaseRank), h.HasSeed
	if entry.SourceSites = h.SourceSites; h.Skipped != nil {
		entry.SkippedRuns = Encode(h.Skipped.EachSet())
	}
	return entry
}

// EncodeDelta returns the entry that adds runs to a receiver's copy of h.
func EncodeDelta(content uint64, h *Holding, runs []uint32) *swarmpb.Holdings {
	return &swarmpb.Holdings{
		Content: content, Runs: runs, UnknownPieceCount: uint32(h.Pieces.Len() - h.KnownCount), OfferLimit: uint32(h.OfferLimit),
		IsSeedExhausted: h.IsSeedExhausted, DeferredStripes: uint32(h.DeferredStripes), EntryStallCount: h.EntryStallCount, Priority: h.Priority,
	}
}
