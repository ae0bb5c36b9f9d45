package tracker

import (
	"context"
	"runtime"
	"time"

	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// The report interval is one MinReportInterval for every sessionsPerInterval sessions, up to maxSmallFleetFactor.
	// It grows further only to keep idle nodes below maxReportsPerInterval.
	sessionsPerInterval   = 250
	maxSmallFleetFactor   = 5
	maxReportsPerInterval = 2500

	// A tracker is overloaded if a report waits for maxReportLag. It measures that every lagProbeInterval.
	maxReportLag     = time.Second
	lagProbeInterval = 500 * time.Millisecond
	// Each adjustmentInterval with an overload doubles the report interval, up to maxDoublingCount times. Each without one halves it.
	maxDoublingCount   = 3
	adjustmentInterval = 10 * time.Second
)

// handshakeQueue is the part of transport.HandshakeQueue that a tracker reads.
type handshakeQueue interface {
	HasBacklog(now time.Time) bool
	GetStreamLimit() int
}

// load is the state of the tracker's load shedding. Tracker.mutex guards it.
type load struct {
	probeStartedAt time.Time // zero unless a probe waits
	overloadedAt   time.Time
	doublingCount  int
	adjustedAt     time.Time
}

// lockForSession takes t.mutex on behalf of current.
func (t *Tracker) lockForSession(current *session) {
	if current.member.IsOrigin {
		t.mutex.Lock()
	} else {
		t.lockWithLowPriority()
	}
}

// lockWithLowPriority takes t.mutex. Only one of its callers at a time competes for that,
// so a command or a Raft poll waits for one report, and not for thousands.
func (t *Tracker) lockWithLowPriority() {
	t.sessionGate.Lock()
	defer t.sessionGate.Unlock()
	t.mutex.Lock()
}

// runLagProbes measures the wait of a report, for a thread and then for t.mutex, until ctx is cancelled.
func (t *Tracker) runLagProbes(ctx context.Context) {
	for wakeup.Sleep(ctx, lagProbeInterval) {
		t.mutex.Lock()
		t.load.probeStartedAt = time.Now()
		t.mutex.Unlock()
		runtime.Gosched()
		t.lockWithLowPriority()
		t.finishLagProbe(time.Now())
		t.mutex.Unlock()
	}
}

// finishLagProbe adjusts the report interval. It requires t.mutex.
func (t *Tracker) finishLagProbe(now time.Time) {
	previousCount := t.load.doublingCount
	if t.measureListeningTime(now); t.areReportsLate(now) {
		if t.counters.overloads.Inc(); now.Sub(t.load.adjustedAt) >= adjustmentInterval {
			t.load.doublingCount, t.load.adjustedAt = min(previousCount+1, maxDoublingCount), now
		}
	} else if previousCount > 0 && min(now.Sub(t.load.adjustedAt), now.Sub(t.load.overloadedAt)) >= adjustmentInterval {
		t.load.doublingCount, t.load.adjustedAt = previousCount-1, now
	}
	if t.load.doublingCount > previousCount {
		t.logger.Warn("tracker is overloaded; nodes will report less often", "report_lag", now.Sub(t.load.probeStartedAt), "report_interval", t.computeReportInterval())
	}
	t.load.probeStartedAt = time.Time{}
	if t.load.doublingCount != previousCount {
		t.reconcileRequests.Notify()
	}
}

// areReportsLate requires t.mutex.
func (t *Tracker) areReportsLate(now time.Time) bool {
	return !t.load.probeStartedAt.IsZero() && now.Sub(t.load.probeStartedAt) >= maxReportLag
}

// measureListeningTime returns how long the tracker has run without a pause or an overload.
// Only within that time is the silence of a node evidence about the node. It requires t.mutex.
func (t *Tracker) measureListeningTime(now time.Time) time.Duration {
	if t.areReportsLate(now) || t.handshakes.HasBacklog(now) {
		t.load.overloadedAt = now
	}
	return min(t.observation.measureUptime(now), now.Sub(t.load.overloadedAt))
}

// computeReportInterval requires t.mutex.
func (t *Tracker) computeReportInterval() time.Duration {
	otherCount := max(t.sessionCount-1, 0)
	factor := max(min(1+otherCount/sessionsPerInterval, maxSmallFleetFactor), 1+otherCount/maxReportsPerInterval)
	return trackerpb.MinReportInterval * time.Duration(factor<<t.load.doublingCount)
}

func (t *Tracker) countKnownNodes() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(len(t.nodes), t.sessionCount)
}

// scaleByNodeCount returns the time between two passes over all nodes that keeps their share of a core constant.
func (t *Tracker) scaleByNodeCount(timePerNode time.Duration) time.Duration {
	return time.Duration(t.countKnownNodes()) * timePerNode
}
