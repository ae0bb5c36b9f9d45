package storage

import (
	"errors"
	"os"
	"syscall"
)

// maxFolioSize bounds the range around a partial write that Linux reads first.
const maxFolioSize = 2 << 20

// overwriteBadBlocks fills the unreadable blocks in and around extents with zeros, and withdraws what they
// contained. A write to a part of such a block fails for ever, since Linux first reads the rest.
func (r *Release) overwriteBadBlocks(extents run) error {
	file := r.getExtentFile(extents.first)
	h, err := r.acquireWritable(file, false)
	if err != nil {
		return err
	}
	defer h.release()
	blockSize := max(r.store.volume.ReadStatus().BlockSize, int64(os.Getpagesize()))
	start := roundDown(r.getRunOffset(extents), maxFolioSize)
	end := min(r.getFileSize(file), roundUp(r.getExtentEnd(extents.end-1), maxFolioSize))
	dropCachedPages(h, start, end-start)
	block := make([]byte, blockSize)
	for offset := start; offset < end; offset += blockSize {
		if !errors.Is(h.readFromDisk(block[:min(blockSize, end-offset)], offset), syscall.EIO) {
			continue
		}
		clear(block)
		if err := r.store.disk.writeToHandle(h, block, offset); err != nil {
			return err
		}
		for index := range r.listFileExtents(file) {
			if r.getExtentOffset(index) < offset+blockSize && offset < r.getExtentEnd(index) {
				r.reportDamagedExtent(index, syscall.EIO)
			}
		}
		if offset+blockSize > r.getFileSize(file) {
			return r.store.disk.allocate(h.file, 0, r.getFileSize(file), nil)
		}
	}
	return nil
}

// relocateFile continues the repair of a file with needsRelocation in a copy, since ext4 and XFS overwrite a block in place even if
// it stays unreadable. The sealer gives the copy the file's name once it is verified. The caller holds the file's openMutex.
func (r *Release) relocateFile(file int) error {
	r.mutex.Lock()
	isNeeded := r.files[file].needsRelocation
	r.files[file].needsRelocation = false
	r.mutex.Unlock()
	if !isNeeded || r.isBeingReplaced(file) {
		return nil
	}
	if err := r.checkSpaceForCopy(file, false); err != nil {
		return err
	}
	temporaryPath := r.getReplacementPath(file)
	err := r.store.copyFile(r.layout, file, r.listWrittenExtents(file), temporaryPath, func(copied run, data []byte) error {
		for index := range copied.listExtents() {
			err := r.readRun(newSingleRun(index), r.sliceExtent(copied, index, data))
			// Two pieces may share the block. The sealer finds the second damaged in the copy.
			if err != nil && (!errors.Is(err, syscall.EIO) || !r.wasDamaged(index)) {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return errors.Join(err, r.store.disk.removeAll(temporaryPath))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files[file].generation++ // A write in flight has gone to the old file.
	r.filesBeingReplaced.Store(file, true)
	return nil
}

// confirmRepairsLocked is called when file is sealed.
func (r *Release) confirmRepairsLocked(file int) {
	extents := r.getFileRun(file)
	for index, isSet := r.unverifiedRepairs.NextSet(uint(extents.first)); isSet && int(index) < extents.end; index, isSet = r.unverifiedRepairs.NextSet(index) {
		r.unverifiedRepairs.Clear(index)
	}
	r.files[file].needsRelocation = false
}
