package consensus

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

// peer is the process that answers at the address of another member. Whoever
// answers there is that member: a certificate proves only that it belongs to the fleet.
type peer struct {
	status      *consensuspb.Status
	answeredAt  time.Time
	newest      *record.Record // in its ledger
	voterSeenAt time.Time      // when its status first had the current voter ID
	voterID     uint64         // from its last status or message
}

// NewPollRequest returns the request with which to poll address.
func (r *Replica) NewPollRequest(address string) *consensuspb.PollRequest {
	request := &consensuspb.PollRequest{Token: r.config.Token}
	if known := r.peers[address]; known != nil {
		request.Position = record.EncodePosition(known.newest.GetState().Position)
		if newest := r.config.Ledger.GetNewest(); !known.newest.Includes(newest) {
			request.Envelope = encodeForPeer(newest, known.newest)
		}
	} else if r.ownAddresses[address] { // It would otherwise send its whole record to itself.
		request.Position = record.EncodePosition(r.config.Ledger.GetNewest().GetState().Position)
	}
	return request
}

// encodeForPeer returns newest for a member that has base. Only one that has read version 5 reads patches.
func encodeForPeer(newest, base *record.Record) []byte {
	if base == nil || base.PredatesVersion5 {
		return newest.GetEnvelope()
	}
	return newest.EncodePatch(base)
}

// decodeProposal is decodeEntry for an entry that would follow the whole log.
func (r *Replica) decodeProposal(entry *raftpb.Entry) *record.Record {
	pending, _, _ := r.findPendingInLog() // appendEntries reports an error
	return r.decodeEntry(entry, cmp.Or(pending, r.cluster.log.head))
}

// HandlePoll answers a poll, from a member or from any other holder of node credentials.
func (r *Replica) HandlePoll(now time.Time, request *consensuspb.PollRequest) *consensuspb.Status {
	r.now = now
	r.storeCommitted(r.decodeRecord(request.GetEnvelope(), r.config.Ledger.GetNewest()))
	r.advance()
	status := r.getStatus()
	newest := r.config.Ledger.GetNewest()
	status.Position = record.EncodePosition(newest.GetState().Position)
	if position := record.DecodePosition(request.GetPosition()); position != newest.GetState().Position {
		if status.Envelope = newest.GetEnvelope(); r.config.FindRecord != nil {
			status.Envelope = encodeForPeer(newest, r.config.FindRecord(position))
		}
	}
	// Nodes take every signed record as committed, so only members may receive a pending one.
	// A member that cannot dial the caller could send it no message, and a bootstrap would await one for ever.
	if caller := r.findSender(request.GetToken()); caller == nil || now.Sub(caller.answeredAt) >= statusTimeout {
		status.IsAvailable, status.AcceptorState = false, nil
	}
	return status
}

func (r *Replica) getStatus() *consensuspb.Status {
	status := &consensuspb.Status{
		TokenDigest:   r.tokenDigest,
		HasController: true,
		VoterId:       r.voterID,
		IsAvailable:   r.cluster == nil && r.writes.isEmpty() && r.CheckDisk() == nil,
		IsCurrent:     r.isCurrent,
		HasLostDisk:   r.config.HasLostDisk(),
		Addresses:     r.ListAddresses(),
		IsRecovery:    r.isRecovering(),

		MayHaveOldDisk:    r.mayHaveOldDisk,
		PreviousAddresses: r.memberChange.previousAddresses,
	}
	if r.cluster != nil {
		status.ClusterId, status.HasLeader, status.IsLeader = r.cluster.id, r.hasLeader(), r.cluster.isLeader()
		status.IsVoting = r.CheckWritable() == nil && len(r.cluster.log.confState.GetVotersOutgoing()) == 0
	}
	if status.GetIsAvailable() {
		status.AcceptorState = r.writes.acceptorState
	}
	return status
}

// HandleStatus applies the answer to a poll of address. Answers from one address must arrive in order.
func (r *Replica) HandleStatus(now time.Time, address string, status *consensuspb.Status) {
	r.now = now
	if r.ownAddresses[address] = bytes.Equal(status.GetTokenDigest(), r.tokenDigest); r.ownAddresses[address] {
		delete(r.peers, address)
	} else {
		r.updatePeer(address, status)
	}
	r.advance()
}

func (r *Replica) updatePeer(address string, status *consensuspb.Status) {
	known := cmp.Or(r.peers[address], &peer{})
	if position := record.DecodePosition(status.GetPosition()); position != known.newest.GetState().Position {
		newest := r.decodeRecord(status.GetEnvelope(), known.newest)
		if position != newest.GetState().Position {
			return
		}
		known.newest = newest
		r.storeCommitted(newest)
	}
	if status.GetVoterId() != known.status.GetVoterId() {
		known.voterSeenAt = r.now
	}
	known.status, known.answeredAt, known.voterID, r.peers[address] = status, r.now, status.GetVoterId(), known
}

// hasConflictWith reports whether known has another history, which no recovery on offer merges.
func (r *Replica) hasConflictWith(known *peer) bool {
	if r.isRecovering() {
		return r.offer.ConflictsWith(known.newest)
	}
	return r.GetNewest().ConflictsWith(known.newest)
}

// HandlePollFailure records that nothing answers at address.
func (r *Replica) HandlePollFailure(now time.Time, address string) {
	r.now = now
	if known := r.peers[address]; known != nil {
		known.answeredAt = time.Time{}
	}
	r.advance()
}

// AddOwnAddress records that an operator or a node has reached this process at address. A
// process behind address translation may be unable to learn that by polling.
func (r *Replica) AddOwnAddress(now time.Time, address string) {
	r.now = now
	if slices.Contains(r.ListAddresses(), address) && r.findPeer(address) == nil {
		r.ownAddresses[address] = true
		r.advance()
	}
}

// findPeer returns the other process at address, or nil if none has answered within statusTimeout.
func (r *Replica) findPeer(address string) *peer {
	if known := r.peers[address]; known != nil && r.now.Sub(known.answeredAt) < statusTimeout {
		return known
	}
	return nil
}

// findSender returns the member whose status has the digest of token, or nil.
func (r *Replica) findSender(token []byte) *peer {
	digest := sha256.Sum256(token)
	for _, address := range r.ListAddresses() {
		if known := r.peers[address]; known != nil && bytes.Equal(known.status.GetTokenDigest(), digest[:]) {
			return known
		}
	}
	return nil
}

// IsMemberToken reports whether HandleMessage accepts messages with token.
func (r *Replica) IsMemberToken(token []byte) bool { return r.findSender(token) != nil }

// HandleMessage applies a Raft message. The first one addressed to the voter ID selects its cluster.
func (r *Replica) HandleMessage(now time.Time, message *consensuspb.Message) {
	r.now = now
	sender, step := r.findSender(message.GetToken()), &raftpb.Message{}
	if sender == nil || proto.Unmarshal(message.GetRaftMessage(), step) != nil || step.GetTo() != r.voterID || r.hasConflictWith(sender) {
		return
	}
	sender.voterID = step.GetFrom()
	if r.cluster == nil && r.CheckDisk() == nil {
		r.joinCluster(message.GetClusterId(), newLog())
	}
	if r.cluster == nil || r.cluster.id != message.GetClusterId() {
		return
	}
	if !message.GetAwaitsOrigins() {
		r.cluster.originError = nil
	}
	if entries := step.GetEntries(); step.GetType() == raftpb.MsgProp && len(entries) == 1 && !isControllerEntry(entries[0]) &&
		r.isProposalRedundant(r.decodeProposal(entries[0])) {
		return
	}
	r.cluster.stepMessage(step)
	if lead := r.cluster.node.BasicStatus().Lead; lead == step.GetFrom() {
		r.cluster.leaderSeenAt = now
	}
	r.advance()
}

func (r *Replica) sendMessage(message *raftpb.Message) {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	for _, address := range r.ListAddresses() {
		if known := r.peers[address]; known != nil && known.voterID == message.GetTo() {
			r.config.SendMessage(address, &consensuspb.Message{Token: r.config.Token, ClusterId: r.cluster.id, RaftMessage: encoded, AwaitsOrigins: r.cluster.originError != nil})
			break
		}
	}
	if message.GetType() == raftpb.MsgSnap {
		// If it is lost, the next heartbeat makes the leader send another.
		r.cluster.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}
