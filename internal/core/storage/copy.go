package storage

import (
	"errors"
)

// runCopier fills in whatever needs no download: it links identical files, preallocates
// the others, and copies each missing extent whose piece is held.
func (r *Release) runCopier() {
	isAllocated := false
	for r.copySignal.Wait(r.ctx) {
		r.linkFiles()
		var err error
		if !isAllocated {
			err = r.allocateFiles()
			isAllocated = err == nil
		}
		if err == nil {
			err = r.copyExtents()
		}
		if err != nil {
			r.waitForRecovery(err)
			r.copySignal.Notify()
		}
	}
}

func (r *Release) copyExtents() error {
	var extents []int32
	r.mutex.Lock()
	for index, isFound := r.written.NextClear(0); isFound; index, isFound = r.written.NextClear(index + 1) {
		if r.isWriteNeededLocked(int(index)) && r.isHeldLocked(int(r.extents[index].piece)) {
			extents = append(extents, int32(index))
		}
	}
	r.mutex.Unlock()
	err := r.processExtents(r.ctx, maxCopyWorkers, extents, func(index int, buffer []byte) error {
		r.mutex.Lock()
		isNeeded := r.isWriteNeededLocked(index)
		r.mutex.Unlock()
		if !isNeeded {
			return nil
		}
		piece, err := r.ReadPiece(int(r.extents[index].piece), buffer)
		if errors.Is(err, ErrPieceNotHeld) {
			return nil
		}
		if err != nil {
			return err
		}
		return r.WritePiece(piece)
	})
	if err == nil {
		r.releaseDonors()
	}
	return err
}

// releaseDonors forgets the donors once no piece depends on them, which frees their
// layouts and lets Collect remove them.
func (r *Release) releaseDonors() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece, location := range r.sources {
		if location.layout != nil && r.locatePieceLocked(piece) == location {
			return
		}
	}
	r.sources = nil
}
