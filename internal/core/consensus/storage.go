package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/support/durable"
)

// Stored is the content of a member's disk. Its messages are immutable.
type Stored struct {
	Identity  *consensuspb.Identity
	HardState *raftpb.HardState
	Snapshot  *raftpb.Snapshot // nil without a log
	Entries   []*raftpb.Entry  // those after Snapshot
}

// Write is a change of a Stored, which must be atomic. One without an Identity changes nothing, and only tests the disk.
type Write struct {
	Identity  *consensuspb.Identity
	HardState *raftpb.HardState
	// DeletesLog deletes the snapshot and every entry, before the remaining fields apply.
	DeletesLog bool
	// Snapshot, unless it is nil, replaces the stored one and the entries up to its index.
	Snapshot *raftpb.Snapshot
	// Entries replace those from the first one's index on.
	Entries []*raftpb.Entry
}

// Apply returns s after write. It specifies what a disk does, and serves as one in simulations.
func (s Stored) Apply(write *Write) Stored {
	if write.Identity == nil {
		return s
	}
	if s.Identity, s.HardState = write.Identity, write.HardState; write.DeletesLog {
		s.Snapshot, s.Entries = nil, nil
	}
	if write.Snapshot != nil {
		s.Snapshot = write.Snapshot
	}
	s.Entries = mergeEntries(s.Snapshot, s.Entries, write.Entries)
	return s
}

// mergeEntries returns the entries after snapshot, which may be nil, once added has replaced the end of previous.
func mergeEntries(snapshot *raftpb.Snapshot, previous, added []*raftpb.Entry) []*raftpb.Entry {
	if len(added) > 0 {
		previous = slices.DeleteFunc(slices.Clone(previous), func(entry *raftpb.Entry) bool { return entry.GetIndex() >= added[0].GetIndex() })
	}
	return slices.DeleteFunc(slices.Concat(previous, added), func(entry *raftpb.Entry) bool { return entry.GetIndex() <= snapshot.GetMetadata().GetIndex() })
}

// writeQueue holds what a Replica has yet to make durable. The owner performs the
// writes, so that a slow disk delays acknowledgements but no heartbeat or election.
// A write that takes durable.WriteTimeout counts as failed until it finishes.
type writeQueue struct {
	next Write // the changes that no write has started
	// version counts the changes that must be durable before the responses that follow them.
	version, storedVersion uint64
	storedCommit           uint64

	started        *Write // the write in progress, or the one that has failed
	startedVersion uint64
	startedAt      time.Time // zero unless a write is in progress
	finishedAt     time.Time
	duration       time.Duration // of the last write
	err            error         // of the last write
	responses      []heldResponse
}

// heldResponse is a Raft message that waits until version is durable.
type heldResponse struct {
	version uint64
	message *raftpb.Message
}

func (q *writeQueue) isEmpty() bool { return q.storedVersion == q.version }

// replaceLog queues snapshot, which may be nil, as the whole log.
func (q *writeQueue) replaceLog(snapshot *raftpb.Snapshot) {
	q.next, q.version = Write{DeletesLog: true, Snapshot: snapshot}, q.version+1
}

// addToLog queues a snapshot of the same log, or entries. Either may be nil.
func (q *writeQueue) addToLog(snapshot *raftpb.Snapshot, entries []*raftpb.Entry) {
	if snapshot != nil {
		q.next.Snapshot = snapshot
	}
	q.next.Entries, q.version = mergeEntries(q.next.Snapshot, q.next.Entries, entries), q.version+1
}

// measureLatency returns how long the last write took, or the running one has taken if that is longer.
func (q *writeQueue) measureLatency(now time.Time) time.Duration {
	if q.startedAt.IsZero() {
		return q.duration
	}
	return max(q.duration, now.Sub(q.startedAt))
}

// CheckDisk returns why this process cannot store its log, and so takes no part in its cluster, or nil.
func (r *Replica) CheckDisk() error {
	err := r.writes.err
	if startedAt := r.writes.startedAt; !startedAt.IsZero() && r.now.Sub(startedAt) > durable.WriteTimeout {
		err = durable.ErrWriteTimeout
	}
	if err != nil {
		return fmt.Errorf("the member cannot store its log: %w", err)
	}
	return nil
}

// StartWrite returns the next write, or nil. The owner calls it after every input. It performs
// the write concurrently with further inputs, and passes the result to FinishWrite.
func (r *Replica) StartWrite() *Write {
	queue := &r.writes
	idleTime := r.now.Sub(queue.finishedAt)
	isProbeDue := idleTime >= probeInterval && (r.node != nil || r.isTracker())
	switch {
	case !queue.startedAt.IsZero(), queue.err != nil && idleTime < retryInterval:
		return nil
	case queue.err != nil: // The failed write is repeated.
	case !queue.isEmpty(), isProbeDue && queue.storedCommit != r.hardState.GetCommit():
		write := queue.next
		write.Identity, write.HardState = r.identity, r.hardState
		queue.started, queue.startedVersion, queue.storedCommit, queue.next = &write, queue.version, r.hardState.GetCommit(), Write{}
	case isProbeDue:
		queue.started = &Write{}
	default:
		return nil
	}
	queue.startedAt = r.now
	return queue.started
}

// FinishWrite applies the result of the last write.
func (r *Replica) FinishWrite(now time.Time, err error) {
	queue := &r.writes
	r.now, queue.duration, queue.startedAt, queue.finishedAt, queue.err = now, now.Sub(queue.startedAt), time.Time{}, now, err
	if err == nil {
		queue.started, queue.storedVersion = nil, queue.startedVersion
	}
	r.advance()
}
