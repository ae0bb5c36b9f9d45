package consensus

import (
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

const (
	// A log starts with a snapshot, and an entry with the record that the bootstrap adopted, if any.
	firstSnapshotIndex = 1
	adoptedEntryIndex  = 2
	// retainedEntryCount is the number of applied entries kept for a follower that lags.
	retainedEntryCount = 16
)

// log is the Raft storage of one voter, with the state that its applied entries produce.
type log struct {
	*raft.MemoryStorage

	appliedIndex uint64
	head         *record.Record    // the last committed record; nil if the fleet has none
	voterIDs     map[string]uint64 // by address; empty until the first snapshot
	confState    *raftpb.ConfState
	controller   rollout.Log
}

func newLog() *log { return &log{MemoryStorage: raft.NewMemoryStorage()} }

// newFirstLog returns the log of the member that forms a cluster. head and adopted may be nil.
func newFirstLog(voterIDs map[string]uint64, head, adopted *record.Record) (*log, error) {
	first, term := newLog(), uint64(1)
	first.appliedIndex, first.head, first.voterIDs = firstSnapshotIndex, head, voterIDs
	first.confState = &raftpb.ConfState{Voters: slices.Sorted(maps.Values(voterIDs))}
	metadata := &raftpb.SnapshotMetadata{ConfState: first.confState, Index: new(first.appliedIndex), Term: &term}
	if err := first.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}); err != nil {
		return nil, err
	}
	if err := first.Append([]*raftpb.Entry{{Term: &term, Index: new(uint64(adoptedEntryIndex)), Data: adopted.GetEnvelope()}}); err != nil {
		return nil, err
	}
	return first, first.SetHardState(&raftpb.HardState{Term: &term, Commit: new(first.appliedIndex)})
}

// Snapshot implements raft.Storage. It describes the applied state, which names every voter added so far.
func (l *log) Snapshot() (*raftpb.Snapshot, error) {
	term, err := l.Term(l.appliedIndex)
	if err != nil {
		return nil, err
	}
	data, err := proto.Marshal(&consensuspb.Snapshot{Envelope: l.head.GetEnvelope(), VoterIds: l.voterIDs, Controller: rollout.EncodeLog(l.controller)})
	metadata := &raftpb.SnapshotMetadata{ConfState: proto.CloneOf(l.confState), Index: new(l.appliedIndex), Term: &term}
	return &raftpb.Snapshot{Data: data, Metadata: metadata}, err
}

func (l *log) restoreSnapshot(snapshot *raftpb.Snapshot, decodeRecord func([]byte, ...*record.Record) *record.Record) error {
	var state consensuspb.Snapshot
	if err := proto.Unmarshal(snapshot.GetData(), &state); err != nil {
		return fmt.Errorf("decode snapshot: %w", err)
	}
	l.appliedIndex, l.confState = snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetConfState()
	l.head, l.voterIDs, l.controller = decodeRecord(state.GetEnvelope()), state.GetVoterIds(), rollout.DecodeLog(state.GetController())
	return l.ApplySnapshot(snapshot)
}

// listUnapplied returns the entries after appliedIndex, and the term of the last entry.
func (l *log) listUnapplied() (entries []*raftpb.Entry, lastTerm uint64, err error) {
	lastIndex, _ := l.LastIndex() // MemoryStorage returns no error
	if lastTerm, err = l.Term(lastIndex); err != nil || lastIndex == l.appliedIndex {
		return nil, lastTerm, err
	}
	entries, err = l.Entries(l.appliedIndex+1, lastIndex+1, 1<<63)
	return entries, lastTerm, err
}

func (l *log) compactEntries() error {
	if firstIndex, _ := l.FirstIndex(); l.appliedIndex < firstIndex+2*retainedEntryCount {
		return nil
	}
	return l.Compact(l.appliedIndex - retainedEntryCount)
}

// hasMembersOf reports whether the voters are the members that other names.
func (l *log) hasMembersOf(other *record.Record) bool {
	return slices.Equal(slices.Sorted(maps.Keys(l.voterIDs)), other.GetState().Trackers.Addresses)
}

// isSuccessor is the compare-and-swap of the state machine: it reports whether
// the entry at index, which holds proposed, replaces head. After a record with other
// members, no entry does.
func (l *log) isSuccessor(head, proposed *record.Record, index uint64) bool {
	if proposed == nil || record.ComparePositions(proposed, head) <= 0 {
		return false
	}
	if index == adoptedEntryIndex {
		return true // the bootstrap has checked it
	}
	group, nextGroup := head.GetState().Trackers, proposed.State.Trackers
	return proposed.State.ParentDigest == head.GetDigest() && proposed.State.Position.IsSuccessorOf(head.GetState().Position) &&
		l.hasMembersOf(head) && nextGroup.ID == group.ID && isSingleChange(group.Addresses, nextGroup.Addresses)
}

// isSingleChange reports whether at most one address is added or removed, so that
// every majority of previous intersects every majority of next.
func isSingleChange(previous, next []string) bool {
	union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous, next))))
	return len(next) > 0 && 2*len(union)-len(previous)-len(next) <= 1
}
