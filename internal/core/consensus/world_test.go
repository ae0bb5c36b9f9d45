package consensus

import (
	"container/heap"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	pollInterval   = 200 * time.Millisecond
	reportInterval = 400 * time.Millisecond
	// startupDelay is the time for which a tracker collects records from the servers.
	startupDelay = 2500 * time.Millisecond
	// otherFleetAddress is that of the tracker of a second fleet with the same credentials.
	otherFleetAddress = "staging:7070"
)

// world runs trackers and servers in virtual time. A seed determines a run.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events eventQueue
	// scheduledCount orders the events of one instant.
	scheduledCount int

	trackers []*simulatedTracker
	servers  []*simulatedServer
	records  map[string]*record.Record // every signed record, by envelope
	// parents is the true ancestry, against which that of package record is checked.
	parents map[*record.Record][]*record.Record
	// committed holds the records that any ledger has stored, in that order.
	committed []*record.Record
	// mayFork is set if the faults go beyond the conditions under which the fleet keeps one history.
	mayFork bool
	// forgotten holds the records that a tracker's disk has lost while no server had them.
	forgotten []*record.Record
	// onCommit, if set, is called when a ledger is the first to store a record.
	onCommit func(*memoryLedger)

	oneWayDelay, maxJitter time.Duration
	lossRate               float64
	isCut                  func(from, to *host) bool
	// blockedDialer, if set, answers the polls of the other trackers, but cannot connect to them.
	blockedDialer *simulatedTracker
}

type event struct {
	at    time.Duration
	order int
	run   func()
}

type eventQueue []event

func (q *eventQueue) Len() int { return len(*q) }
func (q *eventQueue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}
func (q *eventQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *eventQueue) Push(pushed any) {
	added, _ := pushed.(event)
	*q = append(*q, added)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// host is a machine. Events for a paused host wait, and those for an ended process are lost.
type host struct {
	side        int // of a partition
	isDown      bool
	startCount  int
	pausedUntil time.Duration
	// afterEvent, if set, runs after each event of the process.
	afterEvent func()
}

// memoryLedger is a Ledger whose copy is a backup.
type memoryLedger struct {
	world   *world
	history []*record.Record
	forks   []*record.Record
	isFull  bool
}

var errDiskFull = errors.New("disk is full")

func (l *memoryLedger) GetNewest() *record.Record {
	if len(l.history) == 0 {
		return nil
	}
	return l.history[len(l.history)-1]
}

func (l *memoryLedger) DetectFork(committed *record.Record) error {
	err := record.CheckConflict(l.GetNewest(), committed)
	// A tracker also counts the unrelated history of most of its servers as a fork.
	if err != nil && !slices.Contains(committed.State.Trackers.Addresses, otherFleetAddress) {
		l.forks = record.ListHeads(append(slices.Clip(l.forks), committed)...)
	}
	return err
}

func (l *memoryLedger) listForks() []*record.Record {
	return slices.DeleteFunc(slices.Clone(l.forks), l.GetNewest().Includes)
}

// isDescendant is record.Record.Includes by the true ancestry.
func (w *world) isDescendant(descendant, ancestor *record.Record) bool {
	isVisited := map[*record.Record]bool{}
	for queue := []*record.Record{descendant}; len(queue) > 0; queue = queue[1:] {
		if queue[0] == ancestor {
			return true
		}
		if !isVisited[queue[0]] {
			queue, isVisited[queue[0]] = append(queue, w.parents[queue[0]]...), true
		}
	}
	return ancestor == nil
}

// findLastCommand returns held or its closest ancestor that is not provisional.
func (w *world) findLastCommand(held *record.Record) *record.Record {
	for held.IsProvisional() {
		held = w.parents[held][0]
	}
	return held
}

// canLose reports whether a lost disk explains that the history of head continues without lost: the first record that it lacks is forgotten.
func (w *world) canLose(head, lost *record.Record) bool {
	return w.mayFork || slices.ContainsFunc(w.forgotten, func(first *record.Record) bool {
		return w.isDescendant(lost, first) && !w.isDescendant(head, first) && w.isDescendant(head, w.parents[first][0])
	})
}

// Accept fails the test if the ledger would leave its history, or on a second child of one record, unless canLose allows that.
func (l *memoryLedger) Accept(envelope []byte) (bool, error) {
	w, accepted := l.world, l.world.records[string(envelope)]
	if err := l.DetectFork(accepted); err != nil || l.GetNewest().Includes(accepted) {
		return false, err
	}
	if l.isFull {
		return false, errDiskFull
	}
	require.True(w.t, w.isDescendant(accepted, w.findLastCommand(l.GetNewest())), "at %s, %s replaces %s", w.now, envelope, l.GetNewest().GetEnvelope())
	l.history = append(slices.Clip(l.history), accepted)
	if slices.Contains(w.committed, accepted) {
		return true, nil
	}
	for _, previous := range record.ListHeads(w.committed...) {
		if !w.isDescendant(accepted, previous) && !w.isDescendant(previous, accepted) && !w.canLose(accepted, previous) && !w.canLose(previous, accepted) {
			w.t.Fatalf("at %s, %s and %s are both committed", w.now, previous.Envelope, envelope)
		}
	}
	if w.committed = append(w.committed, accepted); w.onCommit != nil {
		w.onCommit(l)
	}
	return true, nil
}

type disk struct {
	isMountCurrent bool // unset after a reboot, and in a snapshot
	ledger         memoryLedger
	acceptorState  *consensuspb.AcceptorState
	// isLost is set from a loss or a detectable restore until the disk has caught up.
	isLost bool
}

type simulatedTracker struct {
	host
	disk

	address     string
	replica     *Replica
	clockOffset time.Duration
	writeTime   time.Duration // the most that a write takes
	hungUntil   time.Duration // no write finishes before this time
	startedAt   time.Duration
	reports     map[*simulatedServer]serverReport
}

type serverReport struct {
	newest *record.Record
	madeAt time.Duration
}

type simulatedServer struct {
	host

	member       topology.Member
	isContinuous bool
	ledger       memoryLedger
}

func newWorld(t *testing.T, seed uint64, trackerCount, serverCount int) *world {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its election timeouts from crypto/rand
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), records: map[string]*record.Record{}, parents: map[*record.Record][]*record.Record{},
		oneWayDelay: time.Millisecond, maxJitter: time.Millisecond,
	}
	w.healNetwork()
	for index := range trackerCount {
		w.trackers = append(w.trackers, &simulatedTracker{address: fmt.Sprintf("tracker-%d:7070", index), disk: w.newDisk(), writeTime: time.Millisecond})
		w.startTracker(w.trackers[index])
	}
	for index := range serverCount {
		member := topology.Member{Location: topology.Location{Site: fmt.Sprint("site-", index%3)}, Name: fmt.Sprint("server-", index), IsOrigin: index == 0}
		server := &simulatedServer{member: member, ledger: memoryLedger{world: w}}
		w.servers = append(w.servers, server)
		w.startServer(server)
	}
	return w
}

func (w *world) newDisk() disk { return disk{ledger: memoryLedger{world: w}, isLost: true} }

func (w *world) healNetwork() { w.isCut = func(_, _ *host) bool { return false } }

func (w *world) partitionBySide() {
	w.isCut = func(from, to *host) bool { return from.side != to.side }
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.scheduledCount++
	heap.Push(&w.events, event{at: w.now + delay, order: w.scheduledCount, run: run})
}

// scheduleOn runs run in the process that target has now.
func (w *world) scheduleOn(target *host, delay time.Duration, run func()) {
	startCount := target.startCount
	w.schedule(delay, func() {
		switch {
		case target.isDown || target.startCount != startCount:
		case target.pausedUntil > w.now:
			w.scheduleOn(target, target.pausedUntil-w.now, run)
		default:
			if run(); target.afterEvent != nil {
				target.afterEvent()
			}
		}
	})
}

func (w *world) repeatOn(target *host, interval time.Duration, run func()) {
	w.scheduleOn(target, interval, func() {
		run()
		w.repeatOn(target, interval, run)
	})
}

// sendPacket may lose or reorder. A partition also drops the packets in flight.
func (w *world) sendPacket(from, to *host, deliver func()) {
	if !w.isCut(from, to) && w.random.Float64() >= w.lossRate {
		w.scheduleOn(to, w.oneWayDelay+w.drawDuration(w.maxJitter), func() {
			if !w.isCut(from, to) {
				deliver()
			}
		})
	}
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// runUntil reports whether isDone became true within timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := w.now + timeout; !isDone(); {
		if len(w.events) == 0 || w.events[0].at > deadline {
			w.now = deadline
			return false
		}
		next, _ := heap.Pop(&w.events).(event)
		w.now = next.at
		next.run()
	}
	return true
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

func (w *world) readClock(tracker *simulatedTracker) time.Time {
	return time.Unix(1e9, 0).Add(w.now + tracker.clockOffset)
}

func (w *world) findTracker(address string) *simulatedTracker {
	return w.trackers[slices.IndexFunc(w.trackers, func(tracker *simulatedTracker) bool { return tracker.address == address })]
}

// startTracker starts a new process, which ends any earlier one.
func (w *world) startTracker(tracker *simulatedTracker) {
	tracker.isDown, tracker.pausedUntil, tracker.startedAt, tracker.reports = false, 0, w.now, map[*simulatedServer]serverReport{}
	tracker.startCount++
	tracker.clockOffset = w.drawDuration(2000*time.Hour) - 1000*time.Hour
	tracker.replica = NewReplica(Config{
		Ledger:        &tracker.ledger,
		VerifyRecord:  func(envelope []byte) (*record.Record, error) { return w.records[string(envelope)], nil },
		AcceptorState: tracker.acceptorState,
		StoreAcceptorState: func(acceptorState *consensuspb.AcceptorState) error {
			if tracker.ledger.isFull {
				return errDiskFull
			}
			tracker.acceptorState = acceptorState
			return nil
		},
		CheckWitnesses: func(resumption Resumption) error { return w.checkWitnesses(tracker, resumption) },
		HasCopies: func(position record.Position) bool {
			return w.countCopies(tracker, tracker.ledger.GetNewest().GetState(), func(server *simulatedServer) bool { return w.hasStoredFrom(tracker, server, position) }).CheckDurable() == nil
		},
		HasLostDisk:    func() bool { return tracker.isLost },
		MayHaveOldDisk: tracker.isLost || !tracker.isMountCurrent,
		ProbeDisk:      func() {},
		SendMessage: func(address string, message *consensuspb.Message) {
			if receiver := w.findTracker(address); tracker != w.blockedDialer {
				w.sendPacket(&tracker.host, &receiver.host, func() { receiver.replica.HandleMessage(w.readClock(receiver), message) })
			}
		},
		Token:  fmt.Append(nil, tracker.address, tracker.startCount),
		Random: w.random,
		Logger: slog.New(slog.DiscardHandler),
	}, w.readClock(tracker))

	tracker.afterEvent = func() {
		tracker.isLost = tracker.isLost && !tracker.replica.IsDiskCurrent()
		tracker.isMountCurrent = tracker.isMountCurrent || !tracker.replica.MayHaveOldDisk()
		w.startWrite(tracker)
	}
	w.repeatOn(&tracker.host, TickInterval-5*time.Millisecond+w.drawDuration(10*time.Millisecond), func() { tracker.replica.Tick(w.readClock(tracker)) })
	lastPollTimes := map[string]time.Duration{}
	w.repeatOn(&tracker.host, pollInterval, func() {
		for _, address := range tracker.replica.ListAddresses() {
			w.pollTracker(tracker, w.findTracker(address), lastPollTimes)
		}
	})
}

// startWrite makes the write durable some time before the process learns of it.
func (w *world) startWrite(tracker *simulatedTracker) {
	if write := tracker.replica.StartWrite(); write != nil {
		w.scheduleOn(&tracker.host, max(tracker.hungUntil-w.now, w.drawDuration(tracker.writeTime/2)), func() {
			err := write()
			w.scheduleOn(&tracker.host, w.drawDuration(tracker.writeTime/2), func() { tracker.replica.FinishWrite(w.readClock(tracker), err) })
		})
	}
}

// pollTracker discards an answer that a later one has overtaken.
func (w *world) pollTracker(caller, callee *simulatedTracker, lastPollTimes map[string]time.Duration) {
	if caller == w.blockedDialer && callee != caller {
		return
	}
	request, replica := caller.replica.NewPollRequest(callee.address), caller.replica
	w.sendPacket(&caller.host, &callee.host, func() {
		status, answeredAt := proto.CloneOf(callee.replica.HandlePoll(w.readClock(callee), request)), w.now
		w.sendPacket(&callee.host, &caller.host, func() {
			if caller.replica == replica && answeredAt > lastPollTimes[callee.address] {
				lastPollTimes[callee.address] = answeredAt
				replica.HandleStatus(w.readClock(caller), callee.address, status)
			}
		})
	})
}

func (w *world) startServer(server *simulatedServer) {
	server.isDown, server.isContinuous = false, false
	server.startCount++
	w.repeatOn(&server.host, reportInterval/2+w.drawDuration(reportInterval), func() {
		for _, tracker := range w.trackers {
			if w.sendReport(server, tracker); !server.isContinuous {
				w.confirmServer(server, tracker)
			}
		}
	})
}

// sendReport starts an exchange after which both sides have the newer record, and the tracker knows that.
func (w *world) sendReport(server *simulatedServer, tracker *simulatedTracker) {
	newest, madeAt := server.ledger.GetNewest(), w.now
	w.sendPacket(&server.host, &tracker.host, func() {
		if madeAt > tracker.reports[server].madeAt {
			tracker.reports[server] = serverReport{newest, madeAt}
		}
		if newest != nil && w.now >= tracker.hungUntil {
			_, _ = tracker.ledger.Accept(newest.Envelope) // a full disk keeps the report from counting
		}
		if pushed := tracker.ledger.GetNewest(); !newest.Includes(pushed) {
			w.sendPacket(&tracker.host, &server.host, func() {
				if isNewer, _ := server.ledger.Accept(pushed.Envelope); isNewer {
					w.sendReport(server, tracker)
				}
			})
		}
	})
}

func (w *world) isServerMajority(isCounted func(*simulatedServer) bool) bool {
	count := 0
	for _, server := range w.servers {
		if isCounted(server) {
			count++
		}
	}
	return len(w.servers) == 0 || 2*count > len(w.servers)
}

// signRecord returns a child of parent with the given members. A recovery also continues merged.
func (w *world) signRecord(parent *record.Record, action record.Action, addresses []string, merged ...*record.Record) *record.Record {
	previous, parents := parent.GetState(), append([]*record.Record{parent}, merged...)
	state := record.State{
		Position: record.Position{
			Generation: max(1, previous.Position.Generation), Epoch: previous.Position.Epoch, Sequence: previous.Position.Sequence + 1, Nonce: w.random.Uint64(),
		},
		Lineage:      record.NewLineage(parents...),
		ParentDigest: parent.GetDigest(),
		Action:       action,
		Trackers:     record.TrackerGroup{ID: previous.Trackers.ID, Addresses: slices.Sorted(slices.Values(addresses))},
	}
	if action == record.ActionRecoverGroup {
		state.Position.Epoch, state.Position.Sequence = previous.Position.Epoch+1, 1
	}
	if action == record.ActionRotateKey {
		state.Position.Generation, state.Position.Epoch, state.Position.Sequence = previous.Position.Generation+1, 0, 1
	}
	if action == record.ActionRecoverGroup || action == record.ActionFormGroup {
		state.Trackers.ID = 1 + w.random.Uint64N(1<<63)
	}
	envelope := fmt.Appendf(nil, "record %s (#%d, %s)%100s", state.Position, len(w.records), action, "") // The padding makes patches smaller than envelopes.
	signed := &record.Record{State: state, Envelope: envelope, Digest: sha256.Sum256(envelope)}
	w.records[string(envelope)], w.parents[signed] = signed, parents
	return signed
}

func listAddresses(trackers []*simulatedTracker) []string {
	var addresses []string
	for _, tracker := range trackers {
		addresses = append(addresses, tracker.address)
	}
	return addresses
}

// commitRecord proposes at trackers until one has committed proposed, and reports whether that happened within timeout.
func (w *world) commitRecord(proposed *record.Record, timeout time.Duration, trackers ...*simulatedTracker) bool {
	isCommitted := func() bool {
		return slices.ContainsFunc(trackers, func(tracker *simulatedTracker) bool {
			return tracker.ledger.GetNewest().Includes(proposed)
		})
	}
	for deadline := w.now + timeout; w.now < deadline; {
		for _, tracker := range trackers {
			w.scheduleOn(&tracker.host, 0, func() { tracker.replica.Propose(w.readClock(tracker), proposed) })
		}
		if w.runUntil(proposalInterval, isCommitted) {
			return true
		}
	}
	return false
}

// formGroup commits the first record, and waits until every member follows the leader.
func (w *world) formGroup(members ...*simulatedTracker) {
	w.t.Helper()
	require.True(w.t, w.commitRecord(w.signRecord(nil, record.ActionFormGroup, listAddresses(members)), 10*time.Second, members...))
	w.requireWritable(members...)
}

func (w *world) requireWritable(trackers ...*simulatedTracker) {
	w.t.Helper()
	w.runUntil(15*time.Second, func() bool {
		return !slices.ContainsFunc(trackers, func(tracker *simulatedTracker) bool { return tracker.replica.CheckAcceptsRecords() != nil })
	})
	for _, tracker := range trackers {
		require.NoError(w.t, tracker.replica.CheckAcceptsRecords(), "%s at %s", tracker.address, w.now)
	}
}

// getNewestCommitted returns the highest record that any ledger has stored, or nil.
func (w *world) getNewestCommitted() (newest *record.Record) {
	for _, committed := range w.committed {
		newest = record.SelectNewer(newest, committed)
	}
	return newest
}
