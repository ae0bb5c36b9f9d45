package storage

import (
	"fmt"
	"path/filepath"
)

// Activate points the symlink of channel at r, durably and by one atomic rename, and
// returns the release's directory. The error matches ErrNotSealed if the release is
// incomplete or a file changed after sealing; the caller then repeats WaitSealed.
// Activating a retained release is a rollback. The caller decides the order.
func (s *Store) Activate(channel string, r *Release) (string, error) {
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	if err := s.switchSymlink(channel, r); err != nil {
		return "", fmt.Errorf("activate release %s: %w", r.digest, err)
	}
	return r.directory, nil
}

// switchSymlink is Activate for a caller that holds activationMutex.
func (s *Store) switchSymlink(channel string, r *Release) error {
	if r.ctx.Err() != nil {
		return ErrClosed
	}
	if !r.IsSealed() {
		return ErrNotSealed
	}
	if err := r.repairTree(); err != nil {
		return newDiskError(err)
	}
	if !r.checkSeals(0, len(r.files)) {
		return ErrNotSealed
	}
	// A descriptor open for writing would keep a file from being executed.
	s.handles.evictDirectory(r.directory)
	path := getSymlinkPath(s.directory, channel)
	target, _ := filepath.Rel(filepath.Dir(path), r.directory)
	if err := s.disk.makeDirectories(filepath.Dir(path), publicDirectoryMode); err != nil {
		return newDiskError(err)
	}
	if err := s.disk.replaceSymlink(target, path); err != nil {
		return newDiskError(err)
	}
	s.activated[channel] = r.digest
	s.pages.setLiveDirectory(r.directory)
	batch := newCommitBatch()
	batch.addPath(filepath.Dir(path), filepath.Dir(s.directory))
	if err := r.syncBatch(batch); err != nil {
		return newDiskError(err)
	}
	return nil
}

// restoreSymlinks activates the last activated release of each channel again if another program
// has removed or redirected its symlink. It does nothing until that release is open and sealed.
func (s *Store) restoreSymlinks() {
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	for channel, expected := range s.activated {
		r := s.getOpenRelease(expected)
		if actual, _ := s.GetActive(channel); r != nil && actual != expected && s.switchSymlink(channel, r) == nil {
			r.logger.Warn("restored the current symlink, which another program had changed", "channel", channel)
		}
	}
}
