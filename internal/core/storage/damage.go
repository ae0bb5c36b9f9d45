package storage

// reportDamagedExtent withdraws an extent that failed to read or verify.
func (r *Release) reportDamagedExtent(index int, cause error) {
	file := int(r.extents[index].file)
	r.logger.Warn("stored piece is damaged", "path", r.manifest.Files[file].Path,
		"piece_index", r.extents[index].piece, "offset", r.extents[index].offset, "error", cause)
	r.mutex.Lock()
	if r.withdrawExtentLocked(index) {
		r.damagedCount++
	}
	r.mutex.Unlock()
	r.invalidateFile(file)
}

// invalidateFile forgets every proof about a file that was changed from outside, and
// withdraws the extents beyond its present end. The sealer reads the others again once
// the file is complete.
func (r *Release) invalidateFile(file int) {
	state, path := &r.files[file], r.getFilePath(file)
	state.openMutex.Lock()
	defer state.openMutex.Unlock()
	r.store.handles.evict(path)
	status, err := statFile(path)
	if err != nil || !status.mode.IsRegular() {
		status.size = 0
	}
	r.store.seals.remove(status.inode)

	r.mutex.Lock()
	state.generation++
	r.unwatchFileLocked(file)
	r.unsealFileLocked(file)
	lostCount := 0
	for index := int(r.fileStarts[file+1]) - 1; index >= int(r.fileStarts[file]) && r.getExtentEnd(index) > status.size; index-- {
		if r.withdrawExtentLocked(index) {
			lostCount++
		}
	}
	r.damagedCount += int64(lostCount)
	// The file may have been replaced by one that was never synced.
	r.markFileDirtyLocked(file)
	r.markEntryDirtyLocked(file)
	r.queueSealLocked(file)
	r.mutex.Unlock()
	if lostCount > 0 {
		r.logger.Warn("stored file is truncated or missing", "path", r.manifest.Files[file].Path,
			"size_bytes", status.size, "lost_piece_count", lostCount)
	}
}

// withdrawExtentLocked marks an extent as missing, and reports whether it was written.
// The copier restores it if the piece has another local copy.
func (r *Release) withdrawExtentLocked(index int) bool {
	if !r.written.Test(uint(index)) {
		return false
	}
	file, size := int(r.extents[index].file), r.getExtentSize(index)
	if r.durable.Test(uint(index)) {
		r.durableBytes -= size
	}
	r.written.Clear(uint(index))
	r.durable.Clear(uint(index))
	r.checked.Clear(uint(index))
	r.missingBytes += size
	r.files[file].missingCount++
	r.files[file].generation++
	r.unsealFileLocked(file)
	r.markFileDirtyLocked(file) // The next commit rewrites the index.
	r.reportIfLostLocked(int(r.extents[index].piece))
	return true
}

// withdrawSource stops using a donor's copy of a piece.
func (r *Release) withdrawSource(piece int, location source, cause error) {
	r.logger.Warn("reusable piece is damaged", "piece_index", piece, "donor_digest", location.layout.digest.String(), "error", cause)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sources != nil && r.sources[piece] == location {
		r.sources[piece] = source{}
		r.damagedCount++
		r.reportIfLostLocked(piece)
	}
}

func (r *Release) reportIfLostLocked(piece int) {
	if r.isHeldLocked(piece) {
		r.copySignal.Notify()
		return
	}
	r.lost[piece] = struct{}{}
	r.monitorSignal.Notify()
}

func (r *Release) unsealFileLocked(file int) {
	if r.files[file].isSealed {
		r.files[file].isSealed = false
		r.sealedCount--
		r.monitorSignal.Notify()
	}
}
