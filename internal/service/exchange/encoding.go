package exchange

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/manifest"
)

// encoding names the form in which a piece is requested. Values from
// firstDeltaEncoding each identify one base release and delta map.
type encoding uint32

const (
	encodingRaw encoding = iota
	encodingPlain
	firstDeltaEncoding
)

// maxConsecutiveBaseFailures is the number of pieces in a row without a usable
// base after which the whole base counts as lost.
const maxConsecutiveBaseFailures = 8

// DeltaCoder codes the pieces of a content against a base release. Its methods are
// called concurrently, and possibly after RemoveContent. All errors are local.
type DeltaCoder interface {
	// GetID is equal on two nodes if they use the same base and map.
	GetID() uint32
	// HasBase reports whether the base has a counterpart of the piece. It does not block.
	HasBase(index int) bool
	// EncodePiece is deltacodec.Encode, against verified bytes of the base.
	EncodePiece(index int, dst, piece []byte) (encoded []byte, isSmaller bool, err error)
	// ReadBase fills base with the counterpart of the piece, and hashes it if isVerified.
	ReadBase(index int, base []byte, isVerified bool) error
}

// deltaBase is the state of one DeltaCoder.
type deltaBase struct {
	DeltaCoder

	encoding encoding

	// Guarded by Exchange.mutex.
	failedPieces        bitset.BitSet // their part of the base is damaged or gone
	consecutiveFailures int
	congestion          baseCongestion
}

// isUsable accepts a nil receiver, and requires Exchange.mutex.
func (b *deltaBase) isUsable() bool { return b != nil && !b.congestion.isSuspended }

// SetDeltaCoder lets this node request and send deltas of id, until it is called with nil.
// It may precede AddContent.
func (e *Exchange) SetDeltaCoder(id swarm.ContentID, coder DeltaCoder) {
	var base *deltaBase
	if coder != nil && !e.config.IsCompressionDisabled {
		base = &deltaBase{DeltaCoder: coder, encoding: firstDeltaEncoding + encoding(coder.GetID()%uint32(math.MaxUint32-firstDeltaEncoding))}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.setBase(id, base)
}

// setBase requires e.mutex.
func (e *Exchange) setBase(id swarm.ContentID, base *deltaBase) {
	hadBase := e.deltaBases[id].isUsable()
	if e.deltaBases[id] = base; base == nil {
		delete(e.deltaBases, id)
	}
	if hadBase != base.isUsable() && e.contents[id] != nil {
		e.dispatchEvent(swarm.BaseChanged{Content: id, HasBase: !hadBase})
	}
}

// selectEncoding returns the smallest form of a piece that this node can decode
// and produce, and its base if that is a delta. The caller holds e.mutex.
func (e *Exchange) selectEncoding(content *sharedContent, index int) (encoding, *deltaBase) {
	switch base := e.deltaBases[content.id]; {
	case e.config.IsCompressionDisabled:
		return encodingRaw, nil
	case !base.isUsable() || base.failedPieces.Test(uint(index)) || !base.HasBase(index):
		return encodingPlain, nil
	default:
		return base.encoding, base
	}
}

// recordBaseUse notes whether the base of a piece could be read.
func (e *Exchange) recordBaseUse(content *sharedContent, base *deltaBase, index int, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err == nil {
		base.consecutiveFailures = 0
		return
	}
	if base.failedPieces.None() {
		e.config.Logger.Warn("delta base is unusable for a piece; using its plain form", "piece_index", index, "error", err)
	}
	base.failedPieces.Set(uint(index))
	if base.consecutiveFailures++; base.consecutiveFailures == maxConsecutiveBaseFailures && e.deltaBases[content.id] == base {
		e.config.Logger.Warn("delta base is lost; using plain pieces", "error", err)
		e.setBase(content.id, nil)
	}
}

// encodeFrame returns the frame of piece in its encoding, given the raw frame,
// of which it takes ownership.
func (e *Exchange) encodeFrame(piece *cachedPiece, raw *frameBuffer) *frameBuffer {
	if piece.encoding == encodingRaw {
		return raw
	}
	response := header{kindEncodedPiece, piece.pieceKey, piece.sizeBytes, piece.encoding}
	scratch := allocateFrame(response)
	defer scratch.release()
	var encoded []byte
	var isSmaller bool
	if piece.base != nil {
		var err error
		encoded, isSmaller, err = piece.base.EncodePiece(piece.index, scratch.getPayload(), raw.getPayload())
		if e.recordBaseUse(piece.shared, piece.base, piece.index, err); err != nil {
			response.encoding = encodingPlain
		}
	}
	if response.encoding == encodingPlain {
		encoded, isSmaller = codec.Encode(scratch.getPayload(), raw.getPayload())
	}
	if !isSmaller {
		response.kind = kindRawPiece
		raw.setHeader(response)
		return raw
	}
	raw.release()
	response.payloadBytes = len(encoded)
	frame := allocateFrame(response)
	frame.setPayload(encoded)
	return frame
}

// decodeAndWritePiece stores the piece in frame, which answers fetch.
func (e *Exchange) decodeAndWritePiece(fetch *fetch, response header, frame *frameBuffer) (swarm.Outcome, error) {
	payload := frame.getPayload()
	if response.kind == kindRawPiece {
		return writePiece(fetch, payload)
	}
	reservedBytes := int64(min(fetch.sizeBytes, maxDecodedBytes))
	if err := e.decodeMemory.Acquire(e.lifetime, reservedBytes); err != nil {
		return swarm.OutcomeCancelled, err
	}
	defer e.decodeMemory.Release(reservedBytes)
	decoded := allocateFrame(header{payloadBytes: fetch.sizeBytes})
	defer decoded.release()
	data := decoded.getPayload()
	if response.encoding == encodingPlain || !deltacodec.IsDelta(payload) {
		if err := codec.Decode(data, payload); err != nil {
			return swarm.OutcomeCorrupt, err
		}
		return writePiece(fetch, data)
	}

	// The hash of the result also checks the base, so the base is hashed only to
	// decide whether a wrong result is the peer's fault.
	outcome, err := e.applyDelta(fetch, data, payload, false)
	if outcome == swarm.OutcomeCorrupt || outcome == swarm.OutcomeCancelled {
		outcome, err = e.applyDelta(fetch, data, payload, true)
	}
	if outcome == swarm.OutcomeCancelled {
		e.recordBaseUse(fetch.content, fetch.base, fetch.Piece, err)
	} else {
		e.recordBaseUse(fetch.content, fetch.base, fetch.Piece, nil)
	}
	return outcome, err
}

// applyDelta decodes into data and writes the piece. If the base is unreadable the outcome
// is OutcomeCancelled, after which the swarm fetches the piece again and blames nobody.
func (e *Exchange) applyDelta(fetch *fetch, data, delta []byte, isBaseVerified bool) (swarm.Outcome, error) {
	startTime := time.Now()
	if err := fetch.base.ReadBase(fetch.Piece, data, isBaseVerified); err != nil {
		return swarm.OutcomeCancelled, fmt.Errorf("read the base: %w", err)
	}
	e.recordBaseRead(fetch.content.id, fetch.base, time.Since(startTime))
	if err := deltacodec.Decode(data, delta, data); err != nil {
		return swarm.OutcomeCorrupt, err
	}
	return writePiece(fetch, data)
}

func writePiece(fetch *fetch, data []byte) (swarm.Outcome, error) {
	switch err := fetch.content.WritePiece(fetch.Piece, data); {
	case err == nil:
		return swarm.OutcomeStored, nil
	case errors.Is(err, manifest.ErrHashMismatch):
		return swarm.OutcomeCorrupt, err
	default:
		return swarm.OutcomeLocalError, err
	}
}
