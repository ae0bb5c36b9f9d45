package eventlog

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
)

// maxQueuedViewCount bounds the states of the controller that wait for the recorder.
const maxQueuedViewCount = 256

// Config holds the dependencies of a Service.
type Config struct {
	StateDirectory string // must exist, and be used by no other process
	Credentials    *credentials.Credentials
	Ledger         *record.Ledger
	ListMembers    func() []consensus.Member // in ascending order of address
	Webhook        *Webhook                  // may be nil
	// IsRestored is set if StateDirectory is from a backup.
	IsRestored bool
	// OnCheckpoint is called after the result of GetCheckpoint has changed. It must not block.
	OnCheckpoint func()
	Logger       *slog.Logger
}

// Service is the part of one tracker in the audit log.
type Service struct {
	config    Config
	log       *Log
	dialer    *transport.Dialer
	views     chan consensus.ControllerView
	startedAt time.Time
	// checkpoint is the result of GetCheckpoint.
	checkpoint atomic.Int64
	// isSender is set while no member that precedes this one answers with Page.HasWebhook, unless isCutOff is set: its log may then lack events.
	isSender atomic.Bool
	// failingSince is the start of the first failed delivery since the last successful one, or nil.
	failingSince atomic.Pointer[time.Time]
	// hasReachedMembers is set if every member has answered the last call of copyEntries.
	hasReachedMembers atomic.Bool
	// isCutOff is the result of that function for the last call of copyEntries. It is also set if this tracker is no member.
	isCutOff atomic.Bool

	copyMutex sync.Mutex        // held for one call of copyEntries
	cursors   map[string]Cursor // by the address of a member
}

// NewService loads the log. Serve Path with the result, and call Run.
func NewService(config Config) (*Service, error) {
	log, err := openLog(config.StateDirectory, maxLogSize, config.Logger)
	if err != nil {
		return nil, err
	}
	return &Service{config: config, log: log, views: make(chan consensus.ControllerView, maxQueuedViewCount), startedAt: time.Now()}, nil
}

// Run records, copies, saves and delivers events until ctx is cancelled.
func (s *Service) Run(ctx context.Context) {
	s.dialer = transport.NewDialer(s.config.Credentials, transport.Options{})
	defer s.dialer.Close()
	var workers sync.WaitGroup
	workers.Go(func() { s.runRecorder(ctx) })
	workers.Go(func() { s.runReplication(ctx) })
	if s.config.Webhook != nil {
		workers.Go(func() { s.runDeliveries(ctx) })
	}
	s.log.runSaver(ctx, s.config.Logger)
	workers.Wait()
	if err := s.log.saveEntries(); err != nil {
		s.config.Logger.Error("event log not saved", "error", err)
	}
}

// ObserveController queues view for the recorder. It never blocks: a full queue drops its oldest view. Its calls must not overlap.
func (s *Service) ObserveController(view consensus.ControllerView) {
	if len(s.views) == cap(s.views) {
		select {
		case <-s.views:
		default:
		}
	}
	s.views <- view
}
