package storage

import (
	"context"
	"slices"

	"rackswarm/internal/format/manifest"
)

// FindReusablePieces looks again for missing pieces in the other local releases, which
// may have gained some since OpenRelease. TakeChanges returns those that it finds.
func (r *Release) FindReusablePieces(ctx context.Context) {
	if !r.beginCall() {
		return
	}
	defer r.calls.Done()
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	if err := r.planAllFiles(ctx, manifest.Digest{}); err != nil {
		r.logger.Debug("search for reusable pieces failed; they are downloaded instead", "error", err)
	}
}

// selectPieces keeps the pieces that are held, or those that are not.
func (r *Release) selectPieces(pieces []int, isHeld bool) []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(pieces, func(piece int) bool { return r.isHeldLocked(piece) != isHeld })
}

// planAllFiles plans the whole release from a new snapshot of the others. It may take over the
// release evictedID, which is about to be deleted, like cache. The caller holds planMutex.
func (r *Release) planAllFiles(ctx context.Context, evictedID manifest.Digest) error {
	r.mutex.Lock()
	isIncomplete := r.missingBytes > 0
	r.mutex.Unlock()
	sources := newSourceIndex(nil)
	if isIncomplete {
		var err error
		if sources, err = r.loadSources(ctx, evictedID); err != nil {
			return err
		}
	}
	r.sources = sources
	missing := r.selectPieces(listRange(0, r.knownCount), false)
	r.planFiles(ctx, 0, r.listAllFiles())
	acquired := r.selectPieces(missing, true)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, piece := range acquired {
		r.changed.Set(uint(piece))
		r.onChange()
	}
	return ctx.Err()
}

// planFiles finds local copies of the known pieces from firstPiece on, and decides how to
// fill files, which contain them. It returns the files that need space. The caller holds planMutex.
func (r *Release) planFiles(ctx context.Context, firstPiece int, files []int) (planned []int) {
	r.mutex.Lock()
	for piece := firstPiece; piece < r.knownCount; piece++ {
		r.markClonableRepeatLocked(r.resolvePieceLocked(piece))
		if r.getLocationLocked(piece).isValid() || r.resolvePieceLocked(piece) != piece {
			continue
		}
		if source, isFound := r.sources.findPiece(r.manifest.Pieces[piece].Hash); isFound {
			r.setLocationLocked(piece, source)
			source.release.supplied.Set(source.index, int32(piece+1))
		}
	}
	r.updateReusedBytesLocked(firstPiece)
	files = slices.DeleteFunc(r.addDeferredLinksLocked(slices.Clone(files)), func(file int) bool {
		return r.hasUnknownPiecesLocked(file) && r.getFileRun(file).first >= r.knownCount || r.planLinkLocked(file, firstPiece)
	})
	takeovers := r.planTakeoversLocked(files)
	r.mutex.Unlock()

	r.takeOverFiles(ctx, takeovers)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.preferRetainedSourcesLocked(firstPiece)
	for _, file := range files {
		r.markPlannedLocked(file)
	}
	if r.knownCount == len(r.manifest.Pieces) {
		r.sources, r.cachedSourceIDs = nil, nil
	}
	return files
}

// markClonableRepeatLocked adds piece to clonableRepeats if it belongs there.
func (r *Release) markClonableRepeatLocked(piece int) {
	if r.getNextExtent(r.getFirstExtent(piece)) == noExtent || r.clonableRepeats.Test(uint(piece)) {
		return
	}
	if source, isFound := r.sources.findPiece(r.manifest.Pieces[piece].Hash); isFound && source.release.cloneBlockSize > 0 {
		if r.clonableRepeats.Set(uint(piece)); r.self.cloneBlockSize == 0 {
			r.self.cloneBlockSize = source.release.cloneBlockSize
		}
	}
}

// preferRetainedSourcesLocked reads the pieces from firstPiece on that no takeover has moved from a
// retained release, if one has them. The cache can then be deleted at no cost.
func (r *Release) preferRetainedSourcesLocked(firstPiece int) {
	for piece := firstPiece; piece < r.knownCount && len(r.sources.cachedPieces.releases) > 0; piece++ {
		cached := r.getLocationLocked(piece)
		if r.resolvePieceLocked(piece) != piece || cached.isValid() && !cached.release.allowsTakeover {
			continue
		}
		if retained, isFound := r.sources.retainedPieces.findPiece(r.manifest.Pieces[piece].Hash); isFound {
			r.setLocationLocked(piece, retained)
		}
	}
}

func (r *Release) hasUnknownPiecesLocked(file int) bool {
	extents := r.getFileRun(file)
	return r.draft != nil && extents.getLength() > 0 && extents.end > r.knownCount
}

// isUnwrittenLocked reports whether the file has extents, and none is stored or being written.
func (r *Release) isUnwrittenLocked(file int) bool {
	state := &r.files[file]
	return state.missingCount > 0 && int(state.missingCount) == r.getFileRun(file).getLength() &&
		state.writeCount == 0 && r.countFileExtents(r.extentsAwaitingHashes, file) == 0
}

// markPlannedLocked queues the work for file.
func (r *Release) markPlannedLocked(file int) {
	state := &r.files[file]
	if state.isPlanned {
		return
	}
	state.isPlanned = true
	for index := range r.listFileExtents(file) {
		r.queueCopyLocked(index)
	}
	state.isSparse = r.hasPendingClonesLocked(file)
	if state.missingCount > 0 {
		r.queueCreationLocked(file)
	}
	r.queueSealLocked(file)
}
