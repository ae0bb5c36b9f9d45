package storage

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

const (
	// A download leaves a margin for records, manifests and the store's own files: 0.1% of the
	// file system's bytes and 1% of its inodes, up to these limits.
	maxMarginBytes  = 16 << 20
	maxMarginInodes = 64

	// XFS and Btrfs free the blocks of deleted files in the background. A release that does not fit
	// waits this long for them before it deletes more.
	maxReclaimDelay     = 2 * time.Second
	reclaimPollInterval = 50 * time.Millisecond
)

// Space is an amount of a file system's resources.
type Space struct{ Bytes, Inodes int64 }

func (s Space) add(other Space) Space { return Space{s.Bytes + other.Bytes, s.Inodes + other.Inodes} }

func (s Space) isWithin(other Space) bool { return s.Bytes <= other.Bytes && s.Inodes <= other.Inodes }

// unlimitedSpace leaves room for additions.
const unlimitedSpace = math.MaxInt64 / 2

// fileSystem is the state of the file system that holds the releases.
type fileSystem struct {
	kind              uint32
	blockSize         int64
	available, margin Space
}

// readFileSystem treats a resource as unlimited if the file system reports no total for it, as
// Btrfs does for inodes.
func (d directories) readFileSystem() fileSystem {
	var status unix.Statfs_t
	_ = unix.Statfs(d.releasesDirectory, &status)                                                                                                          // Without a result, the writes decide.
	result := fileSystem{kind: uint32(status.Type), blockSize: max(statBlockSize, int64(status.Frsize)), available: Space{unlimitedSpace, unlimitedSpace}} //nolint:unconvert // Frsize has 32 bits on some architectures.
	if status.Blocks > 0 {
		result.available.Bytes = int64(status.Bavail) * result.blockSize
		result.margin.Bytes = min(maxMarginBytes, int64(status.Blocks)*result.blockSize/1000)
	}
	if status.Files > 0 {
		result.available.Inodes = int64(min(status.Ffree, unlimitedSpace))
		result.margin.Inodes = int64(min(maxMarginInodes, status.Files/100))
	}
	return result
}

// findShortage returns nil if what files still have to allocate is available, and extra too.
func (r *Release) findShortage(files []int, extra Space) *SpaceError {
	system := r.store.readFileSystem()
	needed, directories := extra, make(pathSet)
	for _, file := range files {
		r.mutex.Lock()
		state := &r.files[file]
		method, isComplete := state.method, state.missingCount == 0
		r.mutex.Unlock()
		if method == fillUndecided || isComplete && r.getFileSize(file) > 0 {
			continue
		}
		var allocatedBytes int64
		if info, err := os.Lstat(r.getFilePath(file)); err == nil {
			allocatedBytes = getAllocatedBytes(info)
		} else {
			directories.addWithParents(filepath.Dir(r.getFilePath(file)), r.directory)
			if method == fillByWrite || system.kind == unix.TMPFS_MAGIC { // On tmpfs a link counts as an inode.
				needed.Inodes++
			}
		}
		if method == fillByWrite {
			needed.Bytes += max(0, roundUp(r.getFileSize(file), system.blockSize)-allocatedBytes-r.countSharedBytes(file))
		}
	}
	for path := range directories {
		if _, err := statFile(path); err != nil {
			needed.Inodes++
		}
	}
	if needed == (Space{}) {
		return nil
	}
	if needed = needed.add(system.margin); needed.isWithin(system.available) {
		return nil
	}
	return &SpaceError{Needed: needed, Available: system.available}
}

// countSharedBytes returns how much of a sparse file is expected to be cloned still.
func (r *Release) countSharedBytes(file int) (sharedBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.files[file].isSparse {
		for index := range r.listFileExtents(file) {
			if r.canCloneLocked(index) || r.getExtentPiece(index) >= r.knownCount {
				sharedBytes += r.getExtentSize(index)
			}
		}
	}
	return sharedBytes
}

// reserveSpace returns a *SpaceError unless files and extra fit. To make them fit, it deletes
// what is least useful first: unused garbage, evictable releases, and garbage that supplies
// pieces. The caller holds planMutex.
func (r *Release) reserveSpace(ctx context.Context, files []int, extra Space) error {
	if r.findShortage(files, extra) == nil {
		return nil
	}
	s := r.store
	if err := s.deletionSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.deletionSlot.Release(1)
	defer s.seals.writeLog()
	isAnyDeleted, err := r.deleteUnusedGarbage(ctx)
	shortage := r.findShortageAfterDeletion(ctx, files, extra, isAnyDeleted)
	if shortage == nil {
		return nil
	}
	for _, digest := range r.chooseEvictions(shortage) {
		isDeleted, deleteErr := s.deleteRelease(ctx, digest, classEvictable, r)
		if err = errors.Join(err, deleteErr); !isDeleted {
			continue
		}
		r.forgetSource(digest)
		if err := r.planAllFiles(ctx); err != nil {
			return err
		}
		if shortage = r.findShortageAfterDeletion(ctx, files, extra, true); shortage == nil {
			return nil
		}
	}
	if err != nil && ctx.Err() == nil {
		r.logger.Warn("deletion for space failed", "error", err)
	}
	return shortage
}

func (r *Release) findShortageAfterDeletion(ctx context.Context, files []int, extra Space, isAnyDeleted bool) *SpaceError {
	shortage, kind := r.findShortage(files, extra), r.store.readFileSystem().kind
	if shortage == nil || !isAnyDeleted || kind != unix.XFS_SUPER_MAGIC && kind != unix.BTRFS_SUPER_MAGIC {
		return shortage
	}
	if kind == unix.BTRFS_SUPER_MAGIC {
		r.store.disk.syncFileSystem(r.store.releasesDirectory) // Blocks become free when the transaction commits.
	}
	for start := time.Now(); time.Since(start) < maxReclaimDelay && wakeup.Sleep(ctx, reclaimPollInterval); {
		if shortage.Needed.isWithin(r.store.readFileSystem().available) {
			break
		}
	}
	return r.findShortage(files, extra)
}

// deleteUnusedGarbage deletes the trash, and every file of garbage from which r takes nothing.
func (r *Release) deleteUnusedGarbage(ctx context.Context) (isAnyDeleted bool, err error) {
	s, used := r.store, r.listUsedFiles()
	if r.sources != nil { // Pieces that are still unknown may be in any file with data.
		for _, source := range r.sources.releases {
			for file := range source.manifest.Files {
				if source.countFileExtents(source.stored, file) == 0 {
					continue
				}
				if used[source.digest] == nil {
					used[source.digest] = make(pathSet)
				}
				used[source.digest][source.getFilePath(file)] = struct{}{}
			}
		}
	}
	digests, err := s.ListReleases()
	errs := []error{err, s.emptyTrash(ctx)}
	for _, digest := range s.selectByClass(digests, classGarbage) {
		if len(used[digest]) == 0 {
			isDeleted, err := s.deleteRelease(ctx, digest, classGarbage, r)
			isAnyDeleted, errs = isAnyDeleted || isDeleted, append(errs, err)
		} else if _, isGranted := s.claimRelease(digest, classGarbage, r); isGranted {
			freedBytes, err := s.removeFiles(ctx, s.GetReleasePath(digest), used[digest])
			s.markIncomplete(digest)
			s.endClaim(digest)
			isAnyDeleted, errs = isAnyDeleted || freedBytes > 0, append(errs, err)
		}
	}
	return isAnyDeleted, errors.Join(errs...)
}

// chooseEvictions returns the releases to delete in turn, or none if that cannot end the shortage.
func (r *Release) chooseEvictions(shortage *SpaceError) []manifest.Digest {
	s := r.store
	retention := s.getRetention()
	if retention == nil || r.draft != nil || slices.Contains(retention.Provisional, r.digest) {
		return nil
	}
	digests, _ := s.ListReleases() // Without a list, no garbage is chosen.
	evictable := s.selectByClass(retention.Evictable, classEvictable)
	slices.Reverse(evictable)
	for _, candidates := range [][]manifest.Digest{evictable, append(s.selectByClass(digests, classGarbage), evictable...)} {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(digest manifest.Digest) bool { return s.isSourceOfOthers(digest, r) })
		if shortage.Needed.isWithin(shortage.Available.add(s.measureReclaimable(candidates))) {
			return candidates
		}
	}
	return nil
}
