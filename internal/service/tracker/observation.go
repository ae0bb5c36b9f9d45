package tracker

import (
	"context"
	"errors"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// observationInterval is the longest time between two snapshots of a status stream or of the observer.
	observationInterval = time.Second
	// A change ends that time early, but not before minSnapshotGap, nor before
	// snapshotGapPerSession for each session, which bounds the CPU share of a stream
	// (journal/status.md).
	minSnapshotGap        = 20 * time.Millisecond
	snapshotGapPerSession = 500 * time.Microsecond
	snapshotGapPerChannel = 150 * time.Microsecond
	// The least gap doubles from firstSnapshotGap to minSnapshotGap, since a command's first snapshot precedes the confirmations that it waits for.
	firstSnapshotGap = minSnapshotGap / 8
	// In a fleet so large that largeFleetGapPerSession adds up to more than observationInterval,
	// only a new record ends that time early. It stays below maxObservationGap.
	largeFleetGapPerSession = 175 * time.Microsecond
	// maxObservationGap is the time without a snapshot after which the process is taken to have been paused.
	maxObservationGap = 3 * observationInterval
)

// observation is the state from which a tracker describes the fleet. Tracker.mutex guards it.
type observation struct {
	links linkCounters
	// probeNumber counts the status streams that have asked every node to confirm its report.
	probeNumber uint64
	// changed is closed when a node's details change or it answers a probe; nil while nobody waits.
	changed chan struct{}

	runningSince, lastRunningAt time.Time
	hasResumed                  bool // runningSince is the end of a pause, not the start of the process

	formationWarnings []fleetstatus.Warning // immutable; replaced by runFormationProbes

	entries        []*trackerpb.Member // of the membership at entriesVersion
	entriesVersion uint64
	changes        changeCache // has its own mutex
}

func (o *observation) notifyChange() {
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// measureUptime returns how long the process has run without a pause. The
// silence of a node during a pause says nothing about the node.
func (o *observation) measureUptime(now time.Time) time.Duration {
	if now.Sub(o.lastRunningAt) > maxObservationGap {
		o.runningSince, o.hasResumed = now, !o.lastRunningAt.IsZero()
	}
	if now.After(o.lastRunningAt) { // a session reads the clock before it waits for the mutex
		o.lastRunningAt = now
	}
	return now.Sub(o.runningSince)
}

var errResuming = errors.New("tracker was paused, and the nodes may not have reported again yet")

// CheckFreshness is CheckReadiness, and an error while the nodes' reports may predate a pause of the process.
func (t *Tracker) CheckFreshness() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.observation.measureUptime(time.Now()) < fleetstatus.AbsenceTimeout && t.observation.hasResumed {
		return errResuming
	}
	return t.CheckReadiness()
}

// repeatOnChange calls step at once, after every observationInterval, and soon
// after a node's details or the newest record change, until step fails or ctx ends.
func (t *Tracker) repeatOnChange(ctx context.Context, step func() error) error {
	for minGap := firstSnapshotGap; ; minGap = min(2*minGap, minSnapshotGap) {
		t.mutex.Lock()
		if t.observation.changed == nil {
			t.observation.changed = make(chan struct{})
		}
		nodeChanged := t.observation.changed
		gap := min(max(time.Duration(t.sessionCount)*snapshotGapPerSession, time.Duration(len(t.ledger.GetNewest().GetState().Channels))*snapshotGapPerChannel, minGap), observationInterval)
		interval := min(max(time.Duration(t.sessionCount)*largeFleetGapPerSession, observationInterval), 2*observationInterval)
		t.mutex.Unlock()
		if interval > observationInterval {
			nodeChanged = nil
		}
		recordChanged := t.ledger.WatchChanges()
		if err := step(); err != nil {
			return err
		}
		if !wakeup.Sleep(ctx, gap) {
			return ctx.Err()
		}
		select {
		case <-nodeChanged:
		case <-recordChanged:
		case <-time.After(interval - gap):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runObserver follows the fleet until ctx is cancelled.
func (t *Tracker) runObserver(ctx context.Context) {
	absences := absenceLog{logger: t.logger, since: map[string]time.Time{}}
	_ = t.repeatOnChange(ctx, func() error { // only ctx ends it
		now := time.Now()
		t.mutex.Lock()
		t.observation.links.sampleRates(now)
		t.mutex.Unlock()
		absences.update(t.recordRollouts(), now)
		t.reports.save(false)
		return nil
	})
	t.reports.save(true)
}
