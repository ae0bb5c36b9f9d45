package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// writeQueue holds what a Replica has yet to make durable. The owner performs the
// writes, so that a slow disk delays acknowledgements but no heartbeat or election.
// A write that takes durable.WriteTimeout counts as failed until it finishes.
type writeQueue struct {
	records []*record.Record // committed, in ascending order
	// acceptorState is the latest, and storedAcceptorState the one on the disk. Both are immutable.
	acceptorState, storedAcceptorState *consensuspb.AcceptorState

	// version counts the changes to records and acceptorState.
	version, storedVersion uint64
	started                *writeBatch // nil unless a write is in progress
	err                    error       // of the last write
	finishedAt             time.Time   // of the last write or probe
	continuations          []continuation
}

type writeBatch struct {
	records       []*record.Record
	acceptorState *consensuspb.AcceptorState
	version       uint64
	startedAt     time.Time
}

// continuation is a step of the current cluster that must wait until version is durable.
type continuation struct {
	version uint64
	run     func()
}

func (q *writeQueue) isEmpty() bool { return q.storedVersion == q.version }

func (q *writeQueue) setAcceptorState(acceptorState *consensuspb.AcceptorState) {
	if !proto.Equal(acceptorState, q.acceptorState) {
		q.acceptorState, q.version = acceptorState, q.version+1
	}
}

// runWhenStored calls run once everything in the queue is durable.
func (q *writeQueue) runWhenStored(run func()) {
	if q.isEmpty() {
		run()
	} else {
		q.continuations = append(q.continuations, continuation{q.version, run})
	}
}

// GetNewest returns the highest record that is known to be committed, stored or not.
func (r *Replica) GetNewest() *record.Record {
	newest := r.config.Ledger.GetNewest()
	if queued := r.writes.records; len(queued) > 0 {
		return record.SelectNewer(newest, queued[len(queued)-1])
	}
	return newest
}

// storeCommitted queues committed, which may be nil, for the ledger if it descends from the newest record.
func (r *Replica) storeCommitted(committed *record.Record) {
	switch newest := r.GetNewest(); {
	case newest.Includes(committed):
	case committed.Includes(newest):
		r.writes.records, r.writes.version = append(r.writes.records, committed), r.writes.version+1
	default:
		_ = r.config.Ledger.DetectFork(committed) // the ledger reports it
	}
}

// CheckDisk returns why this process cannot store records, and so must not vote, or nil.
func (r *Replica) CheckDisk() error {
	err := r.writes.err
	if started := r.writes.started; started != nil && r.now.Sub(started.startedAt) > durable.WriteTimeout {
		err = durable.ErrWriteTimeout
	}
	if err != nil {
		return fmt.Errorf("the tracker cannot store records: %w", err)
	}
	return nil
}

// StartWrite returns the next write, or nil. The owner calls it after every input. It runs
// the write concurrently with further inputs, and passes the result to FinishWrite.
func (r *Replica) StartWrite() (write func() error) {
	queue := &r.writes
	idleTime := r.now.Sub(queue.finishedAt)
	if queue.started != nil || queue.isEmpty() && idleTime < probeInterval || queue.err != nil && idleTime < retryInterval {
		return nil
	}
	batch := &writeBatch{records: slices.Clone(queue.records), acceptorState: queue.acceptorState, version: queue.version, startedAt: r.now}
	queue.started = batch
	config, isAcceptorStateChanged := r.config, batch.acceptorState != queue.storedAcceptorState
	if queue.isEmpty() {
		return func() error {
			config.ProbeDisk()
			return nil
		}
	}
	return func() error {
		// The acceptor state may have dropped a pending record that is among the committed ones.
		for _, committed := range batch.records {
			if _, err := config.Ledger.Accept(committed.Envelope); err != nil && !errors.Is(err, record.ErrForked) {
				return err
			}
		}
		if isAcceptorStateChanged {
			return config.StoreAcceptorState(batch.acceptorState)
		}
		return nil
	}
}

// FinishWrite applies the result of the last write. After an error the
// process leaves its cluster, and joins none until a retry succeeds.
func (r *Replica) FinishWrite(now time.Time, err error) {
	r.now = now
	queue, batch := &r.writes, r.writes.started
	queue.started, queue.err, queue.finishedAt = nil, err, now
	if err == nil {
		queue.records, queue.storedAcceptorState, queue.storedVersion = queue.records[len(batch.records):], batch.acceptorState, batch.version
		for len(queue.continuations) > 0 && queue.continuations[0].version <= batch.version {
			next := queue.continuations[0]
			queue.continuations = queue.continuations[1:]
			next.run()
		}
	}
	r.advance()
}
