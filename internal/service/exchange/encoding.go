package exchange

import (
	"errors"
	"fmt"
	"time"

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

// getPlainEncoding returns the smallest form that needs no base.
func (e *Exchange) getPlainEncoding() encoding {
	if e.config.IsCompressionDisabled {
		return encodingRaw
	}
	return encodingPlain
}

// selectRequestEncodings makes fetch, whose request has its kind, accept a delta against the closest
// base that this node has for the piece, and against the farthest for a sender that lacks that one. The caller holds e.mutex.
func (e *Exchange) selectRequestEncodings(now time.Time, fetch *fetch) {
	fetch.request.encoding = e.getPlainEncoding()
	for base := range e.deltaBases[fetch.Content].iterateUsable(fetch.Piece) {
		switch {
		case fetch.request.kind == kindRequestInRack && now.Before(base.congestion.inRackPlainUntil):
			return
		case fetch.base == nil:
			fetch.request.encoding, fetch.base = base.encoding, base
		default:
			fetch.request.payloadBytes = int(base.encoding) // See getFallbackEncoding.
		}
	}
}

// selectResponseEncoding returns the smallest form that request accepts and this node can
// produce, and its base if that is a delta. The caller holds e.mutex.
func (e *Exchange) selectResponseEncoding(request header) (encoding, *deltaBase) {
	for base := range e.deltaBases[request.key.content].iterateUsable(request.key.index) {
		if request.acceptsEncoding(base.encoding) {
			return base.encoding, base
		}
	}
	return min(request.encoding, e.getPlainEncoding()), nil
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
		encoded, isSmaller, err = e.encodeDelta(piece, scratch.getPayload(), raw.getPayload())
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

// encodeDelta is DeltaCoder.EncodePiece within a server's maxDeltaEncodeBytes.
func (e *Exchange) encodeDelta(piece *cachedPiece, dst, data []byte) (encoded []byte, isSmaller bool, err error) {
	if reservedBytes := int64(min(len(data), maxDeltaEncodeBytes)); !e.config.Self.IsOrigin && e.encodeMemory.Acquire(e.lifetime, reservedBytes) == nil {
		defer e.encodeMemory.Release(reservedBytes)
	}
	return piece.base.EncodePiece(piece.index, dst, data)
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
	base := fetch.base.findByEncoding(response.encoding)
	outcome, err := e.applyDelta(fetch, base, data, payload, false)
	if outcome == swarm.OutcomeCorrupt || outcome == swarm.OutcomeCancelled {
		outcome, err = e.applyDelta(fetch, base, data, payload, true)
	}
	if outcome == swarm.OutcomeCancelled {
		e.recordBaseUse(fetch.content, base, fetch.Piece, err)
	} else {
		e.recordBaseUse(fetch.content, base, fetch.Piece, nil)
	}
	return outcome, err
}

// applyDelta decodes into data and writes the piece. If the base is unreadable the outcome
// is OutcomeCancelled, after which the swarm fetches the piece again and blames nobody.
func (e *Exchange) applyDelta(fetch *fetch, base *deltaBase, data, delta []byte, isBaseVerified bool) (swarm.Outcome, error) {
	startTime := time.Now()
	if err := base.ReadBase(fetch.Piece, data, isBaseVerified); err != nil {
		return swarm.OutcomeCancelled, fmt.Errorf("read the base: %w", err)
	}
	e.recordBaseRead(fetch.content.id, base, time.Since(startTime), len(data))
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
