package storage

import (
	"fmt"
	"sync"
	"time"
)

const (
	// slowWriteLatency is far above the time that a write to the page cache takes.
	slowWriteLatency = 100 * time.Millisecond
	// slowWritePeriod is how long all writes must be slow before they are reported.
	slowWritePeriod = 2 * time.Second
)

var errSlowWrites = fmt.Errorf("%w: piece writes have been taking more than %s each", ErrDiskSlow, slowWriteLatency)

// CheckWriteLatency returns an error that matches ErrDiskSlow while writes are slow or
// blocked. Unlike GetFault it only explains a slow download, which can continue.
func (r *Release) CheckWriteLatency() error {
	if r.writeLatency.isSlow() {
		return errSlowWrites
	}
	return nil
}

// latencyTracker notices a period in which writes ran and none was fast.
type latencyTracker struct {
	mutex        sync.Mutex
	runningCount int
	periodStart  time.Time // the end of the last fast write or of the last idle period
	slowWriteEnd time.Time // zero if the last write was fast
}

// startWrite returns the argument for finishWrite.
func (t *latencyTracker) startWrite() time.Time {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isIdleLocked(now) {
		t.periodStart = now
	}
	t.runningCount++
	return now
}

func (t *latencyTracker) finishWrite(start time.Time) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount--
	t.slowWriteEnd = now
	if now.Sub(start) < slowWriteLatency {
		t.periodStart, t.slowWriteEnd = now, time.Time{}
	}
}

func (t *latencyTracker) isSlow() bool {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.isIdleLocked(now) && now.Sub(t.periodStart) > slowWritePeriod
}

func (t *latencyTracker) isIdleLocked(now time.Time) bool {
	return t.runningCount == 0 && now.Sub(t.slowWriteEnd) > slowWritePeriod
}
