package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// minRetryDelay and maxRetryDelay bound the time between probes of a faulty disk.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 4 * time.Second
)

// GetFault returns the current disk fault, or nil. It matches ErrDiskFull, ErrDiskReadOnly,
// ErrDiskSlow or ErrDiskFailed, and clears itself once the disk works again. Callers
// stop downloading meanwhile; ReadPiece keeps working.
func (r *Release) GetFault() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getFaultLocked()
}

var errSlowCommit = fmt.Errorf("%w: a sync has been running for more than %s", ErrDiskSlow, slowCommitThreshold)

func (r *Release) getFaultLocked() error {
	if r.fault == nil && r.isSlow {
		return errSlowCommit
	}
	return r.fault
}

func (r *Release) reportSlowCommit() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isSlow = r.isCommitting
	r.monitorSignal.Notify()
	r.broadcastProgressLocked()
}

// failedWrite is the write that began a fault. The fault lasts until it succeeds, so a
// cause that affects only the release's files does not make the agent download in a loop.
type failedWrite struct {
	extent int
	data   []byte
}

// recordFailedWrite returns the current fault.
func (r *Release) recordFailedWrite(extent int, data []byte, cause error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failedWrite == nil {
		r.failedWrite = &failedWrite{extent, slices.Clone(data)}
	}
	r.recordFaultLocked(cause)
	return r.fault
}

func (r *Release) recordFaultLocked(cause error) {
	if r.fault == nil {
		r.fault = newDiskError(cause)
		r.monitorSignal.Notify()
		r.broadcastProgressLocked()
	}
}

// waitForRecovery records a worker's error, and blocks until the disk works again or
// the release is closed.
func (r *Release) waitForRecovery(cause error) {
	if r.ctx.Err() != nil {
		return
	}
	if !isDiskError(cause) { // A classified error was recorded where it occurred.
		r.mutex.Lock()
		r.recordFaultLocked(cause)
		r.mutex.Unlock()
	}
	_ = r.waitUntil(r.ctx, func() bool { return r.getFaultLocked() == nil }) // The worker's loop notices Close.
}

func (r *Release) attemptRecovery() {
	err := r.checkSpace()
	if err == nil {
		err = r.probeDisk()
	}
	if err == nil {
		err = r.repeatFailedWrite()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.fault, r.failedWrite = nil, nil
		r.broadcastProgressLocked()
	} else if fault := newDiskError(err); fault.Error() != r.fault.Error() {
		r.fault = fault
	}
}

func (r *Release) repeatFailedWrite() error {
	r.mutex.Lock()
	write := r.failedWrite
	if write == nil || !r.isWriteNeededLocked(write.extent) {
		r.mutex.Unlock()
		return nil
	}
	generation := r.files[r.extents[write.extent].file].generation
	r.mutex.Unlock()
	_, err := r.attemptWrite(write.extent, write.data, generation)
	r.copySignal.Notify() // The piece is held now, and may have further extents.
	return err
}

// probeDisk writes, syncs and removes one page.
func (r *Release) probeDisk() error {
	disk, path := r.store.disk, r.store.getPath(probeName)
	file, err := disk.openWritable(path)
	if err != nil {
		return err
	}
	if err = disk.writeAt(file, make([]byte, pageSize), 0); err == nil {
		err = disk.sync(file)
	}
	return errors.Join(err, file.Close(), disk.removeAll(path))
}
