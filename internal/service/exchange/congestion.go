package exchange

import (
	"sync/atomic"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/support/wakeup"
)

// A delta costs a read of the base, which doubles the load on a disk unless the base is in the
// page cache. A node whose reads queue therefore takes plain pieces from its rack. If they still
// queue, it is importing for that rack, and suspends its base so that the scheduler picks another
// server. See journal/delta-transport.md.
const (
	slowBaseReadDuration = 25 * time.Millisecond
	// congestedReadCount exceeds the 1 MiB pieces in maxDecodedBytes, so one pause of the disk is not enough.
	congestedReadCount = 24
	// plainBytesPerSecond is what a 1 Gbit/s uplink delivers of bf16 weights without deltas. A disk
	// that reads the base faster is worth waiting for, however long its queue.
	plainBytesPerSecond = 190e6
)

// baseCongestion is guarded by Exchange.mutex.
type baseCongestion struct {
	// hasSlowReads is set while slowReadExcess is positive, and may be read without the mutex.
	hasSlowReads   atomic.Bool
	slowReadExcess int // slow reads minus fast ones, never below zero
	// runStartTime and runBytes describe the reads since slowReadExcess was zero.
	runStartTime     time.Time
	runBytes         int
	inRackPlainUntil time.Time
	isSuspended      bool
}

// countRead reports whether the read completes a run of mostly slow ones, at a low rate.
func (c *baseCongestion) countRead(now time.Time, duration time.Duration, sizeBytes int) (isCongested bool) {
	if c.runBytes += sizeBytes; c.slowReadExcess == 0 {
		c.runStartTime, c.runBytes = now.Add(-duration), sizeBytes
	}
	if duration < slowBaseReadDuration {
		c.slowReadExcess = max(c.slowReadExcess-1, 0)
		return false
	}
	c.slowReadExcess = (c.slowReadExcess + 1) % congestedReadCount
	return c.slowReadExcess == 0 && float64(c.runBytes) < plainBytesPerSecond*now.Sub(c.runStartTime).Seconds()
}

// recordBaseRead reacts to the duration of a read for decoding. The caller does not hold e.mutex.
func (e *Exchange) recordBaseRead(id swarm.ContentID, base *deltaBase, duration time.Duration, sizeBytes int) {
	now, congestion := time.Now(), base.congestion
	if duration < slowBaseReadDuration && !congestion.hasSlowReads.Load() {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer func() { congestion.hasSlowReads.Store(congestion.slowReadExcess > 0) }()
	if congestion.isSuspended || !congestion.countRead(now, duration, sizeBytes) {
		return
	}
	isRepeated := now.Before(congestion.inRackPlainUntil)
	congestion.inRackPlainUntil = now.Add(2 * e.limits.baseSuspension)
	if !isRepeated {
		return
	}
	e.setBaseSuspended(id, base, true)
	e.goroutines.Go(func() {
		wakeup.Sleep(e.lifetime, e.limits.baseSuspension)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.setBaseSuspended(id, base, false)
	})
}

// setBaseSuspended requires e.mutex.
func (e *Exchange) setBaseSuspended(id swarm.ContentID, base *deltaBase, isSuspended bool) {
	e.changeBases(id, func() { base.congestion.isSuspended = isSuspended })
}
