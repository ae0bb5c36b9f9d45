package control

import (
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/consensus/consensustest"
	"rackswarm/internal/format/record"
)

type tracker struct {
	host

	world  *world
	member consensustest.Member
	// diskState is the most that the next process can tell about the log.
	diskState consensuspb.DiskState
	disk      trackerDisk
	// runningSince is the start of the process, or the end of its last pause.
	runningSince, tickedAt time.Duration
}

// trackerDisk is what a tracker has besides its log.
type trackerDisk struct {
	state    rollout.State // the last one from which it has sent assignments
	sessions map[*server]session
}

func (w *world) addTracker(address string) {
	added := &tracker{world: w}
	added.member = w.newMember(&added.host, address, "")
	w.trackers = append(w.trackers, added)
	added.startProcess()
}

func (t *tracker) readClock() time.Time { return time.Unix(1e9, 0).Add(t.world.now) }

// eraseDisk takes effect at the next start.
func (t *tracker) eraseDisk() {
	t.disk, t.member.Disk, t.diskState = trackerDisk{}, consensustest.Disk{}, consensuspb.DiskState_DISK_STATE_LOST
}

// startProcess ends any earlier process.
func (t *tracker) startProcess() {
	w, stored := t.world, t.disk.sessions
	t.isDown, t.pausedUntil, t.startCount, t.disk.sessions = false, 0, t.startCount+1, map[*server]session{}
	t.runningSince, t.tickedAt, t.member.Newest = w.now, w.now, w.committed // The servers supply the record.
	for source, last := range stored {
		t.disk.sessions[source] = session{report: last.report, hasDeparted: last.hasDeparted}
	}
	t.member.Start(t.diskState)
	t.diskState = consensuspb.DiskState_DISK_STATE_INTACT
	t.member.Apply(func(now time.Time) {
		t.member.Replica.AddOwnAddress(now, t.member.Address)
		t.member.Replica.SetNodes(now, consensus.Nodes{AreCollected: true})
	})
	w.repeatOn(&t.host, consensus.TickInterval, t.runController)
}

func (t *tracker) runController() {
	if t.world.now-t.tickedAt > 3*time.Second {
		t.runningSince = t.world.now
	}
	t.tickedAt = t.world.now
	view := t.member.Replica.GetControllerView()
	if !view.LeaderSince.IsZero() {
		listeningTime := min(t.readClock().Sub(view.LeaderSince), t.world.now-t.runningSince)
		input := t.buildInput(view.Newest.GetState(), listeningTime)
		if entry := view.Log.NewEntry(input, uint64(t.readClock().UnixMicro())); entry != nil {
			t.world.checkDecision(view.Log.State, view.Log.ApplyEntry(entry).State, input)
			t.member.Apply(func(now time.Time) { t.member.Replica.ProposeControllerEntry(now, entry) })
		}
	}
	if view.IsCurrent && view.Log.State.Version != t.disk.state.Version {
		t.disk.state = view.Log.State
		t.world.checkState(view.Log.State)
		for _, receiver := range t.world.listSubscribers() {
			t.sendAssignment(receiver)
		}
	}
}

// getCommittedView returns the state from which the tracker may send assignments, with its record. isCurrent is false without a leader.
func (t *tracker) getCommittedView() (state rollout.State, newest *record.Record, isCurrent bool) {
	view := t.member.Replica.GetControllerView()
	return t.disk.state, view.Newest, view.IsCurrent && t.disk.state.Version == view.Log.State.Version
}
