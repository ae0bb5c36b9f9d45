package exchange

import (
	"os"

	"rackswarm/internal/core/swarm"
)

// decodesOncePerRack makes rack peers request raw pieces, which the importer caches. It saves their decoding
// but multiplies the rack's traffic, and is only for that comparison. See journal/encoding-selection.md.
var decodesOncePerRack = os.Getenv("DECODE_ONCE_PER_RACK") != ""

func (e *Exchange) writeDecodedPiece(fetch *fetch, data []byte) (swarm.Outcome, error) {
	outcome, err := writePiece(fetch, data)
	if !decodesOncePerRack || outcome != swarm.OutcomeStored || fetch.request.kind != kindRequestCrossRack {
		return outcome, err
	}
	frame := allocateFrame(header{kindRawPiece, fetch.request.key, len(data), encodingRaw})
	frame.setPayload(data)
	piece := &cachedPiece{cacheKey: cacheKey{fetch.request.key, encodingRaw}, shared: fetch.content, sizeBytes: len(data), frame: frame.encryptPayload(), referenceCount: 1}
	piece.loadOnce.Do(func() {})
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !fetch.content.isRemoved {
		e.cache.insertPiece(piece, len(data))
	}
	piece.release()
	return outcome, nil
}
