package storage

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/volume"
	"rackswarm/internal/format/manifest"
)

// deletable is a release, or those of its files from which no open release copies.
type deletable struct {
	id           manifest.Digest
	isUnusedPart bool
}

// pathHashSet takes a tenth of the memory of a pathSet. After a collision of 64 bits it has one path too many, which only keeps a file.
type pathHashSet map[uint64]struct{}

func (s pathHashSet) addPath(path string) { s[xxh3.HashString(path)] = struct{}{} }

func (s pathHashSet) hasPath(path string) bool {
	_, isPresent := s[xxh3.HashString(path)]
	return isPresent
}

// diskUsage describes a store to the retention planner.
type diskUsage struct {
	retention.State

	store       *Store
	items       []deletable // by index in State.Releases
	sourcePaths pathHashSet // the files from which open releases copy
	// pendingClones holds, by source path, the ranges that open releases have yet to clone.
	pendingClones map[string][]volume.PendingClone
}

// listUsage returns a diskUsage without sizes. It includes the remains of interrupted deletions.
func (s *Store) listUsage() (*diskUsage, error) {
	open := s.listRegisteredReleases()
	var ids []manifest.Digest
	for _, r := range open {
		ids = append(ids, r.id)
	}
	for _, directory := range []string{s.releasesDirectory, s.manifestsDirectory, s.indexesDirectory} {
		listed, err := listDigests(directory)
		if err != nil {
			return nil, err
		}
		ids = append(ids, listed...)
	}
	slices.SortFunc(ids, compareDigests)
	ids = slices.Compact(ids)
	u := &diskUsage{store: s, sourcePaths: pathHashSet{}, pendingClones: make(map[string][]volume.PendingClone)}
	for _, id := range ids {
		u.items = append(u.items, deletable{id: id})
		u.Releases = append(u.Releases, retention.Release{Priority: s.getPriority(id), WriteTime: s.readWriteTime(id)})
	}
	for _, r := range open {
		user, _ := slices.BinarySearchFunc(ids, r.id, compareDigests)
		u.Releases[user].IsOpen = true
		for file := range r.listSourceFiles() {
			if index := slices.Index(ids, file.release.id); index >= 0 {
				u.Releases[index].IsSource = true
				u.sourcePaths.addPath(file.getPath())
			}
		}
		u.addPendingClones(r, user)
	}
	return u, nil
}

// addPendingClones records the ranges that r, whose index is owner, has yet to clone or link. It has
// reserved no space for them, so the deletion of their source gains none.
func (u *diskUsage) addPendingClones(r *Release, owner int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for file, source := range r.links {
		u.pendingClones[source.getPath()] = append(u.pendingClones[source.getPath()], volume.PendingClone{Size: r.getFileSize(file), Owner: owner})
	}
	for piece, source := range r.otherLocations.IterateNonZero() {
		if !source.isValid() || source.release == r.self {
			continue
		}
		for index := range r.listPieceExtents(piece) {
			if sizeBytes := r.countClonableBytesLocked(index); sizeBytes > 0 {
				path, offset := source.getPath(), roundUp(source.getOffset(), source.release.cloneBlockSize)
				u.pendingClones[path] = append(u.pendingClones[path], volume.PendingClone{Offset: offset, Size: sizeBytes, Owner: owner})
			}
		}
	}
}

// readWriteTime returns the time of a release's last commit. After a read error it returns the
// present time, so that the error expires nothing.
func (s *Store) readWriteTime(id manifest.Digest) time.Time {
	for _, path := range []string{s.getIndexPath(id), s.GetReleasePath(id)} {
		if info, err := os.Lstat(path); err == nil {
			return info.ModTime()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return time.Now()
		}
	}
	return time.Time{}
}

// measureUsage is listUsage with sizes. It visits every stored file.
func (s *Store) measureUsage(ctx context.Context) (*diskUsage, error) {
	u, err := s.listUsage()
	if err != nil {
		return nil, err
	}
	meter := s.volume.NewMeter()
	for index := range u.items {
		if err := u.measureRelease(ctx, meter, index); err != nil {
			return nil, err
		}
	}
	u.Allocations = meter.ListAllocations()
	s.allocationMutex.Lock()
	defer s.allocationMutex.Unlock()
	for _, r := range s.listRegisteredReleases() {
		if index := slices.Index(u.items, deletable{id: r.id}); index >= 0 {
			u.Allocations = append(u.Allocations, retention.Allocation{Owners: []int{index}, Reserved: r.getReservation()})
		}
	}
	status := s.volume.ReadStatusForRequest(s.sumReservations().Bytes)
	u.Free, u.Reserve = status.Free, status.Reserve
	return u, nil
}

// measureRelease lets the files of a cached source that supply nothing be deleted separately.
func (u *diskUsage) measureRelease(ctx context.Context, meter *volume.Meter, index int) error {
	id, release, unusedIndex := u.items[index].id, u.Releases[index], index
	if release.IsSource && !release.IsOpen && release.Class <= retention.ClassCache {
		release.IsSource, unusedIndex = false, len(u.items)
		u.items, u.Releases = append(u.items, deletable{id, true}), append(u.Releases, release)
	}
	return filepath.WalkDir(u.store.GetReleasePath(id), func(path string, _ fs.DirEntry, err error) error {
		if u.sourcePaths.hasPath(path) {
			meter.AddFile(path, []int{index}, u.pendingClones[path])
		} else if err == nil {
			meter.AddFile(path, []int{unusedIndex}, nil)
		}
		return ctx.Err()
	})
}
