package consensus

import (
	"io"
	stdlog "log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

const (
	// An election starts after one to two times electionTickCount Raft ticks without a leader. Origins
	// and servers wait twice as long, since only a tracker can run the rollout controller.
	electionTickCount = 6
	// maxBackoffCount bounds the doublings of the Raft tick after failed elections.
	maxBackoffCount = 4
	// maxInflightCount bounds the unacknowledged messages to one follower.
	maxInflightCount = 256
)

// voter is the state of one voter ID in its cluster.
type voter struct {
	// storage is the log, or an empty one until the first snapshot arrives.
	storage  *voterStorage
	joinedAt time.Time
	tickedAt time.Time // of the last Raft tick
	// leaderSeenAt is the last time at which the voter led, or received a message of the leader, in leaderTerm.
	leaderSeenAt time.Time
	leaderTerm   uint64
	leaderSince  time.Time // zero unless it leads
	// These are the times of its last proposals.
	changedAt, adoptedAt, controllerProposedAt, aliasProposedAt time.Time
	proposedBaseVersion                                         uint64
	// stableSince is the last time at which the leader knew of a voter that might lack the present members.
	stableSince time.Time
	// reads are confirmed by the leader, and finish once their index is applied.
	reads []raft.ReadState
}

// voterStorage lets a snapshot replace the storage of a running raft.RawNode.
type voterStorage struct{ raft.Storage }

// startVoter runs Raft for the identity, which has a cluster.
func (r *Replica) startVoter() {
	memory, appliedIndex := raft.NewMemoryStorage(), uint64(0)
	storage := &voterStorage{memory}
	if r.identity.GetOwnsLog() {
		memory, appliedIndex, storage.Storage = r.log.MemoryStorage, r.log.appliedIndex, r.log
	}
	r.hardState = &raftpb.HardState{Term: new(r.hardState.GetTerm()), Vote: new(r.hardState.GetVote()), Commit: new(max(r.hardState.GetCommit(), appliedIndex))}
	_ = memory.SetHardState(r.hardState) // It cannot fail.
	tickCount := electionTickCount
	if !r.isTracker() {
		tickCount *= 2
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.identity.GetVoterId(), Storage: storage, Applied: appliedIndex,
		HeartbeatTick: 1, ElectionTick: tickCount, CheckQuorum: true, PreVote: true, AsyncStorageWrites: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 256 << 10, MaxInflightMsgs: maxInflightCount, MaxUncommittedEntriesSize: 8 * record.MaxEnvelopeSize,
		Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
	})
	if err != nil {
		panic(err) // The configuration is constant.
	}
	r.node, r.voter = node, &voter{storage: storage, joinedAt: r.now, tickedAt: r.now, leaderTerm: r.hardState.GetTerm()}
}

func (r *Replica) isLeader() bool {
	return r.node != nil && r.node.BasicStatus().RaftState == raft.StateLeader
}

func (r *Replica) hasLeader() bool {
	return r.node != nil && r.node.BasicStatus().Lead != raft.None && r.now.Sub(r.leaderSeenAt) < 2*electionTickCount*r.computeTickInterval()
}

// computeTickInterval returns the time between two Raft ticks, and so between two heartbeats. An election must
// outlast its round trips, and the writes of its votes, whose duration shows only by the elections that fail.
func (r *Replica) computeTickInterval() time.Duration {
	interval, status := max(TickInterval, r.measureRoundTrip()/2), r.node.BasicStatus()
	if status.Lead != raft.None {
		return interval
	}
	failedCount := max(status.GetTerm(), r.leaderTerm+2) - (r.leaderTerm + 2)
	return max(interval<<min(failedCount, maxBackoffCount), r.writes.measureLatency(r.now)/2)
}

func (r *Replica) tickVoter() {
	if r.now.Sub(r.tickedAt)+TickInterval/2 < r.computeTickInterval() {
		return
	}
	r.tickedAt = r.now
	if voters := r.getConfiguration().GetVoters(); r.identity.GetOwnsLog() && len(voters) == 1 && r.node.BasicStatus().RaftState == raft.StateFollower {
		_ = r.node.Campaign() // A sole voter has no leader to wait for. Raft ignores the call if this is not that voter.
	}
	r.node.Tick()
}

// HandleMessage applies a Raft message. The first one for an idle process selects its cluster.
func (r *Replica) HandleMessage(now time.Time, message *consensuspb.Message) {
	r.now = now
	sender, step := r.peers.findSender(message.GetToken()), &raftpb.Message{}
	if sender == nil || proto.Unmarshal(message.GetRaftMessage(), step) != nil || step.GetTo() != r.identity.GetVoterId() || r.CheckDisk() != nil {
		return
	}
	if r.node == nil && !r.isStopping() && r.isAvailableTo(sender) && message.GetClusterId() != 0 {
		r.editIdentity(func(next *consensuspb.Identity) { next.ClusterId = message.GetClusterId() })
		r.startVoter()
	}
	if r.node == nil || r.identity.GetClusterId() != message.GetClusterId() {
		return
	}
	if r.hasLostEntries(step) {
		r.config.Logger.Warn("the log lacks entries that this member has acknowledged; it will catch up as with a restored disk")
		r.forgetAcknowledgements()
		return
	}
	sender.voterID = step.GetFrom()
	_ = r.node.Step(step) // It refuses the responses of a voter that has been replaced.
	if status := r.node.BasicStatus(); status.Lead == step.GetFrom() {
		r.leaderSeenAt, r.leaderTerm = now, status.GetTerm()
	}
	r.advance()
}

// hasLostEntries reports whether message proves a restore that the disk has not revealed. Raft would panic on it.
func (r *Replica) hasLostEntries(message *raftpb.Message) bool {
	lastIndex, _ := r.storage.LastIndex() // It cannot fail.
	return message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= r.hardState.GetTerm() && message.GetCommit() > lastIndex
}

func (r *Replica) sendMessage(message *raftpb.Message) {
	if message.GetTo() == r.identity.GetVoterId() {
		_ = r.node.Step(message) // It refuses the acknowledgement of a voter that has been removed.
		return
	}
	if receiver := r.peers.findByVoterID(message.GetTo()); receiver != nil {
		r.config.SendMessage(receiver.address, &consensuspb.Message{Token: r.config.Token, ClusterId: r.identity.GetClusterId(), RaftMessage: mustMarshal(message)})
	}
	if message.GetType() == raftpb.MsgSnap { // If it is lost, the next heartbeat makes the leader send another.
		r.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}

// advance handles the output of Raft, and the responses whose writes have finished.
func (r *Replica) advance() {
	for r.node != nil {
		held := r.writes.responses
		if len(held) > 0 && held[0].version <= r.writes.storedVersion {
			r.writes.responses = held[1:]
			r.sendMessage(held[0].message)
		} else if !r.node.HasReady() {
			r.finishStep()
			return
		} else if err := r.handleReady(r.node.Ready()); err != nil {
			r.leaveCluster(err.Error())
		}
	}
}

// selectDiskState returns the state of a disk that has the log of its cluster. Until that is established, the log of an
// earlier cluster may rank as high, and a founder with that log must not take this disk for a holder of all it has acknowledged.
func (r *Replica) selectDiskState() consensuspb.DiskState {
	if r.log.isEstablished() {
		return consensuspb.DiskState_DISK_STATE_INTACT
	}
	return max(r.identity.GetDiskState(), consensuspb.DiskState_DISK_STATE_UNVERIFIED)
}

func (r *Replica) finishStep() {
	if r.identity.GetOwnsLog() && r.identity.GetDiskState() != r.selectDiskState() {
		r.editIdentity(func(next *consensuspb.Identity) { next.DiskState = r.selectDiskState() })
	}
	if !r.isLeader() {
		r.leaderSince = time.Time{}
		return
	}
	if r.leaderSeenAt, r.leaderTerm = r.now, r.hardState.GetTerm(); r.leaderSince.IsZero() {
		r.leaderSince, r.stableSince = r.now, r.now
	}
}

func (r *Replica) handleReady(ready raft.Ready) error {
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			if err := r.appendEntries(message); err != nil {
				return err
			}
		case raft.LocalApplyThread:
			r.applyEntries(message)
		default:
			r.sendMessage(message)
		}
	}
	r.finishReads(ready.ReadStates)
	return nil
}

// appendEntries changes the log in memory, and holds the responses until the disk has followed.
func (r *Replica) appendEntries(message *raftpb.Message) error {
	if snapshot := message.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		if err := r.installSnapshot(snapshot); err != nil {
			return err
		}
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		_ = r.log.Append(entries) // It cannot fail.
		r.writes.addToLog(nil, entries)
	}
	if next := (&raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}); !raft.IsEmptyHardState(next) {
		if raft.MustSync(next, r.hardState, 0) { // A commit index alone waits for the next write.
			r.writes.version++
		}
		r.hardState = next
	}
	for _, response := range message.GetResponses() {
		r.writes.responses = append(r.writes.responses, heldResponse{r.writes.version, response})
	}
	return nil
}

func (r *Replica) installSnapshot(snapshot *raftpb.Snapshot) error {
	installed, err := decodeLog(snapshot, nil, r.config.VerifyRecord)
	if err != nil {
		return err
	}
	if err := record.CheckConflict(r.config.Ledger.GetNewest(), installed.state.Head); err != nil && getGroupID(r.config.Ledger.GetNewest()) != getGroupID(installed.state.Head) {
		return err
	}
	r.log, r.storage.Storage = installed, installed
	r.editIdentity(func(next *consensuspb.Identity) {
		next.OwnsLog, next.DiskState = true, r.selectDiskState()
	})
	r.writes.replaceLog(snapshot)
	r.publishState()
	return nil
}

func (r *Replica) applyEntries(message *raftpb.Message) {
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() <= r.log.appliedIndex { // A snapshot has overtaken it.
			continue
		}
		if !r.log.isEstablished() {
			r.publishHead()
			r.config.OnMembers(r.log.state.Members.ListChanges(0))
		}
		if members := r.log.applyEntry(entry, r.node.ApplyConfChange).GetMembership(); members != nil {
			r.config.OnMembers(members)
		}
		if r.publishHead(); entry.GetType() != raftpb.EntryNormal { // A later founding should not need the earlier members.
			r.writes.version++
		}
	}
	if snapshot := r.log.compact(); snapshot != nil {
		r.writes.addToLog(snapshot, nil)
	}
	for _, response := range message.GetResponses() {
		_ = r.node.Step(response) // It accepts every local message.
	}
}
