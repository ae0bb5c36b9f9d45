// Package consensus orders the records of a fleet among the members of its tracker group.
//
// The order comes from Raft: an entry is a signed record, and the state machine
// commits it if it extends the last one. Raft requires that a voter forgets
// nothing, but a process cannot tell its own disk from a restored one. So no voter
// outlasts its process. A tracker that starts takes a new voter ID, and the leader
// substitutes it for the old one by a joint configuration change.
//
// A cluster is one Raft log, held in memory. It ends when it loses a majority of
// its voters, or commits a record with other members. The members then form the
// next cluster from their ledgers and acceptor states, under the rules in bootstrap.go.
//
// Only committed records enter the ledger, from which the nodes receive them.
// A Replica starts no goroutine, reads no clock, waits for no disk, and is not safe for concurrent use.
package consensus

import (
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

const (
	// TickInterval is the period at which the owner of a Replica calls Tick, and that of heartbeats.
	TickInterval = 100 * time.Millisecond
	// electionTimeout is the least time without a leader before an election.
	electionTimeout = 8 * TickInterval
	// clusterTimeout is the time without a leader after which a voter leaves its cluster.
	clusterTimeout = 2500 * time.Millisecond
	// statusTimeout is the age after which the status of a member is disregarded.
	statusTimeout = 1500 * time.Millisecond
	// retryInterval separates attempts to replace a voter, and to store after a disk error.
	retryInterval = 500 * time.Millisecond
	// probeInterval is the longest time without a write, and so until a hung disk shows.
	probeInterval = 3 * time.Second
	// offerTimeout is how long a record that forms or recovers a group stays on offer.
	offerTimeout = 3 * time.Second
)

// Ledger is the part of record.Ledger that a Replica uses. It is safe for
// concurrent use, and Accept succeeds only once the record is durable.
type Ledger interface {
	GetNewest() *record.Record
	Accept(envelope []byte) (isNewer bool, err error)
	DetectFork(committed *record.Record) error
}

// Config holds the dependencies of a Replica.
type Config struct {
	Ledger       Ledger
	VerifyRecord func(envelope []byte) (*record.Record, error)
	// FindRecord, which may be nil, is record.Ledger.FindRecord. It supplies the bases of patches.
	FindRecord func(position record.Position) *record.Record
	// AcceptorState is the last one stored, or nil. StoreAcceptorState returns once its argument is durable.
	AcceptorState      *consensuspb.AcceptorState
	StoreAcceptorState func(*consensuspb.AcceptorState) error
	// ControllerState is the last state of the rollout controller that the owner has stored.
	ControllerState rollout.State
	// ProbeDisk returns once a write that is not needed has passed through the disk, or has failed.
	ProbeDisk func()
	// CheckWitnesses succeeds if enough nodes have reported for a resumption, and the ledger includes their records.
	CheckWitnesses func(Resumption) error
	// HasCopies reports whether a quorum of the nodes has stored the committed record at position, or a later one.
	HasCopies func(position record.Position) bool
	// HasLostDisk returns that field of consensuspb.Status.
	HasLostDisk func() bool
	// MayHaveOldDisk is the first value of that field of consensuspb.Status.
	MayHaveOldDisk bool
	// SendMessage must not block, and may drop the message.
	SendMessage func(address string, message *consensuspb.Message)
	// Token is a secret of this process.
	Token  []byte
	Random *rand.Rand
	Logger *slog.Logger
}

// Replica is the part of one tracker process in its group.
type Replica struct {
	config      Config
	tokenDigest []byte
	now         time.Time // of the call in progress

	voterID        uint64 // used in one cluster at most
	voterCreatedAt time.Time
	cluster        *cluster // nil while this is in none
	// isCurrent is set once the process has caught up with a leader. It then knows
	// every record that any process at its address has accepted.
	isCurrent      bool
	mayHaveOldDisk bool // as in consensuspb.Status
	// earlierClusterIDs are those of the last working clusters that the process has left. It is immutable.
	earlierClusterIDs []uint64
	// firstRecord is the last record without a parent that was proposed while the ledger was empty.
	firstRecord  *record.Record
	members      record.TrackerGroup // of the newest record
	memberChange memberChange

	writes     writeQueue
	controller controllerReplica

	// offer is a record that forms or recovers the group.
	offer     *record.Record
	offeredAt time.Time

	peers        map[string]*peer // by address
	ownAddresses map[string]bool
	// bootstrapAt is when this member forms a cluster, or zero while bootstrapError is set.
	bootstrapAt    time.Time
	bootstrapError error

	startedReadID, finishedReadID uint64
}

// NewReplica returns a Replica that is in no cluster.
func NewReplica(config Config, now time.Time) *Replica {
	digest := sha256.Sum256(config.Token)
	replica := &Replica{
		config: config, tokenDigest: digest[:], now: now, voterCreatedAt: now, mayHaveOldDisk: config.MayHaveOldDisk,
		writes: writeQueue{acceptorState: config.AcceptorState, storedAcceptorState: config.AcceptorState, finishedAt: now},
		peers:  map[string]*peer{}, ownAddresses: map[string]bool{}, controller: controllerReplica{state: config.ControllerState},
	}
	replica.voterID = replica.generateID()
	replica.advance()
	return replica
}

// generateID avoids 0 and the highest values, which Raft reserves.
func (r *Replica) generateID() uint64 { return 1 + r.config.Random.Uint64N(1<<63) }

// Tick advances the timeouts.
func (r *Replica) Tick(now time.Time) {
	r.now = now
	if r.cluster != nil {
		r.cluster.node.Tick()
		r.updateOriginError(r.cluster.joinedAt)
	}
	if r.memberChange.previousAddresses != nil && r.CheckWritable() == nil && r.config.HasCopies(r.memberChange.position) {
		r.memberChange = memberChange{}
	}
	r.advance()
}

// advance does whatever the last input has made possible.
func (r *Replica) advance() {
	// A process that was running before its group was formed has lost nothing, even if it has yet to join.
	if r.firstRecord != nil && r.GetNewest().Includes(r.firstRecord) {
		r.isCurrent, r.mayHaveOldDisk = true, false
	}
	if r.offer != nil && (r.now.Sub(r.offeredAt) > offerTimeout || !r.CanCommit(r.offer)) {
		r.offer = nil
	}
	if r.cluster != nil {
		r.replaceVoter()
		r.runCluster()
	}
	if r.trackMembers(); r.cluster == nil {
		r.tryBootstrap()
	}
	r.mayHaveOldDisk = r.mayHaveOldDisk && (!r.IsDiskCurrent() || r.CheckAcceptsRecords() != nil)
	r.updateLeaderSince()
}

func (r *Replica) isChildOfNewest(child *record.Record) bool {
	return child.State.ParentDigest == r.GetNewest().GetDigest()
}

// CanCommit reports whether proposed may follow the newest record.
func (r *Replica) CanCommit(proposed *record.Record) bool { return canFollow(proposed, r.GetNewest()) }

// canFollow allows that a recovery has several parents, and any that are above newest.
func canFollow(proposed, newest *record.Record) bool {
	if proposed.State.Action == record.ActionRecoverGroup {
		return proposed.Digest != newest.GetDigest() && proposed.Includes(newest)
	}
	return proposed.State.ParentDigest == newest.GetDigest()
}

// Propose tries once to commit proposed. It is safe to repeat, at any member: the
// outcome shows in the ledger, where at most one child of a record ever appears.
func (r *Replica) Propose(now time.Time, proposed *record.Record) {
	if r.now = now; r.GetNewest() == nil && r.CanCommit(proposed) && proposed.State.Action == record.ActionFormGroup {
		r.firstRecord = proposed
	}
	switch {
	case !r.CanCommit(proposed):
	case proposed.State.Trackers.ID != r.GetNewest().GetState().Trackers.ID:
		r.acceptOffer(proposed)
	case r.cluster != nil && r.cluster.originError == nil && !r.isProposalRedundant(proposed):
		_ = r.cluster.node.Propose(proposed.EncodePatch(r.GetNewest())) // dropped while there is no leader
	}
	r.advance()
}

// AddCommitted stores a record, which may be nil, that another member has committed.
func (r *Replica) AddCommitted(now time.Time, committed *record.Record) {
	r.now = now
	r.storeCommitted(committed)
	r.advance()
}

// acceptOffer keeps the first of concurrent offers, so that this process counts towards one group.
func (r *Replica) acceptOffer(offered *record.Record) {
	if r.offer == nil {
		r.offer = offered
		if r.isRecovering() && r.cluster != nil {
			r.leaveCluster("an operator is recovering the group")
		}
	}
	if r.offer.Digest == offered.Digest {
		r.offeredAt = r.now
	}
}

func (r *Replica) isRecovering() bool {
	return r.offer != nil && r.offer.State.Action == record.ActionRecoverGroup
}

// ListAddresses returns the addresses of the members, which the owner polls. The caller must not modify them.
func (r *Replica) ListAddresses() []string {
	if r.offer != nil {
		return r.offer.State.Trackers.Addresses
	}
	return r.GetNewest().GetState().Trackers.Addresses
}

// findOwnAddress returns the first address of a member that leads to this process.
func (r *Replica) findOwnAddress() (address string, isMember bool) {
	addresses := r.ListAddresses()
	if index := slices.IndexFunc(addresses, func(address string) bool { return r.ownAddresses[address] }); index >= 0 {
		return addresses[index], true
	}
	return "", false
}

// StartRead asks the leader to confirm that it still leads. Once IsReadFinished
// reports true for the result, the ledger holds every record committed before the call.
// A request can be lost, so callers repeat it and keep the first result.
func (r *Replica) StartRead(now time.Time) (readID uint64) {
	r.now = now
	r.startedReadID++
	if r.cluster != nil {
		r.cluster.node.ReadIndex(encodeReadContext(r.voterID, r.startedReadID))
	}
	r.advance()
	return r.startedReadID
}

// IsReadFinished reports whether the read with readID, or a later one, is confirmed.
func (r *Replica) IsReadFinished(readID uint64) bool { return r.finishedReadID >= readID }

// GetPending returns the child of the newest record that this member has accepted, or nil.
// It may have been committed without this member's knowledge.
func (r *Replica) GetPending() *record.Record { return r.decodePending(r.writes.acceptorState) }

func (r *Replica) decodePending(acceptorState *consensuspb.AcceptorState) *record.Record {
	pending := r.decodeRecord(acceptorState.GetPendingEnvelope())
	if pending == nil || !r.isChildOfNewest(pending) {
		return nil
	}
	return pending
}

// decodeRecord returns nil for an empty or invalid envelope. encoded may also be a patch against one of bases.
func (r *Replica) decodeRecord(encoded []byte, bases ...*record.Record) *record.Record {
	envelope, err := record.ApplyPatch(encoded, bases...)
	if err != nil || len(envelope) == 0 {
		return nil
	}
	verified, err := r.config.VerifyRecord(envelope)
	if err != nil {
		r.config.Logger.Warn("record from a member refused", "error", err)
	}
	return verified
}
