package storage

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"syscall"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/volume"
)

// maxOverwrittenShare is how much reusable data a takeover may give up, as a share of the data
// that it keeps. Pieces that the new file needs at other offsets are overwritten and
// downloaded again, so a file with more of them is copied instead.
const maxOverwrittenShare = 0.02

// takeover moves a cached file into a release, which then overwrites the pieces that differ.
type takeover struct {
	file   int
	source sourceFile
	// matches pairs each extent of file with a stored extent of source at the same offset, whose
	// hash is equal or cannot be compared yet.
	matches []extentMatch
}

type extentMatch struct{ index, sourceIndex int }

// planTakeoversLocked chooses a cached file for each of files that has no data yet.
func (r *Release) planTakeoversLocked(files []int) []takeover {
	var takeovers []takeover
	isTaken := make(map[sourceFile]bool)
	for _, file := range files {
		if len(r.sources.cachedFiles) == 0 || !r.isUnwrittenLocked(file) {
			continue
		}
		source, isFound := r.findCachedFileLocked(file)
		if !isFound || isTaken[source] {
			continue
		}
		if matches := r.matchExtentsLocked(file, source); len(matches) > 0 {
			isTaken[source] = true
			takeovers = append(takeovers, takeover{file, source, matches})
		}
	}
	return takeovers
}

// findCachedFileLocked returns the cached file that supplies most pieces of file, or else
// one with the same path.
func (r *Release) findCachedFileLocked(file int) (sourceFile, bool) {
	best, isFound := r.sources.cachedFiles[r.manifest.Files[file].Path]
	pieceCounts := make(map[sourceFile]int)
	for index := range r.listFileExtents(file) {
		source := r.getLocationLocked(r.getExtentPiece(index))
		if !source.isValid() || source.release == r.self || !source.release.allowsTakeover {
			continue
		}
		candidate := sourceFile{source.release, source.getFile()}
		if pieceCounts[candidate]++; pieceCounts[candidate] > pieceCounts[best] {
			best, isFound = candidate, true
		}
	}
	return best, isFound
}

// matchExtentsLocked returns nothing if a takeover would overwrite too much.
func (r *Release) matchExtentsLocked(file int, source sourceFile) []extentMatch {
	old, extents := source.release, r.getFileRun(file)
	var matches []extentMatch
	var matchedBytes, overwrittenBytes int64
	index := extents.first
	for sourceIndex := range old.listFileExtents(source.index) {
		if !old.stored.Test(uint(sourceIndex)) {
			continue
		}
		offset, size := old.getExtentOffset(sourceIndex), old.getExtentSize(sourceIndex)
		for index < extents.end-1 && r.getExtentOffset(index) < offset {
			index++
		}
		isSameRange := r.getExtentOffset(index) == offset && r.getExtentSize(index) == size
		_, isSupplied := old.findSuppliedPiece(sourceIndex)
		switch {
		case isSameRange && (r.getExtentPiece(index) >= r.knownCount || r.getExtentHash(index) == old.getExtentHash(sourceIndex)):
			matches = append(matches, extentMatch{index, sourceIndex})
			matchedBytes += size
		case isSupplied || !isSameRange && r.hasUnknownPiecesLocked(file):
			overwrittenBytes += size
		}
	}
	if float64(overwrittenBytes) > maxOverwrittenShare*float64(matchedBytes) {
		return nil
	}
	return matches
}

// takeOverFiles carries out the takeovers that are still possible. Any other file is copied.
func (r *Release) takeOverFiles(ctx context.Context, takeovers []takeover) {
	isClaimed := make(map[*sourceRelease]bool)
	for _, t := range takeovers {
		source := t.source.release
		if _, isAttempted := isClaimed[source]; isAttempted {
			continue
		}
		state, isGranted := r.store.claimRelease(source.id, max(source.class, retention.ClassCache))
		if isGranted {
			defer r.store.endClaim(source.id)
		}
		isClaimed[source] = isGranted && state.openCount == source.openCount && !r.isSourceOfOthers(source.id)
	}
	takeovers = slices.DeleteFunc(takeovers, func(t takeover) bool { return !isClaimed[t.source.release] })
	if len(takeovers) == 0 {
		return
	}
	if err := r.prepareTakeovers(takeovers); err != nil {
		r.logger.Warn("files of a superseded release are copied instead of taken over", "error", err)
		return
	}
	for _, t := range takeovers {
		if ctx.Err() != nil {
			return
		}
		if err := r.takeOverFile(t); err != nil {
			r.logger.Debug("file is copied instead of taken over", "path", r.manifest.Files[t.file].Path, "error", err)
		}
	}
}

// prepareTakeovers makes everything durable that a restart needs to find the moved pieces.
func (r *Release) prepareTakeovers(takeovers []takeover) error {
	if r.draft == nil { // A draft is saved before it knows a hash.
		if err := r.store.saveManifest(r.layout); err != nil {
			return err
		}
	}
	paths := make(pathSet)
	for _, t := range takeovers {
		if err := r.makeParentDirectories(r.getFilePath(t.file)); err != nil {
			return err
		}
		paths.addWithParents(filepath.Dir(r.getFilePath(t.file)), r.store.releasesDirectory)
		if r.draft == nil {
			continue
		}
		r.mutex.Lock()
		for _, match := range t.matches {
			if match.index >= r.knownCount {
				r.storedHashes.Set(match.index, t.source.release.getExtentHash(match.sourceIndex))
			}
		}
		r.mutex.Unlock()
		if err := r.saveHashes(r.getFileRun(t.file), r.getExtentHash); err != nil {
			return err
		}
		paths.addWithParents(r.store.getHashesPath(r.id), r.store.indexesDirectory)
	}
	return r.store.syncPaths(paths)
}

func (r *Release) takeOverFile(t takeover) error {
	state, old := &r.files[t.file], t.source.release
	state.openMutex.Lock()
	defer state.openMutex.Unlock()
	if !r.resetUnwrittenFile(t.file) {
		return errors.New("file is partly written")
	}
	r.hideUnfinishedFile(t.file)
	started, verifiedAt, err := r.moveFile(t.source, t.file)
	if err != nil {
		return err
	}
	r.store.markIncomplete(old.id)
	defer r.deallocateSharedBlocks(r.getFileRun(t.file))

	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.watch, state.isWatchAttempted = started, true
	r.markEntryDirtyLocked(t.file)
	r.markPathDirtyLocked(filepath.Dir(t.source.getPath()))
	for _, match := range t.matches {
		r.markCheckedLocked(match.index, verifiedAt)
		r.adoptExtentLocked(match.index)
	}
	for sourceIndex := range old.listFileExtents(t.source.index) {
		old.stored.Clear(uint(sourceIndex))
		if piece, isSupplied := old.findSuppliedPiece(sourceIndex); isSupplied && r.getLocationLocked(piece) == (location{old, sourceIndex}) {
			r.losePieceLocked(piece)
		}
	}
	return nil
}

// deallocateSharedBlocks punches holes where the missing ones of extents still share the blocks of a clone.
// Overwriting those needs new blocks, which only a hole makes the reservation count. No write to extents may be in flight.
func (r *Release) deallocateSharedBlocks(extents run) {
	if !r.store.CanClone() {
		return
	}
	var missing []int32
	r.mutex.Lock()
	for index := range extents.listExtents() {
		if !r.written.Test(uint(index)) && !r.extentsAwaitingHashes.Test(uint(index)) {
			missing = append(missing, int32(index))
		}
	}
	r.mutex.Unlock()
	if len(missing) == 0 {
		return
	}
	path, blockSize := r.getFilePath(r.getExtentFile(extents.first)), r.store.volume.ReadStatus().BlockSize
	shared := volume.ListSharedRanges(path)
	for _, stale := range r.groupRuns(missing, math.MaxInt64, nil) {
		start, end := roundUp(r.getRunOffset(stale), blockSize), roundDown(r.getExtentEnd(stale.end-1), blockSize)
		if start < end && slices.ContainsFunc(shared, func(other volume.Range) bool { return other.Start < end && start < other.End }) {
			_ = r.store.disk.punchHole(path, start, end-start) // The write reports a lack of space.
		}
	}
}

// moveFile moves source to the path of file, and makes it private. It returns the file's
// watch, and the time of the verification that the watch continues, or 0.
func (r *Release) moveFile(source sourceFile, file int) (started *watch, verifiedAt int64, err error) {
	store, sourcePath, path := r.store, source.getPath(), r.getFilePath(file)
	store.handles.evict(sourcePath)
	h, err := openHandle(sourcePath)
	if err != nil {
		return nil, 0, err
	}
	defer h.release()
	// A service may still use a file that had its final mode.
	if h.opened.mode != privateFileMode {
		if err := runExclusively(h.file, func() error { return nil }); err != nil {
			return nil, 0, err
		}
	}
	if started, _ = store.watcher.startWatch(h); started != nil {
		verifiedAt = store.seals.findInheritable(h, source.release.contentKeys[source.index])
	}
	err = store.seals.changeLinks(sourcePath, func(status fileStatus) error {
		if status.inode != h.opened.inode || !status.mode.IsRegular() || status.linkCount > 1 {
			return syscall.EMLINK
		}
		if err := store.disk.chmod(sourcePath, privateFileMode); err != nil {
			return err
		}
		return store.disk.rename(sourcePath, path)
	})
	if err != nil {
		store.watcher.endWatch(started, sourcePath)
		return nil, 0, err
	}
	store.seals.remove(h.opened.inode)
	// A file shrinks before it can be sealed, but grows only with its next write, once the space is reserved.
	if h.opened.size >= r.getFileSize(file) {
		resized, _ := r.openWritable(file) // After a failure, the next write or the sealer sets the size.
		resized.release()
	}
	return started, verifiedAt, nil
}

// resetUnwrittenFile prepares to replace a file, and reports false if it has data. The
// caller holds the file's openMutex.
func (r *Release) resetUnwrittenFile(file int) bool {
	var ended *watch
	r.mutex.Lock()
	isUnwritten := r.isUnwrittenLocked(file)
	if isUnwritten {
		ended = r.detachWatchLocked(file)
	}
	r.mutex.Unlock()
	if isUnwritten {
		r.store.watcher.endWatch(ended, r.getFilePath(file))
		r.store.handles.evict(r.getFilePath(file))
	}
	return isUnwritten
}
