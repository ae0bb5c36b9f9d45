package storage

import (
	"context"
	"errors"
	"math"
	"syscall"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
)

// withdrawLocation stops using a copy of a piece that failed to read or verify.
func (r *Release) withdrawLocation(piece int, source location, cause error) {
	if source.release == r.self {
		r.reportDamagedExtent(source.index, cause)
		return
	}
	r.mutex.Lock()
	isCurrent := r.getLocationLocked(piece) == source
	if isCurrent {
		r.damagedCount++
		r.damagedSources[source.release.id] = append(r.damagedSources[source.release.id], source.index)
		r.losePieceLocked(piece)
	}
	r.mutex.Unlock()
	if isCurrent {
		r.logger.Warn("reusable piece is damaged", "piece_index", piece, "source_id", source.release.id.String(), "error", cause)
		if owner := r.store.getOpenRelease(source.release.id); isDataError(cause) && owner != nil && owner.layout == source.release.layout && owner.isOldDamage(source.getFile(), cause) {
			owner.reportDamagedExtent(source.index, cause) // Only the seal shows that the damage is old.
		}
		r.store.reportDamageToLinks(source.getPath(), cause)
		// No release may inherit the seal of that file any more.
		r.store.forgetFile(source.getPath())
		r.store.suspectPiece(r.manifest.Pieces[piece].Hash, r)
	}
}

// reportDamagedExtent withdraws an extent that failed to read or verify.
func (r *Release) reportDamagedExtent(index int, cause error) {
	file := r.getExtentFile(index)
	isOld := r.isOldDamage(file, cause)
	r.store.reportDamageToLinks(r.getFilePath(file), cause)
	r.mutex.Lock()
	wasWritten := r.withdrawExtentLocked(index)
	if wasWritten {
		r.damagedCount++
		r.damagedPieces.Set(uint(r.getExtentPiece(index)))
		r.files[file].needsRelocation = r.files[file].needsRelocation || r.unverifiedRepairs.Test(uint(index)) && isDataError(cause)
		r.unverifiedRepairs.Set(uint(index))
		r.unreadableExtents.SetTo(uint(index), !errors.Is(cause, manifest.ErrHashMismatch))
	}
	r.mutex.Unlock()
	if wasWritten && isOld {
		r.recordOldDamage()
	}
	if wasWritten {
		r.logger.Warn("stored piece is damaged", "path", r.manifest.Files[file].Path,
			"piece_index", r.getExtentPiece(index), "offset", r.getExtentOffset(index), "error", cause)
		r.store.suspectPiece(r.getExtentHash(index), r)
		r.invalidateFile(file)
	}
}

func (r *Release) wasDamaged(index int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damagedPieces.Test(uint(r.getExtentPiece(index)))
}

// forgetFile drops the cached handle and the seal of the file at path. It returns the file's
// size: 0 if there is no such file, and math.MaxInt64 after an EIO.
func (s *Store) forgetFile(path string) int64 {
	s.handles.evict(path)
	status, err := statFile(path)
	if errors.Is(err, syscall.EIO) {
		return math.MaxInt64
	}
	if err != nil || !status.mode.IsRegular() {
		return 0
	}
	s.seals.remove(status.inode)
	s.seals.writeLog()
	return status.size
}

// invalidateFile forgets every proof about a file that was changed from outside or failed to
// sync, and withdraws the extents beyond its present end. The sealer reads the others again
// once the file is complete.
func (r *Release) invalidateFile(file int) {
	state, path := &r.files[file], r.getFilePath(file)
	state.openMutex.Lock()
	defer state.openMutex.Unlock()
	r.mutex.Lock()
	state.generation++ // before the seal is removed, so that no attempt adds it again
	ended := r.detachWatchLocked(file)
	r.unsealFileLocked(file)
	r.mutex.Unlock()
	r.store.watcher.endWatch(ended, path)
	size := r.store.forgetFile(path)

	r.mutex.Lock()
	state.generation++
	r.unsealFileLocked(file)
	lostCount, extents := 0, r.getFileRun(file)
	for index := extents.end - 1; index >= extents.first && r.getExtentEnd(index) > size; index-- {
		if r.withdrawExtentLocked(index) {
			r.unreadableExtents.Set(uint(index))
			lostCount++
		}
	}
	r.damagedCount += int64(lostCount)
	r.markPathDirtyLocked(path) // The file may have been replaced by one that was never synced.
	r.queueSealLocked(file)
	r.mutex.Unlock()
	if lostCount > 0 {
		r.logger.Warn("stored file is truncated or missing", "path", r.manifest.Files[file].Path,
			"size_bytes", size, "lost_piece_count", lostCount)
	}
}

func (r *Release) unsealFileLocked(file int) {
	if r.files[file].isSealed {
		r.files[file].isSealed = false
		r.sealedCount--
		r.onChange()
	}
}

// recheckUnreadableExtents takes back the extents that an I/O error has withdrawn and that are
// intact. This server may have held the only copy.
func (r *Release) recheckUnreadableExtents(ctx context.Context) {
	var extents []int32
	r.mutex.Lock()
	r.unreadableExtents.InPlaceDifference(r.written)
	for index := range r.unreadableExtents.EachSet() {
		extents = append(extents, int32(index))
	}
	r.mutex.Unlock()
	_ = r.store.handles.checkExtents(ctx, r.layout, extents, func(check extentCheck) { // The next call tries again.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.unreadableExtents.SetTo(uint(check.index), check.err != nil && !durable.IsDataLoss(check.err) && !errors.Is(check.err, manifest.ErrHashMismatch))
		if piece := r.getExtentPiece(check.index); check.err == nil && !r.isHeldLocked(piece) {
			r.adoptExtentLocked(check.index)
			r.changed.Set(uint(piece))
			r.onChange()
		}
	})
}
