package runner

import (
	"sync/atomic"
	"time"

	"rackswarm/internal/core/activation/agentstate"
)

const (
	hungSwitchTimeout = 2 * grantedSwitchTimeout
	hungSwitchCause   = "the disk did not complete the switch within its timeout"
)

// switchWatchdog reports a granted switch that is blocked in the kernel as failed, so that a hung disk holds no slot of the rack.
type switchWatchdog struct {
	failed atomic.Pointer[agentstate.Machine] // nil until the timeout
	timer  *time.Timer
	fired  chan struct{} // closed once failed is set
}

func (w *switchWatchdog) start(machine agentstate.Machine, onTimeout func()) {
	fired := make(chan struct{})
	w.fired, w.timer = fired, time.AfterFunc(hungSwitchTimeout, func() {
		machine.FinishAction(agentstate.Result{FailureCause: hungSwitchCause})
		w.failed.Store(&machine)
		close(fired)
		onTimeout()
	})
}

func (w *switchWatchdog) stop() (hasTimedOut bool) {
	if hasTimedOut = w.timer != nil && !w.timer.Stop(); hasTimedOut {
		<-w.fired
		w.failed.Store(nil)
	}
	w.timer = nil
	return hasTimedOut
}
