package storage

// location is an extent of some local release. The zero value is no location.
type location struct {
	release *sourceRelease
	index   int
}

func (l location) isValid() bool { return l.release != nil }

func (l location) getFile() int { return l.release.getExtentFile(l.index) }

func (l location) getPath() string { return l.release.getFilePath(l.getFile()) }

func (l location) getOffset() int64 { return l.release.getExtentOffset(l.index) }

// setLocationLocked makes a piece held, or moves it.
func (r *Release) setLocationLocked(piece int, source location) {
	wasHeld := r.getLocationLocked(piece).isValid()
	r.storeLocationLocked(piece, source)
	if !wasHeld {
		r.changed.Clear(uint(piece))
		for index := range r.listPieceExtents(piece) {
			r.queueCopyLocked(index)
		}
	}
}

func (r *Release) losePieceLocked(piece int) {
	r.storeLocationLocked(piece, location{})
	r.changed.Set(uint(piece))
	r.onChange()
}

// markWrittenLocked reports false if the extent was written already.
func (r *Release) markWrittenLocked(index int) bool {
	if r.written.Test(uint(index)) {
		return false
	}
	piece := r.getExtentPiece(index)
	r.written.Set(uint(index))
	r.missingBytes -= r.getExtentSize(index)
	r.files[r.getExtentFile(index)].missingCount--
	if r.getLocationLocked(piece).release == r.self {
		r.extraCopyCounts.Set(piece, r.extraCopyCounts.Get(piece)+1)
	} else {
		r.setLocationLocked(piece, location{r.self, index})
	}
	r.queueSealLocked(r.getExtentFile(index))
	return true
}

// adoptExtentLocked records an extent whose bytes were in its file already.
func (r *Release) adoptExtentLocked(index int) {
	if r.getExtentPiece(index) >= r.knownCount {
		r.extentsAwaitingHashes.Set(uint(index))
	} else if r.markWrittenLocked(index) {
		r.pending.adopted = append(r.pending.adopted, int32(index))
		r.queueCheckLocked(index)
	}
	r.markFileDirtyLocked(r.getExtentFile(index), nil)
}

// markCheckedLocked records that an extent was right at verifiedAt, if a watch can preserve that.
func (r *Release) markCheckedLocked(index int, verifiedAt int64) {
	if r.files[r.getExtentFile(index)].watch != nil {
		r.checkedAt.Set(index, verifiedAt)
	}
}

// withdrawExtentLocked marks an extent as missing, and reports whether it was written.
// The copier restores it if the piece has another local copy.
func (r *Release) withdrawExtentLocked(index int) bool {
	r.extentsAwaitingHashes.Clear(uint(index))
	r.checkedAt.Set(index, 0)
	if !r.written.Test(uint(index)) {
		return false
	}
	file, piece := r.getExtentFile(index), r.getExtentPiece(index)
	r.setDurableLocked(index, false)
	r.written.Clear(uint(index))
	r.missingBytes += r.getExtentSize(index)
	r.files[file].missingCount++
	r.files[file].generation++
	r.unsealFileLocked(file)
	r.markFileDirtyLocked(file, nil) // The next commit rewrites the index.
	if r.extraCopyCounts.Get(piece) == 0 {
		r.losePieceLocked(piece)
		return true
	}
	r.extraCopyCounts.Set(piece, r.extraCopyCounts.Get(piece)-1)
	// Continuing from the last location keeps the withdrawal of all repetitions linear.
	other := r.getLocationLocked(piece).index
	for !r.written.Test(uint(other)) {
		if other = r.getNextExtent(other); other == noExtent {
			other = r.getFirstExtent(piece)
		}
	}
	r.storeLocationLocked(piece, location{r.self, other})
	r.queueCopyLocked(index)
	return true
}

func (r *Release) setDurableLocked(index int, isDurable bool) {
	if !r.written.Test(uint(index)) || r.durable.Test(uint(index)) == isDurable {
		return
	}
	r.durable.SetTo(uint(index), isDurable)
	if isDurable {
		r.durableBytes += r.getExtentSize(index)
	} else {
		r.durableBytes -= r.getExtentSize(index)
	}
}
