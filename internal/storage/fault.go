package storage

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minRetryDelay and maxRetryDelay bound the time between probes of a faulty disk.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 4 * time.Second
	// lossReportInterval is the time between repeated OnPiecesLost calls.
	lossReportInterval = 5 * time.Second
	// statBlockSize is the unit of stat(2)'s st_blocks.
	statBlockSize = 512
)

// Err returns the current disk fault, or nil. It matches ErrDiskFull, ErrDiskReadOnly,
// ErrDiskSlow or ErrDiskFailed, and clears itself once the disk works again. Callers
// stop downloading meanwhile; ReadPiece keeps working.
func (r *Release) Err() error {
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
	r.monitorSignal.notify()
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
		r.monitorSignal.notify()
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
	r.copySignal.notify() // The piece is held now, and may have further extents.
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

// checkSpace returns a *SpaceError unless the blocks that the release still has to
// allocate are available.
func (r *Release) checkSpace() error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(r.store.directory, &fileSystem); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	blockSize := int64(fileSystem.Frsize) //nolint:unconvert // Frsize has 32 bits on some architectures.
	if fileSystem.Blocks == 0 || blockSize == 0 {
		return nil // The file system reports no size, as a tmpfs without a limit does.
	}
	var neededBytes int64
	for _, file := range r.listIncompleteFiles() {
		size := (r.getFileSize(file) + blockSize - 1) / blockSize * blockSize
		if info, err := os.Lstat(r.getFilePath(file)); err == nil {
			size -= min(size, info.Sys().(*syscall.Stat_t).Blocks*statBlockSize)
		}
		neededBytes += size
	}
	if availableBytes := int64(fileSystem.Bavail) * blockSize; neededBytes > availableBytes {
		return &SpaceError{NeededBytes: neededBytes, AvailableBytes: availableBytes}
	}
	return nil
}

// listIncompleteFiles returns the files that lack extents and will not be linked.
func (r *Release) listIncompleteFiles() []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var files []int
	for file := range r.files {
		if _, isLinkPlanned := r.links[file]; !isLinkPlanned && r.files[file].missingCount > 0 {
			files = append(files, file)
		}
	}
	return files
}
