package exchange

import (
	"rackswarm/internal/core/effort"
	"rackswarm/internal/core/swarm"
)

// maxUnusedFrameCount frames that were encoded ahead and evicted without a request end EncodeAhead for their content.
const maxUnusedFrameCount = 64

// requestTrend predicts the next requests for a content, which follow the order of its pieces. It is guarded by Exchange.mutex.
type requestTrend struct {
	encoding         encoding // of the latest response at effort.Fast
	maxIndex         int
	meanWireBytes    int
	unusedFrameCount int
}

func (t *requestTrend) recordResponse(piece *cachedPiece, wireBytes int) {
	if piece.encoding.getLevel() == effort.Fast {
		const sampleDivisor = 8
		t.encoding, t.maxIndex = piece.encoding, max(t.maxIndex, piece.index)
		t.meanWireBytes += (wireBytes - t.meanWireBytes) / sampleDivisor
	}
}

// EncodeAhead starts to encode data, the verified piece at index, if peers will probably request it while it is cached.
// That saves reading and checking it again. It waits for a free encoder, does not retain data, and does not offer the piece.
func (e *Exchange) EncodeAhead(id swarm.ContentID, index int, data []byte) {
	piece := e.predictRequest(pieceKey{id, index})
	if piece == nil {
		return
	}
	e.loadSlots <- struct{}{} // loadFrame releases it.
	piece.preloaded = allocateFrame(header{kindRawPiece, piece.pieceKey, len(data), encodingRaw})
	piece.preloaded.setPayload(data)

	e.mutex.Lock()
	defer e.unlockAndStartLoads()
	if piece.shared.isRemoved || e.lifetime.Err() != nil {
		piece.preloaded.release()
		<-e.loadSlots
		return
	}
	e.cache.insertPiece(piece, piece.sizeBytes)
	e.scheduleMaintenance()
	e.queueLoad(piece)
}

// predictRequest returns a new entry for the form in which the piece at key will soon be requested, or nil.
func (e *Exchange) predictRequest(key pieceKey) *cachedPiece {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	content := e.contents[key.content]
	if content == nil {
		return nil
	}
	trend, maxLeadBytes := &content.trend, e.cache.scale*maxCachedBytes*3/4
	if trend.encoding == encodingRaw || trend.unusedFrameCount >= maxUnusedFrameCount || (key.index-trend.maxIndex)*trend.meanWireBytes > maxLeadBytes {
		return nil
	}
	piece := &cachedPiece{cacheKey: cacheKey{key, trend.encoding}, shared: content, sizeBytes: content.GetPieceSize(key.index), isUnrequested: true}
	if trend.encoding == encodingPlain|encodingFastFlag {
		return piece
	}
	for base := range e.deltaBases[key.content].iterateUsable(key.index) {
		if base.encoding.withLevel(effort.Fast) == trend.encoding {
			piece.base = base
			return piece
		}
	}
	return nil
}
