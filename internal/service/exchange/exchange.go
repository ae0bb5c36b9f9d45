// Package exchange drives a swarm.Node with real sockets: it turns network
// input into the node's events and performs the node's actions.
//
// Two nodes talk over a control connection, which carries swarm messages in
// both directions, and over a piecelink.Link for each direction, which carries
// requests and pieces. docs/formats/peer-protocol.md specifies both.
//
// # Invariants
//
//   - Every FetchPiece gets exactly one FetchFinished.
//   - Only bytes that Content verified are cached or sent.
//   - Control messages to a peer arrive in order until a PeerDisconnected.
//   - Piece memory is bounded by the cache, the upload limits, maxDownloadBytes, maxDecryptedBytes and maxDecodedBytes.
//
// # Concurrency
//
// Exchange.mutex guards the node and all bookkeeping. The goroutine that reads
// an input applies it to the node itself, so an event costs no goroutine switch.
// Nothing blocks under the mutex: socket writes, hashing, compression and disk
// access happen outside it. Every exported method is safe for concurrent use.
package exchange

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// Config configures an Exchange.
type Config struct {
	Self   topology.Member
	Dialer *transport.Dialer
	Logger *slog.Logger

	// IsCompressionDisabled makes this node request and send raw pieces only.
	// It saves the codec's CPU time but sends weights at full size, without
	// deltas, so it is meant for measuring that gain (journal/exchange-runtime.md).
	IsCompressionDisabled bool
	// IsGuest is swarm.Config.IsGuest.
	IsGuest bool
}

// stateMachine is the part of swarm.Node that an Exchange drives.
type stateMachine interface {
	HandleEvent(now time.Time, event swarm.Event) []swarm.Action
	NextDeadline() time.Time
	HasPiece(id swarm.ContentID, piece int) bool
	IsScheduler() bool
	ListYieldingLinks() []swarm.YieldingLink
	GetRackFraction(id swarm.ContentID) float64
	GetActivity(now time.Time) timeuse.Activity
	ExplainStall(now time.Time, id swarm.ContentID) string
}

// Exchange trades pieces with the other nodes of a fleet.
type Exchange struct {
	config Config
	limits connectionLimits

	// lifetime ends when Run returns. Connections start on demand from any
	// method, so they cannot take a caller's context.
	lifetime   context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup

	downloadMemory   *semaphore.Weighted
	decryptMemory    *semaphore.Weighted
	decodeMemory     *semaphore.Weighted
	encodeMemory     *semaphore.Weighted
	loadSlots        chan struct{}
	jobs             chan func() // to idle workers
	acceptor         piecelink.Acceptor
	nodeTimer        *time.Timer
	maintenanceTimer *time.Timer

	mutex                  sync.Mutex
	node                   stateMachine
	pendingEvents          []swarm.Event
	nodeDeadline           time.Time // what nodeTimer is armed for; zero if stopped
	isMaintenanceScheduled bool
	fleet                  *topology.Fleet
	contents               map[swarm.ContentID]*sharedContent
	deltaBases             map[swarm.ContentID]*deltaBase
	sessions               map[string]*controlSession
	redialTimes            map[string]time.Time
	downloaders            map[linkKey]*downloader
	sites                  map[string]*flowcontrol.Site
	jitterTolerance        time.Duration // of the downloaders
	peakImportRate         float64       // see importRateDecay
	uploaders              map[linkKey]*uploader
	inRackUploads          uploadQuota
	crossRackUploads       uploadQuota
	cache                  pieceCache
	unforwarded            forwardingBacklog
	statistics             Statistics
}

// New returns an Exchange that shares no content yet. The caller must call Run.
func New(config Config) *Exchange {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) //nolint:gosec // Peer choice is not a secret.
	return newExchange(config, swarm.NewNode(swarm.Config{Self: config.Self, Random: random, IsGuest: config.IsGuest}))
}

func newExchange(config Config, node stateMachine) *Exchange {
	lifetime, stop := context.WithCancel(context.Background())
	cacheScale, loadCount := 1, min(max(runtime.GOMAXPROCS(0), minConcurrentLoads), maxConcurrentLoads)
	if config.Self.IsOrigin {
		cacheScale, loadCount = originCacheScale, maxConcurrentOriginLoads
	}
	return &Exchange{
		config:           config,
		limits:           defaultLimits,
		lifetime:         lifetime,
		stop:             stop,
		downloadMemory:   semaphore.NewWeighted(maxDownloadBytes),
		decryptMemory:    semaphore.NewWeighted(maxDecryptedBytes),
		decodeMemory:     semaphore.NewWeighted(maxDecodedBytes),
		encodeMemory:     semaphore.NewWeighted(maxDeltaEncodeBytes),
		loadSlots:        make(chan struct{}, loadCount),
		jobs:             make(chan func()),
		nodeTimer:        newStoppedTimer(),
		maintenanceTimer: newStoppedTimer(),
		node:             node,
		fleet:            topology.NewFleet(nil, nil),
		contents:         map[swarm.ContentID]*sharedContent{},
		deltaBases:       map[swarm.ContentID]*deltaBase{},
		sessions:         map[string]*controlSession{},
		redialTimes:      map[string]time.Time{},
		downloaders:      map[linkKey]*downloader{},
		sites:            map[string]*flowcontrol.Site{},
		uploaders:        map[linkKey]*uploader{},
		inRackUploads:    uploadQuota{maxBytes: maxInRackUploadBytes},
		crossRackUploads: uploadQuota{maxBytes: cacheScale * maxCrossRackUploadBytes},
		cache:            newPieceCache(cacheScale),
		unforwarded:      forwardingBacklog{wakeups: wakeup.NewSignal()},
		statistics:       Statistics{Traffic: map[topology.Location]Traffic{}},
	}
}

func newStoppedTimer() *time.Timer {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return timer
}

// Register makes server accept the control and data connections of peers.
func (e *Exchange) Register(server *transport.Server) {
	server.HandleStream(controlProtocol, e.buildHandler(e.acceptControl))
	server.HandleStream(dataProtocol, e.buildHandler(e.acceptData))
	server.AllowDownloaderStreams(controlProtocol, dataProtocol)
}

// Run fires the timers until ctx ends. It then closes every connection and
// returns nil once no Content is in use.
func (e *Exchange) Run(ctx context.Context) error {
	for {
		select {
		case <-e.nodeTimer.C:
			e.fireNodeTimer()
		case <-e.maintenanceTimer.C:
			e.runMaintenance()
		case <-ctx.Done():
			e.mutex.Lock()
			e.stop()
			e.mutex.Unlock()
			e.goroutines.Wait()
			return nil
		}
	}
}

// SetFleet replaces the membership.
func (e *Exchange) SetFleet(fleet *topology.Fleet) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.fleet = fleet
	e.dispatchEvent(swarm.FleetChanged{Fleet: fleet})
}

// SetLimits replaces the operator's limits with those of the record at position.
func (e *Exchange) SetLimits(limits swarm.Limits, position record.Position) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.dispatchEvent(swarm.LimitsChanged{Limits: limits, Position: position})
}

// ExplainStall returns why the download of id makes no progress, or "".
func (e *Exchange) ExplainStall(id swarm.ContentID) string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.node.ExplainStall(time.Now(), id)
}

// GetRackFraction returns the result of swarm.Node.GetRackFraction.
func (e *Exchange) GetRackFraction(id swarm.ContentID) float64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.node.GetRackFraction(id)
}

// ListYieldingLinks returns the links on which transfers yield to other traffic, if this node is a scheduler.
func (e *Exchange) ListYieldingLinks() []swarm.YieldingLink {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.node.ListYieldingLinks()
}

// dispatchEvent applies event to the node and performs the resulting actions.
// An event that an action raises is applied after the remaining actions, since
// the node reuses the action slice. The caller holds e.mutex.
func (e *Exchange) dispatchEvent(event swarm.Event) {
	if e.lifetime.Err() != nil {
		return
	}
	e.pendingEvents = append(e.pendingEvents, event)
	if len(e.pendingEvents) > 1 {
		return
	}
	now := time.Now()
	for index := 0; index < len(e.pendingEvents); index++ { //nolint:intrange // The slice grows.
		for _, action := range e.node.HandleEvent(now, e.pendingEvents[index]) {
			e.performAction(now, action)
		}
	}
	clear(e.pendingEvents)
	e.pendingEvents = e.pendingEvents[:0]
	e.armNodeTimer(now)
}

func (e *Exchange) performAction(now time.Time, action swarm.Action) {
	switch action := action.(type) {
	case swarm.SendMessage:
		e.sendMessage(action.Peer, action.Message)
	case swarm.FetchPiece:
		e.startFetch(now, action)
	case swarm.CancelFetch:
		e.cancelFetch(action.Transfer)
	case swarm.DisconnectPeer:
		e.disconnectPeer(action.Peer)
	}
}

func (e *Exchange) armNodeTimer(now time.Time) {
	deadline := e.node.NextDeadline()
	if deadline.Equal(e.nodeDeadline) {
		return
	}
	e.nodeDeadline = deadline
	if deadline.IsZero() {
		e.nodeTimer.Stop()
		return
	}
	e.nodeTimer.Reset(deadline.Sub(now))
}

func (e *Exchange) fireNodeTimer() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for key, downloader := range e.downloaders {
		if byteCount := downloader.link.GetReceivedBytes() - downloader.reportedBytes; byteCount > 0 {
			downloader.reportedBytes += byteCount
			e.dispatchEvent(swarm.BytesReceived{Peer: key.peer, ByteCount: int(byteCount)})
		}
		if downloader.blockedCount.Load() > 0 {
			e.dispatchEvent(swarm.ReceiveBlocked{Peer: key.peer})
		}
	}
	for _, content := range e.contents {
		for fetch := range content.writes {
			e.dispatchEvent(swarm.ReceiveBlocked{Peer: fetch.Peer})
		}
	}
	e.nodeDeadline = time.Time{}
	e.dispatchEvent(swarm.TimerFired{})
}

// scheduleMaintenance arms the maintenance timer. The caller holds e.mutex.
func (e *Exchange) scheduleMaintenance() {
	if !e.isMaintenanceScheduled {
		e.isMaintenanceScheduled = true
		e.maintenanceTimer.Reset(e.limits.maintenanceInterval)
	}
}

func (e *Exchange) runMaintenance() {
	e.mutex.Lock()
	now := time.Now()
	for _, downloader := range e.downloaders {
		downloader.closeIfStalledOrIdle(now)
	}
	isCacheReleased := e.cache.evictAllIfIdle()
	// While the cache is large, the runtime would let garbage grow to the size of the buffers.
	isCollectionDue := e.cache.sizeBytes > maxCachedBytes/2
	e.isMaintenanceScheduled = false
	if len(e.downloaders) > 0 || e.cache.checksUntilIdle > 0 {
		e.scheduleMaintenance()
	}
	e.mutex.Unlock()

	if isCacheReleased {
		e.goroutines.Go(freePooledBuffers)
	} else if isCollectionDue {
		e.goroutines.Go(runtime.GC)
	}
}
