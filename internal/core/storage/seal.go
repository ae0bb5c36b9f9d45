package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"rackswarm/internal/core/retention"
)

const (
	// maxSealBatchSize is the number of files that share one wait for a timestamp tick.
	maxSealBatchSize = 4096
	// maxCheckBatchSize is the number of extents that are hashed between two looks at the seal queue.
	maxCheckBatchSize = 1024
)

// IsSealed reports whether every file is verified, read-only and durable, and so is any manifest that the release has received.
func (r *Release) IsSealed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isSealedLocked()
}

func (r *Release) isSealedLocked() bool {
	return r.sealedCount == len(r.files) && r.pending.isEmpty() && !r.isCommitting && !r.isManifestUnsaved && len(r.suspectPieces) == 0
}

// VerifySeals reports whether the release is sealed and no file has changed since. It starts the repair of each changed file.
func (r *Release) VerifySeals() bool { return r.IsSealed() && r.checkSeals(0, len(r.files)) }

// WaitSealed blocks until the release is sealed and no file has changed since. Damage
// found meanwhile is reported through TakeChanges, and the wait continues.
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
		s, isSealed, isIntact := r.findSeal(file)
		if !isIntact || s.verifiedAt == 0 && !r.acceptsOldSeals.Load() {
			if areAllIntact = false; isSealed {
				r.invalidateFile(file)
			}
		}
	}
	return areAllIntact
}

// findSeal returns the seal of a file that is sealed and has not changed since.
func (r *Release) findSeal(file int) (s seal, isSealed, isIntact bool) {
	r.mutex.Lock()
	isSealed, content := r.files[file].isSealed, r.files[file].content
	r.mutex.Unlock()
	if isSealed {
		s, isIntact = r.store.seals.findIntact(r.getFilePath(file), content)
	}
	return s, isSealed, isIntact
}

func (s *fileState) isReadyToSeal() bool {
	return s.missingCount == 0 && s.writeCount == 0 && !s.isSealed
}

// queueSealLocked hands a file to the sealer if it is complete.
func (r *Release) queueSealLocked(file int) {
	if state := &r.files[file]; state.isReadyToSeal() && !state.isQueued {
		state.isQueued = true
		r.sealQueue = append(r.sealQueue, file)
		r.sealSignal.Notify()
	}
}

// queueCheckLocked has an unchecked extent hashed early, if a watch can preserve the result.
func (r *Release) queueCheckLocked(index int) {
	if r.files[r.getExtentFile(index)].watch != nil && !r.isCheckedLocked(index) && !r.activeClones.Test(uint(index)) {
		r.checkQueue = append(r.checkQueue, int32(index))
		r.sealSignal.Notify()
	}
}

// sealAttempt is one try to seal a file. It succeeds if every extent is found correct
// while the file keeps the status that it had at the start.
type sealAttempt struct {
	file       int
	generation uint32
	seal       seal
	exemption  exemption
}

func (r *Release) runSealer() {
	for r.sealSignal.Wait(r.ctx) {
		r.waitForRecovery(nil) // Each failed commit would have the files hashed again.
		err := r.sealQueuedFiles()
		if err == nil {
			err = r.checkQueuedExtents()
		}
		if err != nil && !errors.Is(err, context.Canceled) {
			r.waitForRecovery(err)
			r.sealSignal.Notify()
		}
	}
}

// takeBatch removes up to limit elements from the start of queue, and reports whether more remain.
func takeBatch[T any](queue *[]T, limit int) (batch []T, hasMore bool) {
	count := min(len(*queue), limit)
	if batch, *queue = slices.Clip((*queue)[:count]), (*queue)[count:]; len(*queue) == 0 {
		*queue = nil
	}
	return batch, *queue != nil
}

func (r *Release) sealQueuedFiles() error {
	var attempts []sealAttempt
	r.mutex.Lock()
	files, hasMore := takeBatch(&r.sealQueue, maxSealBatchSize)
	for _, file := range files {
		if r.files[file].isQueued = false; r.files[file].isReadyToSeal() {
			attempts = append(attempts, sealAttempt{file: file, generation: r.files[file].generation})
		}
	}
	r.mutex.Unlock()
	if hasMore {
		r.sealSignal.Notify()
	}
	if len(attempts) == 0 {
		return nil
	}
	err := r.sealFiles(attempts)
	r.store.seals.writeLog()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, attempt := range attempts {
		r.queueSealLocked(attempt.file)
	}
	if r.sealedCount == len(r.files) {
		r.urgentSignal.Notify()
		r.onChange()
		r.broadcastProgressLocked()
	}
	return err
}

func (r *Release) sealFiles(candidates []sealAttempt) error {
	attempts := make(map[int]*sealAttempt)
	ctx, minVerifiedAt := r.startSealPass()
	indexes := r.listActiveIndexes(minVerifiedAt)
	var newestChange int64
	for _, attempt := range candidates {
		if err := r.ctx.Err(); err != nil {
			return err
		}
		attempt.seal.content = r.computeContentKey(attempt.file, nil)
		if r.reuseSeal(attempt, minVerifiedAt, indexes) {
			continue
		}
		if err := r.unshareRepairedFile(attempt.file); err != nil {
			r.logger.Warn("repaired file remains hard-linked", "path", r.manifest.Files[attempt.file].Path, "error", err)
		}
		status, isReady, err := r.setFinalMode(attempt.file)
		if err != nil {
			return err
		}
		if isReady {
			attempt.seal.status, attempts[attempt.file] = status, &attempt
			newestChange = max(newestChange, status.ctime)
		}
	}
	r.mutex.Lock()
	if r.missingBytes == 0 && len(r.sealQueue) == 0 {
		r.urgentSignal.Notify() // The last sync overlaps the last read-back.
	}
	r.mutex.Unlock()
	waitForTimestampTick(newestChange)
	return r.finishSealAttempts(ctx, attempts, minVerifiedAt, indexes)
}

// reuseSeal completes attempt without reading the file, and reports false if its present seal does not allow that.
func (r *Release) reuseSeal(attempt sealAttempt, minVerifiedAt int64, indexes []*activeIndex) bool {
	existing, isIntact := r.store.seals.findIntact(r.getFilePath(attempt.file), attempt.seal.content)
	if !isIntact || existing.status.mode != r.getFinalMode(attempt.file) || !r.store.seals.isFresh(existing) && !r.acceptsOldSeals.Load() {
		return false
	}
	if attempt.seal.verifiedAt = existing.verifiedAt; existing.verifiedAt < minVerifiedAt {
		if attempt.exemption = r.exemptLinkedFile(existing, indexes); !attempt.exemption.isGranted() {
			return false
		}
	}
	r.markSealed(&attempt)
	return true
}

// finishSealAttempts hashes what remains unchecked of attempts, which are by file, and seals the intact files.
func (r *Release) finishSealAttempts(ctx context.Context, attempts map[int]*sealAttempt, minVerifiedAt int64, indexes []*activeIndex) error {
	var unchecked []int32
	for _, attempt := range attempts {
		unchecked = append(unchecked, r.exemptClonedExtents(attempt, r.endFileWatch(attempt.file, &attempt.seal), indexes)...)
	}
	slices.Sort(unchecked)
	var cached cachedExtents
	err := r.checkExtentsWithRetries(ctx, r.layout, unchecked, func(check extentCheck) {
		if r.applyCheck(check, attempts[r.getExtentFile(check.index)].seal.status.inode) {
			cached.addCheck(r.layout, check)
		}
	})
	if err != nil && len(unchecked) > 0 {
		return err
	}
	for file, attempt := range attempts {
		if extents := cached.byFile[file]; extents != nil {
			if err := r.coverCachedExtents(ctx, attempt, extents, minVerifiedAt); err != nil {
				return err
			}
		}
		// A failed attempt is repeated, now without the help of a watch.
		if status, err := statFile(r.getFilePath(file)); err != nil || status != attempt.seal.status {
			continue
		}
		if !r.isBeingReplaced(file) {
			r.markSealed(attempt)
		} else if err := r.finishReplacement(attempt); err != nil {
			return err
		}
	}
	return nil
}

// setFinalMode gives a complete file its final mode and returns its status. It reports
// false if the stored file is not what the release's state says.
func (r *Release) setFinalMode(file int) (status fileStatus, isReady bool, err error) {
	path, size, mode := r.getFilePath(file), r.getFileSize(file), r.getFinalMode(file)
	if status, err = statFile(path); errors.Is(err, syscall.EIO) {
		return status, false, err
	}
	if err != nil || !status.mode.IsRegular() || status.size != size {
		if r.invalidateFile(file); size > getStoredSize(path) {
			return status, false, nil
		}
		return status, false, r.allocateFile(file) // An empty or overlong file needs no piece, only its size.
	}
	if status.mode != mode {
		if err = r.store.disk.chmod(path, mode); errors.Is(err, syscall.EPERM) {
			return status, r.reclaimFile(file), nil
		} else if errors.Is(err, syscall.ENOENT) {
			return status, false, nil // The next attempt finds the file deleted.
		} else if err != nil {
			return status, false, err
		}
		r.mutex.Lock()
		r.markFileDirtyLocked(file, nil)
		r.mutex.Unlock()
		if status, err = statFile(path); err == nil && status.mode != mode {
			return status, false, fmt.Errorf("%s has mode %s after a change to %s", path, status.mode, mode)
		}
	}
	return status, err == nil && status.size == size, nil
}

// endFileWatch ends the watch of a file whose status in pending now shows any change. It
// sets pending.verifiedAt, and returns the stored extents that remain to be hashed.
func (r *Release) endFileWatch(file int, pending *seal) []int32 {
	var stored, unchecked []int32
	pending.verifiedAt = r.store.seals.getReading()
	oldestCheck := pending.verifiedAt
	r.mutex.Lock()
	for index := range r.listFileExtents(file) {
		if !r.written.Test(uint(index)) && !r.extentsAwaitingHashes.Test(uint(index)) {
			continue
		}
		if stored = append(stored, int32(index)); r.isCheckedLocked(index) {
			oldestCheck = min(oldestCheck, r.checkedAt.Get(index))
		} else {
			unchecked = append(unchecked, int32(index))
		}
	}
	ended := r.detachWatchLocked(file)
	r.mutex.Unlock()
	if !r.store.watcher.endWatch(ended, r.getFilePath(file)) || ended.inode != pending.status.inode {
		return stored
	}
	pending.verifiedAt = oldestCheck
	return unchecked
}

// applyCheck reports whether an extent of the file with the given inode was found intact, and
// otherwise reports the damage.
func (r *Release) applyCheck(check extentCheck, inode uint64) bool {
	switch {
	case check.inode != 0 && check.inode != inode:
		r.invalidateFile(r.getExtentFile(check.index))
	case check.err != nil:
		r.reportDamagedExtent(check.index, check.err)
	default:
		return true
	}
	return false
}

// markSealed completes an attempt, unless damage to the file was found meanwhile. An attempt
// without a status relies on a seal that the table has already.
func (r *Release) markSealed(attempt *sealAttempt) {
	r.store.handles.evict(r.getFilePath(attempt.file)) // A writable descriptor would keep the file from being executed.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &r.files[attempt.file]
	if state.generation != attempt.generation {
		return
	}
	if attempt.seal.status != (fileStatus{}) {
		r.store.seals.add(attempt.seal)
	}
	if max(attempt.seal.verifiedAt, attempt.exemption.grantedAt) >= r.minVerifiedAt {
		if state.exemption = attempt.exemption; attempt.seal.verifiedAt < r.minVerifiedAt {
			r.exemptedSince = r.minVerifiedAt
		}
		state.isSealed, state.content, state.verifiedAt = true, attempt.seal.content, attempt.seal.verifiedAt
		r.sealedCount++
		r.confirmRepairsLocked(attempt.file)
		r.setReservationLocked(attempt.file, retention.Space{})
	}
}

// checkQueuedExtents hashes extents that watched files contained before their watch began, so
// that sealing has nothing left to read. Sealing covers any that this call fails to hash.
func (r *Release) checkQueuedExtents() error {
	watches, startReading := make(map[int]*watch), r.store.seals.getReading()
	r.mutex.Lock()
	extents, hasMore := takeBatch(&r.checkQueue, maxCheckBatchSize)
	extents = slices.DeleteFunc(extents, func(index int32) bool {
		file := r.getExtentFile(int(index))
		watches[file] = r.files[file].watch
		return watches[file] == nil || !r.written.Test(uint(index)) || r.isCheckedLocked(int(index))
	})
	r.mutex.Unlock()
	if hasMore {
		r.sealSignal.Notify()
	}
	return r.checkExtentsWithRetries(r.ctx, r.layout, extents, func(check extentCheck) {
		file := r.getExtentFile(check.index)
		if r.applyCheck(check, watches[file].inode) && !check.isFromCache {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.files[file].watch == watches[file] && r.written.Test(uint(check.index)) {
				r.checkedAt.Set(check.index, startReading)
			}
		}
	})
}

// sealUnfinishedFiles ends the watches of a closing release. It seals what they have shown to
// be right, so that neither a restart nor a takeover has to hash it again.
func (r *Release) sealUnfinishedFiles() {
	pending := make(map[int]*seal)
	var newestChange int64
	r.mutex.Lock()
	durable := r.durable.Union(r.extentsAwaitingHashes)
	watched := slices.DeleteFunc(r.listAllFiles(), func(file int) bool { return r.files[file].watch == nil })
	r.mutex.Unlock()
	for _, file := range watched {
		status, _ := statFile(r.getFilePath(file)) // The zero status matches no watch.
		pending[file] = &seal{status: status, content: r.computeContentKey(file, durable)}
		newestChange = max(newestChange, status.ctime)
	}
	waitForTimestampTick(newestChange)
	for file, s := range pending {
		if unchecked := r.endFileWatch(file, s); len(unchecked) == 0 && r.countFileExtents(durable, file) > 0 {
			r.store.seals.add(*s)
		}
	}
	r.store.seals.writeLog()
}
