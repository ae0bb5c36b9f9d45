package storage

import (
	"fmt"
	"os"
	"path/filepath"

	"rackswarm/internal/manifest"
)

// Activate points the "current" symlink at r, durably and by one atomic rename, and
// returns the release's directory. The error matches ErrNotSealed if the release is
// incomplete or a file changed after sealing; the caller then repeats WaitSealed.
// Activating a retained release is a rollback. The caller decides the order.
func (s *Store) Activate(r *Release) (string, error) {
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	if r.ctx.Err() != nil {
		return "", fmt.Errorf("activate release %s: %w", r.digest, ErrClosed)
	}
	if !r.IsSealed() {
		return "", fmt.Errorf("activate release %s: %w", r.digest, ErrNotSealed)
	}
	if err := r.repairTree(); err != nil {
		return "", fmt.Errorf("activate release %s: %w", r.digest, newDiskError(err))
	}
	if !r.checkSeals(0, len(r.files)) {
		return "", fmt.Errorf("activate release %s: %w", r.digest, ErrNotSealed)
	}
	// A descriptor open for writing would keep a file from being executed.
	s.handles.evictDirectory(r.directory)
	err := s.disk.replaceSymlink(filepath.Join(releasesName, r.digest.String()), s.getPath(currentName))
	if err == nil {
		s.pages.setLiveDirectory(r.directory)
		err = s.disk.syncPath(s.directory)
	}
	if err != nil {
		return "", fmt.Errorf("activate release %s: %w", r.digest, newDiskError(err))
	}
	return r.directory, nil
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
