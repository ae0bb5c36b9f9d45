package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"rackswarm/internal/manifest"
)

// WritePiece stores a piece, which ReadPiece can return at once and which a later
// commit makes durable. It blocks while the disk is maxUncommittedBytes behind, and
// fails during a disk fault (see Err).
func (r *Release) WritePiece(piece manifest.VerifiedPiece) error {
	index := piece.Index()
	if index >= len(r.manifest.Pieces) || len(piece.Bytes()) != r.manifest.Pieces[index].Size {
		return fmt.Errorf("write piece %d: %d bytes were not verified against this release's manifest", index, len(piece.Bytes()))
	}
	for extentIndex := range r.listPieceExtents(index) {
		if err := r.writeExtent(extentIndex, piece.Bytes()); err != nil {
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

// acquireWritable returns a writable handle of the file, which it creates or resizes
// as necessary.
func (r *Release) acquireWritable(file int) (*handle, error) {
	path := r.getFilePath(file)
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	if h := r.store.handles.getCached(path); h != nil {
		if h.isWritable {
			return h, nil
		}
		h.release()
	}
	opened, err := r.openFile(path)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	r.markEntryDirtyLocked(file)
	r.mutex.Unlock()
	if size, storedSize := r.getFileSize(file), getStoredSize(path); storedSize != size {
		if err := r.store.disk.allocate(opened, size); err != nil {
			// A failed fallocate keeps the blocks that it got, and would leave the disk full.
			return nil, errors.Join(err, opened.Truncate(storedSize), opened.Close())
		}
	}
	h, err := newHandle(opened, true)
	if err != nil {
		return nil, err
	}
	r.store.handles.insert(path, h)
	return h, nil
}

// openFile opens path for writing, whatever is there now.
func (r *Release) openFile(path string) (*os.File, error) {
	disk := r.store.disk
	status, err := statFile(path)
	switch {
	case err != nil:
		if err := r.makeParentDirectories(path); err != nil {
			return nil, err
		}
	case status.mode.IsRegular():
		file, err := r.openExistingFile(path, status.mode)
		if !errors.Is(err, syscall.ETXTBSY) {
			return file, err
		}
		fallthrough // A running executable can only be replaced.
	default:
		if err := disk.removeAll(path); err != nil {
			return nil, err
		}
	}
	return disk.openWritable(path)
}

// openExistingFile leaves a sealed file read-only: permissions apply only to the open.
func (r *Release) openExistingFile(path string, mode fs.FileMode) (*os.File, error) {
	disk := r.store.disk
	file, err := disk.openWritable(path)
	if !errors.Is(err, syscall.EACCES) {
		return file, err
	}
	if err := disk.chmod(path, mode|privateFileMode); err != nil {
		return nil, err
	}
	if file, err = disk.openWritable(path); err != nil {
		return nil, errors.Join(err, disk.chmod(path, mode))
	}
	if err := disk.chmod(path, mode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// makeParentDirectories creates the directories above a file of the release, and
// removes any other kind of entry that has the name of one.
func (r *Release) makeParentDirectories(path string) error {
	if path == r.directory {
		return nil
	}
	parent := filepath.Dir(path)
	status, err := statFile(parent)
	switch {
	case err != nil:
		err = r.makeParentDirectories(parent)
	case status.mode.IsDir():
		return nil
	default:
		err = r.store.disk.removeAll(parent)
	}
	if err != nil {
		return err
	}
	return r.store.disk.makeDirectories(parent, publicDirectoryMode)
}
