// Package tracker holds the membership, the newest signed record and the status
// of a fleet. It is never on the path of a piece, and cannot sign.
//
// The tracker group commits the records, the controller's state, the membership and the
// events to one log; see package consensus. Nodes hold the records and the membership too,
// and a tracker collects both from them. Reports and liveness are only in memory.
//
// Tracker.mutex guards all mutable state and is never held during I/O. Each
// session has a reader, which applies the node's messages, and a writer, which
// sends the difference between the tracker's state and what the node has. There
// are no queues, so a slow node costs no memory. One goroutine reconciles the
// sessions, one observes the fleet, and one saves the state.
package tracker

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/eventlog"
	"rackswarm/internal/service/rendezvous"
	"rackswarm/internal/service/trackergroup"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// Config holds the dependencies of a Tracker.
type Config struct {
	StateDirectory string // must exist, and be used by no other process
	Credentials    *credentials.Credentials
	Ledger         *record.Ledger
	DashboardURL   string              // reported in the status document
	SiteLinks      []topology.SiteLink // empty for a full mesh
	Webhook        *eventlog.Webhook   // may be nil
	// OnNodeCount, if not nil, is called repeatedly with the number of known nodes.
	OnNodeCount func(int)
	Logger      *slog.Logger
}

// Tracker is the state of one tracker process.
type Tracker struct {
	logger       *slog.Logger
	ledger       *record.Ledger
	group        *trackergroup.Group // its methods must not be called with mutex held, except GetView
	filePath     string
	credentials  *credentials.Credentials
	dashboardURL string
	onNodeCount  func(int)
	topology     *trackerpb.Topology
	refusalLog   rate.Sometimes
	counters     counters
	reports      *reportStore
	controller   controller
	events       *eventlog.Service
	handshakes   handshakeQueue

	// First messages have their own budget, so that new connections delay no open session.
	helloBudget, sessionBudget *transport.MessageBudget

	committedMembers  committedMembers
	groupSyncRequests wakeup.Signal
	groupView         atomic.Pointer[trackergroup.View] // the last that notifyGroupChange has seen
	// ungroupedState is the imported state of a fleet that has yet to form its group, or nil.
	ungroupedState *consensus.State

	// rereadResults has, by ID, a channel of capacity 1 for each running forwardReread.
	rereadResults sync.Map

	// adoptions and histories are stored by separate goroutines, so that older records do not delay catch-up.
	adoptions            chan *record.Record
	histories            chan [][]byte // newest first
	reconcileRequests    wakeup.Signal
	confirmationRequests wakeup.Signal
	switchConfirmations  switchConfirmations
	caughtUp             chan struct{} // closed by reconcile
	saveMutex            sync.Mutex    // orders the writes of filePath; taken before mutex
	sessionGate          sync.Mutex    // see lockWithLowPriority

	mutex               sync.Mutex
	startedAt           time.Time
	replica             replica
	batch               membershipBatch
	load                load
	reportBudget        reportBudget
	nodes               map[string]*node
	unadmitted          []*session
	admitted            []*session // caches the sessions of nodes, or is nil
	uploads             map[record.Position]*upload
	isOwnAddress        map[string]bool // has the results of updateOwnAddresses
	confirmation        confirmation
	sessionCount        int
	settings            *trackerpb.Settings // immutable; replaced on change
	unconfirmedSettings *trackerpb.Settings // settings without IsCaughtUp
	observation         observation
	compression         envelopeCache
	historySources      historySources
	isDirty             bool // the saved file is out of date
}

// New loads the state of a tracker. Call Register, then Run.
func New(config Config) (*Tracker, error) {
	tracker := &Tracker{
		logger:               config.Logger,
		ledger:               config.Ledger,
		filePath:             filepath.Join(config.StateDirectory, fileName),
		credentials:          config.Credentials,
		onNodeCount:          config.OnNodeCount,
		dashboardURL:         config.DashboardURL,
		topology:             trackerpb.NewTopology(config.SiteLinks),
		refusalLog:           rate.Sometimes{Interval: refusalLogInterval},
		reports:              openReportStore(config.StateDirectory, config.Logger),
		controller:           controller{passRequests: wakeup.NewSignal(), publishRequests: wakeup.NewSignal(), relayedReports: map[string]*relayedReport{}},
		counters:             newCounters(),
		handshakes:           transport.NewHandshakeQueue(trackerpb.StreamProtocol),
		helloBudget:          transport.NewMessageBudget(messageBudgetSize),
		sessionBudget:        transport.NewMessageBudget(messageBudgetSize),
		histories:            make(chan [][]byte, maxQueuedHistoryCount),
		reconcileRequests:    wakeup.NewSignal(),
		confirmationRequests: wakeup.NewSignal(),
		switchConfirmations:  switchConfirmations{requests: wakeup.NewSignal()},
		groupSyncRequests:    wakeup.NewSignal(),
		caughtUp:             make(chan struct{}),
		startedAt:            time.Now(),
		nodes:                map[string]*node{},
		reportBudget:         reportBudget{holders: map[*report]reportHolder{}},
		uploads:              map[record.Position]*upload{},
		isOwnAddress:         map[string]bool{},
		adoptions:            make(chan *record.Record, 1),
	}
	if err := tracker.loadState(); err != nil {
		return nil, err
	}
	group, err := trackergroup.New(trackergroup.Config{
		StateDirectory: config.StateDirectory, Credentials: config.Credentials, Ledger: config.Ledger, Logger: config.Logger,
		Import: tracker.importFiles, OnChange: tracker.notifyGroupChange, OnMembers: tracker.committedMembers.addEntries,
	})
	if err != nil {
		return nil, err
	}
	tracker.group, tracker.events, tracker.controller.published = group, eventlog.NewService(group, config.Webhook, config.Logger), group.GetControllerView()
	tracker.mergeCommittedMembers()
	tracker.updateSettings(false)
	return tracker, nil
}

// Register mounts the node stream and the operator API on server.
func (t *Tracker) Register(server *transport.Server) {
	queue, api := transport.NewHandshakeQueue(trackerpb.StreamProtocol), t.newAPIHandler(server)
	t.handshakes = queue
	server.SetHandshakeQueue(queue)
	server.HandleStream(trackerpb.StreamProtocol, t.serveSession)
	rendezvous.Register(server)
	server.HandleHTTP(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == trackerpb.PathHistory { // an idle connection from each node would double their number
			response.Header().Set("Connection", "close")
		}
		t.group.AddAlias(request.Host)
		api.ServeHTTP(response, request)
	}))
}

// Run reconciles the sessions and saves the state until ctx is cancelled.
func (t *Tracker) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	workers.Go(func() { t.group.Run(ctx) })
	workers.Go(func() { consumeQueue(ctx, t.adoptions, t.storeAdopted) })
	workers.Go(func() { consumeQueue(ctx, t.histories, func(envelopes [][]byte) { t.storeAncestors(ctx, envelopes) }) })
	workers.Go(func() { t.runReconciler(ctx) })
	workers.Go(func() { t.runAddressProbes(ctx) })
	workers.Go(func() { t.runConfirmations(ctx) })
	workers.Go(func() { t.runSwitchConfirmations(ctx, t.confirmSwitches) })
	workers.Go(func() { t.runRecordBroadcast(ctx) })
	workers.Go(func() { t.runObserver(ctx) })
	workers.Go(func() { t.runLagProbes(ctx) })
	workers.Go(func() { t.runController(ctx) })
	workers.Go(func() { t.runAssignments(ctx) })
	workers.Go(func() { t.runGroupSync(ctx) })
	workers.Go(func() { t.runMembershipCommits(ctx) })
	workers.Go(func() { t.runReportRelay(ctx) })
	workers.Go(func() { t.events.Run(ctx) })
	t.runSaver(ctx)
	workers.Wait()
	return t.save()
}

var errCatchingUp = errors.New("tracker is collecting the newest record and the server list from the nodes")

// CheckReadiness returns an error until the tracker has caught up.
func (t *Tracker) CheckReadiness() error {
	if !t.isCaughtUp() {
		return errCatchingUp
	}
	return nil
}

// checkHealth is CheckReadiness, and an error while the tracker cannot store records.
func (t *Tracker) checkHealth() error {
	return cmp.Or(t.CheckReadiness(), t.ledger.GetStoreError(), t.group.GetView().DiskError)
}

func (t *Tracker) isCaughtUp() bool {
	select {
	case <-t.caughtUp:
		return true
	default:
		return false
	}
}

// runRecordBroadcast wakes every writer when the ledger accepts a record, without batching.
func (t *Tracker) runRecordBroadcast(ctx context.Context) {
	for {
		changed := t.ledger.WatchChanges()
		t.mutex.Lock()
		if newest := t.ledger.GetNewest(); newest != nil {
			t.logger.Info("newest record", "position", newest.State.Position, "action", newest.State.Action)
		}
		for _, open := range t.listSessions() {
			open.wake.Notify()
		}
		if len(t.unadmitted) > 0 || len(t.uploads) > 0 || !t.confirmation.hasRecord || t.confirmation.validAt.IsZero() || t.settings.GetWorkingGroupId() != t.ledger.GetNewest().GetState().Trackers.ID {
			t.reconcileRequests.Notify()
		}
		t.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
