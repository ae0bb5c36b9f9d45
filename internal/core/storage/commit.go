package storage

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"rackswarm/internal/support/parallel"
)

// See journal/group-commit.md for the choice of these values.
const (
	// commitInterval is the longest time that a written piece waits for its commit.
	commitInterval = time.Second
	// maxCommitBytes and minCommitBytes bound the amount of data that starts a commit
	// before commitInterval has passed.
	maxCommitBytes = 32 << 20
	minCommitBytes = 512 << 10
	// maxUncommittedBytes bounds the dirty pages of a release.
	maxUncommittedBytes = 128 << 20
	// syncWorkerCount lets the file system serve many fsync calls with one disk flush.
	syncWorkerCount = 32
	// slowCommitThreshold is the time without a finished fsync after which GetFault reports ErrDiskSlow.
	slowCommitThreshold = 5 * time.Second
)

// commitBatch is what one commit syncs.
type commitBatch struct {
	extents   []int32
	sizeBytes int64
	files     map[int]struct{}
	paths     map[string]struct{} // directories and the manifest
}

func newCommitBatch() *commitBatch {
	return &commitBatch{files: make(map[int]struct{}), paths: make(map[string]struct{})}
}

func (b *commitBatch) isEmpty() bool { return len(b.files) == 0 && len(b.paths) == 0 }

// addPath adds path and its parents below root.
func (b *commitBatch) addPath(path, root string) {
	for ; path != root; path = filepath.Dir(path) {
		if _, isPresent := b.paths[path]; isPresent {
			return
		}
		b.paths[path] = struct{}{}
	}
}

func (r *Release) markExtentDirtyLocked(index int) {
	r.pending.extents = append(r.pending.extents, int32(index))
	r.pending.sizeBytes += r.getExtentSize(index)
	r.uncommittedBytes += r.getExtentSize(index)
	r.markFileDirtyLocked(int(r.extents[index].file))
	// Batches shrink with the missing bytes, so the last commit has little to write.
	// The sealer requests that one, after it has changed the last file's mode.
	if r.missingBytes > 0 && r.pending.sizeBytes >= min(maxCommitBytes, max(minCommitBytes, r.missingBytes)) {
		r.urgentSignal.Notify()
	}
}

func (r *Release) markFileDirtyLocked(file int) {
	if r.pending.isEmpty() {
		r.dirtySignal.Notify()
	}
	r.pending.files[file] = struct{}{}
}

// markEntryDirtyLocked schedules a sync of the directories above a file, since fsync of
// a file does not make its name durable.
func (r *Release) markEntryDirtyLocked(file int) {
	r.markPathDirtyLocked(filepath.Dir(r.getFilePath(file)))
}

// markPathDirtyLocked schedules a sync of path and of its parents below the data directory.
func (r *Release) markPathDirtyLocked(path string) {
	if r.pending.isEmpty() {
		r.dirtySignal.Notify()
	}
	r.pending.addPath(path, r.store.directory)
}

func (r *Release) markDurableLocked(index int) {
	if r.written.Test(uint(index)) && !r.durable.Test(uint(index)) {
		r.durable.Set(uint(index))
		r.durableBytes += r.getExtentSize(index)
	}
}

func (r *Release) runCommitter() {
	for r.dirtySignal.Wait(r.ctx) {
		select {
		case <-r.urgentSignal:
		case <-time.After(commitInterval):
		case <-r.ctx.Done():
			return
		}
		if err := r.commit(); err != nil {
			r.waitForRecovery(err)
		}
	}
}

// commit syncs the pending batch, and only then counts and indexes its extents.
func (r *Release) commit() error {
	r.mutex.Lock()
	batch := r.pending
	if batch.isEmpty() {
		r.mutex.Unlock()
		return nil
	}
	r.pending, r.isCommitting = newCommitBatch(), true
	r.mutex.Unlock()

	err := r.syncBatch(batch)

	r.mutex.Lock()
	if err == nil {
		r.completeBatchLocked(batch)
	} else {
		r.abortBatchLocked(batch, err)
	}
	r.uncommittedBytes -= batch.sizeBytes
	index := encodeIndex(r.digest, r.durable)
	r.mutex.Unlock()

	if indexErr := r.store.disk.overwriteFile(r.store.getIndexPath(r.digest), index); indexErr != nil && err == nil {
		r.logger.Warn("piece index was not written; a restart will hash the stored files", "error", indexErr)
	}

	r.mutex.Lock()
	if r.isSlow || r.sealedCount == len(r.files) {
		r.monitorSignal.Notify()
	}
	r.isCommitting, r.isSlow = false, false
	r.broadcastProgressLocked()
	r.mutex.Unlock()

	for _, index := range batch.extents {
		file := int(r.extents[index].file)
		r.store.pages.recordUse(r.getFilePath(file), r.getFileSize(file), r.extents[index].offset, r.getExtentSize(int(index)))
	}
	return err
}

func (r *Release) completeBatchLocked(batch *commitBatch) {
	for _, index := range batch.extents {
		r.markDurableLocked(int(index))
	}
	// An extent that was withdrawn and written again during the sync is not covered.
	for _, index := range r.pending.extents {
		if r.durable.Test(uint(index)) {
			r.durable.Clear(uint(index))
			r.durableBytes -= r.getExtentSize(int(index))
		}
	}
	if batch.sizeBytes > 0 {
		r.retryDelay = 0
	}
}

// abortBatchLocked withdraws what a failed sync covered. Linux marks the pages clean
// and reports the error once, so a second fsync would succeed without writing them.
func (r *Release) abortBatchLocked(batch *commitBatch, cause error) {
	r.recordFaultLocked(cause)
	for _, index := range slices.Concat(batch.extents, r.pending.extents) {
		if !r.durable.Test(uint(index)) {
			r.withdrawExtentLocked(int(index))
		}
	}
	for file := range batch.files {
		r.files[file].generation++
		r.markFileDirtyLocked(file)
		if !r.files[file].isSealed {
			r.queueSealLocked(file)
		}
	}
	for path := range batch.paths {
		r.markPathDirtyLocked(path)
	}
}

// syncBatch syncs each file and directory by itself. One syncfs would be faster for many
// files, but would also wait for the writes of other programs; see journal/group-commit.md.
func (r *Release) syncBatch(batch *commitBatch) error {
	paths := slices.Collect(maps.Keys(batch.paths))
	for file := range batch.files {
		paths = append(paths, r.getFilePath(file))
	}
	slowTimer := time.AfterFunc(slowCommitThreshold, r.reportSlowCommit)
	defer slowTimer.Stop()
	// Close commits after r.ctx is cancelled.
	return parallel.RunJobs(context.WithoutCancel(r.ctx), syncWorkerCount, len(paths), func(_, job int) error {
		defer slowTimer.Reset(slowCommitThreshold)
		return r.store.syncIfPresent(paths[job])
	})
}

// syncIfPresent ignores a path that was removed or replaced. That is damage, which the sealer finds.
func (s *Store) syncIfPresent(path string) error {
	if h := s.handles.getCached(path); h != nil {
		defer h.release()
		return s.disk.sync(h.file)
	}
	err := s.disk.syncPath(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) {
		return nil
	}
	return err
}
