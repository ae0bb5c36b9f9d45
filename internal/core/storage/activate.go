package storage

import (
	"fmt"
	"os"
	"path/filepath"

	"rackswarm/internal/format/manifest"
)

// Activate points the "current" symlink at r, durably and by one atomic rename, and
// returns the release's directory. The error matches ErrNotSealed if the release is
// incomplete or a file changed after sealing; the caller then repeats WaitSealed.
// Activating a retained release is a rollback. The caller decides the order.
func (s *Store) Activate(r *Release) (string, error) {
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	if err := s.switchSymlink(r); err != nil {
		return "", fmt.Errorf("activate release %s: %w", r.digest, err)
	}
	return r.directory, nil
}

// switchSymlink is Activate for a caller that holds activationMutex.
func (s *Store) switchSymlink(r *Release) error {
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
	if err := s.disk.replaceSymlink(filepath.Join(releasesName, r.digest.String()), s.getPath(currentName)); err != nil {
		return newDiskError(err)
	}
	s.setActivated(r.digest)
	if err := s.disk.syncPath(s.directory); err != nil {
		return newDiskError(err)
	}
	return nil
}

func (s *Store) setActivated(digest manifest.Digest) {
	s.activatedDigest = digest
	s.pages.setLiveDirectory(s.GetReleasePath(digest))
}

// restoreSymlink activates the last activated release again if another program has
// removed or redirected the symlink. It does nothing until that release is open and sealed.
func (s *Store) restoreSymlink() {
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	r := s.getOpenRelease(s.activatedDigest)
	if r == nil {
		return
	}
	if digest, _ := s.GetActive(); digest != r.digest && s.switchSymlink(r) == nil {
		r.logger.Warn("restored the current symlink, which another program had changed")
	}
}

// GetActive returns the digest of the release that "current" points at, if there is one.
func (s *Store) GetActive() (digest manifest.Digest, isActive bool) {
	return readActiveDigest(s.directory)
}

func readActiveDigest(dataDirectory string) (manifest.Digest, bool) {
	target, err := os.Readlink(filepath.Join(dataDirectory, currentName))
	if err != nil {
		return manifest.Digest{}, false
	}
	return parseDigest(filepath.Base(target))
}
