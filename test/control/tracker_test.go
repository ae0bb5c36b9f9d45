package control

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// sessionTimeout is the silence after which either end drops a node stream.
const sessionTimeout = 5 * time.Second

type tracker struct {
	host

	world         *world
	address       string
	replica       *consensus.Replica
	newest        *record.Record
	acceptorState *consensuspb.AcceptorState
	disk          trackerDisk
	// runningSince is the start of the process, or the end of its last pause.
	runningSince, tickedAt time.Duration
}

// trackerDisk is what a restore or an empty disk changes.
type trackerDisk struct {
	state    rollout.State
	sessions map[*server]session
}

func (d trackerDisk) clone() trackerDisk {
	return trackerDisk{state: d.state, sessions: maps.Clone(d.sessions)}
}

type session struct {
	report                                 rollout.Report
	startCount                             int
	isOpen, hasDeparted, followsCleanExit  bool
	receivedAt, healthySince, awaitedSince time.Duration
}

// GetNewest, Accept and DetectFork implement consensus.Ledger.
func (t *tracker) GetNewest() *record.Record { return t.newest }

func (t *tracker) DetectFork(*record.Record) error { return nil }

func (t *tracker) Accept(envelope []byte) (bool, error) {
	t.newest = record.SelectNewer(t.newest, t.world.records[string(envelope)])
	t.world.committed = record.SelectNewer(t.world.committed, t.newest)
	return true, nil
}

func (t *tracker) readClock() time.Time { return time.Unix(1e9, 0).Add(t.world.now) }

func (w *world) findTracker(address string) *tracker {
	return w.trackers[slices.IndexFunc(w.trackers, func(member *tracker) bool { return member.address == address })]
}

// startProcess ends any earlier process.
func (t *tracker) startProcess() {
	w, stored := t.world, t.disk.sessions
	t.isDown, t.pausedUntil, t.startCount, t.newest, t.disk.sessions = false, 0, t.startCount+1, w.committed, map[*server]session{}
	t.runningSince, t.tickedAt = w.now, w.now
	for source, last := range stored {
		t.disk.sessions[source] = session{report: last.report, hasDeparted: last.hasDeparted}
	}
	t.replica = consensus.NewReplica(consensus.Config{
		Ledger: t, AcceptorState: t.acceptorState, ControllerState: t.disk.state, ProbeDisk: func() {},
		VerifyRecord:   func(envelope []byte) (*record.Record, error) { return w.records[string(envelope)], nil },
		CheckWitnesses: func(consensus.Resumption) error { return nil },
		HasLostDisk:    func() bool { return false },
		StoreAcceptorState: func(state *consensuspb.AcceptorState) error {
			t.acceptorState = state
			return nil
		},
		SendMessage: func(address string, message *consensuspb.Message) {
			receiver := w.findTracker(address)
			w.sendPacket(&t.host, &receiver.host, func() { receiver.replica.HandleMessage(receiver.readClock(), message) })
		},
		Token: fmt.Append(nil, t.address, t.startCount), Random: w.random, Logger: slog.New(slog.DiscardHandler),
	}, t.readClock())
	w.repeatOn(&t.host, consensus.TickInterval-5*time.Millisecond+w.drawDuration(10*time.Millisecond), t.runTick)
	w.repeatOn(&t.host, 2*consensus.TickInterval, t.pollMembers)
}

func (t *tracker) runTick() {
	if t.world.now-t.tickedAt > 3*time.Second {
		t.runningSince = t.world.now
	}
	t.tickedAt = t.world.now
	t.replica.Tick(t.readClock())
	if write := t.replica.StartWrite(); write != nil {
		t.replica.FinishWrite(t.readClock(), write())
	}
	view := t.replica.GetControllerView()
	if !view.LeaderSince.IsZero() {
		listeningTime := min(t.readClock().Sub(view.LeaderSince), t.world.now-t.runningSince)
		input := rollout.Input{
			Fleet: view.Newest.GetState(), Servers: map[string][]rollout.Server{channelName: t.listServers(listeningTime)},
			ListeningTime: listeningTime, FindRemovalCause: func(name string) membership.RemovalCause { return t.world.findServer(name).removalCause },
		}
		if entry := view.Log.NewEntry(input, uint64(t.readClock().UnixMicro())); entry != nil {
			t.replica.ProposeControllerEntry(t.readClock(), view, entry)
		}
	}
	if view.IsCurrent && view.Log.State.Version != t.disk.state.Version {
		t.disk.state = view.Log.State
		t.world.checkState(view.Log.State)
		for _, receiver := range t.world.servers {
			t.sendAssignment(receiver)
		}
	}
}

func (t *tracker) pollMembers() {
	for _, address := range t.replica.ListAddresses() {
		callee, request, replica := t.world.findTracker(address), t.replica.NewPollRequest(address), t.replica
		t.world.sendPacket(&t.host, &callee.host, func() {
			status := proto.CloneOf(callee.replica.HandlePoll(callee.readClock(), request))
			t.world.sendPacket(&callee.host, &t.host, func() { replica.HandleStatus(t.readClock(), address, status) })
		})
	}
}

// listServers also expires the silent ephemeral servers.
func (t *tracker) listServers(listeningTime time.Duration) (servers []rollout.Server) {
	now := t.world.now
	for _, source := range t.world.servers {
		last, hasReport := t.disk.sessions[source]
		silentTime := min(now-last.receivedAt, listeningTime)
		if source.expireAfter > 0 && silentTime >= source.expireAfter && !source.isRemoved {
			source.isRemoved, source.removalCause = true, membership.RemovalExpired
		}
		if !source.isRemoved {
			source.removalPosition = record.Position{}
		} else if source.removalPosition == (record.Position{}) {
			source.removalPosition = t.newest.GetState().Position
		}
		isRetained := source.removalCause >= membership.RemovalDeparted && last.startCount > 0 && now-last.receivedAt < rollout.LossTimeout
		var joinPosition record.Position
		if source.joinedAt >= now-listeningTime+rollout.SilenceTimeout { // A leader knows only the joins that it has seen.
			joinPosition = source.joinPosition
		}
		if !source.isRemoved || isRetained {
			servers = append(servers, rollout.Server{
				Member: source.config.Self, Report: last.report, HasReport: hasReport, HasDeparted: last.hasDeparted,
				HasLeft: source.isRemoved && source.removalCause == membership.RemovalDeparted, JoinPosition: joinPosition,
				FollowsCleanExit: last.followsCleanExit, RemovalPosition: source.removalPosition,
				IsReachable: last.isOpen && now-last.receivedAt < sessionTimeout,
				SilentTime:  silentTime, HealthyTime: last.receivedAt - last.healthySince, RequestTime: now - last.awaitedSince,
			})
		}
	}
	return servers
}

func (t *tracker) receiveReport(source *server, next session) {
	last := t.disk.sessions[source]
	next.receivedAt, next.healthySince = t.world.now, t.world.now
	if last.startCount == next.startCount && last.report.IsHealthy() && next.report.IsHealthy() && last.report.RunningPosition == next.report.RunningPosition {
		next.healthySince = last.healthySince
	}
	if next.followsCleanExit = last.hasDeparted; last.startCount == next.startCount {
		next.followsCleanExit = last.followsCleanExit
	}
	if next.awaitedSince = t.world.now; last.report.AwaitedPosition == next.report.AwaitedPosition {
		next.awaitedSince = last.awaitedSince
	}
	if t.disk.sessions[source] = next; next.isOpen && source.removalCause == membership.RemovalExpired {
		source.isRemoved = false
	}
	t.sendAssignment(source)
}

func (t *tracker) sendAssignment(receiver *server) {
	view, last, sent := t.replica.GetControllerView(), t.disk.sessions[receiver], receivedAssignment{}
	if state := t.disk.state; view.IsCurrent && state.Version == view.Log.State.Version {
		sent.version, sent.Assignment = state.Version, state.Assign(state.ApplyRollbacks(view.Newest.GetState()), channelName, receiver.config.Self, last.report)
	} else if view.IsCurrent {
		return // The next tick saves the state.
	}
	if last.isOpen && last.startCount == receiver.startCount {
		t.world.sendPacket(&t.host, &receiver.host, func() { receiver.receiveAssignment(slices.Index(t.world.trackers, t), view.Newest, sent) })
	}
}
