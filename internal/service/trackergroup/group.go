// Package trackergroup runs a consensus.Replica with a clock, a disk and connections.
//
// Group.mutex guards the replica, and is never held during I/O. One goroutine performs
// the replica's writes. Readers use the View that each input leaves behind. Each
// member's address has goroutines that poll it, send it messages, copy its history and follow its name.
package trackergroup

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// Config holds the dependencies of a Group.
type Config struct {
	StateDirectory string // must exist, and be used by no other process
	Credentials    *credentials.Credentials
	Ledger         *record.Ledger
	// CheckWitnesses, HasCopies and HasLostDisk are as in consensus.Config. They must not call the Group.
	CheckWitnesses func(consensus.Resumption) error
	HasCopies      func(record.Position) bool
	HasLostDisk    func() bool
	MayHaveOldDisk bool       // as in consensus.Config
	CountNodes     func() int // other than ephemeral ones
	// ControllerState is as in consensus.Config. OnControllerChange follows each change of GetControllerView, and must not block.
	ControllerState    rollout.State
	OnControllerChange func()
	Logger             *slog.Logger
}

// View is an immutable description of the group.
type View struct {
	Members []consensus.Member
	// WriteError is why this tracker has no working cluster now, or nil.
	WriteError error
	// RecordError is why it cannot commit a record now, or nil. It is set whenever WriteError is.
	RecordError error
	// DiskError is set while a write has failed or hangs.
	DiskError error
	// PeerNodeCount is as in consensus.Replica.GetPeerNodeCount.
	PeerNodeCount int
	// HasCaughtUp is set once consensus.Replica.IsDiskCurrent has been true.
	HasCaughtUp bool
	// MayHaveOldDisk is as in consensuspb.Status.
	MayHaveOldDisk bool

	createdAt time.Time
}

func (v *View) isEqual(other *View) bool {
	return slices.Equal(v.Members, other.Members) && v.PeerNodeCount == other.PeerNodeCount &&
		v.HasCaughtUp == other.HasCaughtUp && v.MayHaveOldDisk == other.MayHaveOldDisk && fmt.Sprint(v.WriteError, v.RecordError) == fmt.Sprint(other.WriteError, other.RecordError)
}

// Group is the part of one tracker in its group. It is safe for concurrent use.
type Group struct {
	config         Config
	dialer         *transport.Dialer
	processID      uint64
	view           atomic.Pointer[View]
	controllerView atomic.Pointer[consensus.ControllerView]
	// viewChanges wakes Run, which starts and stops the links.
	viewChanges wakeup.Signal
	writes      chan func() error // has room for the one that the replica may start

	mutex   sync.Mutex
	replica *consensus.Replica
	links   map[string]*link // by address
	// stepped is closed and replaced after each input of the replica.
	stepped chan struct{}
}

// New loads the acceptor state. Call Register, then Run.
func New(config Config) (*Group, error) {
	directory := stateDirectory(config.StateDirectory)
	acceptorState, err := directory.loadAcceptorState(config.Logger)
	if err != nil {
		return nil, err
	}
	group := &Group{
		config: config, dialer: transport.NewDialer(config.Credentials, transport.Options{}), processID: rand.Uint64(),
		viewChanges: wakeup.NewSignal(), writes: make(chan func() error, 1), links: map[string]*link{}, stepped: make(chan struct{}),
	}
	group.replica = consensus.NewReplica(consensus.Config{
		Ledger:             config.Ledger,
		VerifyRecord:       func(envelope []byte) (*record.Record, error) { return config.Ledger.Verify(envelope) },
		FindRecord:         config.Ledger.FindRecord,
		AcceptorState:      acceptorState,
		StoreAcceptorState: directory.storeAcceptorState,
		ControllerState:    config.ControllerState,
		ProbeDisk:          directory.probeDisk,
		CheckWitnesses:     config.CheckWitnesses,
		HasCopies:          config.HasCopies,
		HasLostDisk:        config.HasLostDisk,
		MayHaveOldDisk:     config.MayHaveOldDisk,
		SendMessage:        group.enqueueMessage,
		Token:              []byte(cryptorand.Text()),
		Random:             rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Logger:             config.Logger,
	}, time.Now())
	group.view.Store(group.buildView())
	group.updateControllerView()
	return group, nil
}

// Register mounts the protocols between members. Members hold node credentials, so routes must admit those.
func (g *Group) Register(server *transport.Server, routes *http.ServeMux) {
	server.HandleStream(messageProtocol, g.receiveMessages)
	routes.Handle("POST "+trackerpb.PathPoll, transport.NewHandler(maxPollSize, g.answerPoll))
	routes.Handle("POST "+trackerpb.PathHistory, transport.NewHandler(maxPollSize, g.listHistory))
	routes.Handle("POST "+trackerpb.PathProcess, transport.NewHandler(maxPollSize, func(context.Context, *trackerpb.Empty) (*trackerpb.Process, error) {
		return &trackerpb.Process{Id: g.processID}, nil
	}))
}

// ProbeAddress returns the tracker process that this one reaches at an address.
func (g *Group) ProbeAddress(ctx context.Context, request *trackerpb.ProbeRequest) (*trackerpb.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	process := &trackerpb.Process{}
	return process, g.dialer.Call(ctx, request.GetAddress(), trackerpb.PathProcess, &trackerpb.Empty{}, process, maxPollSize)
}

// GetProcessID returns a random value by which a client recognizes two addresses of one tracker.
func (g *Group) GetProcessID() uint64 { return g.processID }

// GetView returns the state of the group as this tracker sees it.
func (g *Group) GetView() *View { return g.view.Load() }

// Run drives the replica until ctx is cancelled.
func (g *Group) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer g.dialer.Close()
	defer workers.Wait()
	workers.Go(func() { g.performWrites(ctx) })
	ticker := time.NewTicker(consensus.TickInterval)
	defer ticker.Stop()
	logger := viewLogger{logger: g.config.Logger}
	for {
		g.updateLinks(ctx, &workers)
		logger.logView(g.GetView(), time.Now())
		select {
		case <-ticker.C:
			g.applyInput(g.replica.Tick)
		case <-g.viewChanges:
		case <-ctx.Done():
			return
		}
	}
}

func (g *Group) performWrites(ctx context.Context) {
	for {
		select {
		case write := <-g.writes:
			err := write()
			g.applyInput(func(now time.Time) { g.replica.FinishWrite(now, err) })
		case <-ctx.Done():
			return
		}
	}
}

// applyInput calls input with the mutex held, and wakes the waiters.
func (g *Group) applyInput(input func(now time.Time)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	input(time.Now())
	if write := g.replica.StartWrite(); write != nil {
		g.writes <- write
	}
	if view := g.buildView(); !view.isEqual(g.GetView()) {
		g.view.Store(view)
		g.viewChanges.Notify()
	}
	g.updateControllerView()
	close(g.stepped)
	g.stepped = make(chan struct{})
}

func (g *Group) buildView() *View {
	previous := g.GetView()
	return &View{
		Members: g.replica.ListMembers(), WriteError: g.replica.CheckWritable(), DiskError: g.replica.CheckDisk(),
		PeerNodeCount: g.replica.GetPeerNodeCount(), RecordError: g.replica.CheckAcceptsRecords(), MayHaveOldDisk: g.replica.MayHaveOldDisk(), createdAt: time.Now(),
		HasCaughtUp: previous != nil && previous.HasCaughtUp || g.replica.IsDiskCurrent(),
	}
}

// outageLogDelay keeps elections and restarts out of the log.
const outageLogDelay = 8 * time.Second

// viewLogger logs each change of leader, and each lasting outage once.
type viewLogger struct {
	logger         *slog.Logger
	leaderAddress  string
	outageStart    time.Time
	isOutageLogged bool
}

func (l *viewLogger) logView(view *View, now time.Time) {
	if view.RecordError == nil || len(view.Members) == 0 {
		l.outageStart, l.isOutageLogged = time.Time{}, false
		for _, member := range view.Members {
			if member.Role == consensus.RoleLeader && member.Address != l.leaderAddress {
				l.leaderAddress = member.Address
				l.logger.Info("tracker group has a leader", "leader_address", member.Address, "member_count", len(view.Members))
				return
			}
		}
		return
	}
	if l.outageStart.IsZero() {
		l.outageStart, l.leaderAddress = now, ""
	}
	if !l.isOutageLogged && now.Sub(l.outageStart) > outageLogDelay {
		l.isOutageLogged = true
		l.logger.Warn("tracker accepts no commands", "reason", view.RecordError)
	}
}
