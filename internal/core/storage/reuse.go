package storage

import (
	"context"
	"fmt"
	"slices"
)

// FindReusablePieces looks again for missing pieces in the other local releases, which
// may have gained some since OpenRelease. It returns the pieces that became held.
func (r *Release) FindReusablePieces(ctx context.Context) ([]int, error) {
	if !r.beginCall() {
		return nil, ErrClosed
	}
	defer r.calls.Done()
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	missing := r.selectPieces(listRange(0, r.knownCount), false)
	if err := r.planAllFiles(ctx); err != nil {
		return nil, fmt.Errorf("find reusable pieces for release %s: %w", r.digest, err)
	}
	return r.selectPieces(missing, true), nil
}

// selectPieces keeps the pieces that are held, or those that are not.
func (r *Release) selectPieces(pieces []int, isHeld bool) []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(pieces, func(piece int) bool { return r.locations[piece].isValid() != isHeld })
}

// planAllFiles plans the whole release from a new snapshot of the others. The caller holds planMutex.
func (r *Release) planAllFiles(ctx context.Context) error {
	r.mutex.Lock()
	isIncomplete := r.missingBytes > 0
	r.mutex.Unlock()
	sources := newSourceIndex(nil)
	if isIncomplete {
		var err error
		if sources, err = r.loadSources(ctx); err != nil {
			return err
		}
	}
	r.sources = sources
	r.planFiles(ctx, 0, r.listAllFiles())
	return ctx.Err()
}

// planFiles finds local copies of the known pieces from firstPiece on, and decides how to
// fill files, which contain them. The caller holds planMutex.
func (r *Release) planFiles(ctx context.Context, firstPiece int, files []int) {
	r.mutex.Lock()
	for piece := firstPiece; piece < r.knownCount; piece++ {
		if r.locations[piece].isValid() {
			continue
		}
		if source, isFound := r.sources.findPiece(r.manifest.Pieces[piece].Hash); isFound {
			r.setLocationLocked(piece, source)
			source.release.supplied[source.index] = piece
		}
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file int) bool { return r.planLinkLocked(file, firstPiece) })
	takeovers := r.planTakeoversLocked(files)
	r.mutex.Unlock()

	r.takeOverFiles(ctx, takeovers)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range files {
		r.fillByWriteLocked(file)
	}
	if r.knownCount == len(r.manifest.Pieces) {
		r.sources, r.reservedGarbage = nil, nil
	}
}

// planLinkLocked reports whether file becomes a link, or may once more hashes are known.
func (r *Release) planLinkLocked(file, firstPiece int) bool {
	state, extents := &r.files[file], r.getFileRun(file)
	switch {
	case state.method == fillByLink:
		return true
	case r.hasUnknownPiecesLocked(file):
		// In a draft, each extent has the piece of the same index.
		known := r.locations[min(max(extents.first, firstPiece), r.knownCount):r.knownCount]
		return state.method == fillUndecided && !slices.Contains(known, location{}) && r.isUnwrittenLocked(file)
	case !r.isUnwrittenLocked(file):
		return false
	}
	key := linkKey{r.computeContentKey(file, nil), r.getFinalMode(file)}
	source, isFound := r.sources.files[key]
	if !isFound || source == (sourceFile{r.self, file}) {
		r.sources.files[key] = sourceFile{r.self, file}
		return false
	}
	state.method, r.links[file] = fillByLink, source
	if source.release == r.self && !r.files[source.index].isSealed {
		r.duplicates[source.index] = append(r.duplicates[source.index], file)
	} else {
		r.queueLinkLocked(file)
	}
	return true
}

func (r *Release) hasUnknownPiecesLocked(file int) bool {
	extents := r.getFileRun(file)
	return r.draft != nil && extents.getLength() > 0 && extents.end > r.knownCount
}

// isUnwrittenLocked reports whether the file has extents, and none is stored or being written.
func (r *Release) isUnwrittenLocked(file int) bool {
	state := &r.files[file]
	return state.missingCount > 0 && int(state.missingCount) == r.getFileRun(file).getLength() &&
		state.writeCount == 0 && r.countFileExtents(r.presumed, file) == 0
}

// fillByWriteLocked decides that file gets its own inode, and queues the work for it.
func (r *Release) fillByWriteLocked(file int) {
	state := &r.files[file]
	if state.method == fillByWrite {
		return
	}
	state.method = fillByWrite
	delete(r.links, file)
	for index := range r.listFileExtents(file) {
		r.queueCopyLocked(index)
		state.isSparse = state.isSparse || r.canCloneLocked(index)
	}
	if state.missingCount > 0 {
		r.copyQueue.allocations = append(r.copyQueue.allocations, file)
		r.copySignal.Notify()
	}
	r.queueSealLocked(file)
}
