package consensus

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	stdlog "log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

const (
	// maxInflightCount bounds the unacknowledged messages to one follower.
	maxInflightCount       = 32
	maxEarlierClusterCount = 16
)

var errOtherHistory = errors.New("the log has another history than the ledger")

// cluster is this process's voter in one Raft log.
type cluster struct {
	id   uint64
	node *raft.RawNode
	log  *log

	// originError is why the cluster may lack a record that an origin alone has confirmed, or nil.
	originError error

	joinedAt     time.Time
	leaderSeenAt time.Time
	replacedAt   time.Time // of the last attempt to replace a voter
	// logCurrentAt is the last time at which the ledger held no record that log.head lacks.
	logCurrentAt time.Time
	// awaitedIDs are the participants that have yet to join a cluster which this voter has formed.
	// Until then it keeps their messages in deferred, and so wins no election.
	awaitedIDs []uint64
	deferred   []*raftpb.Message
	// reads are confirmed by the leader, and finish once their index is applied.
	reads []raft.ReadState
}

func (c *cluster) isLeader() bool { return c.node.BasicStatus().RaftState == raft.StateLeader }

// stepMessage applies a message from another voter.
func (c *cluster) stepMessage(message *raftpb.Message) {
	c.deferred, c.awaitedIDs = append(c.deferred, message), slices.DeleteFunc(c.awaitedIDs, func(id uint64) bool { return id == message.GetFrom() })
	if len(c.awaitedIDs) > 0 {
		return
	}
	for _, next := range c.deferred {
		_ = c.node.Step(next) // refuses the responses of a voter that has been replaced
	}
	c.deferred = nil
}

func (r *Replica) hasLeader() bool {
	return r.cluster != nil && r.cluster.node.BasicStatus().Lead != raft.None && r.now.Sub(r.cluster.leaderSeenAt) < electionTimeout
}

func (r *Replica) joinCluster(id uint64, storage *log) {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.voterID, Storage: storage, Applied: storage.appliedIndex,
		HeartbeatTick: 1, ElectionTick: int(electionTimeout / TickInterval), CheckQuorum: true, PreVote: true, AsyncStorageWrites: true, StepDownOnRemoval: true,
		MaxSizePerMsg: record.MaxEnvelopeSize, MaxInflightMsgs: maxInflightCount, MaxUncommittedEntriesSize: maxInflightCount * record.MaxEnvelopeSize,
		Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err) // the configuration is constant
	}
	r.cluster = &cluster{id: id, node: node, log: storage, originError: errElecting, joinedAt: r.now, leaderSeenAt: r.now, logCurrentAt: r.now}
	r.bootstrapAt, r.controller = time.Time{}, controllerReplica{state: r.controller.state}
	r.config.Logger.Debug("joined a cluster", "cluster_id", id, "voter_id", r.voterID)
}

// leaveCluster is always safe, since to the other voters it is a crash.
func (r *Replica) leaveCluster(reason string) {
	r.config.Logger.Debug("left the cluster", "cluster_id", r.cluster.id, "reason", reason)
	if r.cluster.log.appliedIndex > adoptedEntryIndex {
		r.earlierClusterIDs = slices.Concat(r.earlierClusterIDs[max(0, len(r.earlierClusterIDs)+1-maxEarlierClusterCount):], []uint64{r.cluster.id})
	}
	r.cluster, r.voterID, r.voterCreatedAt, r.writes.continuations = nil, r.generateID(), r.now, nil
}

// runCluster handles the output of Raft, then leaves a cluster that is of no more use.
func (r *Replica) runCluster() {
	for r.contributeControllerState(); r.cluster.node.HasReady(); r.contributeControllerState() {
		if err := r.handleReady(r.cluster.node.Ready()); err != nil {
			r.leaveCluster(err.Error())
			return
		}
	}
	if r.cluster.isLeader() {
		r.cluster.leaderSeenAt = r.now
	}
	if err := r.checkCluster(); err != nil {
		r.leaveCluster(err.Error())
	}
}

func (r *Replica) checkCluster() error {
	current, newest := r.cluster, r.GetNewest()
	if current.log.head.Includes(newest) {
		current.logCurrentAt = r.now
	}
	leaderAbsence := r.now.Sub(current.leaderSeenAt)
	switch {
	case current.log.appliedIndex >= adoptedEntryIndex && !current.log.hasMembersOf(newest):
		return errors.New("the members have changed")
	case current.log.controller.IsStarted && r.hasOutdatedMember():
		return errors.New("a member has no rollout controller")
	case r.isReplaced():
		return errors.New("another process answers at its address")
	case newest.ConflictsWith(current.log.head):
		return errOtherHistory
	case r.now.Sub(current.logCurrentAt) > 2*electionTimeout:
		return errors.New("the log lacks a committed record")
	case leaderAbsence > clusterTimeout, leaderAbsence > electionTimeout && !r.reachesMajorityOfCluster():
		return errors.New("it has no leader")
	case current.isLeader() && r.hasLostMajority():
		return errors.New("too many voters have left")
	case leaderAbsence > 2*electionTimeout && current.log.appliedIndex <= firstSnapshotIndex:
		return errors.New("its bootstrap has failed")
	default:
		return r.CheckDisk()
	}
}

// isReplaced reports whether the address of this voter leads to another process.
func (r *Replica) isReplaced() bool {
	return slices.ContainsFunc(r.ListAddresses(), func(address string) bool {
		return r.cluster.log.voterIDs[address] == r.voterID && r.findPeer(address) != nil
	})
}

// hasLostMajority reports whether a voter has left, and the others that answer are too few to replace it.
func (r *Replica) hasLostMajority() bool {
	leftCount, remainingCount := 0, 1
	for _, address := range r.ListAddresses() {
		if known := r.findPeer(address); known != nil && known.voterID == r.cluster.log.voterIDs[address] {
			remainingCount++
		} else if known != nil {
			leftCount++
		}
	}
	return leftCount > 0 && 2*remainingCount <= len(r.ListAddresses())
}

func (r *Replica) reachesMajorityOfCluster() bool {
	voterCount := 1
	for _, address := range r.ListAddresses() {
		if known := r.findPeer(address); known != nil && known.status.GetClusterId() == r.cluster.id {
			voterCount++
		}
	}
	return 2*voterCount > len(r.ListAddresses())
}

func (r *Replica) handleReady(ready raft.Ready) error {
	for _, message := range ready.Messages {
		var err error
		switch message.GetTo() {
		case raft.LocalAppendThread:
			err = r.appendEntries(message)
		case raft.LocalApplyThread:
			err = r.applyEntries(message.GetEntries())
		default:
			r.sendMessage(message)
		}
		if err != nil {
			return err
		}
		for _, response := range message.GetResponses() {
			r.sendResponse(response)
		}
	}
	r.finishReads(ready.ReadStates)
	return r.cluster.log.compactEntries()
}

// sendResponse holds back the acknowledgement of entries until the acceptor state is durable.
// A vote needs no disk, since it ends with the process.
func (r *Replica) sendResponse(response *raftpb.Message) {
	deliver := func() {
		if response.GetTo() == r.voterID {
			_ = r.cluster.node.Step(response) // refuses the acknowledgement of a voter that has been replaced
		} else {
			r.sendMessage(response)
		}
	}
	if response.GetType() == raftpb.MsgAppResp {
		r.writes.runWhenStored(deliver)
	} else {
		deliver()
	}
}

// appendEntries extends the log, and updates the acceptor state to match.
func (r *Replica) appendEntries(message *raftpb.Message) error {
	storage, term := r.cluster.log, r.cluster.node.BasicStatus().GetTerm()
	hasSnapshot := !raft.IsEmptySnap(message.GetSnapshot())
	if hasSnapshot {
		if err := storage.restoreSnapshot(message.GetSnapshot(), r.decodeRecord); err != nil {
			return err
		}
		r.storeCommitted(storage.head)
		r.setController(storage.controller)
		r.markCaughtUp()
	}
	if err := storage.Append(message.GetEntries()); err != nil {
		return err
	}
	if !hasSnapshot && len(message.GetEntries()) == 0 {
		return nil
	}
	pending, lastTerm, err := r.findPendingInLog()
	if r.GetNewest().ConflictsWith(storage.head) {
		return errOtherHistory
	}
	// A log that ends in an earlier term may still lack entries of the leader. A sole voter
	// needs no acceptor state, since nobody learns of an entry before the ledger has it.
	switch {
	case err != nil || lastTerm != term || len(storage.voterIDs) <= 1:
	case pending != nil:
		r.writes.setAcceptorState(&consensuspb.AcceptorState{PendingEnvelope: pending.Envelope, ClusterId: r.cluster.id, Term: term, EarlierClusterIds: r.earlierClusterIDs})
	case r.GetPending() != nil:
		r.writes.setAcceptorState(&consensuspb.AcceptorState{})
	}
	return err
}

// findPendingInLog returns the record that would be the head if the whole log were
// committed, unless it is the head already. It stores that record's ancestors, which
// are committed, since operators sign only children of committed records.
func (r *Replica) findPendingInLog() (pending *record.Record, lastTerm uint64, err error) {
	storage := r.cluster.log
	entries, lastTerm, err := storage.listUnapplied()
	head := storage.head
	for _, entry := range entries {
		if proposed := r.decodeEntry(entry, head); storage.isSuccessor(head, proposed, entry.GetIndex()) {
			r.storeCommitted(head)
			head, pending = proposed, proposed
		}
	}
	return pending, lastTerm, err
}

// isProposalRedundant reports whether this member leads, and its log would not commit proposed. Every member
// repeats every command's proposal, and all but one child of a record would only lengthen the log.
func (r *Replica) isProposalRedundant(proposed *record.Record) bool {
	if !r.cluster.isLeader() {
		return false
	}
	pending, _, _ := r.findPendingInLog() // appendEntries reports an error
	return !r.cluster.log.isSuccessor(cmp.Or(pending, r.cluster.log.head), proposed, adoptedEntryIndex+1)
}

func (r *Replica) applyEntries(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if err := r.applyEntry(entry); err != nil {
			return err
		}
	}
	r.markCaughtUp()
	return nil
}

// markCaughtUp sets isCurrent once the log has applied an entry of a leader.
func (r *Replica) markCaughtUp() {
	r.isCurrent = r.isCurrent || r.cluster.log.appliedIndex > adoptedEntryIndex
}

// decodeEntry may return nil for a record that is no child of head, since an entry is a patch against its parent.
func (r *Replica) decodeEntry(entry *raftpb.Entry, head *record.Record) *record.Record {
	if entry.GetType() != raftpb.EntryNormal || isControllerEntry(entry) {
		return nil
	}
	return r.decodeRecord(entry.GetData(), head)
}

func (r *Replica) applyEntry(entry *raftpb.Entry) error {
	storage := r.cluster.log
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		var change raftpb.ConfChangeV2
		if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
			return fmt.Errorf("decode configuration change: %w", err)
		}
		storage.confState = r.cluster.node.ApplyConfChange(&change)
		if changes := change.GetChanges(); len(changes) > 0 { // the entry that ends a joint configuration has none
			storage.voterIDs[string(change.GetContext())] = changes[0].GetNodeId()
		}
	} else if isControllerEntry(entry) {
		r.applyControllerEntry(entry)
	} else if proposed := r.decodeEntry(entry, storage.head); storage.isSuccessor(storage.head, proposed, entry.GetIndex()) {
		r.storeCommitted(proposed)
		storage.head = proposed
	}
	storage.appliedIndex = entry.GetIndex()
	return nil
}

// replaceVoter makes the leader substitute the process at a member's address for the voter that it succeeds.
func (r *Replica) replaceVoter() {
	if !r.cluster.isLeader() || r.now.Sub(r.cluster.replacedAt) < retryInterval {
		return
	}
	for _, address := range r.ListAddresses() {
		known, previousID := r.findPeer(address), r.cluster.log.voterIDs[address]
		if known == nil || !r.canJoin(known) || previousID == 0 || r.isVoter(known.status.GetVoterId()) {
			continue
		}
		r.cluster.replacedAt = r.now
		// Raft drops the proposal while another change is in progress.
		_ = r.cluster.node.ProposeConfChange(&raftpb.ConfChangeV2{
			Context: []byte(address),
			Changes: []*raftpb.ConfChangeSingle{
				{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(known.status.GetVoterId())},
				{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &previousID},
			},
		})
	}
}

func (r *Replica) isVoter(id uint64) bool {
	for _, voterID := range r.cluster.log.voterIDs {
		if voterID == id {
			return true
		}
	}
	return false
}

// encodeReadContext returns a value that no other read in the cluster has.
func encodeReadContext(voterID, readID uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, readID), voterID)
}

func (r *Replica) finishReads(confirmed []raft.ReadState) {
	reads := append(r.cluster.reads, confirmed...) //nolint:gocritic // stored below
	// The leader confirms only the log, which may lack a record that an earlier cluster has committed.
	for len(reads) > 0 && reads[0].Index <= r.cluster.log.appliedIndex && r.cluster.log.head.Includes(r.GetNewest()) {
		readID := binary.BigEndian.Uint64(reads[0].RequestCtx)
		r.writes.runWhenStored(func() { r.finishedReadID = max(r.finishedReadID, readID) })
		reads = reads[1:]
	}
	r.cluster.reads = reads
}
