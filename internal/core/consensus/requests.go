package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// adoptionDelay is how long the ledger may be ahead of the log, as it is on a follower that a tracker serves first.
const adoptionDelay = time.Second

// proposeEntry tries once to commit entry. Raft drops it while there is no leader.
func (r *Replica) proposeEntry(entry *consensuspb.Entry) {
	if r.node != nil && r.CheckDisk() == nil {
		entry.UnixMicroseconds = r.now.UnixMicro()
		_ = r.node.Propose(mustMarshal(entry))
		r.advance()
	}
}

// CanCommit reports whether proposed may follow the newest record.
func (r *Replica) CanCommit(proposed *record.Record) bool { return canFollow(proposed, r.GetNewest()) }

// canFollow allows that a recovery has another parent than newest.
func canFollow(proposed, newest *record.Record) bool {
	if proposed.State.Action == record.ActionRecoverGroup {
		return proposed.Digest != newest.GetDigest() && proposed.Includes(newest)
	}
	return proposed.State.ParentDigest == newest.GetDigest()
}

// Propose tries once to commit proposed. It is safe to repeat, at any member: the outcome
// shows in GetNewest, where at most one child of a record ever appears.
func (r *Replica) Propose(now time.Time, proposed *record.Record) {
	r.now = now
	// Every tracker proposes every command, and all but one child of a record would only lengthen the log.
	if r.CanCommit(proposed) && r.CheckAcceptsRecords() == nil && isSuccessor(r.log.findLastRecord(), proposed) {
		r.proposeEntry(&consensuspb.Entry{Record: proposed.EncodePatch(r.getHead())})
	}
}

// adoptLedger proposes a committed record that the log lacks. Nodes supply one after an import, or if a disk was an older snapshot.
func (r *Replica) adoptLedger() {
	newest := r.config.Ledger.GetNewest()
	if !isAdoptable(r.getHead(), newest) {
		r.adoptedAt = r.now
	} else if r.now.Sub(r.adoptedAt) >= adoptionDelay {
		r.adoptedAt = r.now
		r.proposeEntry(&consensuspb.Entry{AdoptedRecord: newest.EncodePatch(r.getHead())})
	}
}

// ListMissingMembers returns those of entries that the applied state lacks.
func (r *Replica) ListMissingMembers(entries []*trackerpb.Member) []*trackerpb.Member {
	return slices.DeleteFunc(slices.Clone(entries), r.GetState().Members.Includes)
}

// ProposeMembers tries once to commit entries of the membership.
func (r *Replica) ProposeMembers(now time.Time, entries []*trackerpb.Member) {
	if r.now = now; r.CheckWritable() == nil {
		r.proposeEntry(&consensuspb.Entry{Membership: &trackerpb.Membership{Members: entries}})
	}
}

// ProposeDelivery tries once to commit that the webhook has accepted the events up to eventID.
func (r *Replica) ProposeDelivery(now time.Time, eventID string) {
	if r.now = now; r.CheckWritable() == nil && !r.log.state.Events.IsDelivered(eventID) {
		r.proposeEntry(&consensuspb.Entry{DeliveredEventId: eventID})
	}
}

// ProposeAlias tries once to commit that this tracker has been called at address.
func (r *Replica) ProposeAlias(now time.Time, address string) {
	if r.now = now; r.CheckWritable() == nil && !slices.Contains(r.log.state.Aliases, address) && now.Sub(r.aliasProposedAt) >= TickInterval {
		r.aliasProposedAt = now
		r.proposeEntry(&consensuspb.Entry{Alias: address})
	}
}

// SetWebhook sets that field of this member's status.
func (r *Replica) SetWebhook(hasWebhook bool) { r.hasWebhook = hasWebhook }

// GetState returns the applied state, or an empty one. The caller must not modify it, or use it after the next input.
func (r *Replica) GetState() *State {
	if r.log == nil {
		return NewState()
	}
	return r.getState()
}

// ControllerView is what one member knows about the rollout controller. It is immutable.
type ControllerView struct {
	Log rollout.Log
	// Newest is the newest committed record, which is at least as new as the one that Log has applied.
	Newest *record.Record
	// IsCurrent is set if Log has started, and belongs to a cluster with a leader.
	IsCurrent bool
	// LeaderSince is zero unless this member is to call rollout.Log.NewEntry.
	LeaderSince time.Time
}

// GetControllerView returns the committed state of the rollout controller.
func (r *Replica) GetControllerView() ControllerView {
	if r.log != nil && r.log.isEstablished() {
		r.committedController = r.log.state.Controller
	}
	view := ControllerView{Log: r.committedController, Newest: r.GetNewest()}
	if r.CheckWritable() == nil {
		view.IsCurrent, view.LeaderSince = view.Log.IsStarted, r.leaderSince
	}
	return view
}

// ProposeControllerEntry tries once to commit entry. It does nothing while an earlier
// entry from the same state may yet be committed, which batches the decisions.
func (r *Replica) ProposeControllerEntry(now time.Time, entry *trackerpb.ControllerEntry) {
	r.now = now
	baseVersion := entry.GetChange().GetBaseVersion()
	if r.isLeader() && (baseVersion != r.proposedBaseVersion || now.Sub(r.controllerProposedAt) >= retryInterval) {
		r.proposedBaseVersion, r.controllerProposedAt = baseVersion, now
		r.proposeEntry(&consensuspb.Entry{Controller: entry})
	}
}

// StartRead asks the leader to confirm that it still leads. Once IsReadFinished reports
// true for the result, GetNewest includes every record committed before the call.
// A request can be lost, so callers repeat it and keep the first result.
func (r *Replica) StartRead(now time.Time) (readID uint64) {
	r.now = now
	r.startedReadID++
	if r.CheckWritable() == nil {
		// A voter ID outlasts its process, so the token keeps a late answer from confirming a read of the next.
		r.node.ReadIndex(append(binary.BigEndian.AppendUint64(nil, r.startedReadID), r.tokenDigest[:8]...))
		r.advance()
	}
	return r.startedReadID
}

// IsReadFinished reports whether the read with readID, or a later one, is confirmed.
func (r *Replica) IsReadFinished(readID uint64) bool { return r.finishedReadID >= readID }

func (r *Replica) finishReads(confirmed []raft.ReadState) {
	r.reads = slices.DeleteFunc(append(r.reads, confirmed...), func(read raft.ReadState) bool {
		if len(read.RequestCtx) != 16 || !slices.Equal(read.RequestCtx[8:], r.tokenDigest[:8]) {
			return true
		}
		isApplied := read.Index <= r.log.appliedIndex
		if isApplied {
			r.finishedReadID = max(r.finishedReadID, binary.BigEndian.Uint64(read.RequestCtx))
		}
		return isApplied
	})
}

// Outcome is what a committed record proves about a proposed record.
type Outcome int

// The outcomes of a proposal.
const (
	OutcomeUndecided Outcome = iota
	OutcomeCommitted
	// OutcomeRejected means that another child of its parent is committed.
	OutcomeRejected
)

// FindOutcome returns what the committed record newest, which may be nil, proves about proposed, a child of parent.
func FindOutcome(newest, parent, proposed *record.Record) Outcome {
	switch {
	case newest.DescendsFrom(proposed):
		return OutcomeCommitted
	case newest.HasGroup() && newest.Includes(parent) && !canFollow(proposed, newest):
		return OutcomeRejected
	default:
		return OutcomeUndecided
	}
}
