package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
)

// This file replaces a file that cannot be changed in place: that of another user, a running
// executable, or one with hard links. The old file keeps its name until the new one is durable.

// getReplacementPath returns a temporary name beside file. The next activation removes a leftover.
func (l *layout) getReplacementPath(file int) string {
	return filepath.Join(filepath.Dir(l.getFinalPath(file)), fmt.Sprintf("%s%.16s-%d", replacementPrefix, l.id, file))
}

// replaceWithCopy gives file a new inode that has its written extents. After an error, the file is unchanged.
// With mayUseReserve, the copy can take half of the free space despite the reserve. The caller holds the file's openMutex.
func (r *Release) replaceWithCopy(file int, mayUseReserve bool) error {
	s, temporaryPath := r.store, r.getReplacementPath(file)
	if err := r.checkSpaceForCopy(file, mayUseReserve); err != nil {
		return err
	}
	err := s.copyFile(r.layout, file, r.listWrittenExtents(file), temporaryPath, r.readRun)
	if err == nil {
		err = r.renameCopy(file, temporaryPath)
	}
	return errors.Join(err, s.disk.removeAll(temporaryPath))
}

// renameCopy durably replaces file by the one at copyPath.
func (r *Release) renameCopy(file int, copyPath string) error {
	s, path := r.store, r.getFinalPath(file)
	err := s.disk.rename(copyPath, path)
	s.handles.evict(path)
	return errors.Join(err, s.disk.syncPath(filepath.Dir(path)))
}

// checkSpaceForCopy removes the spare files if the copy then fits. A reread, which has mayUseReserve, keeps them if it can use one.
func (r *Release) checkSpaceForCopy(file int, mayUseReserve bool) error {
	size, availableBytes := r.getFileSize(file), r.measureSpaceForCopy(mayUseReserve, retention.Space{})
	if size > availableBytes && (!mayUseReserve || !r.hasSpareFile(file)) {
		if spare := r.store.measureSpareFiles(); size <= r.measureSpaceForCopy(mayUseReserve, spare) {
			_ = r.store.removeSpareFiles(r.ctx, spare) // The next measurement shows what it has freed.
			availableBytes = r.measureSpaceForCopy(mayUseReserve, retention.Space{})
		}
	}
	if size > availableBytes {
		return fmt.Errorf("a copy of %s needs %d bytes, %d available: %w", r.getFinalPath(file), size, availableBytes, unix.ENOSPC)
	}
	return nil
}

// measureSpaceForCopy returns the bytes that a copy may take once freed is free too.
func (r *Release) measureSpaceForCopy(mayUseReserve bool, freed retention.Space) int64 {
	status := r.store.volume.ReadStatus()
	status.Free = status.Free.Add(freed)
	switch {
	case r.store.isActivated(r.id):
		return status.Free.Bytes
	case mayUseReserve:
		return max(status.GetAvailable().Bytes, status.Free.Bytes/2)
	default:
		return status.GetAvailable().Bytes
	}
}

func (r *Release) listWrittenExtents(file int) (extents []int32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.listFileExtents(file) {
		if r.written.Test(uint(index)) {
			extents = append(extents, int32(index))
		}
	}
	return extents
}

// readRun fills data with the unverified bytes of extents.
func (r *Release) readRun(extents run, data []byte) error {
	return errors.Join(r.ctx.Err(), r.store.handles.readFile(r.getFinalPath(r.getExtentFile(extents.first)), data, r.getRunOffset(extents)))
}

// copyFile writes extents of file, as readRun supplies them, to a durable file at targetPath, which gets the final mode.
// The caller removes that file after an error.
func (s *Store) copyFile(l *layout, file int, extents []int32, targetPath string, readRun func(copied run, data []byte) error) error {
	if err := s.disk.removeAll(targetPath); err != nil {
		return err
	}
	return s.fillFile(l, file, extents, targetPath, readRun)
}

// fillFile is copyFile into the blocks of any existing file at targetPath.
func (s *Store) fillFile(l *layout, file int, extents []int32, targetPath string, readRun func(copied run, data []byte) error) error {
	target, err := s.disk.openWritable(targetPath)
	if err != nil {
		return err
	}
	var buffer []byte
	for position, copied := range l.groupRuns(extents, maxRunBytes, nil) {
		data := resizeBuffer(&buffer, l.getRunSize(copied))
		if err = readRun(copied, data); err == nil {
			err = s.disk.writeAt(target, data, l.getRunOffset(copied))
		}
		if position%(maxCommitBytes/maxRunBytes) == 0 { // The copy must not fill the page cache.
			err = errors.Join(err, s.disk.sync(target), unix.Fadvise(int(target.Fd()), 0, 0, unix.FADV_DONTNEED))
		}
		if err != nil {
			return errors.Join(err, target.Close())
		}
	}
	return errors.Join(target.Truncate(min(getStoredSize(l.getFinalPath(file)), l.getFileSize(file))), target.Chmod(l.getFinalMode(file)), s.disk.sync(target), target.Close())
}

// isUnreadable reports whether file has bytes that the process may not read.
func (r *Release) isUnreadable(file int) bool {
	return r.getFileSize(file) > 0 && isAccessDenied(r.getFinalPath(file), unix.R_OK)
}

// beginReplacement makes getFilePath name a file that the process can write. If the old one cannot
// be copied, the new one is downloaded beside it. The caller holds the file's openMutex.
func (r *Release) beginReplacement(file int) error {
	if err := r.makeParentDirectories(r.getFinalPath(file)); err != nil || r.isMissing(file) {
		return err // Without an error, an empty directory has replaced that of another user.
	}
	if !r.isUnreadable(file) {
		return r.replaceWithCopy(file, false)
	}
	r.withdrawUnreadableFile(file)
	r.filesBeingReplaced.Store(file, true)
	return nil
}

func (r *Release) isMissing(file int) bool {
	_, err := statFile(r.getFinalPath(file))
	return errors.Is(err, fs.ErrNotExist)
}

// resumeReplacements finds the files that an earlier process was downloading under their temporary names.
func (r *Release) resumeReplacements() {
	if _, err := statFile(r.directory); err != nil {
		return
	}
	for file := range r.files {
		if getStoredSize(r.getReplacementPath(file)) > 0 && (r.isMissing(file) || r.isUnreadable(file)) {
			r.filesBeingReplaced.Store(file, true)
		}
	}
}

// reclaimFile handles a complete file of another user that has a wrong mode, and reports whether it is
// to be sealed as it is. One that cannot be read stays until its pieces arrive, or until the scrub can read it again.
func (r *Release) reclaimFile(file int) (keepsMode bool) {
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	if r.isUnreadable(file) {
		r.withdrawUnreadableFile(file)
		return false
	}
	err := r.replaceWithCopy(file, false)
	if err != nil {
		r.logger.Warn("file of another user keeps its mode", "path", r.manifest.Files[file].Path, "error", err)
	}
	return err != nil
}

func (r *Release) withdrawUnreadableFile(file int) {
	r.logger.Warn("file of another user cannot be read; it is replaced once it is downloaded again", "path", r.manifest.Files[file].Path)
	r.store.handles.evict(r.getFinalPath(file))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.listFileExtents(file) {
		if r.withdrawExtentLocked(index) {
			r.unreadableExtents.Set(uint(index))
			r.damagedCount++
		}
	}
}

// finishReplacement gives a verified replacement the name of the old file.
func (r *Release) finishReplacement(attempt *sealAttempt) error {
	if err := r.store.removeSymlinksIfLost(r.id); err != nil {
		return err
	}
	state, path := &r.files[attempt.file], r.getFinalPath(attempt.file)
	state.openMutex.Lock()
	defer state.openMutex.Unlock()
	temporaryPath := r.getFilePath(attempt.file)
	if err := r.store.disk.syncPath(temporaryPath); err != nil {
		return err
	}
	r.mutex.Lock()
	isDamaged := state.generation != attempt.generation
	r.mutex.Unlock()
	if isDamaged {
		return nil
	}
	if err := r.store.disk.rename(temporaryPath, path); err != nil {
		return err
	}
	r.store.handles.evict(path)
	r.filesBeingReplaced.Delete(attempt.file)
	r.store.handles.evict(temporaryPath)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.markEntryDirtyLocked(attempt.file)
	return nil
}
