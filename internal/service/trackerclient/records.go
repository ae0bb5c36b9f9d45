package trackerclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

const (
	// maxQueuedRecordCount bounds the records that wait for the disk. The oldest are dropped.
	maxQueuedRecordCount = 16
	// storeRetryDelay separates the attempts to store a record during a disk fault.
	storeRetryDelay = 500 * time.Millisecond
)

// recordQueue holds the records that trackers have sent, so that a node with a hung disk still reports.
type recordQueue struct {
	ledger  *record.Ledger
	changes wakeup.Signal

	mutex   sync.Mutex
	records []*record.Record // each includes the one before it
}

// addRecord returns an error if received conflicts with a stored or queued record. The caller then notifies changes.
func (q *recordQueue) addRecord(received *record.Record) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var last *record.Record
	if len(q.records) > 0 {
		last = q.records[len(q.records)-1]
	}
	if err := cmp.Or(q.ledger.DetectFork(received), record.CheckConflict(last, received)); err != nil {
		return err
	}
	if !last.Includes(received) {
		q.records = append(q.records[max(0, len(q.records)+1-maxQueuedRecordCount):], received)
	}
	return nil
}

// takeNext removes stored from the queue, and returns the oldest record in it, or nil.
func (q *recordQueue) takeNext(stored *record.Record) *record.Record {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.records = slices.DeleteFunc(q.records, stored.Includes); len(q.records) == 0 {
		return nil
	}
	return q.records[0]
}

// storeRecords passes the queued records to the ledger until ctx is cancelled. It logs only the first of consecutive failures.
func (s *Session) storeRecords(ctx context.Context) {
	isFailing := false
	for s.records.changes.Wait(ctx) {
		for next := s.records.takeNext(nil); next != nil && ctx.Err() == nil; next = s.records.takeNext(next) {
			_, err := s.config.Ledger.Accept(next.Envelope)
			if err != nil && !isFailing {
				s.config.Logger.Warn("record from tracker not accepted", "error", err)
			}
			if isFailing = err != nil && !errors.Is(err, record.ErrForked); isFailing {
				next = nil
				wakeup.Sleep(ctx, storeRetryDelay)
			}
		}
	}
}
