package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

const (
	// A snapshot replaces the stored entries once they exceed maxStoredEntryCount, or both minCompactionSize bytes and a quarter of the last snapshot.
	maxStoredEntryCount = 1024
	minCompactionSize   = 128 << 10
	// retainedEntryCount is the number of applied entries that stay in memory for a follower that lags.
	retainedEntryCount = 64
)

// log is the Raft storage of one voter, with the state that its applied entries produce.
type log struct {
	*raft.MemoryStorage

	state        *State
	appliedIndex uint64
	confState    *raftpb.ConfState
	verify       VerifyFunc
	// These describe the stored snapshot, and the entries that were applied after it.
	snapshotIndex                       uint64
	snapshotSizeBytes, entriesSizeBytes int
}

// newLog returns the log that has only snapshot, which holds state.
func newLog(snapshot *raftpb.Snapshot, state *State, verify VerifyFunc) *log {
	metadata := snapshot.GetMetadata()
	created := &log{
		MemoryStorage: raft.NewMemoryStorage(), state: state, appliedIndex: metadata.GetIndex(), confState: metadata.GetConfState(), verify: verify,
		snapshotIndex: metadata.GetIndex(), snapshotSizeBytes: len(snapshot.GetData()),
	}
	_ = created.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}) // An empty storage refuses none.
	return created
}

// newSnapshot describes state, and takes the Raft configuration from its voters.
func newSnapshot(state *State, index, term uint64) *raftpb.Snapshot {
	confState := &raftpb.ConfState{}
	for _, voter := range state.configuration.GetVoters() {
		confState.Voters = append(confState.Voters, voter.GetId())
	}
	return &raftpb.Snapshot{Data: state.encode(), Metadata: &raftpb.SnapshotMetadata{ConfState: confState, Index: &index, Term: &term}}
}

func decodeLog(snapshot *raftpb.Snapshot, entries []*raftpb.Entry, verify VerifyFunc) (*log, error) {
	state, err := decodeState(snapshot.GetData(), verify)
	if err != nil {
		return nil, err
	}
	for offset, entry := range entries {
		if expected := snapshot.GetMetadata().GetIndex() + 1 + uint64(offset); entry.GetIndex() != expected {
			return nil, fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), expected)
		}
	}
	decoded := newLog(snapshot, state, verify)
	return decoded, decoded.Append(entries)
}

// Snapshot implements raft.Storage. It describes the applied state, which names every voter added so far.
func (l *log) Snapshot() (*raftpb.Snapshot, error) {
	term, err := l.Term(l.appliedIndex)
	metadata := &raftpb.SnapshotMetadata{ConfState: proto.CloneOf(l.confState), Index: new(l.appliedIndex), Term: &term}
	return &raftpb.Snapshot{Data: l.state.encode(), Metadata: metadata}, err
}

// getLast returns the index and the term of the last entry.
func (l *log) getLast() (index, term uint64) {
	index, _ = l.LastIndex() // MemoryStorage returns no error for these.
	term, _ = l.Term(index)
	return index, term
}

func (l *log) listUnapplied() []*raftpb.Entry {
	lastIndex, _ := l.getLast()
	if lastIndex <= l.appliedIndex {
		return nil
	}
	entries, _ := l.Entries(l.appliedIndex+1, lastIndex+1, math.MaxUint64) // Only applied entries are compacted.
	return entries
}

// isEstablished reports whether the state is known to be committed. That of a founder is not, until its cluster has committed an entry.
func (l *log) isEstablished() bool { return l.appliedIndex > l.state.configuration.GetFoundingIndex() }

// decodeEntry returns nil for an empty or invalid entry, and for a change of members.
func decodeEntry(entry *raftpb.Entry) *consensuspb.Entry {
	decoded := &consensuspb.Entry{}
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 || proto.Unmarshal(entry.GetData(), decoded) != nil {
		return nil
	}
	return decoded
}

// decodeChange returns nil unless entry changes the members. voters is empty for the entry that ends a joint configuration.
func decodeChange(entry *raftpb.Entry) (change *raftpb.ConfChangeV2, voters []*consensuspb.Voter) {
	change, set := &raftpb.ConfChangeV2{}, &consensuspb.VoterSet{}
	if entry.GetType() != raftpb.EntryConfChangeV2 || errors.Join(proto.Unmarshal(entry.GetData(), change), proto.Unmarshal(change.GetContext(), set)) != nil {
		return nil, nil
	}
	return change, set.GetVoters()
}

// applyEntry applies the entry after appliedIndex. applyChange is raft.RawNode.ApplyConfChange, or nil if no voter uses the log.
func (l *log) applyEntry(entry *raftpb.Entry, applyChange func(raftpb.ConfChangeI) *raftpb.ConfState) (applied *consensuspb.Entry) {
	if !l.isEstablished() {
		l.state.editConfiguration(func(next *consensuspb.Configuration) { next.Previous = nil })
	}
	l.appliedIndex, l.entriesSizeBytes = entry.GetIndex(), l.entriesSizeBytes+len(entry.GetData())
	if applied = decodeEntry(entry); applied != nil {
		l.state.applyEntry(applied, l.verify)
	}
	change, voters := decodeChange(entry)
	if change == nil {
		return applied
	}
	if applyChange != nil {
		l.confState = applyChange(change)
	}
	l.state.editConfiguration(func(next *consensuspb.Configuration) {
		if next.Previous = nil; len(voters) > 0 {
			next.Previous, next.Voters = []*consensuspb.VoterSet{{Voters: next.GetVoters()}}, voters
		}
	})
	return nil
}

// applyUntil applies the entries up to index without a voter.
func (l *log) applyUntil(index uint64) {
	for _, entry := range l.listUnapplied() {
		if entry.GetIndex() <= index {
			l.applyEntry(entry, nil)
		}
	}
}

// findLastRecord returns the record that would be the head if the whole log were committed.
func (l *log) findLastRecord() *record.Record {
	head := l.state.Head
	for _, entry := range l.listUnapplied() {
		head = l.state.computeHead(head, decodeEntry(entry), l.verify)
	}
	return head
}

// listVoterSets returns every set that may have committed an entry after appliedIndex, the latest first.
func (l *log) listVoterSets() [][]*consensuspb.Voter {
	sets := listVoterSets(l.state.configuration)
	for _, entry := range l.listUnapplied() {
		if _, voters := decodeChange(entry); len(voters) > 0 {
			sets = slices.Insert(sets, 0, voters)
		}
	}
	return sets
}

// compact returns the snapshot that replaces the stored entries, or nil if none is due.
func (l *log) compact() *raftpb.Snapshot {
	if l.appliedIndex-l.snapshotIndex < maxStoredEntryCount && l.entriesSizeBytes < max(minCompactionSize, l.snapshotSizeBytes/4) {
		return nil
	}
	snapshot, _ := l.Snapshot() // The applied entry has a term.
	l.snapshotIndex, l.snapshotSizeBytes, l.entriesSizeBytes = l.appliedIndex, len(snapshot.GetData()), 0
	if l.appliedIndex > retainedEntryCount {
		_ = l.Compact(l.appliedIndex - retainedEntryCount) // It fails only if those entries are compacted already.
	}
	return snapshot
}

// compareLogs orders the logs of one group as Raft does. Imported logs differ only in their states, and voter IDs break a tie.
func compareLogs(a, b *consensuspb.Status) int {
	return cmp.Or(compareLogEnds(a, b), compareStates(a, b))
}

func compareLogEnds(a, b *consensuspb.Status) int {
	return cmp.Or(cmp.Compare(a.GetLastTerm(), b.GetLastTerm()), cmp.Compare(a.GetLastIndex(), b.GetLastIndex()))
}

// compareStates orders the logs of different groups, and those that were imported.
func compareStates(a, b *consensuspb.Status) int {
	return cmp.Or(record.DecodePosition(a.GetHeadPosition()).Compare(record.DecodePosition(b.GetHeadPosition())),
		cmp.Compare(a.GetControllerVersion(), b.GetControllerVersion()), cmp.Compare(a.GetIdentity().GetVoterId(), b.GetIdentity().GetVoterId()))
}
