// Package consensus replicates the state of a fleet among the members of its tracker group: the
// newest record, the rollout controller, the membership and the audit log.
//
// It is etcd's Raft on a durable log. The members are the trackers that the newest record names. If
// those are fewer than three, origins and servers are members too; members.go selects them.
//
// Raft requires that a voter forgets nothing. So a voter ID lasts only as long as its disk is known
// to be intact: not emptied, not restored, and not mounted again. After any other start the process
// is idle. It has a new ID, which the leader substitutes for the old one, and keeps its old log until
// the leader's snapshot replaces it.
//
// A cluster is a sequence of such changes. Once too few of its voters remain, they become idle too,
// and the member with the most advanced log founds the next cluster, under the rules in founding.go.
// model/log.pml is a model of those rules.
//
// A Replica starts no goroutine, reads no clock, waits for no disk, and is not safe for concurrent use.
package consensus

import (
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// TickInterval is the period at which the owner of a Replica calls Tick.
	TickInterval = 100 * time.Millisecond
	// retryInterval separates the repetitions of a proposal, and of a failed write.
	retryInterval = 500 * time.Millisecond
	// maxEarlierIDCount limits that field of consensuspb.Identity.
	maxEarlierIDCount = 16
	// probeInterval is the longest time without a write, and so until a hung disk shows.
	probeInterval = 3 * time.Second
)

// Ledger is the part of record.Ledger that a Replica reads.
type Ledger interface {
	GetNewest() *record.Record
	GetPinnedFleetName() string
}

// Config holds the dependencies of a Replica. Its functions must not block, or call the Replica.
type Config struct {
	// NodeName is that of an origin or a server, and empty for a tracker.
	NodeName string
	Stored   Stored
	// DiskState is the most that the process can tell about the disk from which it has read Stored.
	DiskState consensuspb.DiskState
	// Imported, which may be nil, is the state in the files of a version without a log. It applies only to an empty Stored.
	Imported     *State
	Ledger       Ledger
	VerifyRecord VerifyFunc
	// OnRecord and OnMembers receive what is committed, in order. They may receive it again.
	OnRecord  func(*record.Record)
	OnMembers func(*trackerpb.Membership)
	// SendMessage may drop the message.
	SendMessage func(address string, message *consensuspb.Message)
	// Token is a secret of this process.
	Token  []byte
	Random *rand.Rand
	Logger *slog.Logger
}

// Replica is the part of one process in the tracker group.
type Replica struct {
	config         Config
	tokenDigest    []byte
	now, startedAt time.Time // now is that of the call in progress

	identity  *consensuspb.Identity // immutable
	hardState *raftpb.HardState     // immutable
	log       *log                  // nil without one
	writes    writeQueue
	published *record.Record // the last argument of OnRecord
	// committedController is the last state of the controller that was known to be committed.
	committedController rollout.Log

	*voter // nil while the process is idle
	node   *raft.RawNode

	hasWebhook bool
	// contacted are the members that have answered this process while it had a leader.
	contacted  []*consensuspb.Voter
	handover   handover
	peers      peerTable
	candidates candidateSet
	founding   founding

	startedReadID, finishedReadID uint64
}

// NewReplica resumes the stored voter if its disk is intact, and otherwise returns an idle Replica.
func NewReplica(config Config, now time.Time) *Replica {
	digest := sha256.Sum256(config.Token)
	r := &Replica{
		config: config, tokenDigest: digest[:], now: now, startedAt: now, writes: writeQueue{finishedAt: now}, peers: newPeerTable(),
		identity: config.Stored.Identity, hardState: config.Stored.HardState, founding: founding{err: errElecting},
	}
	r.config.Stored, r.config.Imported = Stored{}, nil
	diskState := min(config.DiskState, r.identity.GetDiskState())
	isLost := config.DiskState == consensuspb.DiskState_DISK_STATE_LOST
	isResumed := config.DiskState == consensuspb.DiskState_DISK_STATE_INTACT && r.identity != nil
	if snapshot := config.Stored.Snapshot; snapshot != nil {
		var err error
		if r.log, err = decodeLog(snapshot, config.Stored.Entries, config.VerifyRecord); err != nil {
			config.Logger.Warn("log is damaged; the member will catch up as with an empty disk", "error", err)
			r.log, isLost, isResumed = nil, true, false
			r.writes.replaceLog(nil)
		}
	} else if r.identity == nil && config.Imported != nil {
		r.importState(config.Imported)
		diskState, isLost = max(config.DiskState, consensuspb.DiskState_DISK_STATE_UNVERIFIED), false
	}
	switch {
	case !isResumed && isLost:
		r.forgetAcknowledgements()
	case !isResumed:
		r.becomeIdle(diskState)
	case r.identity.GetClusterId() != 0:
		r.startVoter()
	}
	r.publishState()
	r.advance()
	return r
}

// importState makes state a log whose members are the trackers of its head.
func (r *Replica) importState(state *State) {
	state.configuration = &consensuspb.Configuration{Voters: listTrackerVoters(state.Head)}
	snapshot := newSnapshot(state, 1, 1)
	r.log = newLog(snapshot, state, r.config.VerifyRecord)
	r.writes.replaceLog(snapshot)
}

// generateID avoids 0 and the highest values, which Raft reserves.
func (r *Replica) generateID() uint64 { return 1 + r.config.Random.Uint64N(1<<63) }

func (r *Replica) isTracker() bool { return r.config.NodeName == "" }

func (r *Replica) editIdentity(edit func(next *consensuspb.Identity)) {
	r.identity = proto.CloneOf(r.identity)
	edit(r.identity)
	r.writes.version++
}

// becomeIdle takes a new voter ID, and keeps the log. That is always safe, since to the other voters it is a permanent crash.
func (r *Replica) becomeIdle(diskState consensuspb.DiskState) {
	commitIndex := uint64(0)
	if r.identity.GetOwnsLog() {
		commitIndex = r.hardState.GetCommit()
	}
	if r.log != nil {
		r.log.applyUntil(commitIndex)
	}
	next := &consensuspb.Identity{VoterId: r.generateID(), DiskState: diskState, MaxTerm: max(r.identity.GetMaxTerm(), r.hardState.GetTerm())}
	if earlier := r.identity.GetEarlierIds(); r.identity.GetDiskState() == consensuspb.DiskState_DISK_STATE_LOST {
		next.EarlierIds = slices.Concat(earlier[max(0, len(earlier)+1-maxEarlierIDCount):], []uint64{r.identity.GetVoterId()})
	}
	r.identity = next
	r.voter, r.node, r.hardState, r.writes.responses = nil, nil, &raftpb.HardState{}, nil
	if r.writes.version++; r.log != nil { // The commit index ends with the voter, so the snapshot takes over what it covered.
		snapshot, _ := r.log.Snapshot() // The applied entry has a term.
		r.writes.addToLog(snapshot, nil)
	}
}

// forgetAcknowledgements is becomeIdle for a disk that may lack what it has acknowledged under any of its IDs.
func (r *Replica) forgetAcknowledgements() {
	r.becomeIdle(consensuspb.DiskState_DISK_STATE_LOST)
	r.editIdentity(func(next *consensuspb.Identity) { next.EarlierIds = nil })
}

func (r *Replica) leaveCluster(reason string) {
	r.config.Logger.Info("left the cluster", "reason", reason)
	r.becomeIdle(r.identity.GetDiskState())
	r.publishState()
}

// deleteLog makes the process idle, as with an empty disk.
func (r *Replica) deleteLog(reason string) {
	r.config.Logger.Info("deleted the log of the tracker group", "reason", reason)
	r.log = nil
	r.forgetAcknowledgements()
	r.writes.replaceLog(nil)
}

// Tick advances the timeouts.
func (r *Replica) Tick(now time.Time) {
	r.now = now
	r.peers.expireCallers(now)
	if r.node != nil && r.CheckDisk() == nil {
		r.tickVoter()
	}
	r.advance()
	r.reviewMembers()
}

// reviewMembers acts on the statuses of the peers, and on the time.
func (r *Replica) reviewMembers() {
	r.expireOffer()
	r.checkMembership()
	switch {
	case r.CheckDisk() != nil:
	case r.isLeader():
		r.leadMembers()
	case !r.hasLeader() && !r.isStopping():
		r.tryFounding()
	}
	if r.CheckWritable() == nil {
		r.recordContacts()
		r.adoptLedger()
	}
	if r.isStopping() && !r.handover.isFinished {
		r.handover.isFinished = r.tryHandover()
	}
	r.advance()
}

// getState returns the applied state, or nil. It may be that of an earlier cluster.
func (r *Replica) getState() *State {
	if r.log == nil {
		return nil
	}
	return r.log.state
}

func (r *Replica) getConfiguration() *consensuspb.Configuration {
	if r.log == nil {
		return nil
	}
	return r.log.state.configuration
}

// getHead returns the last record of the applied state, or nil.
func (r *Replica) getHead() *record.Record {
	if r.log == nil {
		return nil
	}
	return r.log.state.Head
}

// GetNewest returns the highest record that is known to be committed, whether the ledger has stored it or not.
func (r *Replica) GetNewest() *record.Record {
	if newest := r.config.Ledger.GetNewest(); r.published == nil || !r.published.Includes(newest) {
		return newest
	}
	return r.published
}

// publishState passes the whole state to the owner, if it is committed.
func (r *Replica) publishState() {
	if r.log != nil && r.log.isEstablished() {
		r.publishHead()
		r.config.OnMembers(r.log.state.Members.ListChanges(0))
	}
}

func (r *Replica) publishHead() {
	if head := r.getHead(); head != r.published {
		r.published = head
		r.config.OnRecord(head)
	}
}
