package storage

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// maxSealAge is how long a seal spares another release from hashing a shared file.
	// It bounds the exposure to bit rot, which changes no timestamp.
	maxSealAge = 24 * time.Hour
	// maxSealBatchSize is the number of files that share one wait for a timestamp tick.
	maxSealBatchSize = 4096
)

// IsSealed reports whether every file is verified, read-only and durable.
func (r *Release) IsSealed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isSealedLocked()
}

func (r *Release) isSealedLocked() bool {
	return r.sealedCount == len(r.files) && r.pending.isEmpty() && !r.isCommitting
}

// WaitSealed blocks until the release is sealed and no file has changed since. Damage
// found meanwhile is reported through TakeLostPieces, and the wait continues.
func (r *Release) WaitSealed(ctx context.Context) error {
	for {
		if err := r.waitUntil(ctx, r.isSealedLocked); err != nil {
			return err
		}
		if r.checkSeals(0, len(r.files)) {
			return nil
		}
	}
}

// checkSeals reports whether the files from first up to end are sealed and unchanged.
// It hands each changed file back to the sealer.
func (r *Release) checkSeals(first, end int) bool {
	areAllIntact := true
	for file := first; file < end; file++ {
		if !r.isFileSealed(file) {
			areAllIntact = false
		} else if _, isIntact := r.store.seals.findIntact(r.getFilePath(file), r.contentKeys[file]); !isIntact {
			areAllIntact = false
			r.invalidateFile(file)
		}
	}
	return areAllIntact
}

func (r *Release) isFileSealed(file int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.files[file].isSealed
}

// queueSealLocked hands a file to the sealer if it is complete.
func (r *Release) queueSealLocked(file int) {
	if state := &r.files[file]; state.missingCount == 0 && !state.isQueued {
		state.isQueued = true
		r.sealQueue = append(r.sealQueue, file)
		r.sealSignal.Notify()
	}
}

// sealAttempt is one try to seal a file. It succeeds if every extent is found correct
// while the file keeps the status that it had at the start.
type sealAttempt struct {
	file       int
	generation uint32
	seal       seal
}

func (r *Release) runSealer() {
	for r.sealSignal.Wait(r.ctx) {
		err := r.sealQueuedFiles()
		if err == nil {
			err = r.checkResumedExtents()
		}
		if err != nil {
			r.waitForRecovery(err)
			r.sealSignal.Notify()
		}
		r.mutex.Lock()
		isFinished := r.sealedCount == len(r.files)
		r.mutex.Unlock()
		if isFinished {
			r.stopWatching()
		}
	}
}

func (r *Release) sealQueuedFiles() error {
	for r.ctx.Err() == nil {
		attempts := r.dequeueSealAttempts()
		if len(attempts) == 0 {
			return nil
		}
		err := r.sealFiles(attempts)
		r.mutex.Lock()
		for _, attempt := range attempts {
			if !r.files[attempt.file].isSealed {
				r.queueSealLocked(attempt.file)
			}
		}
		if r.sealedCount == len(r.files) {
			r.urgentSignal.Notify()
			r.monitorSignal.Notify()
			r.broadcastProgressLocked()
		}
		if len(r.links) > 0 {
			r.copySignal.Notify()
		}
		r.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Release) dequeueSealAttempts() []sealAttempt {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := min(len(r.sealQueue), maxSealBatchSize)
	var attempts []sealAttempt
	for _, file := range r.sealQueue[:count] {
		state := &r.files[file]
		state.isQueued = false
		if state.missingCount == 0 && !state.isSealed {
			attempts = append(attempts, sealAttempt{file: file, generation: state.generation})
		}
	}
	if r.sealQueue = r.sealQueue[count:]; len(r.sealQueue) == 0 {
		r.sealQueue = nil
	} else {
		r.sealSignal.Notify()
	}
	return attempts
}

func (r *Release) sealFiles(candidates []sealAttempt) error {
	attempts := make(map[int]sealAttempt)
	var newestChange int64
	for _, attempt := range candidates {
		path, content := r.getFilePath(attempt.file), r.contentKeys[attempt.file]
		existing, isIntact := r.store.seals.findIntact(path, content)
		if isIntact && existing.status.mode == r.getSealedMode(attempt.file) && time.Since(existing.verifiedAt) < maxSealAge {
			r.markSealed(attempt)
			continue
		}
		status, isReady, err := r.freezeFile(attempt.file)
		if err != nil {
			return err
		}
		if isReady {
			attempt.seal = seal{status: status, content: content, verifiedAt: time.Now()}
			attempts[attempt.file] = attempt
			newestChange = max(newestChange, status.ctime)
		}
	}
	r.mutex.Lock()
	if r.missingBytes == 0 && len(r.sealQueue) == 0 {
		r.urgentSignal.Notify() // The last sync overlaps the last read-back.
	}
	r.mutex.Unlock()
	waitForTimestampTick(newestChange)

	err := r.processExtents(r.ctx, maxHashWorkers, r.listUncheckedExtents(attempts), func(index int, buffer []byte) error {
		_, err := r.verifyExtent(index, attempts[int(r.extents[index].file)].seal.status.inode, buffer)
		return err
	})
	if err != nil {
		return err
	}
	for file, attempt := range attempts {
		// A failed attempt is repeated, now without the help of a watch.
		if status, err := statFile(r.getFilePath(file)); err == nil && status == attempt.seal.status {
			r.markSealed(attempt)
		}
	}
	return nil
}

// freezeFile gives a complete file its final mode and returns its status. It reports
// false if the stored file is not what the release's state says.
func (r *Release) freezeFile(file int) (status fileStatus, isReady bool, err error) {
	path, size, mode := r.getFilePath(file), r.getFileSize(file), r.getSealedMode(file)
	status, err = statFile(path)
	if err != nil || !status.mode.IsRegular() || status.size != size {
		r.invalidateFile(file)
		if size > getStoredSize(path) {
			return status, false, nil
		}
		// An empty or overlong file needs no piece, only its size.
		h, err := r.acquireWritable(file)
		if err == nil {
			h.release()
		}
		return status, false, err
	}
	if status.mode != mode {
		if err := r.store.disk.chmod(path, mode); err != nil {
			return status, false, err
		}
		r.mutex.Lock()
		r.markFileDirtyLocked(file)
		r.mutex.Unlock()
		if status, err = statFile(path); err == nil && status.mode != mode {
			return status, false, fmt.Errorf("%s has mode %s after a change to %s", path, status.mode, mode)
		}
	}
	return status, err == nil && status.size == size, nil
}

// listUncheckedExtents ends the watches of the files, whose status now shows any change,
// and returns the extents that no watch vouches for.
func (r *Release) listUncheckedExtents(attempts map[int]sealAttempt) []int32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pollWatcherLocked()
	var extents []int32
	for file, attempt := range attempts {
		h, isWatched := r.watched[file]
		isExclusive := isWatched && h.opened.inode == attempt.seal.status.inode
		for index := range r.listFileExtents(file) {
			if !isExclusive || !r.checked.Test(uint(index)) {
				extents = append(extents, int32(index))
			}
		}
		r.unwatchFileLocked(file)
	}
	slices.Sort(extents)
	return extents
}

// verifyExtent hashes an extent of the file with the given inode, and reports damage.
func (r *Release) verifyExtent(index int, inode uint64, buffer []byte) (isIntact bool, err error) {
	file := int(r.extents[index].file)
	h, err := r.store.handles.acquire(r.getFilePath(file))
	if err == nil {
		defer h.release()
		if h.opened.inode != inode {
			r.invalidateFile(file)
			return false, nil
		}
		if buffer, err = r.store.readBytesFrom(h, r.layout, index, buffer); err == nil {
			_, err = r.manifest.VerifyPiece(int(r.extents[index].piece), buffer)
		}
	}
	if err == nil || isTransientReadError(err) {
		return err == nil, err
	}
	r.reportDamagedExtent(index, err)
	return false, nil
}

// markSealed completes an attempt, unless damage to the file was found meanwhile.
func (r *Release) markSealed(attempt sealAttempt) {
	// A descriptor open for writing would keep a repaired file from being executed.
	path := r.getFilePath(attempt.file)
	if h := r.store.handles.getCached(path); h != nil {
		if h.isWritable {
			r.store.handles.evict(path)
		}
		h.release()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state := &r.files[attempt.file]; state.generation == attempt.generation {
		if attempt.seal != (seal{}) {
			r.store.seals.add(attempt.seal)
		}
		state.isSealed = true
		r.sealedCount++
	}
}
