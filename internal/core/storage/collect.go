package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"rackswarm/internal/format/manifest"
)

// Collect deletes the releases that are garbage under the Retention.
func (s *Store) Collect(ctx context.Context) error {
	defer s.refreshInventory()
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	retention := s.retention.Load()
	if retention == nil {
		return nil
	}
	return s.deleteAllBut(ctx, slices.Concat(retention.Keep, retention.Evictable), false)
}

func (s *Store) deleteAllBut(ctx context.Context, keep []manifest.Digest, isForSpace bool) error {
	keep = append(s.listReleasesInUse(), keep...)
	var paths []string
	var deleted []manifest.Digest
	// Indexes go first: what an interrupted collection leaves is then hashed, not trusted.
	for _, directoryName := range []string{indexesName, releasesName, manifestsName} {
		digests, err := s.listDigests(directoryName)
		if err != nil {
			return fmt.Errorf("collect releases: %w", err)
		}
		for _, digest := range digests {
			if !slices.Contains(keep, digest) {
				paths = append(paths, s.getPath(directoryName, digest.String()))
				if directoryName == releasesName {
					deleted = append(deleted, digest)
				}
			}
		}
	}
	if err := errors.Join(ctx.Err(), s.removeTrees(paths)); err != nil {
		return fmt.Errorf("collect releases: %w", newDiskError(err))
	}
	for _, digest := range deleted {
		if s.onDeleted != nil {
			s.onDeleted(Deletion{Digest: digest, IsForSpace: isForSpace})
		}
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
	return slices.AppendSeq(slices.AppendSeq(digests, maps.Values(s.ListActive())), maps.Values(s.activated))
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
