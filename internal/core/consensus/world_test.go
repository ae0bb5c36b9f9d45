package consensus_test

import (
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/consensus/consensustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

var isTraced = flag.Bool("trace-members", false, "log each fault, and each change of a member")

const (
	intact     = consensuspb.DiskState_DISK_STATE_INTACT
	unverified = consensuspb.DiskState_DISK_STATE_UNVERIFIED
	lost       = consensuspb.DiskState_DISK_STATE_LOST

	// collectionTime is the time for which a tracker collects the records of the nodes.
	collectionTime = 2500 * time.Millisecond
	commandTimeout = 12 * time.Second
)

// world runs trackers and nodes in virtual time. A seed determines a run.
type world struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	events []event // the next one last

	trackers, nodes []*host // the first node is an origin
	records         consensustest.Records
	// committed is the highest record that any member has taken for committed, and confirmed the highest for which a command has succeeded.
	committed, confirmed *record.Record
	// mayFork is set once the faults have exceeded those under which the fleet keeps one history.
	mayFork bool
	// onCommit, if set, is called when a member is the first to commit a record.
	onCommit func(*host)

	oneWayDelay, maxJitter time.Duration
	lossRate               float64
	// carriesRecords makes the nodes exchange records with the trackers, as real ones do. Without it, only the log has them.
	carriesRecords bool
}

type event struct {
	at  time.Duration
	run func()
}

// host is a machine. Events for a paused host wait, and those for an ended process are lost.
type host struct {
	consensustest.Member

	side                   int // of a partition
	machineID              uint64
	isDown, isEphemeral    bool
	isBehindFirewall       bool // It connects to the trackers, but receives no packet of the group.
	startCount             int
	startedAt, pausedUntil time.Duration
	// diskState is the most that the next process can tell about the disk.
	diskState consensuspb.DiskState
}

func newWorld(t *testing.T, seed uint64, trackerCount, nodeCount int) *world {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed) // Raft draws its election timeouts from crypto/rand.
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), records: consensustest.Records{}, oneWayDelay: time.Millisecond, maxJitter: time.Millisecond}
	for index := range trackerCount {
		w.trackers = append(w.trackers, w.addHost(fmt.Sprintf("tracker-%d:7070", index), ""))
	}
	for index := range nodeCount {
		w.nodes = append(w.nodes, w.addHost(fmt.Sprintf("node-%d:7071", index), fmt.Sprint("node-", index)))
	}
	w.start(w.listHosts()...)
	return w
}

// newFormedWorld returns a world whose group has all trackers, and has confirmed a command.
func newFormedWorld(t *testing.T, trackerCount, nodeCount int) *world {
	t.Helper()
	w := newWorld(t, 1, trackerCount, nodeCount)
	w.formGroup(w.trackers...)
	return w
}

func (w *world) formGroup(trackers ...*host) {
	w.t.Helper()
	w.runFor(collectionTime)
	require.True(w.t, w.submit(nil, w.signRecord(nil, record.ActionFormGroup, listAddresses(trackers))), w.describe())
	w.requireCommand()
}

func (w *world) addHost(address, nodeName string) *host {
	added := &host{machineID: 1 + w.random.Uint64N(1<<60)}
	added.Member = consensustest.Member{Address: address, NodeName: nodeName, MaxWriteTime: time.Millisecond, Environment: consensustest.Environment{
		GetTime: w.getTime, Records: w.records, Random: w.random,
		Schedule: func(delay time.Duration, run func()) { w.scheduleOn(added, delay, run) },
		SendPacket: func(address string, deliver func(*consensustest.Member)) {
			receiver := w.listHosts()[slices.IndexFunc(w.listHosts(), func(other *host) bool { return other.Address == address })]
			w.sendPacket(added, receiver, func() { deliver(&receiver.Member) })
		},
		OnRecord: func(committed *record.Record) { w.checkCommitted(added, committed) },
	}}
	if *isTraced {
		added.Logger = slog.New(slog.NewTextHandler(w.t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(address, w.now)
			}
			return attribute
		}}))
	}
	return added
}

func (w *world) tracef(format string, arguments ...any) {
	if *isTraced {
		fmt.Fprintf(w.t.Output(), "%s: %s\n", w.now, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) checkCommitted(source *host, committed *record.Record) {
	if w.committed.Includes(committed) {
		return
	}
	if !committed.Includes(w.committed) && !w.mayFork {
		w.t.Fatalf("at %s, %s has committed %s beside %s\n%s", w.now, source.Address, committed.Envelope, w.committed.Envelope, w.describe())
	}
	if w.committed = committed; w.onCommit != nil {
		w.onCommit(source)
	}
}

func (w *world) listHosts() []*host { return slices.Concat(w.trackers, w.nodes) }

func (w *world) getTime() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) describe() (text string) {
	for _, each := range w.listHosts() {
		trackers, nodes := each.Replica.ListMembers()
		text += fmt.Sprintf("%s (down: %t, newest: %s): %v; %v\n", each.Address, each.isDown, each.Newest.GetEnvelope(), each.Replica.CheckAcceptsRecords(), slices.Concat(trackers, nodes))
	}
	return text
}

func (w *world) schedule(delay time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(w.events, w.now+delay, func(other event, at time.Duration) int { return cmp.Compare(at, other.at) })
	w.events = slices.Insert(w.events, index, event{w.now + delay, run})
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
			run()
		}
	})
}

// sendPacket may lose or reorder. A partition also drops the packets in flight.
func (w *world) sendPacket(from, to *host, deliver func()) {
	if from.side == to.side && !to.isBehindFirewall && w.random.Float64() >= w.lossRate {
		w.scheduleOn(to, w.oneWayDelay+w.drawDuration(w.maxJitter), func() {
			if from.side == to.side {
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
		if len(w.events) == 0 || w.events[len(w.events)-1].at > deadline {
			w.now = deadline
			return false
		}
		next := w.events[len(w.events)-1]
		w.events, w.now = w.events[:len(w.events)-1], next.at
		next.run()
	}
	return true
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

// start starts a new process on each of hosts, which ends any earlier one.
func (w *world) start(hosts ...*host) {
	for _, started := range hosts {
		w.tracef("start %s, %s", started.Address, started.diskState)
		started.isDown, started.pausedUntil, started.startedAt = false, 0, w.now
		started.startCount++
		identity := started.Stored.Identity
		started.Start(started.diskState)
		var watchDisk func()
		watchDisk = func() { // The first write accounts for what the start has found.
			if started.Stored.Identity != identity {
				started.diskState = intact
			} else {
				w.scheduleOn(started, 50*time.Millisecond, watchDisk)
			}
		}
		if watchDisk(); started.NodeName == "" {
			w.collectNodes(started)
		}
	}
}

// collectNodes is the part of a tracker that serves the nodes.
func (w *world) collectNodes(tracker *host) {
	nodes := consensus.Nodes{MachineID: tracker.machineID, AreCollected: w.now-tracker.startedAt >= collectionTime}
	for index, node := range w.nodes {
		if node.Replica == nil || node.isDown || node.side != tracker.side || node.pausedUntil > w.now {
			continue
		}
		nodes.Candidates = append(nodes.Candidates, consensus.Candidate{
			Name: node.NodeName, Address: node.Address, Location: topology.Location{Rack: fmt.Sprint(index % 2)}, IsOrigin: index == 0, IsEphemeral: node.isEphemeral,
			MachineID: node.machineID, InstanceID: uint64(index<<32 | node.startCount), HasLog: node.Replica.HasLog(),
		})
		if w.carriesRecords {
			node.AcceptRecord(tracker.Newest)
			tracker.AcceptRecord(node.Newest)
		}
	}
	tracker.Apply(func(now time.Time) { tracker.Replica.SetNodes(now, nodes) })
	w.scheduleOn(tracker, 250*time.Millisecond, func() { w.collectNodes(tracker) })
}

func (w *world) kill(hosts ...*host) {
	for _, killed := range hosts {
		w.tracef("kill %s", killed.Address)
		killed.isDown = true
	}
}

// reboot starts hosts on a new mount of their disks.
func (w *world) reboot(hosts ...*host) {
	for _, rebooted := range hosts {
		rebooted.diskState = min(rebooted.diskState, unverified)
		w.start(rebooted)
	}
}

// replaceDisk starts target on disk. diskState is unverified for a snapshot of the block device, and lost for any other.
func (w *world) replaceDisk(target *host, disk consensustest.Disk, diskState consensuspb.DiskState) {
	target.Disk, target.diskState = disk, diskState
	w.start(target)
}

func (w *world) signRecord(parent *record.Record, action record.Action, addresses []string) *record.Record {
	previous := parent.GetState()
	state := record.State{
		Position: record.Position{Generation: 1, Epoch: previous.Position.Epoch, Sequence: previous.Position.Sequence + 1, Nonce: w.random.Uint64()},
		Lineage:  record.NewLineage(parent), ParentDigest: parent.GetDigest(), Action: action, FleetName: "fleet",
		Trackers: record.TrackerGroup{ID: previous.Trackers.ID, Addresses: slices.Sorted(slices.Values(addresses))},
	}
	if action == record.ActionRecoverGroup {
		state.Position.Epoch, state.Position.Sequence = previous.Position.Epoch+1, 1
	}
	if action == record.ActionRecoverGroup || action == record.ActionFormGroup {
		state.Trackers.ID = 1 + w.random.Uint64N(1<<63)
	}
	return w.records.Sign(state)
}

func listAddresses(hosts []*host) (addresses []string) {
	for _, each := range hosts {
		addresses = append(addresses, each.Address)
	}
	return addresses
}

func (w *world) isRunning(target *host) bool { return !target.isDown && target.pausedUntil <= w.now }

// submit gives signed to every tracker until one confirms it, or one has another child of parent, or commandTimeout passes.
func (w *world) submit(parent, signed *record.Record) (isConfirmed bool) {
	hasOutcome := func(outcome consensus.Outcome) bool {
		return slices.ContainsFunc(w.trackers, func(tracker *host) bool {
			return w.isRunning(tracker) && consensus.FindOutcome(tracker.Newest, parent, signed) == outcome &&
				(outcome == consensus.OutcomeRejected || tracker.Replica.IsSettled() && tracker.Replica.GetState().Head.Includes(signed))
		})
	}
	for deadline := w.now + commandTimeout; w.now < deadline && !hasOutcome(consensus.OutcomeRejected); {
		for _, tracker := range w.trackers {
			w.scheduleOn(tracker, w.drawDuration(w.maxJitter), func() { tracker.Submit(parent, signed) })
		}
		if w.runUntil(250*time.Millisecond, func() bool { return hasOutcome(consensus.OutcomeCommitted) }) {
			require.True(w.t, signed.Includes(w.confirmed), "at %s, %s lacks the confirmed %s\n%s", w.now, signed.Envelope, w.confirmed.GetEnvelope(), w.describe())
			w.confirmed = signed
			return true
		}
	}
	return false
}

// findWritable returns a tracker that accepts records, or nil.
func (w *world) findWritable() *host {
	for _, index := range w.random.Perm(len(w.trackers)) {
		if tracker := w.trackers[index]; w.isRunning(tracker) && tracker.Replica.CheckAcceptsRecords() == nil {
			return tracker
		}
	}
	return nil
}

// runCommand reports whether a command that keeps the members, or that applies edit to them, is confirmed within commandTimeout.
func (w *world) runCommand(edit ...func(addresses []string) []string) (isConfirmed bool) {
	for deadline := w.now + commandTimeout; w.now < deadline; w.runFor(100 * time.Millisecond) {
		if tracker := w.findWritable(); tracker != nil {
			parent := tracker.Newest
			addresses := slices.Clone(parent.State.Trackers.Addresses)
			for _, apply := range edit {
				addresses = apply(addresses)
			}
			if w.submit(parent, w.signRecord(parent, record.ActionConfirm, addresses)) {
				return true
			}
		}
	}
	return false
}

func (w *world) requireCommand(edit ...func(addresses []string) []string) {
	w.t.Helper()
	require.True(w.t, w.runCommand(edit...), "at %s, no command is confirmed\n%s", w.now, w.describe())
}

// confirmAt returns the record that member confirms for a switch within timeout, or nil.
func (w *world) confirmAt(member *host, timeout time.Duration) (newest *record.Record) {
	replica := member.Replica
	var firstID uint64
	for deadline := w.now + timeout; w.now < deadline && member.Replica == replica; {
		w.scheduleOn(member, 0, func() { member.Apply(func(now time.Time) { firstID = cmp.Or(firstID, replica.StartRead(now)) }) })
		if w.runUntil(250*time.Millisecond, func() bool { return firstID != 0 && replica.IsReadFinished(firstID) }) {
			return replica.GetNewest()
		}
	}
	return nil
}

// findLeader returns nil if no running member leads.
func (w *world) findLeader() *host {
	for _, each := range w.listHosts() {
		trackers, nodes := each.Replica.ListMembers()
		if w.isRunning(each) && slices.ContainsFunc(slices.Concat(trackers, nodes), func(member consensus.Member) bool { return member.IsSelf && member.Role == consensus.RoleLeader }) {
			return each
		}
	}
	return nil
}

// waitForVoters returns once a tracker leads, and exactly the trackers and the nodes at nodeIndexes vote.
func (w *world) waitForVoters(trackerCount int, nodeIndexes ...int) {
	w.t.Helper()
	var expected []string
	for _, index := range nodeIndexes {
		expected = append(expected, w.nodes[index].NodeName)
	}
	require.True(w.t, w.runUntil(time.Minute, func() bool {
		leader := w.findLeader()
		if leader == nil || leader.NodeName != "" {
			return false
		}
		trackers, nodes := leader.Replica.ListMembers()
		isVoting := func(member consensus.Member) bool {
			return member.Role == consensus.RoleLeader || member.Role == consensus.RoleFollower
		}
		return len(trackers) == trackerCount && !slices.ContainsFunc(slices.Concat(trackers, nodes), func(member consensus.Member) bool { return !isVoting(member) }) &&
			slices.EqualFunc(nodes, expected, func(member consensus.Member, name string) bool { return member.NodeName == name })
	}), "at %s, the voters are not %q\n%s", w.now, expected, w.describe())
}
