package storage

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// bootClock counts nanoseconds since the boot. Unlike the wall clock it is never set, and unlike
// Go's monotonic clock its readings can be compared across a restart of the process.
type bootClock struct {
	startTime    time.Time
	startReading int64
}

func newBootClock() bootClock {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) // Only invalid arguments fail.
	return bootClock{time.Now(), reading.Nano()}
}

func (c bootClock) getReading() int64 { return c.startReading + int64(time.Since(c.startTime)) }

// RequireRehash makes the release count as sealed only once each extent was received, or was read
// from the disk, at or after since, or has an exemption. It replaces the previous requirement; the zero time has none.
func (r *Release) RequireRehash(since time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if since.Equal(r.rehashTime) {
		return
	}
	if r.rehashTime, r.minVerifiedAt = since, 0; !since.IsZero() {
		elapsed := max(0, time.Since(since)) // It precedes the reading, so that a delay between both cannot admit an earlier verification.
		r.minVerifiedAt = max(1, r.store.seals.getReading()-int64(elapsed))
	}
	if r.cancelSealPass != nil {
		r.cancelSealPass()
	}
	for file := range r.files {
		if max(r.files[file].verifiedAt, r.files[file].exemption.grantedAt) < r.minVerifiedAt {
			r.unsealFileLocked(file)
			r.queueSealLocked(file)
		}
	}
	for index := range r.written.EachSet() {
		r.queueCheckLocked(int(index))
	}
}

// isCheckedLocked reports whether an extent is right, unless its file's watch breaks.
func (r *Release) isCheckedLocked(index int) bool {
	return r.checkedAt.Get(index) >= max(1, r.minVerifiedAt)
}

// startSealPass returns the present requirement, and a context that ends when it changes.
func (r *Release) startSealPass() (ctx context.Context, minVerifiedAt int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cancelSealPass != nil {
		r.cancelSealPass()
	}
	ctx, r.cancelSealPass = context.WithCancel(r.ctx)
	return ctx, r.minVerifiedAt
}
