package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"rackswarm/internal/format/manifest"
)

// Collect removes every release and manifest except those in keep, the active release,
// the open releases, and the releases that open ones still copy from.
func (s *Store) Collect(keep []manifest.Digest) error {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	keep = append(s.listReleasesInUse(), keep...)
	var paths []string
	// Indexes go first: what an interrupted collection leaves is then hashed, not trusted.
	for _, directoryName := range []string{indexesName, releasesName, manifestsName} {
		digests, err := s.listDigests(directoryName)
		if err != nil {
			return fmt.Errorf("collect releases: %w", err)
		}
		for _, digest := range digests {
			if !slices.Contains(keep, digest) {
				paths = append(paths, s.getPath(directoryName, digest.String()))
			}
		}
	}
	if err := s.removeTrees(paths); err != nil {
		return fmt.Errorf("collect releases: %w", newDiskError(err))
	}
	return nil
}

func (s *Store) removeTrees(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	// If a process died between the symlink's rename and its sync, a power loss could
	// still bring back the previous target.
	if err := s.disk.syncPath(s.directory); err != nil {
		return err
	}
	var errs []error
	for _, path := range paths {
		errs = append(errs, s.removeTree(path))
	}
	return errors.Join(errs...)
}

func (s *Store) listReleasesInUse() []manifest.Digest {
	var digests []manifest.Digest
	for _, release := range s.listOpenReleases() {
		digests = append(append(digests, release.digest), release.listDonors()...)
	}
	// Only an open release can become active, so reading the symlink last misses none.
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	linkedDigest, _ := s.GetActive()
	return append(digests, linkedDigest, s.activatedDigest)
}

// removeTree removes a file or directory. Files that other releases share through hard
// links keep their seals.
func (s *Store) removeTree(root string) error {
	defer s.handles.evictDirectory(root)
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		status, err := statFile(path)
		if err != nil {
			return err
		}
		if _, isIntact := s.seals.findByStatus(status); !isIntact || status.linkCount == 1 {
			s.seals.remove(status.inode)
			return s.disk.removeAll(path)
		}
		h, err := s.handles.acquire(path)
		if err != nil {
			return err
		}
		defer h.release()
		return s.seals.changeLinkCount(h, func() error { return s.disk.removeAll(path) })
	})
	if err != nil {
		return err
	}
	return s.disk.removeAll(root)
}
