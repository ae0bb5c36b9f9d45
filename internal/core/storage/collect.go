package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rackswarm/internal/format/manifest"
)

// Deletion describes a release that the store has deleted.
type Deletion struct {
	Digest     manifest.Digest
	FreedBytes int64 // excludes files that another release links or has taken over
	IsForSpace bool  // false for a deletion by Collect
}

// Collect deletes the releases that are garbage under the Retention, except those that an open
// release still copies from or may take over.
func (s *Store) Collect(ctx context.Context) error {
	if err := s.deletionSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.deletionSlot.Release(1)
	defer s.refreshSpaceReport()
	defer s.seals.writeLog()
	var digests []manifest.Digest
	errs := []error{s.emptyTrash(ctx)}
	for _, directory := range []string{s.releasesDirectory, s.manifestsDirectory, s.indexesDirectory} {
		listed, err := listDigests(directory)
		digests, errs = append(digests, listed...), append(errs, err)
	}
	slices.SortFunc(digests, compareDigests)
	for _, digest := range s.selectByClass(slices.Compact(digests), classGarbage) {
		_, err := s.deleteRelease(ctx, digest, classGarbage, nil)
		errs = append(errs, err)
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("collect releases: %w", newDiskError(err))
	}
	return nil
}

// deleteRelease reports false if claimRelease refuses. claimant is the release that needs the
// space, or nil. The caller holds deletionSlot.
func (s *Store) deleteRelease(ctx context.Context, digest manifest.Digest, maxClass retentionClass, claimant *Release) (isDeleted bool, err error) {
	if _, isGranted := s.claimRelease(digest, maxClass, claimant); !isGranted {
		return false, nil
	}
	path, trashPath := s.GetReleasePath(digest), getTrashPath(s.GetReleasePath(digest))
	_, statErr := statFile(path)
	if err := errors.Join(ctx.Err(), s.removeIndex(digest)); err != nil {
		s.endClaim(digest)
		return false, err
	}
	s.handles.evictDirectory(path)
	// Once renamed, the files can take long to delete without keeping the release from being opened.
	var freedBytes int64
	isRenamed := statErr == nil && s.disk.rename(path, trashPath) == nil
	if !isRenamed {
		freedBytes, err = s.removeTree(ctx, path)
	}
	err = errors.Join(err, s.disk.removeAll(s.getManifestPath(digest)))
	s.endClaim(digest)
	if isRenamed {
		var trashErr error
		freedBytes, trashErr = s.removeTree(ctx, trashPath)
		err = errors.Join(err, trashErr)
	}
	if statErr == nil && s.options.OnDeleted != nil {
		s.options.OnDeleted(Deletion{Digest: digest, FreedBytes: freedBytes, IsForSpace: claimant != nil})
	}
	return true, err
}

// removeIndex begins a deletion. What an interrupted one leaves is then hashed, not trusted.
func (s *Store) removeIndex(digest manifest.Digest) error {
	if err := s.syncSymlinks(); err != nil {
		return err
	}
	s.mutex.Lock()
	delete(s.closed, digest)
	s.mutex.Unlock()
	var errs []error
	for _, path := range append(s.listSpareSymlinks(digest), s.getHashesPath(digest), s.getIndexPath(digest)) {
		errs = append(errs, s.disk.removeAll(path))
	}
	return errors.Join(errs...)
}

// emptyTrash removes what earlier deletions have left. The caller holds deletionSlot.
func (s *Store) emptyTrash(ctx context.Context) error {
	entries, _ := os.ReadDir(s.releasesDirectory) // The listing of the releases reports a failure.
	var errs []error
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), trashPrefix) {
			_, err := s.removeTree(ctx, filepath.Join(s.releasesDirectory, entry.Name()))
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// removeTree removes root, except for the entries of other users, which it reports once.
func (s *Store) removeTree(ctx context.Context, root string) (freedBytes int64, err error) {
	if freedBytes, err = s.removeFiles(ctx, root, nil); err == nil {
		err = s.disk.removeAll(root)
	}
	if !errors.Is(err, fs.ErrPermission) {
		return freedBytes, err
	}
	if !s.reportedTrash[root] {
		s.reportedTrash[root] = true
		s.logger.Warn("entries of another user cannot be deleted; remove them by hand", "path", root, "error", err)
	}
	return freedBytes, nil
}

// removeFiles removes the regular files below root that are not in kept, as far as it is
// permitted to. Files that other releases share through hard links keep their seals.
func (s *Store) removeFiles(ctx context.Context, root string, kept pathSet) (freedBytes int64, err error) {
	s.handles.evictDirectory(root)
	mountPoints := listMountPoints(root)
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if _, isMountPoint := mountPoints[path]; isMountPoint && err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		if _, isKept := kept[path]; err == nil && !isKept && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				err = s.seals.changeLinks(path, func(fileStatus) error { return s.disk.removeAll(path) })
			}
			if err == nil && newFileStatus(info).linkCount == 1 {
				freedBytes += getAllocatedBytes(info)
			}
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			err = nil
		}
		return errors.Join(err, ctx.Err())
	})
	return freedBytes, err
}
