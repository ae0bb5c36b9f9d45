package consensus

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// controllerEntryPrefix starts a log entry of the rollout controller. No protobuf message, and so no record, starts with it.
const controllerEntryPrefix = "\x00"

// contributionTimeout ends a leader's wait for a member whose contribution the snapshot of an earlier version has dropped.
const contributionTimeout = 30 * time.Second

// controllerReplica is the part of a Replica that replicates the rollout controller.
type controllerReplica struct {
	// state is the last that this process has applied or loaded. It outlasts the cluster.
	state                     rollout.State
	contributedAt, proposedAt time.Time
	proposedBaseVersion       uint64
	leaderSince               time.Time // zero unless this member leads, and no member is outdated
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

	clusterID uint64
}

// GetControllerView returns the state of the rollout controller.
func (r *Replica) GetControllerView() ControllerView {
	view := ControllerView{Log: rollout.Log{State: r.controller.state}, Newest: r.GetNewest()}
	if r.CheckWritable() != nil {
		return view
	}
	view.Log, view.IsCurrent, view.clusterID = r.cluster.log.controller, r.cluster.log.controller.IsStarted, r.cluster.id
	view.Log.State = r.controller.state // Before the start, the log may lack this member's contribution.
	if view.IsCurrent || !r.hasOutdatedMember() && !slices.ContainsFunc(r.ListAddresses(), r.awaitsContribution) {
		view.LeaderSince = r.controller.leaderSince
	}
	return view
}

// hasOutdatedMember reports whether a member would acknowledge the controller's entries, but omit them from its snapshots.
func (r *Replica) hasOutdatedMember() bool {
	return slices.ContainsFunc(r.ListAddresses(), func(address string) bool {
		known := r.findPeer(address)
		return known != nil && !known.status.GetHasController()
	})
}

// awaitsContribution reports whether the member at address is in the cluster, or about to join it, and has not contributed.
func (r *Replica) awaitsContribution(address string) bool {
	known := r.findPeer(address)
	// The last status of a member of a recovered group may precede the recovery, and only it may have the selected history's state.
	isRecovered := r.GetNewest().GetState().Action == record.ActionRecoverGroup
	isExpected := r.cluster.log.voterIDs[address] == r.voterID || known != nil && (isRecovered || known.status.GetClusterId() == r.cluster.id || r.canJoin(known))
	return isExpected && r.now.Sub(r.controller.leaderSince) < contributionTimeout && r.cluster.log.controller.AwaitsContribution(address)
}

// ProposeControllerEntry tries once to commit entry, which was derived from view. It does
// nothing while an earlier entry from the same state may yet be committed, which batches the decisions.
func (r *Replica) ProposeControllerEntry(now time.Time, view ControllerView, entry *trackerpb.ControllerEntry) {
	r.now = now
	baseVersion := entry.GetChange().GetBaseVersion()
	isPending := baseVersion == r.controller.proposedBaseVersion && now.Sub(r.controller.proposedAt) < retryInterval
	if r.cluster != nil && r.cluster.id == view.clusterID && r.cluster.isLeader() && !isPending {
		r.controller.proposedBaseVersion, r.controller.proposedAt = baseVersion, now
		r.proposeControllerEntry(entry)
	}
	r.advance()
}

func (r *Replica) proposeControllerEntry(entry *trackerpb.ControllerEntry) {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte(controllerEntryPrefix), entry)
	if err != nil {
		r.config.Logger.Error("entry of the rollout controller not encoded", "error", err)
		return
	}
	_ = r.cluster.node.Propose(data) // dropped while there is no leader
}

// contributeControllerState proposes this member's state to a cluster whose controller has not started.
func (r *Replica) contributeControllerState() {
	if r.cluster.log.controller.IsStarted || r.CheckWritable() != nil || r.now.Sub(r.controller.contributedAt) < retryInterval || r.hasOutdatedMember() {
		return
	}
	for _, address := range r.ListAddresses() {
		if (r.cluster.log.voterIDs[address] == r.voterID || r.ownAddresses[address]) && r.cluster.log.controller.AwaitsContribution(address) {
			if r.controller.contributedAt = r.now; r.GetNewest().GetState().HasDiscarded(r.controller.state.RecordPosition) {
				r.controller.state.Version = min(r.controller.state.Version, rollout.DiscardedVersion)
			}
			r.proposeControllerEntry(rollout.NewContribution(address, r.controller.state))
		}
	}
}

// setController replaces the applied state of the controller.
func (r *Replica) setController(applied rollout.Log) {
	if r.cluster.log.controller = applied; applied.IsStarted || applied.State.IsNewerThan(r.controller.state) {
		r.controller.state = applied.State
	}
}

// classifyEmptyState tells a new fleet from a lost state by the first record that this process has.
func (r *Replica) classifyEmptyState() {
	if r.controller.state.Version > 0 || r.GetNewest() == nil {
		return
	}
	r.controller.state.Version = rollout.DiscardedVersion + 1
	for _, channel := range r.GetNewest().GetState().Channels {
		if channel.Active != nil || channel.Staged != nil {
			r.controller.state = rollout.State{Version: rollout.DiscardedVersion}.MarkIncomplete()
		}
	}
}

func (r *Replica) updateLeaderSince() {
	r.classifyEmptyState()
	if r.cluster == nil || !r.cluster.isLeader() || r.hasOutdatedMember() {
		r.controller.leaderSince = time.Time{}
	} else if r.controller.leaderSince.IsZero() {
		r.controller.leaderSince = r.now
	}
}

func isControllerEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && bytes.HasPrefix(entry.GetData(), []byte(controllerEntryPrefix))
}

// applyControllerEntry ignores an entry that cannot be decoded, as every member does.
func (r *Replica) applyControllerEntry(entry *raftpb.Entry) {
	var decoded trackerpb.ControllerEntry
	if proto.Unmarshal(entry.GetData()[len(controllerEntryPrefix):], &decoded) == nil {
		r.setController(r.cluster.log.controller.ApplyEntry(&decoded))
	}
}
