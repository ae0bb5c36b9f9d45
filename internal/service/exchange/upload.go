package exchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

var errUploaderReplaced = errors.New("peer opened a new link")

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
	requestID    uint64
	request      header
	contentBytes int64        // zero unless this node holds the piece
	piece        *cachedPiece // referenced and charged to the quota
	refusal      frameKind
	// hasBacklog is the result of hasCoderBacklog when the writer took the upload.
	hasBacklog bool
}

func (u *upload) isAdmitted() bool { return u.piece != nil || u.refusal != 0 }

// uploader answers the requests on one accepted link, in order unless one is urgent or slow to load.
// A request takes memory and quota only near the head of the queue.
type uploader struct {
	linkKey

	exchange *Exchange
	link     *piecelink.Link
	cancel   context.CancelCauseFunc
	wakeups  wakeup.Signal
	takenAt  time.Time // when the link took the last piece; used by takePayload only

	queue []upload // guarded by Exchange.mutex
}

// acceptData adds conn to its link, and serves that if it is new.
func (e *Exchange) acceptData(conn *transport.Conn) error {
	var refusal error
	err := e.acceptor.Accept(conn, func(link *piecelink.Link, greeting []byte) {
		var hello exchangepb.Hello
		var peer string
		if len(greeting) > maxHelloBytes {
			refusal = fmt.Errorf("hello has %d bytes, expected at most %d", len(greeting), maxHelloBytes)
		} else if refusal = proto.Unmarshal(greeting, &hello); refusal == nil {
			peer, refusal = e.checkHello(conn, &hello)
		}
		if refusal == nil {
			e.serveLink(peer, link)
		}
	})
	return errors.Join(err, refusal)
}

// serveLink answers the requests of peer until link fails.
func (e *Exchange) serveLink(peer string, link *piecelink.Link) {
	ctx, cancel := context.WithCancelCause(e.lifetime)
	defer cancel(nil)
	u := e.newUploader(peer, link, cancel)
	if !e.registerUploader(u) {
		e.config.Logger.Warn("link refused", "peer", peer, "limit", e.limits.maxUploadLinks)
		return
	}
	defer e.removeUploader(u)
	options := piecelink.Options{StallTimeout: e.limits.stallTimeout, MinRate: minInRackUploadRate}
	if link.IsRemote() {
		options.MinRate = minCrossRackUploadRate
	}
	link.Configure(options)
	err := link.Run(ctx, piecelink.Handlers{NextPayload: u.takePayload, HandleMessage: u.handleRequest})
	e.config.Logger.Debug("upload link closed", "peer", peer, "error", err)
}

func (e *Exchange) newUploader(peer string, link *piecelink.Link, cancel context.CancelCauseFunc) *uploader {
	return &uploader{exchange: e, linkKey: linkKey{peer, link.IsRemote()}, link: link, cancel: cancel, wakeups: wakeup.NewSignal(), takenAt: time.Now()}
}

// removeUploader releases the queued requests of u.
func (e *Exchange) removeUploader(u *uploader) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.uploaders[u.linkKey] == u {
		delete(e.uploaders, u.linkKey)
	}
	for index := range u.queue {
		u.releaseUpload(&u.queue[index])
	}
	u.queue = nil
}

// registerUploader makes u the only uploader for its key, unless the limit is reached.
func (e *Exchange) registerUploader(u *uploader) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if previous := e.uploaders[u.linkKey]; previous != nil {
		previous.cancel(errUploaderReplaced)
	} else if len(e.uploaders) >= e.limits.maxUploadLinks {
		return false
	}
	e.uploaders[u.linkKey] = u
	return true
}

func (u *uploader) handleRequest(message []byte) error {
	requestID, request, err := decodeMessage(message)
	if err != nil {
		return err
	}
	if err := request.validateRequest(); err != nil {
		return err
	}
	e := u.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if request.kind == kindCancel {
		u.cancelUpload(requestID)
		return nil
	}
	if len(u.queue) >= maxPipelinedRequests {
		return fmt.Errorf("more than %d requests are unanswered", maxPipelinedRequests)
	}
	now := time.Now()
	if request.kind == kindRequestInRack {
		e.unforwarded.recordRequest(now, request.key)
	}
	added := upload{requestID: requestID, request: request}
	if content := e.findHolder(request.key); content != nil { // The piece must stay cached until its turn.
		added.contentBytes = content.sizeBytes
		selected, _ := u.selectResponseEncoding(content, request)
		e.cache.renewPiece(now, cacheKey{request.key, selected})
	}
	index := len(u.queue)
	for index > 0 && u.queue[index-1].contentBytes > urgentSizeRatio*added.contentBytes {
		index--
	}
	u.queue = slices.Insert(u.queue, index, added)
	u.readAhead()
	u.wakeups.Notify()
	return nil
}

// readAhead reads and encodes the next large pieces while an earlier one is on the wire.
func (u *uploader) readAhead() {
	e := u.exchange
	for index := range min(len(u.queue), cap(e.loadSlots)*u.link.CountSendingConnections()) {
		next := &u.queue[index]
		content := e.findHolder(next.request.key)
		if next.isAdmitted() || content == nil || content.GetPieceSize(next.request.key.index) <= maxInlineBytes ||
			!u.getClassQuota(next.request.kind).canReadAhead() {
			continue
		}
		u.admitUpload(next)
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

// admitUpload reserves quota and the piece for upload, or refuses it.
func (u *uploader) admitUpload(upload *upload) {
	e, request := u.exchange, upload.request
	content, classQuota := e.findHolder(request.key), u.getClassQuota(request.kind)
	switch {
	case content == nil:
		upload.refusal = kindMissing
	case classQuota.isExhausted():
		e.statistics.RefusedRequests++
		upload.refusal = kindBusy
	default:
		selected, base := u.selectResponseEncoding(content, request)
		upload.piece = e.ensurePiece(content, cacheKey{request.key, selected}, base)
		upload.piece.referenceCount++
		classQuota.reservePiece(upload.piece.sizeBytes)
	}
}

// releaseUpload undoes admitUpload.
func (u *uploader) releaseUpload(upload *upload) {
	if upload.piece == nil {
		return
	}
	u.getClassQuota(upload.request.kind).releasePiece(upload.piece.sizeBytes)
	upload.piece.release()
	upload.piece = nil
}

// cancelUpload refuses a queued request. A piece that the link has taken is sent in full.
func (u *uploader) cancelUpload(requestID uint64) {
	if index := slices.IndexFunc(u.queue, func(upload upload) bool { return upload.requestID == requestID }); index >= 0 {
		u.releaseUpload(&u.queue[index])
		u.sendRefusal(u.queue[index], kindCancelled)
		u.queue = slices.Delete(u.queue, index, index+1)
	}
}

func (u *uploader) sendRefusal(upload upload, refusal frameKind) {
	u.link.SendMessage(header{kind: refusal, key: upload.request.key}.encodeMessage(upload.requestID))
}

// takePayload returns the next piece for the link, and refuses the requests before it.
func (u *uploader) takePayload(ctx context.Context) (piecelink.Payload, error) {
	calledAt := time.Now()
	for {
		switch upload, isQueued := u.takeUpload(); {
		case !isQueued && !u.wakeups.Wait(ctx):
			return piecelink.Payload{}, context.Cause(ctx)
		case !isQueued:
		case upload.piece == nil:
			u.sendRefusal(upload, upload.refusal)
		default:
			payload, err := u.preparePayload(upload, calledAt)
			if err == nil {
				return payload, nil
			}
			u.exchange.config.Logger.Debug("piece unavailable", "peer", u.peer, "error", err)
			u.finishUpload(upload, 0, writerTimes{})
			u.sendRefusal(upload, kindMissing)
		}
	}
}

// takeUpload removes the head of the queue and returns it admitted.
func (u *uploader) takeUpload() (_ upload, isQueued bool) {
	u.exchange.mutex.Lock()
	defer u.exchange.mutex.Unlock()
	if len(u.queue) == 0 {
		return upload{}, false
	}
	index := 0
	if head := u.queue[0].piece; head != nil && !head.isLoaded && u.link.CountSendingConnections() > 1 { // One slow read must not idle them all.
		index = max(slices.IndexFunc(u.queue, func(upload upload) bool { return upload.piece != nil && upload.piece.isLoaded }), 0)
	}
	first := u.queue[index]
	u.queue = slices.Delete(u.queue, index, index+1)
	if !first.isAdmitted() {
		u.admitUpload(&first)
	}
	u.readAhead()
	first.hasBacklog = u.hasCoderBacklog()
	return first, true
}

// preparePayload returns the payload of an admitted upload. The link has had room since calledAt.
func (u *uploader) preparePayload(upload upload, calledAt time.Time) (piecelink.Payload, error) {
	startTime := time.Now()
	frame, err := u.exchange.prepareFrame(upload.piece)
	if err != nil {
		return piecelink.Payload{}, err
	}
	readyTime := time.Now()
	times := writerTimes{idle: startTime.Sub(calledAt), writing: calledAt.Sub(u.takenAt), total: readyTime.Sub(u.takenAt)}
	if upload.hasBacklog && upload.piece.sizeBytes > maxInlineBytes { // The writer encodes a smaller piece itself, even on a full link.
		times.stalled = u.measureStall(readyTime.Sub(startTime))
	}
	u.takenAt = readyTime
	return piecelink.Payload{
		ID: upload.requestID, Header: slices.Concat(frame.bytes[:headerBytes], frame.key[:]), Ciphertext: frame.getCiphertext(),
		Release: func(isSent bool) {
			sentBytes := 0
			if isSent {
				sentBytes = len(frame.getPayload())
			}
			u.finishUpload(upload, sentBytes, times)
		},
	}, nil
}

// finishUpload releases an upload that the link has taken, and counts it unless sentBytes is zero.
func (u *uploader) finishUpload(upload upload, sentBytes int, times writerTimes) {
	e := u.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if sentBytes > 0 {
		u.recordResponse(upload.piece, sentBytes, times)
		e.statistics.UploadedBytes += int64(upload.piece.sizeBytes)
		e.addTraffic(u.peer, Traffic{SentBytes: int64(sentBytes)})
	}
	u.releaseUpload(&upload)
}
