package exchange

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
)

var refusalOutcomes = map[frameKind]swarm.Outcome{
	kindBusy:    swarm.OutcomeBusy,
	kindMissing: swarm.OutcomeMissing,
	// A fetch that this node cancelled has finished already, so this outcome
	// applies only if the peer cancelled on its own.
	kindCancelled: swarm.OutcomeMissing,
}

// findUnanswered returns the fetch of requestID, of which no answer has arrived. The caller holds Exchange.mutex.
func (d *downloader) findUnanswered(requestID uint64) (*fetch, error) {
	index := slices.IndexFunc(d.sent, func(fetch *fetch) bool { return fetch.requestID == requestID })
	if index < 0 || d.sent[index].isArriving {
		return nil, errUnrequestedData
	}
	return d.sent[index], nil
}

func (d *downloader) checkResponse(fetch *fetch, response header, payloadBytes int) error {
	err := response.validateResponse(fetch.request, fetch.sizeBytes)
	if err == nil && response.payloadBytes != payloadBytes {
		err = fmt.Errorf("response announces %d payload bytes, and has %d", response.payloadBytes, payloadBytes)
	}
	if err != nil {
		d.exchange.config.Logger.Warn("invalid response from peer", "peer", d.peer, "error", err)
	}
	return err
}

// handleRefusal finishes the fetch that message refuses.
func (d *downloader) handleRefusal(message []byte) error {
	requestID, response, err := decodeMessage(message)
	if err != nil {
		return err
	}
	d.hasProgressed.Store(true)
	e := d.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	fetch, err := d.findUnanswered(requestID)
	if err != nil {
		return err
	}
	if err := d.checkResponse(fetch, response, 0); err != nil {
		return err
	}
	if d.removeAnswered(fetch); response.kind == kindCancelled && fetch.isResumed && !fetch.isFinished {
		fetch.isResumed = false
		d.sendRequest(fetch)
	} else {
		e.finishFetch(fetch, refusalOutcomes[response.kind], 0)
	}
	return nil
}

// openPiece returns the destination of the ciphertext that answers requestID.
func (d *downloader) openPiece(requestID uint64, ciphertextBytes int) (piecelink.Incoming, error) {
	d.exchange.mutex.Lock()
	fetch, err := d.findUnanswered(requestID)
	if err == nil {
		fetch.isArriving = true
	}
	d.exchange.mutex.Unlock()
	if err != nil {
		return piecelink.Incoming{}, err
	}
	payloadBytes := ciphertextBytes - transport.PayloadOverhead
	if payloadBytes <= 0 || payloadBytes > fetch.sizeBytes {
		return piecelink.Incoming{}, fmt.Errorf("response has %d payload bytes, expected 1 to %d", payloadBytes, fetch.sizeBytes)
	}
	frame := allocateFrame(header{payloadBytes: payloadBytes})
	return piecelink.Incoming{
		Buffer: frame.getCiphertext(), Abort: frame.release,
		Finish: func(ctx context.Context, encodedHeader []byte) error {
			d.blockedCount.Add(1)
			defer d.blockedCount.Add(-1)
			return d.receivePiece(ctx, fetch, encodedHeader, frame)
		},
	}, nil
}

// receivePiece stores the piece that has arrived for fetch, or starts to. It takes ownership of frame.
func (d *downloader) receivePiece(ctx context.Context, fetch *fetch, encodedHeader []byte, frame *frameBuffer) error {
	e, reservedBytes := d.exchange, int64(min(fetch.sizeBytes, maxDownloadBytes))
	response, err := d.applyHeader(fetch, encodedHeader, frame)
	if err == nil && fetch.isImport() {
		e.waitForForwarding(ctx)
	}
	if err == nil {
		err = e.downloadMemory.Acquire(ctx, reservedBytes)
	}
	if err != nil {
		frame.release()
		return err
	}
	storePiece := func() {
		e.storePiece(fetch, response, frame)
		e.downloadMemory.Release(reservedBytes)
	}
	switch {
	case !d.beginWrite(fetch, response):
		frame.release()
		e.downloadMemory.Release(reservedBytes)
	case fetch.sizeBytes > maxInlineBytes:
		e.startJob(storePiece)
	default:
		storePiece()
	}
	return nil
}

// applyHeader copies the header and the key in encoded to frame, if they answer fetch.
func (d *downloader) applyHeader(fetch *fetch, encoded []byte, frame *frameBuffer) (header, error) {
	if len(encoded) != headerBytes+transport.PayloadKeySize {
		return header{}, fmt.Errorf("header of a piece has %d bytes, expected %d", len(encoded), headerBytes+transport.PayloadKeySize)
	}
	response := decodeHeader(encoded)
	if err := d.checkResponse(fetch, response, len(frame.getPayload())); err != nil {
		return header{}, err
	}
	frame.setHeader(response)
	frame.key = transport.PayloadKey(encoded[headerBytes:])
	return response, nil
}

// beginWrite accounts for the received piece of fetch, and reports whether the
// piece is still needed, even if fetch was cancelled. If so, the caller must call storePiece.
func (d *downloader) beginWrite(fetch *fetch, response header) bool {
	e := d.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.countReceivedPiece(d.peer, response.key.content, ReceivedBytes{WireBytes: int64(response.payloadBytes), DecodedBytes: int64(fetch.sizeBytes)})
	if !d.removeAnswered(fetch) || (fetch.isFinished && e.node.HasPiece(fetch.Content, fetch.Piece)) || fetch.content.isRemoved {
		e.finishFetch(fetch, swarm.OutcomeCancelled, response.payloadBytes)
		return false
	}
	if fetch.isImport() {
		e.unforwarded.addImport(time.Now(), response.key, response.payloadBytes)
	}
	fetch.content.calls.Add(1)
	fetch.content.writes[fetch] = struct{}{}
	return true
}

// storePiece decodes, verifies and writes the piece in frame, caches it for
// forwarding, and finishes fetch. It takes ownership of frame.
func (e *Exchange) storePiece(fetch *fetch, response header, frame *frameBuffer) {
	content := fetch.content
	defer content.calls.Done()
	// A sender without the base, or with compression disabled, has not tried the
	// requested encoding. The frame then answers only requests for a simpler one.
	piece := &cachedPiece{
		cacheKey: cacheKey{response.key, response.encoding}, shared: content, sizeBytes: fetch.sizeBytes, isImport: fetch.isImport(),
		frame: frame, referenceCount: 1, isLoaded: true,
	}
	piece.loadOnce.Do(func() {})
	outcome, err := e.decryptAndWritePiece(fetch, response, frame)
	if outcome == swarm.OutcomeCorrupt {
		e.config.Logger.Warn("corrupt piece from peer", "peer", fetch.Peer, "piece_index", fetch.Piece, "error", err)
	} else if err != nil {
		e.config.Logger.Debug("piece not stored", "piece_index", fetch.Piece, "error", err)
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(content.writes, fetch)
	switch {
	case outcome == swarm.OutcomeCorrupt:
		e.statistics.CorruptPieces++
	case content.isRemoved || fetch.isWithdrawn:
		outcome = swarm.OutcomeCancelled
	case outcome == swarm.OutcomeStored:
		e.cache.insertPiece(piece, response.payloadBytes)
		e.scheduleMaintenance()
		e.recordDecoding(fetch, response)
		if fetch.isFinished { // The piece crossed its cancellation.
			e.dispatchEvent(swarm.PiecesAcquired{Content: fetch.Content, Pieces: []int{fetch.Piece}})
		}
	}
	piece.release()
	e.finishFetch(fetch, outcome, response.payloadBytes)
}
