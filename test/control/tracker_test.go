package control

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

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
		input := t.buildInput(view.Newest.GetState(), listeningTime)
		if entry := view.Log.NewEntry(input, uint64(t.readClock().UnixMicro())); entry != nil {
			t.world.checkDecision(view.Log.State, view.Log.ApplyEntry(entry).State, input)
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

// getCommittedView returns the state from which the tracker may send assignments, with its record. isCurrent is false without a leader.
func (t *tracker) getCommittedView() (state rollout.State, newest *record.Record, isCurrent bool) {
	view := t.replica.GetControllerView()
	return t.disk.state, view.Newest, view.IsCurrent && t.disk.state.Version == view.Log.State.Version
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
