package trackerclient

import (
	"context"
	"sync"
	"time"

	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// suspensionTickInterval is the resolution with which a process measures its suspensions.
	suspensionTickInterval = 500 * time.Millisecond
	// suspensionThreshold is the time between two ticks that shows one.
	suspensionThreshold = trackerpb.SuspensionTimeout - 250*time.Millisecond
	// resumptionDelay is the time after which a stream that is still open has delivered what a tracker has sent during a suspension.
	resumptionDelay = 2 * acknowledgementTimeout
)

// suspensionDetector tells whether the process has been stopped, as by SIGSTOP, for so long that
// a tracker may have confirmed a command without it. It is safe for concurrent use.
type suspensionDetector struct {
	mutex    sync.Mutex
	tickedAt time.Time
	// resumedAt is the end of the last suspension, or zero once a working group has confirmed the ledger since.
	resumedAt time.Time
}

func (d *suspensionDetector) run(ctx context.Context) {
	for d.wasSuspended(); wakeup.Sleep(ctx, suspensionTickInterval); {
		d.wasSuspended()
	}
}

// wasSuspended is also a tick, since a request may precede that of run after a suspension.
func (d *suspensionDetector) wasSuspended() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.tickedAt.IsZero() && now.Sub(d.tickedAt) > suspensionThreshold {
		d.resumedAt = now
	}
	d.tickedAt = now
	return !d.resumedAt.IsZero()
}

// markConfirmed is called while a stream is open on which a working group has confirmed the ledger.
func (d *suspensionDetector) markConfirmed() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.resumedAt) > resumptionDelay {
		d.resumedAt = time.Time{}
	}
}

// WasSuspended reports whether the node must answer a poll as if it had restarted, since its process has been stopped.
func (s *Session) WasSuspended() bool { return s.suspension.wasSuspended() }
