package exchange

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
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

	requestID uint64
	request   header
	content   *sharedContent
	base      *deltaBase // set if the request accepts a delta
	sizeBytes int
	// budgetBytes is its share of the link's receive window, and the next two what the link measured when it arrived.
	budgetBytes              int
	queueDelay, minRoundTrip time.Duration
	decodingTime             time.Duration

	// isFinished is set with FetchFinished. A cancelled fetch finishes at once,
	// but stays listed until the peer answers it.
	isFinished  bool
	isArriving  bool // a block of its piece has arrived
	isResumed   bool // it was cancelled and started again, so the peer may still confirm the cancellation
	isWithdrawn bool // WithdrawPieces named the piece during its write
}

func (f *fetch) isImport() bool { return f.request.kind == kindRequestCrossRack }

// linkKey identifies a link in one direction. Fetches across racks have their own, which yields to other traffic.
type linkKey struct {
	peer        string
	isCrossRack bool
}

// downloader sends this node's requests to one peer over a link that
// it dials. Plain fields are guarded by Exchange.mutex.
type downloader struct {
	linkKey

	exchange *Exchange
	link     *piecelink.Link
	cancel   context.CancelCauseFunc

	sent          []*fetch // unanswered, oldest first
	nextRequestID uint64
	budgetBytes   int // sum over sent

	reportedBytes int64        // the link's received bytes at the last BytesReceived
	checkedBytes  int64        // the same at the last maintenance run
	hasProgressed atomic.Bool  // a connection or a refusal arrived since then
	blockedCount  atomic.Int32 // readers that wait for memory or the disk, not for the peer

	lastActiveTime   time.Time
	wasOnlyCancelled bool // at the previous maintenance run
}

// The functions of this file are called under Exchange.mutex.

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

	e.setJitterTolerance(action.JitterTolerance)
	if action.MinRoundTrip > 0 && !e.config.IsGuest { // The one site of a guest's fleet spans paths of any length.
		e.ensureSite(action.Peer).AddRoundTrip(now, action.MinRoundTrip)
	}
	d := e.ensureDownloader(linkKey{action.Peer, action.IsCrossRack})
	switch len(d.sent) {
	case maxPipelinedRequests:
		e.finishFetch(fetch, swarm.OutcomeBusy, 0)
		return
	case 0:
		d.lastActiveTime = now
		d.link.MarkIdle()
	}
	d.sendRequest(fetch)
}

func (e *Exchange) setJitterTolerance(tolerance time.Duration) {
	if tolerance != e.jitterTolerance {
		e.jitterTolerance = tolerance
		for _, d := range e.downloaders {
			d.link.SetJitterTolerance(tolerance)
		}
	}
}

func (e *Exchange) ensureDownloader(key linkKey) *downloader {
	if d := e.downloaders[key]; d != nil {
		return d
	}
	ctx, cancel := context.WithCancelCause(e.lifetime)
	d := &downloader{exchange: e, linkKey: key, cancel: cancel}
	greeting, _ := proto.Marshal(e.buildHello(key.peer)) // Only a name that is not UTF-8 fails, and the peer refuses that.
	options := piecelink.Options{IsRemote: key.isCrossRack, Site: e.ensureSite(key.peer), StallTimeout: e.limits.stallTimeout}
	d.link = piecelink.NewDialed(options, func(ctx context.Context) (*transport.Conn, error) {
		conn, err := e.dialMember(ctx, key.peer, dataProtocol)
		if err == nil && d.link.CountConnections() == 0 {
			d.hasProgressed.Store(true)
		}
		return conn, err
	}, greeting)
	d.link.SetJitterTolerance(e.jitterTolerance)
	e.downloaders[key] = d
	e.scheduleMaintenance()
	e.goroutines.Go(func() {
		err := d.link.Run(ctx, piecelink.Handlers{
			OpenPayload:   d.openPiece,
			HandleMessage: d.handleRefusal,
		})
		e.mutex.Lock()
		defer e.mutex.Unlock()
		d.closeLink(err)
	})
	return d
}

// ensureSite returns the measurements that peer shares with the others in its site.
func (e *Exchange) ensureSite(peer string) *flowcontrol.Site {
	member, _ := e.fleet.FindMember(peer)
	if e.config.IsGuest { // The one site of its fleet spans paths of any length.
		member.Site = cmp.Or(member.Rack, member.Name)
	}
	if e.sites[member.Site] == nil {
		e.sites[member.Site] = new(flowcontrol.Site)
	}
	return e.sites[member.Site]
}

// listDownloaders returns the open links from peer.
func (e *Exchange) listDownloaders(peer string) []*downloader {
	return slices.DeleteFunc([]*downloader{e.downloaders[linkKey{peer, false}], e.downloaders[linkKey{peer, true}]}, func(d *downloader) bool { return d == nil })
}

func (d *downloader) sendRequest(fetch *fetch) {
	fetch.requestID, d.nextRequestID = d.nextRequestID, d.nextRequestID+1
	d.sent, d.wasOnlyCancelled = append(d.sent, fetch), false
	d.addBudget(fetch.budgetBytes)
	d.exchange.selectRequestEncodings(time.Now(), fetch)
	d.link.SendMessage(fetch.request.encodeMessage(fetch.requestID))
}

func (d *downloader) addBudget(byteCount int) {
	d.budgetBytes += byteCount
	d.link.SetQueueBudget(d.budgetBytes)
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
	for _, d := range e.listDownloaders(transfer.Peer) {
		if slices.ContainsFunc(d.sent, resumeIfMatch) {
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
	for _, d := range e.listDownloaders(transfer.Peer) {
		if index := slices.IndexFunc(d.sent, func(fetch *fetch) bool { return fetch.Transfer == transfer && !fetch.isFinished }); index >= 0 {
			fetch := d.sent[index]
			d.link.SendMessage(header{kind: kindCancel, key: fetch.request.key}.encodeMessage(fetch.requestID))
			e.finishFetch(fetch, swarm.OutcomeCancelled, 0)
		}
	}
}

// finishFetch reports the outcome of fetch, unless one has been reported.
func (e *Exchange) finishFetch(fetch *fetch, outcome swarm.Outcome, wireBytes int) {
	if !fetch.isFinished {
		fetch.isFinished = true
		e.dispatchEvent(swarm.FetchFinished{Transfer: fetch.Transfer, Outcome: outcome, WireBytes: wireBytes, QueueDelay: fetch.queueDelay, MinRoundTrip: fetch.minRoundTrip})
	}
}

// removeAnswered removes the request of fetch. It reports false if the
// link has been closed, which finished that fetch.
func (d *downloader) removeAnswered(fetch *fetch) bool {
	index := slices.Index(d.sent, fetch)
	if index < 0 {
		return false
	}
	d.sent, fetch.queueDelay = slices.Delete(d.sent, index, index+1), d.link.GetQueueDelay()
	fetch.minRoundTrip = d.link.GetMinRoundTrip()
	d.addBudget(-fetch.budgetBytes)
	return true
}

// closeIfStalledOrIdle is the downloader's part of a maintenance run.
func (d *downloader) closeIfStalledOrIdle(now time.Time) {
	receivedBytes := d.link.GetReceivedBytes()
	if d.hasProgressed.Swap(false) || d.blockedCount.Load() > 0 || receivedBytes > d.checkedBytes {
		d.lastActiveTime, d.checkedBytes = now, receivedBytes
	}
	limits, silence := d.exchange.limits, now.Sub(d.lastActiveTime)
	isOnlyCancelled := len(d.sent) > 0 && !slices.ContainsFunc(d.sent, func(fetch *fetch) bool { return !fetch.isFinished })
	switch {
	case len(d.sent) == 0 && silence >= limits.idleTimeout:
		d.closeLink(errIdle)
	case len(d.sent) > 0 && silence >= limits.stallTimeout:
		d.closeLink(errStalled)
	case isOnlyCancelled && d.wasOnlyCancelled:
		// A slow peer would keep using the link for pieces that are discarded.
		d.closeLink(errOnlyCancelled)
	}
	d.wasOnlyCancelled = isOnlyCancelled
}

// closeLink fails every unanswered fetch. The next fetch dials again.
func (d *downloader) closeLink(cause error) {
	e := d.exchange
	if e.downloaders[d.linkKey] != d {
		return
	}
	delete(e.downloaders, d.linkKey)
	d.cancel(cause)
	e.config.Logger.Debug("download link closed", "peer", d.peer, "error", cause)
	unanswered := d.sent
	d.sent = nil
	for _, fetch := range unanswered {
		e.finishFetch(fetch, swarm.OutcomeUnreachable, 0)
	}
}
