package exchange

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/core/swarm"
)

var (
	errIdle            = errors.New("no requests for the idle timeout")
	errStalled         = errors.New("no bytes received for the stall timeout")
	errOnlyCancelled   = errors.New("every unanswered request is cancelled")
	errUnrequestedData = errors.New("response without a request")
)

// fetch is one FetchPiece. Its flags are guarded by Exchange.mutex.
type fetch struct {
	swarm.Transfer

	request   header
	content   *sharedContent
	base      *deltaBase // set if the request accepts a delta
	sizeBytes int
	// budgetBytes is its share of the connection's receive window, and queueDelay what the connection measured when it arrived.
	budgetBytes  int
	queueDelay   time.Duration
	decodingTime time.Duration

	// isFinished is set with FetchFinished. A cancelled fetch finishes at once,
	// but stays listed until the peer answers it.
	isFinished  bool
	isResumed   bool // it was cancelled and started again, so the peer may still confirm the cancellation
	isWithdrawn bool // WithdrawPieces named the piece during its write
}

func (f *fetch) isImport() bool { return f.request.kind == kindRequestCrossRack }

// downloader sends this node's requests to one peer over a data connection that
// it dials. Plain fields are guarded by Exchange.mutex.
type downloader struct {
	stripeKey

	exchange *Exchange
	path     *peerPath
	cancel   context.CancelFunc
	outbox   outbox

	waiting     []*fetch // not sent, since the pipeline is full
	sent        []*fetch // unanswered, oldest first
	budgetBytes int      // sum over waiting and sent
	window      flowcontrol.Window
	updater     windowUpdater

	unreportedBytes atomic.Int64 // piece bytes since the last BytesReceived
	hasProgressed   atomic.Bool  // bytes arrived since the last maintenance run
	isBlocked       atomic.Bool  // the reader waits for memory or the disk, not for the peer

	lastActiveTime   time.Time
	wasOnlyCancelled bool // at the previous maintenance run
}

// The functions of this file are called under Exchange.mutex, except runConnection.

func (e *Exchange) startFetch(now time.Time, action swarm.FetchPiece) {
	if e.resumeFetch(action.Transfer) {
		return
	}
	fetch := &fetch{
		Transfer:    action.Transfer,
		request:     header{kind: kindRequestInRack, key: pieceKey{action.Content, action.Piece}},
		content:     e.contents[action.Content],
		budgetBytes: action.QueueBudgetBytes,
	}
	if fetch.content == nil {
		e.finishFetch(fetch, swarm.OutcomeCancelled, 0)
		return
	}
	fetch.sizeBytes = fetch.content.GetPieceSize(action.Piece)
	if action.IsCrossRack {
		fetch.request.kind = kindRequestCrossRack
	}

	d := e.selectStripe(now, action.Peer).bypassQueue(fetch)
	if len(d.sent) == 0 {
		d.lastActiveTime = now
		d.window.MarkIdle()
	}
	if fetch.budgetBytes > 0 {
		e.ensureProber(now, d.peer, &d.path.prober)
	}
	d.enqueueFetch(fetch)
}

func (d *downloader) enqueueFetch(fetch *fetch) {
	d.budgetBytes += fetch.budgetBytes
	d.wasOnlyCancelled = false
	d.waiting = append(d.waiting, fetch)
	d.fillPipeline()
}

// resumeFetch reports whether a cancelled fetch of transfer was still unanswered or being written,
// and now stands for a new one. A peer that was only paused would answer a second request too.
func (e *Exchange) resumeFetch(transfer swarm.Transfer) bool {
	content := e.contents[transfer.Content]
	resumeIfMatch := func(fetch *fetch) bool {
		isMatch := fetch.isFinished && fetch.Transfer == transfer && fetch.content == content
		if isMatch {
			fetch.isFinished, fetch.isResumed = false, true
		}
		return isMatch
	}
	for index := range flowcontrol.MaxStripeCount {
		if d := e.downloaders[stripeKey{transfer.Peer, index}]; d != nil && slices.ContainsFunc(d.sent, resumeIfMatch) {
			d.wasOnlyCancelled = false
			return true
		}
	}
	if content != nil {
		for fetch := range content.writes {
			if resumeIfMatch(fetch) {
				return true
			}
		}
	}
	return false
}

// cancelFetch finishes the fetch of transfer at once, whatever the state of the
// peer. A piece that has arrived already finishes with the result of its write.
func (e *Exchange) cancelFetch(transfer swarm.Transfer) {
	for index := range flowcontrol.MaxStripeCount {
		if d := e.downloaders[stripeKey{transfer.Peer, index}]; d != nil {
			d.cancelFetch(transfer)
		}
	}
}

func (d *downloader) cancelFetch(transfer swarm.Transfer) {
	e := d.exchange
	isMatch := func(fetch *fetch) bool { return fetch.Transfer == transfer && !fetch.isFinished }
	if index := slices.IndexFunc(d.sent, isMatch); index >= 0 {
		d.sendHeader(header{kind: kindCancel, key: d.sent[index].request.key})
		e.finishFetch(d.sent[index], swarm.OutcomeCancelled, 0)
	} else if index := slices.IndexFunc(d.waiting, isMatch); index >= 0 {
		fetch := d.waiting[index]
		d.waiting = slices.Delete(d.waiting, index, index+1)
		d.budgetBytes -= fetch.budgetBytes
		e.finishFetch(fetch, swarm.OutcomeCancelled, 0)
	}
}

// finishFetch reports the outcome of fetch, unless one has been reported.
func (e *Exchange) finishFetch(fetch *fetch, outcome swarm.Outcome, wireBytes int) {
	if !fetch.isFinished {
		fetch.isFinished = true
		e.dispatchEvent(swarm.FetchFinished{Transfer: fetch.Transfer, Outcome: outcome, WireBytes: wireBytes, QueueDelay: fetch.queueDelay})
	}
}

func (d *downloader) sendHeader(h header) {
	d.outbox.queued = h.appendTo(d.outbox.queued)
	d.outbox.wakeups.Notify()
}

// fillPipeline sends waiting requests up to the limit of the pipeline.
func (d *downloader) fillPipeline() {
	for len(d.waiting) > 0 && len(d.sent) < maxPipelinedRequests {
		fetch := d.waiting[0]
		d.waiting = slices.Delete(d.waiting, 0, 1)
		d.sent = append(d.sent, fetch)
		d.exchange.selectRequestEncodings(time.Now(), fetch)
		d.sendHeader(fetch.request)
	}
}

// removeAnswered removes the oldest sent request. It reports false if the
// connection has been closed, which finished that fetch.
func (d *downloader) removeAnswered() bool {
	if len(d.sent) == 0 {
		return false
	}
	d.budgetBytes -= d.sent[0].budgetBytes
	d.sent[0].queueDelay = d.path.prober.GetDelay().Queue
	if d.sent = slices.Delete(d.sent, 0, 1); len(d.sent) <= maxPipelinedRequests-requestBatchSize {
		d.fillPipeline()
	}
	return true
}

// closeIfStalledOrIdle is the downloader's part of a maintenance run.
func (d *downloader) closeIfStalledOrIdle(now time.Time) {
	if d.hasProgressed.Swap(false) || d.isBlocked.Load() {
		d.lastActiveTime = now
	}
	limits, silence := d.exchange.limits, now.Sub(d.lastActiveTime)
	isOnlyCancelled := len(d.sent) > 0 && len(d.waiting) == 0 &&
		!slices.ContainsFunc(d.sent, func(fetch *fetch) bool { return !fetch.isFinished })
	switch {
	case len(d.sent) == 0 && silence >= limits.idleTimeout:
		d.closeConnection(errIdle)
	case len(d.sent) > 0 && silence >= limits.stallTimeout:
		d.closeConnection(errStalled)
	case isOnlyCancelled && d.wasOnlyCancelled:
		// A slow peer would keep using the link for pieces that are discarded.
		d.closeConnection(errOnlyCancelled)
	}
	d.wasOnlyCancelled = isOnlyCancelled
}

// closeConnection fails every unanswered fetch. The next fetch dials again.
func (d *downloader) closeConnection(cause error) {
	e := d.exchange
	if e.downloaders[d.stripeKey] != d {
		return
	}
	e.removeDownloader(d)
	e.config.Logger.Debug("download connection closed", "peer", d.peer, "error", cause)
	unanswered := slices.Concat(d.sent, d.waiting)
	d.sent, d.waiting = nil, nil
	for _, fetch := range unanswered {
		e.finishFetch(fetch, swarm.OutcomeUnreachable, 0)
	}
}

// runConnection dials the peer and receives its responses until the connection fails.
func (d *downloader) runConnection(ctx context.Context) {
	e := d.exchange
	failConnection := func(cause error) {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		d.closeConnection(cause)
	}
	conn, err := e.dialPeer(ctx, d.peer, dataProtocol)
	if err != nil {
		failConnection(err)
		return
	}
	d.hasProgressed.Store(true)
	conn.detachedReader = conn.OpenDetachedReader()
	state := conn.GetTCPState()
	d.updater = windowUpdater{conn: conn, segmentBytes: state.SegmentBytes}
	e.mutex.Lock()
	e.hostRoundTrip = cmp.Or(min(e.hostRoundTrip, state.MinRoundTrip), e.hostRoundTrip, state.MinRoundTrip)
	hello := e.buildHello(d.peer)
	hello.Stripe, hello.AcceptsDetachedPayloads, hello.AcceptsFastEncodings = uint32(d.index), true, true
	err = d.outbox.prependMessage(hello)
	e.mutex.Unlock()
	e.goroutines.Go(func() { failConnection(d.outbox.drainTo(ctx, conn, &e.mutex)) })
	for err == nil {
		err = d.receiveResponse(ctx, conn)
	}
	failConnection(fmt.Errorf("receive response: %w", err))
}
