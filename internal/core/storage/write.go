package storage

import (
	"fmt"
	"io"

	"rackswarm/internal/format/manifest"
)

// WritePiece stores a piece, which ReadPiece can return at once and which a later
// commit makes durable. It blocks while the disk is maxUncommittedBytes behind, and
// fails during a disk fault (see GetFault).
func (r *Release) WritePiece(piece manifest.VerifiedPiece) error {
	index := piece.GetIndex()
	if index >= len(r.manifest.Pieces) || len(piece.GetBytes()) != r.manifest.Pieces[index].Size {
		return fmt.Errorf("write piece %d: %d bytes were not verified against this release's manifest", index, len(piece.GetBytes()))
	}
	for extentIndex := range r.listPieceExtents(index) {
		if err := r.writeExtent(extentIndex, piece.GetBytes()); err != nil {
			return fmt.Errorf("write piece %d: %w", index, err)
		}
	}
	return nil
}

// writeExtent writes verified data to an extent, unless it is written already or will
// arrive with a link.
func (r *Release) writeExtent(index int, data []byte) error {
	file := int(r.extents[index].file)
	for r.ctx.Err() == nil {
		var isNeeded bool
		var generation uint32
		var fault error
		err := r.waitUntil(r.ctx, func() bool {
			isNeeded, generation, fault = r.isWriteNeededLocked(index), r.files[file].generation, r.fault
			if r.uncommittedBytes < maxUncommittedBytes {
				return true
			}
			fault = r.getFaultLocked()
			return !isNeeded || fault != nil
		})
		switch {
		case err != nil:
			return ErrClosed
		case !isNeeded:
			return nil
		case fault != nil:
			return fault
		}
		isStored, err := r.attemptWrite(index, data, generation)
		if err != nil {
			return r.recordFailedWrite(index, data, err)
		}
		if isStored {
			return nil
		}
	}
	return ErrClosed
}

func (r *Release) isWriteNeededLocked(index int) bool {
	_, isLinkPlanned := r.links[int(r.extents[index].file)]
	if isLinkPlanned && r.isHeldLocked(int(r.extents[index].piece)) {
		return false
	}
	return !r.written.Test(uint(index))
}

// attemptWrite reports false if the file was found changed and the write must be repeated.
func (r *Release) attemptWrite(index int, data []byte, generation uint32) (bool, error) {
	defer r.writeLatency.finishWrite(r.writeLatency.startWrite())
	file := int(r.extents[index].file)
	h, err := r.acquireWritable(file)
	if err != nil {
		return false, err
	}
	defer h.release()
	isWatched := r.watchFile(file, h)
	// A write past the end of a truncated file would hide the truncation.
	if size, err := h.file.Seek(0, io.SeekEnd); err != nil {
		return false, err
	} else if size != r.getFileSize(file) {
		r.invalidateFile(file)
		return false, nil
	}
	if err := r.store.disk.writeAt(h.file, data, r.extents[index].offset); err != nil {
		return false, err
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.files[file].generation != generation {
		return false, nil
	}
	r.markWrittenLocked(index)
	if isWatched && r.watched[file] == h {
		r.checked.Set(uint(index))
	}
	return true, nil
}

func (r *Release) markWrittenLocked(index int) {
	if r.written.Test(uint(index)) {
		return
	}
	file := int(r.extents[index].file)
	r.written.Set(uint(index))
	r.missingBytes -= r.getExtentSize(index)
	r.files[file].missingCount--
	delete(r.lost, int(r.extents[index].piece))
	r.markExtentDirtyLocked(index)
	r.queueSealLocked(file)
}
