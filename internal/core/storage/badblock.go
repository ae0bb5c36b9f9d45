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
