package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/volume"
)

// acquireWritable returns a writable handle of the file, which it creates or resizes
// as necessary. If isAboutToWrite, it starts the file's watch.
func (r *Release) acquireWritable(file int, isAboutToWrite bool) (*handle, error) {
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	if err := r.relocateFile(file); err != nil {
		r.logger.Warn("file is repaired in place, although an earlier repair has failed", "path", r.manifest.Files[file].Path, "error", err)
	}
	h := r.store.handles.getCached(r.getFilePath(file))
	if h == nil || !h.isWritable {
		h.release()
		var err error
		if h, err = r.openWritable(file); err != nil {
			return nil, err
		}
	}
	if isAboutToWrite {
		r.watchFile(file, h)
	}
	return h, nil
}

func (r *Release) openWritable(file int) (*handle, error) {
	if err := r.unshareTruncatedFile(file); err != nil {
		return nil, err
	}
	r.hideUnfinishedFile(file)
	opened, err := r.openFile(r.getFilePath(file))
	// A running executable, or another user's file, can only be replaced.
	if errors.Is(err, syscall.ETXTBSY) || errors.Is(err, syscall.EPERM) {
		if err = r.beginReplacement(file); err == nil {
			r.hideUnfinishedFile(file)
			opened, err = r.openFile(r.getFilePath(file))
		}
	}
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	r.markEntryDirtyLocked(file)
	isSparse := r.files[file].isSparse
	r.mutex.Unlock()
	stored, err := statOpenFile(opened)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	fileSystem := r.store.volume.ReadStatus()
	if fileSystem.Type == unix.BTRFS_SUPER_MAGIC && stored.size == 0 && r.getFileSize(file) > maxUnmarkedFileSize {
		_ = unix.Fsetxattr(int(opened.Fd()), smallExtentsAttribute, nil, 0) // A failure costs one copy.
	}
	if size := r.getFileSize(file); stored.size != size {
		r.store.allocationMutex.RLock()
		defer r.store.allocationMutex.RUnlock()
		if err := r.store.disk.allocate(opened, stored.size, size, r.listAllocationEnds(file, isSparse, fileSystem)); err != nil {
			// A failed fallocate keeps the blocks that it got, and would leave the disk full.
			return nil, errors.Join(err, opened.Truncate(stored.size), opened.Close())
		}
	}
	h, err := newHandle(opened, true)
	if err != nil {
		return nil, err
	}
	h.isOnBtrfs = fileSystem.Type == unix.BTRFS_SUPER_MAGIC
	r.store.handles.insert(opened.Name(), h)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files[file].isLinkRepaired = h.opened.linkCount > 1
	r.consumeReservationLocked(file, r.files[file].reserved.Bytes-max(0, r.getFileSize(file)-h.allocatedBytes))
	return h, nil
}

// listAllocationEnds returns the end offsets of the ranges in which a file is preallocated.
// See journal/preallocation.md.
func (l *layout) listAllocationEnds(file int, isSparse bool, fileSystem volume.Status) (endOffsets []int64) {
	size := l.getFileSize(file)
	switch {
	case size == 0 || isSparse:
		return nil
	case fileSystem.Type == unix.TMPFS_MAGIC:
		return nil // It zeroes every page, which would delay the first write by seconds.
	case fileSystem.Type != unix.BTRFS_SUPER_MAGIC:
		return []int64{size}
	}
	// Btrfs frees an allocation only with the last reference to any part of it, so the clone
	// of one piece would keep up to 256 MiB of a deleted release.
	for index := range l.listFileExtents(file) {
		endOffsets = append(endOffsets, min(size, roundUp(l.getExtentEnd(index), fileSystem.BlockSize)))
	}
	return slices.Compact(endOffsets)
}

// watchFile starts the watch of a file, unless that was attempted before. The caller holds
// the file's openMutex, or is its only user.
func (r *Release) watchFile(file int, h *handle) {
	state := &r.files[file]
	r.mutex.Lock()
	// Readers may open a file with its final mode at any time.
	isSkipped := state.isWatchAttempted || h.opened.mode != privateFileMode
	state.isWatchAttempted = true
	r.mutex.Unlock()
	if isSkipped {
		return
	}
	started, err := r.store.watcher.startWatch(h)
	if err != nil {
		r.logger.Debug("file is not watched; sealing will read it back", "path", r.manifest.Files[file].Path, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.watch = started
}

// detachWatchLocked forgets what the file's watch has shown. The caller ends the result.
func (r *Release) detachWatchLocked(file int) *watch {
	state := &r.files[file]
	detached := state.watch
	if detached != nil {
		r.checkedAt.ClearRange(r.getFileRun(file).first, r.getFileRun(file).end)
	}
	state.watch = nil
	return detached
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
		return r.openExistingFile(path, status.mode)
	default:
		if err := disk.removeOrRenamePath(path); err != nil {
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
	case status.mode.IsDir() && isAccessDenied(parent, unix.W_OK|unix.X_OK):
		return r.reclaimDirectory(parent)
	case status.mode.IsDir():
		return nil
	default:
		err = r.store.disk.removeOrRenamePath(parent)
	}
	if err != nil {
		return err
	}
	return r.store.disk.makeDirectories(parent, publicDirectoryMode)
}
