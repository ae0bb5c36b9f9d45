package storage

import "time"

// runMonitor makes the callbacks and probes a faulty disk.
func (r *Release) runMonitor() {
	var reportedFault error
	var probeTimer <-chan time.Time
	for {
		r.mutex.Lock()
		fault := r.getFaultLocked()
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
		if r.onChange != nil {
			r.onChange()
		}
		reportedFault = fault

		select {
		case <-r.monitorSignal:
		case <-probeTimer:
			probeTimer = nil
			r.attemptRecovery()
		case <-r.ctx.Done():
			return
		}
	}
}
