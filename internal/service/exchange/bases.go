package exchange

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/core/swarm"
)

// maxConsecutiveBaseFailures is the number of pieces in a row without a usable
// base after which the whole base counts as lost.
const maxConsecutiveBaseFailures = 8

// DeltaCoder codes the pieces of a content against one base release. Its methods are
// called concurrently, and possibly after RemoveContent. All errors are local.
type DeltaCoder interface {
	// GetID is equal on two nodes if they use the same base and map.
	GetID() uint32
	// GetRank is higher for a closer base, and 0 if this node holds only a part of it.
	GetRank() int
	// HasBase reports whether this node holds a counterpart of the piece. It does not block.
	HasBase(index int) bool
	// EncodePiece is deltacodec.Encoder.Encode or EncodeFast, against verified bytes of the base.
	EncodePiece(index int, level effort.Level, dst, piece []byte) (encoded []byte, isSmaller bool, err error)
	// ReadBase fills base with the counterpart of the piece, and hashes it if isVerified.
	ReadBase(index int, base []byte, isVerified bool) error
}

// deltaBase is the state of one DeltaCoder. The bases of a content form a list, closest
// first. Its methods cover the list from their receiver on, which may be nil.
type deltaBase struct {
	DeltaCoder

	encoding            encoding
	next                *deltaBase
	consecutiveFailures atomic.Int64

	// Guarded by Exchange.mutex.
	failedPieces bitset.BitSet // their part of the base is damaged or gone
	isLost       bool
	congestion   *baseCongestion // shared by the list, which is on one disk
}

// iterateUsable yields the bases that can code the piece at index. It requires Exchange.mutex.
func (b *deltaBase) iterateUsable(index int) iter.Seq[*deltaBase] {
	return func(yield func(*deltaBase) bool) {
		for base := b; base != nil; base = base.next {
			if base.isUsable() && !base.failedPieces.Test(uint(index)) && base.HasBase(index) && !yield(base) {
				return
			}
		}
	}
}

func (b *deltaBase) isUsable() bool { return !b.isLost && !b.congestion.isSuspended }

// getHighestRank returns 0 unless a base is complete and usable. It requires Exchange.mutex.
func (b *deltaBase) getHighestRank() (rank int) {
	for base := b; base != nil; base = base.next {
		if base.isUsable() {
			rank = max(rank, base.GetRank())
		}
	}
	return rank
}

// findByEncoding returns nil if no base has the encoding.
func (b *deltaBase) findByEncoding(expected encoding) *deltaBase {
	if b == nil || b.encoding == expected {
		return b
	}
	return b.next.findByEncoding(expected)
}

// SetDeltaCoders replaces the coders, ordered closest base first, with which this node
// requests and sends deltas of id. It may precede AddContent.
func (e *Exchange) SetDeltaCoders(id swarm.ContentID, coders []DeltaCoder) {
	var closest *deltaBase
	congestion := new(baseCongestion)
	for _, coder := range slices.Backward(coders) {
		closest = &deltaBase{DeltaCoder: coder, next: closest, congestion: congestion, encoding: getDeltaEncoding(coder.GetID())}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.changeBases(id, func() {
		if e.deltaBases[id] = closest; closest == nil || e.config.IsCompressionDisabled {
			delete(e.deltaBases, id)
		}
	})
}

// changeBases calls change, and reports a new rank of id to the swarm. It requires e.mutex.
func (e *Exchange) changeBases(id swarm.ContentID, change func()) {
	previousRank := e.deltaBases[id].getHighestRank()
	change()
	if rank := e.deltaBases[id].getHighestRank(); rank != previousRank && e.contents[id] != nil {
		e.dispatchEvent(swarm.BaseChanged{Content: id, BaseRank: rank})
	}
}

// describeBases requires e.mutex.
func (e *Exchange) describeBases(added *swarm.ContentAdded) {
	added.BaseRank = e.deltaBases[added.Content].getHighestRank()
}

// recordBaseUse notes whether the base of a piece could be read.
func (e *Exchange) recordBaseUse(content *sharedContent, base *deltaBase, index int, err error) {
	if err == nil {
		base.consecutiveFailures.Store(0)
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if base.failedPieces.None() {
		e.config.Logger.Warn("delta base is unusable for a piece; using the next base or its plain form", "piece_index", index, "error", err)
	}
	base.failedPieces.Set(uint(index))
	if base.consecutiveFailures.Add(1) == maxConsecutiveBaseFailures && !base.isLost {
		e.config.Logger.Warn("delta base is lost; using the next base or plain pieces", "error", err)
		e.changeBases(content.id, func() { base.isLost = true })
	}
}
