package durable

import (
	"fmt"
	"sync/atomic"
	"time"
)

// WriteTimeout is the time after which an unfinished write of a small file counts as a disk failure.
const WriteTimeout = 5 * time.Second

// ErrWriteTimeout reports a write that has been in progress for WriteTimeout.
var ErrWriteTimeout = fmt.Errorf("a disk write has not finished within %s", WriteTimeout)

// Watchdog detects a write that hangs. The zero value is ready for use.
type Watchdog struct {
	startedAt atomic.Pointer[time.Time]
}

// Run calls write. Calls must not overlap.
func (w *Watchdog) Run(write func() error) error {
	w.startedAt.Store(new(time.Now()))
	defer w.startedAt.Store(nil)
	return write()
}

// CheckProgress returns ErrWriteTimeout or nil. It may be called during Run.
func (w *Watchdog) CheckProgress() error {
	if startedAt := w.startedAt.Load(); startedAt != nil && time.Since(*startedAt) > WriteTimeout {
		return ErrWriteTimeout
	}
	return nil
}
