package runner

import (
	"errors"
	"time"

	"rackswarm/internal/support/wakeup"
)

// hungWriteTimeout is the time after which a blocked write counts as failed, so that its server holds no slot of the rack.
const hungWriteTimeout = 30 * time.Second

var errHungWrite = errors.New("write activation history: the disk has not completed a write within its timeout")

// diskWriter runs one write at a time. Only one goroutine calls its methods.
type diskWriter struct {
	timeout time.Duration // zero for none
	// onLateEnd follows a write that has outlasted the timeout. It must not block.
	onLateEnd func()
	pending   chan struct{} // closed at the end of such a write; nil once a call has seen that
}

// runWrite returns the result of write, or errHungWrite. With a timeout, it does not call write while an earlier one is blocked.
// The result of that one is discarded, so the caller repeats it unless it has taken effect.
func (w *diskWriter) runWrite(write func() error) error {
	if w.pending != nil {
		if w.timeout > 0 && !wakeup.IsClosed(w.pending) {
			return errHungWrite
		}
		<-w.pending
		w.pending = nil
	}
	if w.timeout == 0 {
		return write()
	}
	var err error
	ended, timedOut := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(w.timeout, func() { close(timedOut) })
	go func() {
		err = write()
		if close(ended); !timer.Stop() {
			w.onLateEnd()
		}
	}()
	select {
	case <-ended:
		return err
	case <-timedOut:
		w.pending = ended
		return errHungWrite
	}
}
