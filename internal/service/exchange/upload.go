package exchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/support/wakeup"
)

var errUploaderReplaced = errors.New("peer opened a new data connection")

// uploadQuota bounds the pieces that one traffic class holds in memory.
type uploadQuota struct {
	maxBytes   int
	usedBytes  int
	pieceCount int
}

func (q *uploadQuota) isExhausted() bool {
	return q.pieceCount >= maxUploadSlots || q.usedBytes >= q.maxBytes
}

// canReadAhead keeps half of the quota for pieces whose turn has come.
func (q *uploadQuota) canReadAhead() bool {
	return q.pieceCount < maxUploadSlots/2 && q.usedBytes < q.maxBytes/2
}

func (q *uploadQuota) reservePiece(sizeBytes int) {
	q.pieceCount++
	q.usedBytes += sizeBytes
}

func (q *uploadQuota) releasePiece(sizeBytes int) {
	q.pieceCount--
	q.usedBytes -= sizeBytes
}

// upload is a request that has not been answered. It has a piece or a refusal once it is admitted.
type upload struct {
	request header
	piece   *cachedPiece // referenced and charged to the quota
	refusal frameKind
	// hasBacklog is the result of hasCoderBacklog when the writer took the upload.
	hasBacklog bool
}

func (u *upload) isAdmitted() bool { return u.piece != nil || u.refusal != 0 }

// uploader answers the requests on one accepted data connection. Its reader
// queues them, and its writer sends the answers in order. A request takes
// memory and quota only near the head of the queue.
type uploader struct {
	stripeKey

	exchange *Exchange
	conn     *connection
	cancel   context.CancelCauseFunc
	wakeups  wakeup.Signal
	isPaced  bool          // used by the writer only
	sentAt   time.Time     // of the last piece; used by the writer only
	unsent   unsentLimiter // used by the writer only

	queue []upload // guarded by Exchange.mutex
}

// serveData serves an accepted data connection until it fails.
func (e *Exchange) serveData(peer string, conn *connection) {
	ctx, cancel := context.WithCancelCause(e.lifetime)
	defer cancel(nil)
	conn.closeWhenDone(ctx)
	u := e.newUploader(peer, conn, cancel)
	if !e.registerUploader(u) {
		e.config.Logger.Warn("data connection refused", "peer", peer, "limit", e.limits.maxUploadConnections)
		return
	}
	defer e.removeUploader(u)
	e.goroutines.Go(func() { cancel(u.writeResponses(ctx)) })
	cancel(u.readRequests())
	e.config.Logger.Debug("upload connection closed", "peer", peer, "error", context.Cause(ctx))
}

func (e *Exchange) newUploader(peer string, conn *connection, cancel context.CancelCauseFunc) *uploader {
	return &uploader{
		exchange:  e,
		stripeKey: stripeKey{peer, int(conn.hello.GetStripe())},
		conn:      conn,
		cancel:    cancel,
		wakeups:   wakeup.NewSignal(),
		sentAt:    time.Now(),
	}
}

// removeUploader releases the queued requests of u.
func (e *Exchange) removeUploader(u *uploader) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.uploaders[u.stripeKey] == u {
		delete(e.uploaders, u.stripeKey)
	}
	for index := range u.queue {
		u.releaseUpload(&u.queue[index])
	}
	u.queue = nil
}

// registerUploader makes u the only uploader for its stripe, unless the limit is reached.
func (e *Exchange) registerUploader(u *uploader) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if previous := e.uploaders[u.stripeKey]; previous != nil {
		previous.cancel(errUploaderReplaced)
	} else if len(e.uploaders) >= e.limits.maxUploadConnections {
		return false
	}
	e.uploaders[u.stripeKey] = u
	return true
}

func (u *uploader) readRequests() error {
	for {
		request, err := readHeader(u.conn.reader)
		if err != nil {
			return err
		}
		if err := request.validateRequest(); err != nil {
			return err
		}
		if err := u.handleRequest(request); err != nil {
			return err
		}
	}
}

func (u *uploader) handleRequest(request header) error {
	e := u.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if request.kind == kindCancel {
		u.cancelUpload(request.key)
		return nil
	}
	if len(u.queue) >= maxPipelinedRequests {
		return fmt.Errorf("more than %d requests are unanswered", maxPipelinedRequests)
	}
	now := time.Now()
	if request.kind == kindRequestInRack {
		e.unforwarded.recordRequest(now, request.key)
	}
	if content := e.findHolder(request.key); content != nil { // The piece must stay cached until its turn.
		selected, _ := u.selectResponseEncoding(content, request)
		e.cache.renewPiece(now, cacheKey{request.key, selected})
	}
	u.queue = append(u.queue, upload{request: request})
	u.readAhead()
	u.wakeups.Notify()
	return nil
}

// readAhead reads and encodes the next large pieces while an earlier one is on the wire.
func (u *uploader) readAhead() {
	e := u.exchange
	for index := range min(len(u.queue), cap(e.loadSlots)) {
		next := &u.queue[index]
		content := e.findHolder(next.request.key)
		if next.isAdmitted() || content == nil || content.GetPieceSize(next.request.key.index) <= maxInlineBytes ||
			!u.getClassQuota(next.request.kind).canReadAhead() {
			continue
		}
		*next = u.admitRequest(next.request)
		piece := next.piece
		if piece.isLoaded {
			continue
		}
		piece.referenceCount++
		e.startJob(func() {
			_, _ = e.prepareFrame(piece) // The writer gets the same error.
			e.mutex.Lock()
			defer e.mutex.Unlock()
			piece.release()
		})
	}
}

// findHolder returns the content that holds the piece at key, or nil.
func (e *Exchange) findHolder(key pieceKey) *sharedContent {
	if !e.node.HasPiece(key.content, key.index) {
		return nil
	}
	return e.contents[key.content]
}

func (u *uploader) getClassQuota(kind frameKind) *uploadQuota {
	if kind == kindRequestInRack {
		return &u.exchange.inRackUploads
	}
	return &u.exchange.crossRackUploads
}

// admitRequest reserves quota and the piece for request, or refuses it.
func (u *uploader) admitRequest(request header) upload {
	e := u.exchange
	content := e.findHolder(request.key)
	if content == nil {
		return upload{request: request, refusal: kindMissing}
	}
	classQuota := u.getClassQuota(request.kind)
	if classQuota.isExhausted() {
		e.statistics.RefusedRequests++
		return upload{request: request, refusal: kindBusy}
	}
	selected, base := u.selectResponseEncoding(content, request)
	piece := e.ensurePiece(content, cacheKey{request.key, selected}, base)
	piece.referenceCount++
	classQuota.reservePiece(piece.sizeBytes)
	return upload{request: request, piece: piece}
}

// releaseUpload undoes admitRequest.
func (u *uploader) releaseUpload(upload *upload) {
	if upload.piece == nil {
		return
	}
	u.getClassQuota(upload.request.kind).releasePiece(upload.piece.sizeBytes)
	upload.piece.release()
	upload.piece = nil
}

// cancelUpload turns the queued request for key into a refusal. A piece that is
// being written is sent in full.
func (u *uploader) cancelUpload(key pieceKey) {
	index := slices.IndexFunc(u.queue, func(upload upload) bool { return upload.request.key == key && upload.refusal == 0 })
	if index >= 0 {
		u.releaseUpload(&u.queue[index])
		u.queue[index].refusal = kindCancelled
	}
}

func (u *uploader) writeResponses(ctx context.Context) error {
	for u.wakeups.Wait(ctx) {
		for upload, isQueued := u.takeUpload(); isQueued; upload, isQueued = u.takeUpload() {
			if err := u.writeResponse(upload); err != nil {
				return fmt.Errorf("send piece %d: %w", upload.request.key.index, err)
			}
		}
	}
	return context.Cause(ctx)
}

// takeUpload removes the head of the queue and returns it admitted.
func (u *uploader) takeUpload() (_ upload, isQueued bool) {
	u.exchange.mutex.Lock()
	defer u.exchange.mutex.Unlock()
	if len(u.queue) == 0 {
		return upload{}, false
	}
	first := u.queue[0]
	u.queue = slices.Delete(u.queue, 0, 1)
	if !first.isAdmitted() {
		first = u.admitRequest(first.request)
	}
	u.readAhead()
	first.hasBacklog = u.hasCoderBacklog()
	return first, true
}

// writeResponse answers upload and releases it.
func (u *uploader) writeResponse(upload upload) error {
	e, piece := u.exchange, upload.piece
	if piece == nil {
		return u.writeRefusal(upload.request, upload.refusal)
	}
	startTime := time.Now()
	frame, err := e.prepareFrame(piece)
	times, readyTime := writerTimes{idle: startTime.Sub(u.sentAt)}, time.Now()
	if upload.hasBacklog && piece.sizeBytes > maxInlineBytes { // The writer encodes a smaller piece itself, even on a full link.
		times.stalled = u.measureStall(readyTime.Sub(startTime))
	}
	sentBytes := 0
	if err != nil {
		e.config.Logger.Debug("piece unavailable", "peer", u.peer, "error", err)
		err = u.writeRefusal(upload.request, kindMissing)
	} else if err = u.writeFrame(frame, upload.request.kind); err == nil {
		sentBytes = len(frame.getPayload())
	}
	times.writing, times.total, u.sentAt = time.Since(readyTime), time.Since(u.sentAt), time.Now()

	e.mutex.Lock()
	defer e.mutex.Unlock()
	if sentBytes > 0 {
		u.recordResponse(piece, sentBytes, times)
		e.statistics.UploadedBytes += int64(piece.sizeBytes)
		e.addTraffic(u.peer, Traffic{SentBytes: int64(sentBytes)})
	}
	u.getClassQuota(upload.request.kind).releasePiece(piece.sizeBytes)
	piece.release()
	return err
}

func (u *uploader) writeRefusal(request header, refusal frameKind) error {
	return u.writeFrame(&frameBuffer{bytes: header{kind: refusal, key: request.key}.appendTo(nil)}, request.kind)
}

// writeFrame fails if the peer reads frame, and the socket's backlog before it,
// slower than the minimum rate for requestKind.
func (u *uploader) writeFrame(frame *frameBuffer, requestKind frameKind) error {
	minRate := minCrossRackUploadRate
	if requestKind == kindRequestInRack {
		minRate = minInRackUploadRate
	} else if !u.isPaced {
		u.isPaced = true
		if err := u.conn.EnablePacing(); err != nil {
			return fmt.Errorf("enable pacing: %w", err)
		}
	}
	if u.unsent.addFrame(time.Now(), len(frame.bytes)) {
		if err := u.conn.SetUnsentLimit(u.unsent.limitBytes); err != nil {
			return fmt.Errorf("set the limit of unsent bytes: %w", err)
		}
	}
	transferTime := time.Duration(len(frame.bytes)+u.unsent.limitBytes) * time.Second / time.Duration(minRate)
	if err := u.conn.SetWriteDeadline(time.Now().Add(u.exchange.limits.stallTimeout + transferTime)); err != nil {
		return err
	}
	return u.conn.sendFrame(frame)
}
