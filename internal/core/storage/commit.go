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
	// maxSyncWorkers lets the file system serve many fsync calls with one disk flush.
	maxSyncWorkers = 32
	// slowCommitThreshold is the time without a finished fsync after which GetFault reports ErrDiskSlow.
	slowCommitThreshold = 5 * time.Second
)

// commitBatch is what one commit syncs.
type commitBatch struct {
	// written extents are withdrawn if the sync fails; adopted ones were on the disk before.
	written, adopted []int32
	buffered         []int32 // the written extents that went through the page cache
	sizeBytes        int64   // of buffered
	// files maps each file to a handle that was open during its writes, or to nil if it had
	// none. Linux reports a writeback error reliably only to such a descriptor.
	files       map[int]*handle
	handleCount int
	replaced    []*handle // of files that no longer have their name; closing one can take long
	paths       pathSet
}

func newCommitBatch() *commitBatch {
	return &commitBatch{files: make(map[int]*handle), paths: make(pathSet)}
}

func (b *commitBatch) isEmpty() bool { return len(b.files) == 0 && len(b.paths) == 0 }

// pathSet is a set of files and directories to sync.
type pathSet map[string]struct{}

// addWithParents adds path and its parents up to and including root.
func (s pathSet) addWithParents(path, root string) {
	for ; len(path) >= len(root); path = filepath.Dir(path) {
		if _, isPresent := s[path]; isPresent {
			return
		}
		s[path] = struct{}{}
	}
}

// markFileDirtyLocked schedules a sync of file, through h unless that is nil.
func (r *Release) markFileDirtyLocked(file int, h *handle) {
	if r.pending.isEmpty() {
		r.dirtySignal.Notify()
	}
	previous := r.pending.files[file]
	switch {
	case h == nil || previous != nil && previous.opened.inode == h.opened.inode:
		r.pending.files[file] = previous
		return
	case previous != nil:
		r.pending.replaced = append(r.pending.replaced, previous)
	default:
		r.pending.handleCount++
		r.uncommittedHandleCount++
	}
	h.references.Add(1)
	r.pending.files[file] = h
}

// markEntryDirtyLocked schedules a sync of the directories above a file, since fsync of
// a file does not make its name durable.
func (r *Release) markEntryDirtyLocked(file int) {
	r.markPathDirtyLocked(filepath.Dir(r.getFilePath(file)))
}

// markPathDirtyLocked schedules a sync of a path in the release, and of its parents.
func (r *Release) markPathDirtyLocked(path string) {
	r.dirtySignal.Notify()
	r.pending.paths.addWithParents(path, r.store.releasesDirectory)
}

// requestCommitIfDueLocked starts the commit early if the pending batch is large. Batches
// shrink with the missing bytes, so the last commit has little to write. The sealer requests
// that one, after it has changed the last file's mode.
func (r *Release) requestCommitIfDueLocked() {
	isLarge := r.missingBytes > 0 && r.pending.sizeBytes >= min(maxCommitBytes, max(minCommitBytes, r.missingBytes))
	if isLarge || r.pending.handleCount >= r.store.handles.commitLimit {
		r.urgentSignal.Notify()
	}
}

// canWriteLocked reports whether the commits have room for another write to file.
func (r *Release) canWriteLocked(file int) bool {
	hasHandle := r.pending.files[file] != nil || r.uncommittedHandleCount < 2*r.store.handles.commitLimit
	return hasHandle && r.uncommittedBytes < maxUncommittedBytes
}

func (r *Release) runCommitter() {
	for r.dirtySignal.Wait(r.ctx) {
		select {
		case <-r.urgentSignal:
		case <-time.After(commitInterval):
		case <-r.ctx.Done():
			return
		}
		_ = r.commitPendingBatch() // A failure has become the release's fault.
		r.recoverFromFault()
	}
}

// commitPendingBatch syncs the pending batch, and only then counts and indexes its extents.
func (r *Release) commitPendingBatch() error {
	r.mutex.Lock()
	batch := r.pending
	if batch.isEmpty() {
		r.mutex.Unlock()
		return nil
	}
	r.pending, r.isCommitting = newCommitBatch(), true
	r.mutex.Unlock()

	err := r.syncBatch(batch)
	for _, h := range slices.AppendSeq(batch.replaced, maps.Values(batch.files)) {
		h.release()
	}
	if err == nil {
		r.completeBatch(batch)
	} else {
		r.abortBatch(batch, err)
	}
	r.writeIndex()

	r.mutex.Lock()
	r.uncommittedBytes -= batch.sizeBytes
	r.uncommittedHandleCount -= batch.handleCount
	if r.isSlow || r.sealedCount == len(r.files) {
		r.onChange()
	}
	r.isCommitting, r.isSlow = false, false
	r.broadcastProgressLocked()
	r.mutex.Unlock()

	slices.Sort(batch.buffered)
	r.trimPageCache(batch.buffered)
	r.store.watcher.readEvents() // The process's own events must not fill the queue.
	return err
}

// writeIndex includes extentsAwaitingHashes only once the release is closed, since their
// saved hashes may change until then.
func (r *Release) writeIndex() {
	r.mutex.Lock()
	indexed := r.durable
	if r.ctx.Err() != nil {
		indexed = indexed.Union(r.extentsAwaitingHashes)
	}
	encoded, hasFault := encodeIndex(r.id, indexed), r.fault != nil
	r.mutex.Unlock()
	err := r.store.disk.overwriteFile(r.store.getIndexPath(r.id), encoded)
	if r.isIndexWritten = err == nil; err != nil && !hasFault {
		r.logger.Warn("piece index was not written; a restart will hash the stored files", "error", err)
	}
}

func (r *Release) completeBatch(batch *commitBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, index := range slices.Concat(batch.written, batch.adopted) {
		r.setDurableLocked(int(index), true)
	}
	// An extent that was withdrawn and stored again during the sync is not covered.
	for _, index := range slices.Concat(r.pending.written, r.pending.adopted) {
		r.setDurableLocked(int(index), false)
	}
	if len(batch.written) > 0 {
		r.retryDelay = 0
	}
}

// abortBatch withdraws what a failed sync covered. Linux marks the pages clean and reports
// the error once, so a second fsync would succeed without writing them.
func (r *Release) abortBatch(batch *commitBatch, cause error) {
	r.mutex.Lock()
	r.recordFaultLocked(cause)
	for _, index := range slices.Concat(batch.written, r.pending.written) {
		if !r.durable.Test(uint(index)) {
			r.withdrawExtentLocked(int(index))
		}
	}
	r.pending.adopted = append(r.pending.adopted, batch.adopted...)
	for file := range batch.files {
		r.files[file].generation++
		r.markFileDirtyLocked(file, nil)
	}
	maps.Copy(r.pending.paths, batch.paths)
	r.mutex.Unlock()
	if !isTransientReadError(cause) {
		for file := range batch.files {
			r.invalidateFile(file)
		}
	}
}

// syncBatch syncs each file and directory by itself. One syncfs would be faster for many
// files, but would also wait for the writes of other programs; see journal/group-commit.md.
func (r *Release) syncBatch(batch *commitBatch) error {
	var handles []*handle
	paths := slices.Collect(maps.Keys(batch.paths))
	for file, h := range batch.files {
		if h != nil {
			handles = append(handles, h)
		} else {
			paths = append(paths, r.getFilePath(file))
		}
	}
	slowTimer := time.AfterFunc(slowCommitThreshold, r.reportSlowCommit)
	defer slowTimer.Stop()
	return r.store.runSyncJobs(len(handles)+len(paths), func(job int) error {
		defer slowTimer.Reset(slowCommitThreshold)
		if job < len(handles) {
			return r.store.disk.sync(handles[job].file)
		}
		return r.store.syncIfPresent(paths[job-len(handles)])
	})
}

func (s *Store) syncPaths(set pathSet) error {
	paths := slices.Collect(maps.Keys(set))
	return s.runSyncJobs(len(paths), func(job int) error { return s.syncIfPresent(paths[job]) })
}

// runSyncJobs cannot be cancelled, since Close commits.
func (s *Store) runSyncJobs(jobCount int, sync func(job int) error) error {
	return parallel.RunJobs(context.Background(), min(maxSyncWorkers, s.handles.limit), jobCount, func(_, job int) error { return sync(job) })
}

// syncIfPresent ignores a path that was removed or replaced. That is damage, which the sealer finds.
func (s *Store) syncIfPresent(path string) error {
	err := s.disk.syncPath(path)
	for _, ignored := range []error{fs.ErrNotExist, syscall.ENOTDIR, syscall.ELOOP, syscall.EACCES, syscall.ENXIO, syscall.EINVAL} {
		if errors.Is(err, ignored) {
			return nil
		}
	}
	return err
}
