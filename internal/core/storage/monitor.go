package storage

import (
	"maps"
	"slices"
	"time"
)

// lossReportInterval is the time between repeated OnPiecesLost calls.
const lossReportInterval = 5 * time.Second

// Callbacks receives the events of a release. One goroutine of the release makes the
// calls, with no lock held. A callback must not call Close. Each may be nil.
type Callbacks struct {
	// OnPiecesLost names pieces that were held and must be downloaded again. While a
	// piece stays missing the call is repeated, so a report that raced with the return
	// of WritePiece is not the last one.
	OnPiecesLost func(pieces []int)
	// OnStatusChanged reports that GetFault or IsSealed may have changed.
	OnStatusChanged func()
}

// runMonitor makes the callbacks and probes a faulty disk.
func (r *Release) runMonitor() {
	var reportedFault error
	var probeTimer <-chan time.Time
	for {
		r.mutex.Lock()
		lost, fault := slices.Sorted(maps.Keys(r.lost)), r.getFaultLocked()
		if r.fault != nil && probeTimer == nil {
			r.retryDelay = min(maxRetryDelay, max(minRetryDelay, 2*r.retryDelay))
			probeTimer = time.After(r.retryDelay)
		}
		r.mutex.Unlock()

		isFaultChanged := fault != reportedFault //nolint:errorlint // Identity, not kind, is compared.
		if isFaultChanged && fault != nil {
			r.logger.Warn("disk fault; writes are suspended", "error", fault)
		} else if isFaultChanged {
			r.logger.Info("disk fault cleared")
		}
		// The call is unconditional: the receiver may have seen a state that this loop missed.
		if r.callbacks.OnStatusChanged != nil {
			r.callbacks.OnStatusChanged()
		}
		reportedFault = fault
		var repeatTimer <-chan time.Time
		if len(lost) > 0 && r.callbacks.OnPiecesLost != nil {
			r.callbacks.OnPiecesLost(lost)
			repeatTimer = time.After(lossReportInterval)
		}

		select {
		case <-r.monitorSignal:
		case <-repeatTimer:
		case <-probeTimer:
			probeTimer = nil
			r.attemptRecovery()
		case <-r.ctx.Done():
			return
		}
	}
}
