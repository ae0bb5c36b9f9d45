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

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// Collect deletes the releases that have expired under the policy, cache while less than the reserve is free,
// and history that leaves no room for the next release, except what an open release still copies from or may take over.
func (s *Store) Collect(ctx context.Context) error {
	if err := s.deletionSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.refreshSpaceReport(ctx)
	defer s.deletionSlot.Release(1)
	if err := errors.Join(s.emptyTrash(ctx), s.deleteExpiredReleases(ctx), s.recoverReserve(ctx), s.recoverHeadroom(ctx)); err != nil {
		return fmt.Errorf("collect releases: %w", newDiskError(err))
	}
	return nil
}

func (s *Store) deleteExpiredReleases(ctx context.Context) error {
	usage, err := s.listUsage()
	if err != nil || len(usage.planCollection()) == 0 {
		return err
	}
	return s.executePlan(ctx, retention.ReasonExpired, (*diskUsage).planCollection)
}

func (s *Store) recoverReserve(ctx context.Context) error {
	if !s.volume.ReadStatus().IsReserveUsed() || !s.hasReleaseOfClass(retention.ClassCache, retention.ClassHistory) {
		return nil
	}
	return s.executePlan(ctx, retention.ReasonReserve, func(u *diskUsage) []int {
		return retention.PlanReserveRecovery(u.State, s.getPolicy().GetCacheDeadline())
	})
}

func (s *Store) recoverHeadroom(ctx context.Context) error {
	headroom := s.getPolicy().GetNextReleaseSpace()
	if headroom.IsWithin(s.volume.ReadStatus().GetAvailable()) || !s.hasReleaseOfClass(retention.ClassHistory) {
		return nil
	}
	return s.executePlan(ctx, retention.ReasonHeadroom, func(u *diskUsage) []int {
		return retention.PlanHeadroomRecovery(u.State, s.getPolicy().GetCacheDeadline(), headroom)
	})
}

func (s *Store) hasReleaseOfClass(classes ...retention.Class) bool {
	ids, _ := s.ListReleases() // deleteExpiredReleases reports a failure.
	return slices.ContainsFunc(ids, func(id manifest.Digest) bool { return slices.Contains(classes, s.getPriority(id).Class) })
}

// executePlan measures the disk, and deletes the items that plan returns. The caller holds deletionSlot.
func (s *Store) executePlan(ctx context.Context, reason retention.Reason, plan func(*diskUsage) []int) error {
	usage, err := s.measureUsage(ctx)
	if err != nil {
		return err
	}
	usage.markCachedSources()
	deleted, err := usage.planWithChecks(ctx, func() ([]int, error) { return plan(usage), nil })
	if errors.Is(err, retention.ErrCheckPending) {
		return nil // The next collection asks again.
	}
	for _, index := range deleted {
		err = errors.Join(err, usage.deleteItem(ctx, index, reason))
	}
	return err
}

func (u *diskUsage) planCollection() []int {
	u.markCachedSources()
	return retention.PlanCollection(u.Releases, u.store.getPolicy().GetCacheDeadline())
}

// markCachedSources sets IsSource for the cache in which an open draft may still find pieces.
func (u *diskUsage) markCachedSources() {
	for _, r := range u.store.listRegisteredReleases() {
		r.mutex.Lock()
		for index, item := range u.items {
			u.Releases[index].IsSource = u.Releases[index].IsSource || slices.Contains(r.cachedSourceIDs, item.id)
		}
		r.mutex.Unlock()
	}
}

// deleteItem executes a decision of the planner, unless the release has gained in priority
// since. It returns once the space is free. The caller holds deletionSlot.
func (u *diskUsage) deleteItem(ctx context.Context, index int, reason retention.Reason) (err error) {
	s, item, class := u.store, u.items[index], u.Releases[index].Class
	_, statErr := statFile(s.GetReleasePath(item.id))
	remove := func() error { return s.deleteClaimedRelease(ctx, item.id) }
	if open := s.getOpenRelease(item.id); open != nil && u.Releases[index].IsOpen && s.getPriority(item.id).Class == class {
		remove = func() error { return open.discardFiles(ctx) }
	} else if _, isGranted := s.claimRelease(item.id, class); !isGranted {
		return nil
	} else if item.isUnusedPart {
		defer s.endClaim(item.id)
		s.markIncomplete(item.id)
		remove = func() error { return s.removeFiles(ctx, s.GetReleasePath(item.id), u.sourcePaths) }
	}
	defer s.seals.writeLog()
	deletion := retention.Deletion{ID: item.id, Reason: reason, FreedBytes: u.RemoveOwner(index).Bytes}
	err = s.volume.ReclaimSpace(ctx, deletion.FreedBytes, remove)
	if statErr != nil || item.isUnusedPart {
		return err
	}
	for _, r := range s.listRegisteredReleases() {
		r.forgetSource(item.id)
	}
	if s.options.OnDeletion != nil {
		s.options.OnDeletion(deletion)
	}
	return err
}

// deleteClaimedRelease ends the claim.
func (s *Store) deleteClaimedRelease(ctx context.Context, id manifest.Digest) (err error) {
	path, trashPath := s.GetReleasePath(id), getTrashPath(s.GetReleasePath(id))
	if err := errors.Join(ctx.Err(), s.removeIndex(id)); err != nil {
		s.endClaim(id)
		return err
	}
	s.handles.evictDirectory(path)
	// Once renamed, the files can take long to delete without keeping the release from being opened.
	isRenamed := s.disk.rename(path, trashPath) == nil
	if !isRenamed {
		err = s.removeTree(ctx, path)
	}
	err = errors.Join(err, s.disk.removeAll(s.getBindingPath(id)), s.disk.removeAll(s.getManifestPath(id)))
	s.endClaim(id)
	if isRenamed {
		err = errors.Join(err, s.removeTree(ctx, trashPath))
	}
	return err
}

// discardFiles empties an open upload whose space another release needs. Its recovery from
// the fault requests the space again.
func (r *Release) discardFiles(ctx context.Context) error {
	if !r.beginCall() {
		return nil
	}
	defer r.calls.Done()
	r.mutex.Lock()
	r.recordFaultLocked(errDisplaced)
	for index := range r.getExtentCount() {
		r.withdrawExtentLocked(index)
	}
	files := slices.DeleteFunc(r.listAllFiles(), func(file int) bool { return !r.files[file].isPlanned })
	for _, file := range files {
		r.setReservationLocked(file, retention.Space{})
		r.queueCreationLocked(file)
	}
	r.mutex.Unlock()
	err := r.store.removeFiles(ctx, r.directory, nil)
	for _, file := range files {
		r.invalidateFile(file)
	}
	return err
}

// removeIndex begins a deletion. What an interrupted one leaves is then hashed, not trusted.
func (s *Store) removeIndex(id manifest.Digest) error {
	if err := s.syncSymlinks(); err != nil {
		return err
	}
	s.mutex.Lock()
	delete(s.closed, id)
	delete(s.scanErrorTimes, id)
	delete(s.manifestErrorTimes, id)
	s.mutex.Unlock()
	var errs []error
	for _, path := range append(s.listSpareSymlinks(id), s.getSpareFilesPath(id), s.getHashesPath(id), s.getReloadMarkerPath(id), s.getManifestCopyPath(id), s.getIndexPath(id)) {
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
			errs = append(errs, s.removeTree(ctx, filepath.Join(s.releasesDirectory, entry.Name())))
		}
	}
	return errors.Join(errs...)
}

// removeTree removes root, except for the entries of other users, which it reports once.
func (s *Store) removeTree(ctx context.Context, root string) error {
	err := s.removeFiles(ctx, root, nil)
	if err == nil {
		err = s.disk.removeAll(root)
	}
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if !s.reportedTrash[root] {
		s.reportedTrash[root] = true
		s.logger.Warn("entries of another user cannot be deleted; remove them by hand", "path", root, "error", err)
	}
	return nil
}

// removeFiles removes the regular files below root that are not in kept, as far as it is
// permitted to. Files that other releases share through hard links keep their seals.
func (s *Store) removeFiles(ctx context.Context, root string, kept pathHashSet) error {
	s.handles.evictDirectory(root)
	mountPoints := listMountPoints(root)
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if _, isMountPoint := mountPoints[path]; isMountPoint && err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		if err == nil && !kept.hasPath(path) && entry.Type().IsRegular() {
			err = s.seals.changeLinks(path, func(fileStatus) error { return s.disk.removeAll(path) })
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			err = nil
		}
		return errors.Join(err, ctx.Err())
	})
}
