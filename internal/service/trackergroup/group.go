// Package trackergroup runs a consensus.Replica with a clock, a disk and connections.
//
// Every tracker, origin and server has a Group. That of a node has no file, goroutine or
// timer until a leader invites it. Group.mutex guards the replica, and is never held during
// I/O. One goroutine performs the replica's writes, and one copies the committed records to
// the ledger. Readers use the View that each input leaves behind. Each address that the
// replica names has goroutines that poll it, send it messages, copy its history and follow its name.
package trackergroup

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// Config holds the dependencies of a Group. Its functions may be nil, and must not block or call the Group.
type Config struct {
	StateDirectory string // must exist, and be used by no other process
	Credentials    *credentials.Credentials
	Transport      transport.Options
	Ledger         *record.Ledger
	// NodeName is empty for a tracker. GetNodeAddress returns where peers reach any other node.
	NodeName       string
	GetNodeAddress func() string
	// Import is called if StateDirectory has no log. It returns the state in the files of an earlier version, or nil.
	Import func() (*Import, error)
	// OnChange follows each change of GetView or GetControllerView.
	OnChange func()
	// OnMembers receives the committed entries of the membership.
	OnMembers func(*trackerpb.Membership)
	Logger    *slog.Logger
}

// Import is the state of a tracker of a version without a log.
type Import struct {
	State *consensus.State
	// IsIntact is set if the files are known to be no older copies.
	IsIntact bool
	// RemoveFiles is called once the log holds State.
	RemoveFiles func()
}

// View is an immutable description of the group.
type View struct {
	// Members are the trackers, and NodeVoters the origins and servers that fill the group.
	Members, NodeVoters []consensus.Member
	// WriteError is why this process has no working cluster now, or nil.
	WriteError error
	// RecordError is why it cannot commit a record now, or nil. It is set whenever WriteError is.
	RecordError error
	// DiskError is set while a write has failed or hangs.
	DiskError error
	// These are as in consensus.Replica.
	HasLog, HasLostDisk, IsSettled bool

	createdAt time.Time
}

func (v *View) isEqual(other *View) bool {
	return slices.Equal(v.Members, other.Members) && slices.Equal(v.NodeVoters, other.NodeVoters) && describeError(v.RecordError) == describeError(other.RecordError) &&
		[...]bool{v.HasLog, v.HasLostDisk, v.IsSettled, v.WriteError == nil} == [...]bool{other.HasLog, other.HasLostDisk, other.IsSettled, other.WriteError == nil}
}

func describeError(err error) string { return fmt.Sprint(err) }

// Group is the part of one process in the tracker group. It is safe for concurrent use.
type Group struct {
	config Config
	// dialer connects directly, and nodeDialer also through dialBack.
	dialer, nodeDialer *transport.Dialer
	dialBack           *transport.DialBack
	processID          uint64
	store              *store
	imported           *Import // nil once the log holds it; owned by performWrites
	view               atomic.Pointer[View]
	controllerView     atomic.Pointer[consensus.ControllerView]
	// viewChanges wakes Run, which starts and stops the links.
	viewChanges, recordCommits wakeup.Signal
	writes                     chan *consensus.Write // has room for the one that the replica may start

	mutex   sync.Mutex
	replica *consensus.Replica
	// isDormant is set for a node without a log, until it is polled.
	isDormant bool
	links     map[string]*link // by address
	// records are committed, and wait for the ledger.
	records []*record.Record
	// stepped is closed and replaced after each input of the replica.
	stepped chan struct{}
}

// New loads the log. Call Register, then Run.
func New(config Config) (*Group, error) {
	opened, stored, diskState, err := openStore(config.StateDirectory, config.Logger)
	if err != nil {
		return nil, err
	}
	if config.GetNodeAddress == nil {
		config.GetNodeAddress = func() string { return "" }
	}
	if config.OnMembers == nil {
		config.OnMembers = func(*trackerpb.Membership) {}
	}
	g := &Group{
		config: config, dialer: transport.NewDialer(config.Credentials, config.Transport), processID: rand.Uint64(), store: opened,
		viewChanges: wakeup.NewSignal(), recordCommits: wakeup.NewSignal(), writes: make(chan *consensus.Write, 1),
		isDormant: config.NodeName != "" && stored.Snapshot == nil, links: map[string]*link{}, stepped: make(chan struct{}),
	}
	replicaConfig := consensus.Config{
		NodeName: config.NodeName, Stored: stored, DiskState: diskState, Ledger: config.Ledger, VerifyRecord: g.verifyRecord,
		OnRecord: g.enqueueRecord, OnMembers: config.OnMembers, SendMessage: g.enqueueMessage,
		Token: []byte(cryptorand.Text()), Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: config.Logger,
	}
	if stored.Identity == nil && config.Import != nil {
		if g.imported, err = config.Import(); err != nil {
			opened.close()
			return nil, err
		}
	}
	if g.imported != nil {
		if replicaConfig.Imported = g.imported.State; g.imported.IsIntact {
			replicaConfig.DiskState = consensuspb.DiskState_DISK_STATE_INTACT
		}
	}
	g.nodeDialer, g.replica = g.dialer, consensus.NewReplica(replicaConfig, time.Now())
	g.view.Store(g.buildView())
	g.controllerView.Store(new(g.replica.GetControllerView()))
	return g, nil
}

func (g *Group) verifyRecord(envelope []byte) (*record.Record, error) {
	return g.config.Ledger.Verify(envelope)
}

// Close releases the log of a Group that does not run.
func (g *Group) Close() { g.store.close() }

// Register mounts the protocols between members. Members hold node credentials, so routes must admit those.
// dialBack belongs to server. On an origin or a server it must run, and pass its requests to RequestDial too.
func (g *Group) Register(server *transport.Server, routes *http.ServeMux, dialBack *transport.DialBack) {
	g.dialBack, g.nodeDialer = dialBack, dialBack.NewDialer()
	server.HandleStream(messageProtocol, g.receiveMessages)
	routes.Handle("POST "+trackerpb.PathPoll, transport.NewHandler(maxPollSize, g.answerPoll))
	routes.Handle("POST "+trackerpb.PathHistory, transport.NewHandler(maxPollSize, g.listHistory))
}

// ProbeAddress returns the tracker process that this one reaches at an address.
func (g *Group) ProbeAddress(ctx context.Context, request *trackerpb.ProbeRequest) (*trackerpb.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	process := &trackerpb.Process{}
	return process, g.dialer.Call(ctx, request.GetAddress(), trackerpb.PathProcess, &trackerpb.Empty{}, process, maxPollSize)
}

// GetDialer returns the Dialer for direct connections, which Run closes.
func (g *Group) GetDialer() *transport.Dialer { return g.dialer }

// GetProcessID returns a random value by which a client recognizes two addresses of one tracker.
func (g *Group) GetProcessID() uint64 { return g.processID }

// GetView returns the state of the group as this process sees it.
func (g *Group) GetView() *View { return g.view.Load() }

// GetControllerView returns the state of the rollout controller after the last input of the replica.
func (g *Group) GetControllerView() consensus.ControllerView { return *g.controllerView.Load() }

// Run drives the replica until ctx is cancelled, and then closes the log.
func (g *Group) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer g.Close()
	defer g.dialer.Close()
	defer g.nodeDialer.Close()
	defer workers.Wait()
	workers.Go(func() { g.performWrites(ctx) })
	workers.Go(func() { g.storeRecords(ctx) })
	g.applyInput(g.replica.Tick)
	logger := viewLogger{logger: g.config.Logger}
	for tickAt := time.Now(); ; {
		var ticks <-chan time.Time
		if g.updateLinks(ctx, &workers) {
			ticks = time.After(time.Until(tickAt))
		}
		if g.config.NodeName == "" {
			logger.logView(g.GetView(), time.Now())
		}
		select {
		case <-ticks:
			tickAt = time.Now().Add(consensus.TickInterval)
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
			err := g.store.write(write)
			if err == nil && g.imported != nil {
				g.imported.RemoveFiles()
				g.imported = nil
			}
			g.applyInput(func(now time.Time) { g.replica.FinishWrite(now, err) })
		case <-ctx.Done():
			return
		}
	}
}

// enqueueRecord requires the mutex.
func (g *Group) enqueueRecord(committed *record.Record) {
	if !g.config.Ledger.GetNewest().Includes(committed) {
		g.records = append(g.records[max(0, len(g.records)+1-record.MaxHistoryCount):], committed)
		g.recordCommits.Notify()
	}
}

// storeRecords copies the committed records to the ledger until ctx is cancelled. The ledger reports a fork, and a disk error.
func (g *Group) storeRecords(ctx context.Context) {
	for g.recordCommits.Wait(ctx) {
		g.mutex.Lock()
		records := g.records
		g.records = nil
		g.mutex.Unlock()
		for len(records) > 0 && ctx.Err() == nil {
			if _, err := g.config.Ledger.Accept(records[0].Envelope); err == nil || errors.Is(err, record.ErrForked) || errors.Is(err, record.ErrInvalid) {
				records = records[1:]
				g.applyInput(func(time.Time) {})
			} else {
				wakeup.Sleep(ctx, resendInterval)
			}
		}
	}
}

// applyInput calls input with the mutex held, and wakes the waiters.
func (g *Group) applyInput(input func(now time.Time)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if input(time.Now()); !g.isDormant {
		if write := g.replica.StartWrite(); write != nil {
			g.writes <- write
		}
	}
	isViewChanged, isControllerChanged := g.updateView(), g.updateControllerView()
	if (isViewChanged || isControllerChanged) && g.config.OnChange != nil {
		g.config.OnChange()
	}
	close(g.stepped)
	g.stepped = make(chan struct{})
}

func (g *Group) updateView() (isChanged bool) {
	view := g.buildView()
	if view.isEqual(g.GetView()) {
		return false
	}
	g.view.Store(view)
	g.viewChanges.Notify()
	return true
}

func (g *Group) buildView() *View {
	view := &View{
		WriteError: g.replica.CheckWritable(), RecordError: g.replica.CheckAcceptsRecords(), DiskError: g.replica.CheckDisk(),
		HasLog: g.replica.HasLog(), HasLostDisk: g.replica.HasLostDisk(), IsSettled: g.replica.IsSettled(), createdAt: time.Now(),
	}
	view.Members, view.NodeVoters = g.replica.ListMembers()
	return view
}

func (g *Group) updateControllerView() (isChanged bool) {
	view, previous := g.replica.GetControllerView(), g.controllerView.Load()
	if view.Log.State.Version == previous.Log.State.Version && view.IsCurrent == previous.IsCurrent && view.Newest == previous.Newest && view.LeaderSince.Equal(previous.LeaderSince) {
		return false
	}
	g.controllerView.Store(&view)
	return true
}
