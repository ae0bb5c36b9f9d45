package exchange

import (
	"context"
	"fmt"
	"io"
	"time"

	"rackswarm/internal/core/swarm"
)

var refusalOutcomes = map[frameKind]swarm.Outcome{
	kindBusy:    swarm.OutcomeBusy,
	kindMissing: swarm.OutcomeMissing,
	// A fetch that this node cancelled has finished already, so this outcome
	// applies only if the peer cancelled on its own.
	kindCancelled: swarm.OutcomeMissing,
}

// receiveResponse reads the answer to the oldest sent request.
func (d *downloader) receiveResponse(ctx context.Context, conn *connection) error {
	response, err := readHeader(conn.reader)
	if err != nil {
		return err
	}
	d.hasProgressed.Store(true)
	isDetached := response.kind&kindDetachedFlag != 0 && response.payloadBytes > 0
	if isDetached {
		response.kind -= kindDetachedFlag
	}
	fetch, err := d.matchResponse(response)
	if fetch == nil {
		return err
	}

	e := d.exchange
	reservedBytes := int64(min(fetch.sizeBytes, maxDownloadBytes))
	d.isBlocked.Store(true)
	if fetch.isImport() {
		e.waitForForwarding(ctx)
	}
	err = e.downloadMemory.Acquire(ctx, reservedBytes)
	d.isBlocked.Store(false)
	if err != nil {
		return fmt.Errorf("wait for download memory: %w", err)
	}
	frame := allocateFrame(response)
	frame.isEncrypted = isDetached
	err = d.readFrame(conn, frame, fetch.budgetBytes > 0)
	if err != nil || !d.beginWrite(fetch, response) {
		frame.release()
		e.downloadMemory.Release(reservedBytes)
		return err
	}

	if fetch.sizeBytes > maxInlineBytes {
		e.startJob(func() {
			e.storePiece(fetch, response, frame)
			e.downloadMemory.Release(reservedBytes)
		})
		return nil
	}
	d.isBlocked.Store(true)
	e.storePiece(fetch, response, frame)
	d.isBlocked.Store(false)
	e.downloadMemory.Release(reservedBytes)
	return nil
}

// matchResponse returns the fetch whose piece follows response. It finishes the
// fetch and returns nil if response is a refusal.
func (d *downloader) matchResponse(response header) (*fetch, error) {
	e := d.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(d.sent) == 0 {
		return nil, errUnrequestedData
	}
	fetch := d.sent[0]
	if err := response.validateResponse(fetch.request, fetch.sizeBytes); err != nil {
		e.config.Logger.Warn("invalid response from peer", "peer", d.peer, "error", err)
		return nil, err
	}
	if response.payloadBytes > 0 {
		return fetch, nil
	}
	if d.removeAnswered(); response.kind == kindCancelled && fetch.isResumed && !fetch.isFinished {
		fetch.isResumed = false
		d.enqueueFetch(fetch)
	} else {
		e.finishFetch(fetch, refusalOutcomes[response.kind], 0)
	}
	return nil, nil //nolint:nilnil // A refusal is neither a piece nor an error.
}

// readPayload fills payload, and counts the bytes as they arrive.
func (d *downloader) readPayload(reader io.Reader, payload []byte, hasBudget bool) error {
	for len(payload) > 0 {
		byteCount, err := reader.Read(payload)
		payload = payload[byteCount:]
		if err != nil && len(payload) > 0 {
			return fmt.Errorf("read piece with %d bytes left: %w", len(payload), err)
		}
		d.unreportedBytes.Add(int64(byteCount))
		d.hasProgressed.Store(true)
		if hasBudget || d.updater.clampBytes > 0 { // An earlier clamp must keep following the path.
			d.updateWindow(byteCount)
		}
	}
	return nil
}

// beginWrite accounts for the received piece of fetch, and reports whether the
// piece is still needed, even if fetch was cancelled. If so, the caller must call storePiece.
func (d *downloader) beginWrite(fetch *fetch, response header) bool {
	e := d.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.countReceivedPiece(d.peer, response.key.content, ReceivedBytes{WireBytes: int64(response.payloadBytes), DecodedBytes: int64(fetch.sizeBytes)})
	if !d.removeAnswered() || (fetch.isFinished && e.node.HasPiece(fetch.Content, fetch.Piece)) || fetch.content.isRemoved {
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
