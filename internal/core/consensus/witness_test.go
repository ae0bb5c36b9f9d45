package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
)

// witnessTimeout is both the time without a report after which a server is unreachable, and that which a command waits for one.
const witnessTimeout = 3 * time.Second

func (w *world) isReachable(tracker *simulatedTracker, server *simulatedServer) bool {
	report, hasReported := tracker.reports[server]
	return hasReported && w.now-report.madeAt < witnessTimeout
}

// replaceVoters gives next, the state of a child of the newest record of tracker, the voters that tracker proposes.
func (w *world) replaceVoters(tracker *simulatedTracker, next *record.State) {
	parent := tracker.ledger.GetNewest().GetState()
	next.Voters, next.PreviousVoters, next.VotersPosition = parent.Voters, parent.PreviousVoters, parent.VotersPosition
	var candidates []witness.Candidate
	for _, server := range w.servers {
		candidates = append(candidates, witness.Candidate{Member: server.member, IsAvailable: w.isReachable(tracker, server)})
	}
	copies := w.countCopies(tracker, parent, func(server *simulatedServer) bool { return w.isReachable(tracker, server) })
	if copies.CanReplaceVoters() && !(&record.Record{State: *next}).IsProvisional() {
		witness.ReplaceVoters(next, witness.SelectVoters(parent.Voters, candidates))
	}
}

func (w *world) hasStoredFrom(tracker *simulatedTracker, server *simulatedServer, position record.Position) bool {
	stored := tracker.reports[server].newest
	return stored.GetState().Position.Compare(position) >= 0 && tracker.ledger.GetNewest().Includes(stored)
}

func (w *world) countCopies(tracker *simulatedTracker, state record.State, hasStored func(*simulatedServer) bool) *witness.Copies {
	copies := witness.NewCopies(state)
	for _, server := range w.servers {
		copies.AddNode(witness.Holder{
			Name: server.member.Name, IsOrigin: server.member.IsOrigin, HasStored: hasStored(server),
			HasStoredVoters: w.hasStoredFrom(tracker, server, state.VotersPosition),
			IsReachable:     w.isReachable(tracker, server), HasExited: server.isDown && !w.isCut(&server.host, &tracker.host),
		})
	}
	return copies
}

// hasCopies reports whether tracker may confirm signed, which it has committed at committedAt.
func (w *world) hasCopies(tracker *simulatedTracker, signed *record.Record, committedAt time.Duration) bool {
	copies := w.countCopies(tracker, signed.State, func(server *simulatedServer) bool { return tracker.reports[server].newest.Includes(signed) })
	return copies.CheckDurable() == nil && (copies.IsComplete() || w.now-committedAt >= witnessTimeout)
}

// confirmServer makes server continuous once a leader has confirmed, after its start, a record that it holds.
func (w *world) confirmServer(server *simulatedServer, tracker *simulatedTracker) {
	w.sendPacket(&server.host, &tracker.host, func() {
		readID, startCount := tracker.replica.StartRead(w.readClock(tracker)), server.startCount
		w.scheduleOn(&tracker.host, reportInterval, func() {
			if newest := tracker.ledger.GetNewest(); tracker.replica.IsReadFinished(readID) && tracker.replica.CheckAcceptsRecords() == nil {
				w.sendPacket(&tracker.host, &server.host, func() {
					server.isContinuous = server.isContinuous || server.startCount == startCount && server.ledger.GetNewest().Includes(newest)
				})
			}
		})
	})
}

func (w *world) checkWitnesses(tracker *simulatedTracker, resumption Resumption) error {
	if w.now-tracker.startedAt < startupDelay {
		return errors.New("the tracker is starting")
	}
	newest, since := tracker.ledger.GetNewest(), w.now+resumption.Since.Sub(w.readClock(tracker))
	poll := w.buildPoll(newest, func(server *simulatedServer) bool {
		return tracker.reports[server].madeAt > since && newest.Includes(tracker.reports[server].newest)
	})
	err := poll.CheckResumption(resumption.HasIntactDisks)
	if resumption.NeedsOriginRecords {
		err = poll.CheckOriginRecords()
	}
	if err != nil {
		return fmt.Errorf("too few servers have answered: %w", err)
	}
	return nil
}

func (w *world) buildPoll(newest *record.Record, hasAnswered func(*simulatedServer) bool) witness.Poll {
	poll := witness.Poll{Newest: newest.GetState()}
	for _, server := range w.servers {
		poll.Nodes = append(poll.Nodes, witness.Node{Name: server.member.Name, IsOrigin: server.member.IsOrigin, IsContinuous: server.isContinuous, HasAnswered: hasAnswered(server)})
	}
	return poll
}

// survivesSnapshots is the condition of the guarantee for a restore that a tracker cannot detect: a server has the newest record.
func (h *history) survivesSnapshots() bool {
	newest := h.getNewestCommitted()
	return h.isEverythingWitnessed() && slices.ContainsFunc(h.servers, func(server *simulatedServer) bool {
		return !server.member.IsOrigin && server.ledger.GetNewest() == newest
	})
}

// swapServers lets one or two servers confirm commands alone. They then stop, the others return, and every tracker loses its disk.
func (h *history) swapServers() {
	const phaseDuration = 12 * time.Second
	h.healNetwork()
	h.quietUntil = h.now + 2*phaseDuration
	survivors := []*simulatedServer{pickRandom(h.world, h.servers), pickRandom(h.world, h.servers)}
	setRunning := func(isRunning func(*simulatedServer) bool) {
		for _, server := range h.servers {
			if server.isDown = true; h.isStopped || isRunning(server) {
				h.startServer(server)
			}
		}
	}
	setRunning(func(server *simulatedServer) bool { return slices.Contains(survivors, server) })
	h.schedule(phaseDuration, func() {
		if setRunning(func(server *simulatedServer) bool { return !slices.Contains(survivors, server) }); !h.isStopped {
			h.loseDisks(time.Second, h.trackers...)
			h.schedule(phaseDuration, func() { setRunning(func(*simulatedServer) bool { return true }) })
		}
	})
}

func TestOnlyIntactDisksResumeWhileTheOriginIsDown(t *testing.T) {
	for emptiedCount, expected := range []bool{true, true, false, false} {
		w := newGroupWorld(t, 1, 3)
		w.servers[0].isDown = true
		for index, tracker := range w.trackers {
			if index < emptiedCount {
				tracker.disk = w.newDisk()
			}
			w.startTracker(tracker)
		}
		require.Equal(t, expected, w.commitRecord(w.signNext(), time.Minute, w.trackers...), "%d empty disks", emptiedCount)
		w.startServer(w.servers[0])
		w.requireWritable(w.trackers...)
	}
}

func TestRemountedDisksAcceptNoRecordUntilTheOriginAnswers(t *testing.T) {
	for remountedCount, expected := range []bool{true, true, false, false} {
		w := newGroupWorld(t, 1, 3)
		origin, newest := w.servers[0], w.getNewestCommitted()
		origin.isDown = true
		for _, server := range w.servers[1:] {
			w.startServer(server)
		}
		for range 2 { // A second restart confirms no disk.
			for index, tracker := range w.trackers {
				tracker.isMountCurrent = tracker.isMountCurrent && index >= remountedCount
				w.startTracker(tracker)
			}
			w.runFor(10 * time.Second)
		}
		for _, tracker := range w.trackers {
			require.NoError(t, tracker.replica.CheckWritable(), "the rollout controller runs")
		}
		require.Equal(t, expected, w.commitRecord(w.signRecord(newest, record.ActionConfirm, listAddresses(w.trackers)), 10*time.Second, w.trackers...), "%d remounted disks", remountedCount)
		w.startServer(origin)
		w.requireWritable(w.trackers...)
	}
}
