package storage

import (
	"fmt"

	"rackswarm/internal/format/manifest"
)

// WritePiece stores a piece, which ReadPiece can return at once and which a later
// commit makes durable. It blocks while the disk is maxUncommittedBytes behind, and
// fails during a disk fault (see GetFault).
func (r *Release) WritePiece(piece manifest.VerifiedPiece) error {
	if !r.beginCall() {
		return ErrClosed
	}
	defer r.calls.Done()
	index, err := r.chooseExtent(piece)
	if err == nil && index != noExtent {
		err = r.writeData(newSingleRun(index), piece.GetBytes())
		if isSpaceRefusal(err) && r.writeIntoUnreservedSpace(index, piece.GetBytes()) {
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("write piece %d: %w", piece.GetIndex(), err)
	}
	return nil
}

// chooseExtent returns the extent that receives a downloaded piece, or noExtent if the piece
// is held. The copier fills the piece's other extents.
func (r *Release) chooseExtent(piece manifest.VerifiedPiece) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if piece.GetIndex() >= r.knownCount || piece.GetHash() != r.manifest.Pieces[piece.GetIndex()].Hash {
		return noExtent, fmt.Errorf("%d bytes were not verified against this release's hashes", len(piece.GetBytes()))
	}
	if r.isHeldLocked(piece.GetIndex()) {
		return noExtent, nil
	}
	return r.getFirstExtent(r.resolvePieceLocked(piece.GetIndex())), nil
}

// runWrite is a way to store the extents of a run.
type runWrite struct {
	extents run
	// isBuffered is set if the bytes pass through the page cache.
	isBuffered bool
	// store changes the file. Its result is the bootClock reading at which the bytes were last
	// hashed, or 0 if they are unverified.
	store func(h *handle) (verifiedAt int64, err error)
}

// writeData writes verified bytes. A failure starts a disk fault.
func (r *Release) writeData(extents run, data []byte) error {
	err := r.executeWrite(r.newDataWrite(extents, data))
	if err == nil || isDiskError(err) || r.ctx.Err() != nil {
		return err
	}
	return r.recordFailedWrite(extents, data, err)
}

func (r *Release) newDataWrite(extents run, data []byte) runWrite {
	return runWrite{extents: extents, isBuffered: true, store: func(h *handle) (int64, error) {
		return r.store.seals.getReading(), r.store.disk.writeToHandle(h, data, r.getRunOffset(extents))
	}}
}

// executeWrite waits for room in the commits, and repeats the write until it counts.
func (r *Release) executeWrite(write runWrite) error {
	file := r.getExtentFile(write.extents.first)
	for {
		var fault error
		err := r.waitUntil(r.ctx, func() bool {
			if fault = r.fault; r.canWriteLocked(file) {
				return true
			}
			fault = r.getFaultLocked()
			return fault != nil
		})
		if err != nil {
			return ErrClosed
		}
		if fault != nil {
			return fault
		}
		if isStored, err := r.attemptWrite(write); isStored || err != nil {
			return err
		}
	}
}

// attemptWrite reports false if the file was found changed and the write must be repeated.
func (r *Release) attemptWrite(write runWrite) (bool, error) {
	file := r.getExtentFile(write.extents.first)
	state := &r.files[file]
	r.mutex.Lock()
	if r.written.OnesBetween(uint(write.extents.first), uint(write.extents.end)) == uint(write.extents.getLength()) {
		r.mutex.Unlock()
		return true, nil
	}
	generation, unverifiedWriteCount := state.generation, state.unverifiedWriteCount
	state.writeCount++
	r.mutex.Unlock()

	defer r.writeLatency.finishWrite(r.writeLatency.startWrite())
	var verifiedAt int64
	h, err := r.acquireWritable(file, true)
	if err == nil {
		defer h.release()
		verifiedAt, err = write.store(h)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.writeCount--
	defer r.queueSealLocked(file)
	if err != nil || verifiedAt == 0 {
		// Even a failed clone may have replaced an extent that was downloaded after the clone was planned.
		state.unverifiedWriteCount++
		r.checkedAt.ClearRange(write.extents.first, write.extents.end)
	}
	if err != nil || state.generation != generation {
		return false, err
	}
	if state.watch == nil || state.watch.inode != h.opened.inode || state.unverifiedWriteCount != unverifiedWriteCount {
		verifiedAt = 0
	}
	r.markFileDirtyLocked(file, h)
	for index := range write.extents.listExtents() {
		r.markCheckedLocked(index, verifiedAt)
		r.markWrittenLocked(index)
		r.queueCheckLocked(index)
		r.setDurableLocked(index, false)
		r.pending.written = append(r.pending.written, int32(index))
		if write.isBuffered {
			r.pending.buffered = append(r.pending.buffered, int32(index))
			r.pending.sizeBytes += r.getExtentSize(index)
			r.uncommittedBytes += r.getExtentSize(index)
		}
	}
	if write.isBuffered {
		r.consumeReservationLocked(file, r.getRunSize(write.extents))
	}
	r.requestCommitIfDueLocked()
	return true, nil
}
