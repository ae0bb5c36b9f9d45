package exchange

import (
	"errors"
	"fmt"
	"time"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/manifest"
)

// encoding names the form in which a piece is requested. Apart from encodingFastFlag,
// values from firstDeltaEncoding each identify one base release and delta map.
type encoding uint32

const (
	encodingRaw encoding = iota
	encodingPlain
	firstDeltaEncoding

	// encodingFastFlag marks the variant of an encoding at effort.Fast.
	encodingFastFlag encoding = 1 << 31
)

func getDeltaEncoding(coderID uint32) encoding {
	return firstDeltaEncoding + encoding(coderID)%(encodingFastFlag-firstDeltaEncoding)
}

func (e encoding) getLevel() effort.Level {
	switch {
	case e == encodingRaw:
		return effort.Raw
	case e&encodingFastFlag != 0:
		return effort.Fast
	default:
		return effort.Smallest
	}
}

// withLevel returns the variant at level of e, which is not encodingRaw.
func (e encoding) withLevel(level effort.Level) encoding {
	return [...]encoding{e &^ encodingFastFlag, e | encodingFastFlag, encodingRaw}[level]
}

// EncodedPiece is a payload that has been decoded to a verified piece.
type EncodedPiece struct {
	Encoded []byte
	Level   effort.Level
	// CoderID is the DeltaCoder.GetID of a delta.
	CoderID uint32
}

// CacheEncodedPiece keeps a copy of an encoding that arrived outside the swarm, so that requests
// which follow soon need no read and no encoder. It does not offer the piece.
func (e *Exchange) CacheEncodedPiece(id swarm.ContentID, index int, encoded EncodedPiece) {
	response := header{kindEncodedPiece, pieceKey{id, index}, len(encoded.Encoded), encodingPlain}
	if deltacodec.IsDelta(encoded.Encoded) {
		response.encoding = getDeltaEncoding(encoded.CoderID).withLevel(encoded.Level)
	} else if !codec.IsVersion1(encoded.Encoded) {
		response.encoding |= encodingFastFlag
	}
	frame := allocateFrame(response)
	frame.setPayload(encoded.Encoded)
	piece := &cachedPiece{cacheKey: cacheKey{response.key, response.encoding}, frame: frame.encryptPayload(), referenceCount: 1, isLoaded: true}
	piece.loadOnce.Do(func() {})

	e.mutex.Lock()
	defer e.mutex.Unlock()
	if piece.shared = e.contents[id]; piece.shared != nil {
		piece.sizeBytes = piece.shared.GetPieceSize(index)
		e.cache.insertPiece(piece, response.payloadBytes)
		e.scheduleMaintenance()
	}
	piece.release()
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
			response.encoding = encodingPlain | encodingFastFlag
		}
	}
	startTime := time.Now()
	switch response.encoding {
	case encodingPlain:
		encoded, isSmaller = codec.Encode(scratch.getPayload(), raw.getPayload())
	case encodingPlain | encodingFastFlag:
		encoded, isSmaller = codec.EncodeFast(scratch.getPayload(), raw.getPayload())
	default:
	}
	piece.encodingTime += time.Since(startTime)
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
	isBounded := !e.config.Self.IsOrigin && piece.encoding.getLevel() == effort.Smallest // Only that level has a low-rank term.
	if reservedBytes := int64(min(len(data), maxDeltaEncodeBytes)); isBounded && e.encodeMemory.Acquire(e.lifetime, reservedBytes) == nil {
		defer e.encodeMemory.Release(reservedBytes)
	}
	defer addElapsedTime(&piece.encodingTime, time.Now())
	return piece.base.EncodePiece(piece.index, piece.encoding.getLevel(), dst, data)
}

func addElapsedTime(total *time.Duration, startTime time.Time) {
	*total += time.Since(startTime)
}

// decodeAndWritePiece stores the piece in frame, which answers fetch.
func (e *Exchange) decodeAndWritePiece(fetch *fetch, response header, frame *frameBuffer) (swarm.Outcome, error) {
	payload := frame.getPayload()
	if response.kind == kindRawPiece {
		return writePiece(fetch, payload)
	}
	if response.encoding == encodingPlain && !codec.IsVersion1(payload) { // An older node would blame this one for forwarding it.
		return swarm.OutcomeCorrupt, errors.New("payload of encoding 1 is not in version 1 of the codec")
	}
	reservedBytes := int64(min(fetch.sizeBytes, maxDecodedBytes))
	if err := e.decodeMemory.Acquire(e.lifetime, reservedBytes); err != nil {
		return swarm.OutcomeCancelled, err
	}
	defer e.decodeMemory.Release(reservedBytes)
	decoded := allocateFrame(header{payloadBytes: fetch.sizeBytes})
	defer decoded.release()
	data := decoded.getPayload()
	if response.encoding.withLevel(effort.Smallest) == encodingPlain || !deltacodec.IsDelta(payload) {
		startTime := time.Now()
		if err := codec.Decode(data, payload); err != nil {
			return swarm.OutcomeCorrupt, err
		}
		fetch.decodingTime = time.Since(startTime)
		return writePiece(fetch, data)
	}

	// The hash of the result also checks the base, so the base is hashed only to
	// decide whether a wrong result is the peer's fault.
	base := fetch.base.findByEncoding(response.encoding.withLevel(effort.Smallest))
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
	fetch.decodingTime = time.Since(startTime)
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
