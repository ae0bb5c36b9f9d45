package content

import (
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/exchange"
)

// Hashes is the hash segments of a draft, as a content with one piece per segment.
type Hashes struct {
	exchange      *exchange.Exchange
	draft         *manifest.Draft
	onAdded       func()
	suppliedCount int // the leading segments that Supply has offered

	isDownloading atomic.Bool
}

// ShareHashes serves the segments of draft until Close; those that it has already, only after Supply. onAdded
// is called after each one arrives, and must not block.
func ShareHashes(swarm *exchange.Exchange, draft *manifest.Draft, onAdded func()) *Hashes {
	h := &Hashes{exchange: swarm, draft: draft, onAdded: onAdded}
	if h.GetPieceCount() > 0 {
		swarm.AddContent(GetHashesID(draft.GetDigest()), h, bitset.New(uint(h.GetPieceCount())), false)
	}
	return h
}

// Close stops sharing the segments.
func (h *Hashes) Close() { h.exchange.RemoveContent(GetHashesID(h.draft.GetDigest())) }

// SetDownloading starts or suspends the download, which is suspended at first.
func (h *Hashes) SetDownloading(isDownloading bool) {
	if h.isDownloading.Swap(isDownloading) != isDownloading {
		h.exchange.SetDownloading(GetHashesID(h.draft.GetDigest()), isDownloading)
	}
}

// Supply offers the leading segments of source, which is the draft or a copy of it. Its calls must not overlap.
func (h *Hashes) Supply(source *manifest.Draft) {
	var added []int
	for ; h.suppliedCount < source.GetKnownSegmentCount(); h.suppliedCount++ {
		if h.suppliedCount >= h.draft.GetKnownSegmentCount() {
			if segment, err := source.AppendSegment(nil, h.suppliedCount); err != nil || h.WritePiece(h.suppliedCount, segment) != nil {
				break
			}
		}
		added = append(added, h.suppliedCount)
	}
	if len(added) > 0 {
		h.exchange.AddPieces(GetHashesID(h.draft.GetDigest()), added)
	}
}

// GetPieceCount implements exchange.Content.
func (h *Hashes) GetPieceCount() int { return h.draft.GetSegmentCount() }

// GetPieceSize implements exchange.Content.
func (h *Hashes) GetPieceSize(index int) int { return h.draft.GetSegmentSize(index) }

// ReadPiece implements exchange.Content.
func (h *Hashes) ReadPiece(index int, buffer []byte) ([]byte, error) {
	return h.draft.AppendSegment(buffer[:0], index)
}

// WritePiece implements exchange.Content.
func (h *Hashes) WritePiece(index int, data []byte) error {
	err := h.draft.AddSegment(index, data)
	if err == nil {
		h.onAdded()
	}
	return err
}
