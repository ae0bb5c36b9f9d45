package consensus

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

// writeQueue holds what a Replica has yet to make durable. The owner performs the
// writes, so that a slow disk delays acknowledgements but no heartbeat or election.
type writeQueue struct {
	records []*record.Record // committed, in ascending order
	// ballot is the latest, and storedBallot the one on the disk. Both are immutable.
	ballot, storedBallot *consensuspb.Ballot

	// version counts the changes to records and ballot.
	version, storedVersion uint64
	started                *writeBatch // nil unless a write is in progress
	err                    error       // of the last write
	retryAt                time.Time
	continuations          []continuation
}

type writeBatch struct {
	records []*record.Record
	ballot  *consensuspb.Ballot
	version uint64
}

// continuation is a step of the current cluster that must wait until version is durable.
type continuation struct {
	version uint64
	run     func()
}

func (q *writeQueue) isEmpty() bool { return q.storedVersion == q.version }

func (q *writeQueue) setBallot(ballot *consensuspb.Ballot) {
	if !proto.Equal(ballot, q.ballot) {
		q.ballot, q.version = ballot, q.version+1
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

// storeCommitted queues committed, which may be nil, for the ledger, which may refuse it as a fork.
func (r *Replica) storeCommitted(committed *record.Record) {
	if record.ComparePositions(committed, record.SelectNewer(r.GetNewest(), r.config.Ledger.GetCompetitor())) > 0 {
		r.writes.records, r.writes.version = append(r.writes.records, committed), r.writes.version+1
	}
}

// StartWrite returns the next write, or nil. The owner calls it after every input. It runs
// the write concurrently with further inputs, and passes the result to FinishWrite.
func (r *Replica) StartWrite() (write func() error) {
	queue := &r.writes
	if queue.isEmpty() || queue.started != nil || queue.err != nil && r.now.Before(queue.retryAt) {
		return nil
	}
	batch := &writeBatch{records: slices.Clone(queue.records), ballot: queue.ballot, version: queue.version}
	queue.started = batch
	config, isBallotChanged := r.config, batch.ballot != queue.storedBallot
	return func() error {
		// The ballot may have dropped a pending record that is among the committed ones.
		for _, committed := range batch.records {
			if _, err := config.Ledger.Accept(committed.Envelope); err != nil && !errors.Is(err, record.ErrForked) {
				return err
			}
		}
		if isBallotChanged {
			return config.StoreBallot(batch.ballot)
		}
		return nil
	}
}

// FinishWrite applies the result of the last write. After an error the
// process leaves its cluster, and joins none until a retry succeeds.
func (r *Replica) FinishWrite(now time.Time, err error) {
	r.now = now
	queue, batch := &r.writes, r.writes.started
	queue.started, queue.err, queue.retryAt = nil, err, now.Add(retryInterval)
	if err == nil {
		queue.records, queue.storedBallot, queue.storedVersion = queue.records[len(batch.records):], batch.ballot, batch.version
		for len(queue.continuations) > 0 && queue.continuations[0].version <= batch.version {
			next := queue.continuations[0]
			queue.continuations = queue.continuations[1:]
			next.run()
		}
	}
	r.advance()
}
