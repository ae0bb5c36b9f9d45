package storage

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// This file removes the hard links between releases from a data directory that was last used with a SharingThreshold.

// unsharedCopyName is the temporary name of a copy in its release, whose eviction then reclaims it.
const unsharedCopyName = replacementPrefix + "unshared"

var errFileChanged = errors.New("the file or its release has changed during the copy")

// linkedFile is a file that has more than one link.
type linkedFile struct {
	layout   *layout
	index    int
	status   fileStatus
	priority retention.Priority
	isActive bool
}

// UnshareFiles gives each retained release its own copy of the files that it shares with another by a hard link, so that
// a write to one cannot reach the other. It waits for free space, and evicts nothing. It returns once no releases
// share a file, or ctx has ended. With a SharingThreshold, it only removes the remains of an interrupted call.
func (s *Store) UnshareFiles(ctx context.Context) {
	ids, _ := s.ListReleases() // A leftover is also removed by the next activation or deletion.
	for _, id := range ids {
		_ = s.disk.removeAll(filepath.Join(s.GetReleasePath(id), unsharedCopyName))
	}
	if s.options.SharingThreshold.IsEnabled() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	damageTimes, hasWarned := map[fileStatus]time.Time{}, false
	repeatClosedCheck(ctx, func() time.Duration {
		startTime := time.Now()
		files, err := s.listFilesToUnshare()
		duration := time.Since(startTime)
		if len(files) == 0 && err == nil {
			cancel()
		}
		for _, file := range files {
			// A repair changes the status, and a later command may select cache.
			if file.priority.Class < retention.ClassUpload || time.Since(damageTimes[file.status]) < maxClosedCheckDelay {
				continue
			}
			copyErr := s.unshareFile(ctx, file)
			if err = cmp.Or(err, copyErr); isDataError(copyErr) {
				damageTimes[file.status] = time.Now()
			}
		}
		if err != nil && !hasWarned && ctx.Err() == nil {
			hasWarned = true
			s.logger.Warn("releases still share files by hard links; retrying", "error", err)
		}
		return duration
	})
}

// listFilesToUnshare returns all but one of the releases' links to each inode, the most valuable first. An active
// release keeps the inode, since its service may have the file open.
func (s *Store) listFilesToUnshare() (files []linkedFile, err error) {
	ids, err := s.ListReleases()
	var loadErr error
	for _, id := range ids {
		l, layoutErr := s.loadLayout(id)
		if layoutErr != nil {
			loadErr = layoutErr
			continue
		}
		for index := range l.manifest.Files {
			if status, _ := statFile(l.getFinalPath(index)); status.mode.IsRegular() && status.linkCount > 1 {
				files = append(files, linkedFile{l, index, status, s.getPriority(id), s.isActivated(id)})
			}
		}
	}
	if len(files) > 0 { // Their other links may be in a release whose manifest has yet to be restored.
		err = cmp.Or(err, loadErr)
	}
	slices.SortStableFunc(files, func(a, b linkedFile) int { return b.priority.Compare(a.priority) })
	ownerIDs, activeOwnerIDs := map[uint64]manifest.Digest{}, map[uint64]manifest.Digest{}
	for _, file := range slices.Backward(files) {
		if ownerIDs[file.status.inode] = file.layout.id; file.isActive {
			activeOwnerIDs[file.status.inode] = file.layout.id
		}
	}
	maps.Copy(ownerIDs, activeOwnerIDs)
	return slices.DeleteFunc(files, func(file linkedFile) bool { return ownerIDs[file.status.inode] == file.layout.id }), err
}

// unshareFile replaces file with a verified copy. Its release may be open, and can be opened or deleted meanwhile.
func (s *Store) unshareFile(ctx context.Context, file linkedFile) error {
	l := file.layout
	path, temporaryPath, remainingBytes := l.getFinalPath(file.index), filepath.Join(l.directory, unsharedCopyName), l.getFileSize(file.index)
	checkSpace := func() error {
		if !s.hasSpaceForReservations(retention.Space{Bytes: remainingBytes}) {
			return &fs.PathError{Op: "copy", Path: path, Err: syscall.ENOSPC}
		}
		return ctx.Err()
	}
	if err := checkSpace(); err != nil {
		return err
	}
	defer s.handles.evict(path)
	var extents []int32
	for index := range l.listFileExtents(file.index) {
		extents = append(extents, int32(index))
	}
	err := s.copyFile(l, file.index, extents, temporaryPath, func(copied run, data []byte) error {
		_, err := statFile(temporaryPath) // A deletion of the release must not wait for the blocks of the copy.
		if err = cmp.Or(err, checkSpace()); err != nil {
			return err
		}
		remainingBytes -= int64(len(data))
		return s.readVerifiedRun(l, copied, data)
	})
	if err == nil {
		err = s.installUnsharedCopy(file, temporaryPath)
	}
	return errors.Join(err, s.disk.removeAll(temporaryPath))
}

// readVerifiedRun has the open releases recheck what it finds damaged. A repair in place serves every link.
func (s *Store) readVerifiedRun(l *layout, extents run, data []byte) (err error) {
	readErr := s.handles.readFile(l.getFilePath(l.getExtentFile(extents.first)), data, l.getRunOffset(extents))
	for index := range extents.listExtents() {
		extentErr := cmp.Or(readErr, l.verifyExtent(index, l.sliceExtent(extents, index, data)))
		if err = cmp.Or(err, extentErr); isDataError(extentErr) {
			s.recheckPiece(l.getExtentHash(index), nil)
		}
	}
	return err
}

func (s *Store) installUnsharedCopy(file linkedFile, temporaryPath string) error {
	id, path := file.layout.id, file.layout.getFinalPath(file.index)
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	err := s.seals.changeLinks(path, func(status fileStatus) error {
		if status.inode != file.status.inode || s.isActivated(id) != file.isActive {
			return errFileChanged
		}
		return s.disk.rename(temporaryPath, path)
	})
	if err != nil {
		return err
	}
	if r := s.getOpenRelease(id); r != nil && r.beginCall() {
		defer r.calls.Done()
		r.invalidateFile(file.index)
	}
	return s.disk.syncPath(filepath.Dir(path))
}
