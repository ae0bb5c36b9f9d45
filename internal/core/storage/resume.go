package storage

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"sync"

	"rackswarm/internal/format/manifest"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sys/unix"
)

// loadStoredExtents fills in the state from the disk, before any worker runs.
func (r *Release) loadStoredExtents(ctx context.Context) error {
	r.restoreDirectoryAccess()
	r.resumeReplacements()
	stored, indexed, err := r.store.scanRelease(ctx, r.layout)
	if err != nil {
		return err
	}
	r.resumedExtents = indexed
	if r.draft != nil && !stored.Equal(indexed) {
		r.saveOrDiscardHashes(run{0, r.getExtentCount()}, r.getExtentHash)
	}
	for file := range r.files {
		if err := ctx.Err(); err != nil {
			return err
		}
		if r.countFileExtents(stored, file) > 0 {
			r.resumeFile(file, stored, indexed)
		}
	}
	return nil
}

func (r *Release) resumeFile(file int, stored, indexed *bitset.BitSet) {
	var verifiedAt int64
	if status, err := statFile(r.getFilePath(file)); err == nil && status.mode == privateFileMode {
		if h, err := openHandle(r.getFilePath(file)); err == nil {
			r.store.handles.evict(r.getFilePath(file))
			r.watchFile(file, h)
			verifiedAt = r.store.seals.findInheritable(h, r.computeContentKey(file, stored))
			h.release()
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The previous process may have died before a sync, so the first commit covers every
	// file and directory that it left.
	r.markEntryDirtyLocked(file)
	for index := range r.listFileExtents(file) {
		if stored.Test(uint(index)) {
			r.markCheckedLocked(index, verifiedAt)
			r.adoptExtentLocked(index)
			r.setDurableLocked(index, indexed.Test(uint(index)))
		}
	}
}

// scanRelease finds the extents of a closed release that are on disk. It trusts the index,
// since every piece is verified again before it is served or activated, and hashes whatever
// other data the files contain. The result indexed is a subset of stored. The layout of a draft
// receives those hashes, since its saved ones may be lost.
func (s *Store) scanRelease(ctx context.Context, l *layout) (stored, indexed *bitset.BitSet, err error) {
	if _, err := os.Lstat(l.directory); errors.Is(err, fs.ErrNotExist) {
		return l.newExtentSet(), l.newExtentSet(), nil
	}
	indexed, indexErr := s.loadIndex(l)
	if err := s.checkScanError(l.id, indexErr); err != nil {
		return nil, nil, err
	}
	stored = indexed.Clone()
	if indexErr != nil {
		s.logger.Warn("piece index is unusable; hashing the stored files", "release_id", l.id.String(), "error", indexErr)
	} else if s.getClosedState(l.id).isIndexExact && l.draft == nil {
		return stored, indexed, s.finishScan(l.id)
	}
	var candidates []int32
	readErrs := []error{indexErr}
	for file := 0; file < len(l.manifest.Files) && ctx.Err() == nil; file++ {
		if !l.containsFile(indexed, file) {
			candidates, err = s.appendUnindexedData(candidates, l, file, indexed)
			readErrs = append(readErrs, err)
		}
	}
	var mutex sync.Mutex
	err = s.handles.checkExtents(ctx, l, candidates, func(check extentCheck) {
		mutex.Lock()
		defer mutex.Unlock()
		if l.draft != nil && errors.Is(check.err, manifest.ErrHashMismatch) {
			l.storedHashes.Set(check.index, check.hash)
			check.err = nil
		}
		stored.SetTo(uint(check.index), check.err == nil)
		readErrs = append(readErrs, check.err)
	})
	return stored, indexed, errors.Join(err, ctx.Err(), s.finishScan(l.id, readErrs...))
}

// saveScannedIndex replaces the index of a closed release, which has indexed, with stored. After a failure, the next scan hashes the files again.
func (s *Store) saveScannedIndex(l *layout, stored, indexed *bitset.BitSet, openCount uint64) {
	paths := make(pathSet)
	for file := range l.manifest.Files {
		if l.countFileExtents(stored, file) > l.countFileExtents(indexed, file) {
			paths.addWithParents(l.getFilePath(file), s.releasesDirectory)
		}
	}
	if s.syncPaths(paths) == nil && s.claimUnchangedRelease(l.id, openCount) {
		defer s.endUnchangedClaim(l.id)
		_ = s.disk.overwriteFile(s.getIndexPath(l.id), encodeIndex(l.id, stored))
	}
}

// loadIndex returns the indexed extents that the files are long enough to contain. With an
// error, it returns an empty set.
func (d directories) loadIndex(l *layout) (*bitset.BitSet, error) {
	encoded, err := os.ReadFile(d.getIndexPath(l.id))
	if err != nil {
		return l.newExtentSet(), err
	}
	indexed, err := parseIndex(encoded, l.id, l.getExtentCount())
	if err != nil {
		return l.newExtentSet(), err
	}
	hashes, err := d.loadSavedHashes(l.id, l.getExtentCount())
	if err != nil {
		return l.newExtentSet(), err
	}
	// A draft may have been closed before it learned that the bytes which it had taken over differ.
	for index := range l.getExtentCount() {
		isDifferent := index < len(hashes) && hashes[index] != l.getExtentHash(index) && hashes[index] != manifest.Digest{}
		if isHashLost := l.getExtentHash(index) == (manifest.Digest{}); isDifferent || isHashLost {
			indexed.Clear(uint(index))
		}
	}
	for file := range l.manifest.Files {
		if l.countFileExtents(indexed, file) == 0 {
			continue
		}
		status, err := statFile(l.getFilePath(file))
		if errors.Is(err, unix.EIO) {
			return l.newExtentSet(), err
		} else if err != nil || !status.mode.IsRegular() {
			status.size = 0
		}
		extents := l.getFileRun(file)
		for index := extents.end - 1; index >= extents.first && l.getExtentEnd(index) > status.size; index-- {
			indexed.Clear(uint(index))
		}
	}
	return indexed, nil
}

// appendUnindexedData appends the extents of file that are not indexed and overlap anything
// but a hole. Preallocated blocks that were never written are holes.
func (s *Store) appendUnindexedData(candidates []int32, l *layout, file int, indexed *bitset.BitSet) ([]int32, error) {
	h, err := s.handles.acquire(l.getFilePath(file))
	if err != nil {
		return candidates, err
	}
	defer h.release()
	descriptor, dataOffset, isSynced := int(h.file.Fd()), int64(-1), false
	for index := range l.listFileExtents(file) {
		offset, end := l.getExtentOffset(index), l.getExtentEnd(index)
		if indexed.Test(uint(index)) || end > h.opened.size {
			continue
		}
		if dataOffset < offset {
			if dataOffset, err = unix.Seek(descriptor, offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
				dataOffset = math.MaxInt64
			}
		}
		if dataOffset >= end {
			continue
		}
		// Some file systems serve direct reads from the page cache, which keeps pages whose
		// writeback has failed. Whether this sync fails or not, the hash decides.
		if !isSynced {
			_, isSynced = s.disk.sync(h.file), true
		}
		dropCachedPages(h, offset, end-offset)
		candidates = append(candidates, int32(index))
	}
	return candidates, nil
}
