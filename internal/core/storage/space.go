package storage

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// setReservationLocked records what a file has yet to allocate.
func (r *Release) setReservationLocked(file int, reserved retention.Space) {
	state := &r.files[file]
	r.reserved, state.reserved = r.reserved.Add(reserved).Subtract(state.reserved), reserved
}

// consumeReservationLocked records that a file exists, and has allocated sizeBytes more.
func (r *Release) consumeReservationLocked(file int, sizeBytes int64) {
	reservedBytes := r.files[file].reserved.Bytes
	sizeBytes = max(0, min(sizeBytes, reservedBytes))
	r.store.volume.RecordAllocation(sizeBytes)
	r.setReservationLocked(file, retention.Space{Bytes: reservedBytes - sizeBytes})
}

func (r *Release) getReservation() retention.Space {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reserved
}

// measureReservations sets the reservations of files from what they occupy on the disk.
func (r *Release) measureReservations(files []int) {
	blockSize, directories := r.store.volume.ReadStatus().BlockSize, make(pathSet)
	for _, file := range files {
		r.measureReservation(file, blockSize, directories)
	}
}

// measureReservation counts the inodes of the file's directories, unless they are in directories already.
func (r *Release) measureReservation(file int, blockSize int64, directories pathSet) {
	state := &r.files[file]
	r.mutex.Lock()
	needsSpace := state.isPlanned && (state.missingCount > 0 || r.getFileSize(file) == 0)
	r.mutex.Unlock()
	if !needsSpace {
		return
	}
	state.openMutex.Lock()
	defer state.openMutex.Unlock()
	needed := retention.Space{Bytes: roundUp(r.getFileSize(file), blockSize)}
	if info, err := os.Lstat(r.getFilePath(file)); err == nil {
		if !isOfAnotherUser(r.getFilePath(file)) { // Otherwise its replacement needs the whole size.
			needed.Bytes -= getAllocatedBytes(info)
		}
	} else {
		directoryCount := len(directories)
		directories.addWithParents(filepath.Dir(r.getFilePath(file)), r.directory)
		needed.Inodes = int64(1 + len(directories) - directoryCount)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.isSparse = state.isSparse || r.hasPendingClonesLocked(file) // The first hashes of a draft's file may have shown none.
	needed = needed.Subtract(retention.Space{Bytes: r.countSharedBytesLocked(file)})
	if write := r.failedWrite; write != nil && r.getExtentFile(write.extents.first) == file {
		needed.Bytes += int64(len(write.data)) // It may have failed on a block that is shared.
	}
	if !state.isSealed {
		r.setReservationLocked(file, needed)
	}
}

// countSharedBytesLocked returns how much of a sparse file is expected to be cloned still.
func (r *Release) countSharedBytesLocked(file int) (sharedBytes int64) {
	if r.files[file].isSparse {
		for index := range r.listFileExtents(file) {
			if r.getExtentPiece(index) >= r.knownCount {
				sharedBytes += r.getExtentSize(index)
			} else {
				sharedBytes += r.countClonableBytesLocked(index)
			}
		}
	}
	return sharedBytes
}

func (r *Release) hasPendingClonesLocked(file int) bool {
	for index := range r.listFileExtents(file) {
		if r.countClonableBytesLocked(index) > 0 {
			return true
		}
	}
	return false
}

// countClonableBytesLocked returns the size of the blocks that start in a missing extent and that cloneRun
// will share. It copies a block that extends beyond a run of pieces which are consecutive in their source.
func (r *Release) countClonableBytesLocked(index int) int64 {
	if !r.canCloneLocked(index) {
		return 0
	}
	source := r.getLocationLocked(r.getExtentPiece(index))
	blockSize, last := source.release.cloneBlockSize, index
	blocksEnd := roundUp(r.getExtentEnd(index), blockSize)
	for ; r.getExtentEnd(last) < min(blocksEnd, r.getFileSize(r.getExtentFile(index))); last++ {
		next := location{source.release, source.index + last + 1 - index}
		if r.getLocationLocked(r.getExtentPiece(last+1)) != next || next.getOffset() == 0 || !r.canCloneLocked(last+1) {
			break
		}
	}
	return max(0, min(blocksEnd, roundDown(r.getExtentEnd(last), blockSize))-roundUp(r.getExtentOffset(index), blockSize))
}

func (s *Store) sumReservations() (reserved retention.Space) {
	for _, r := range s.listRegisteredReleases() {
		reserved = reserved.Add(r.getReservation())
	}
	return reserved
}

// hasSpaceForReservations reports whether all open releases and headroom fit without a deletion.
func (s *Store) hasSpaceForReservations(headroom retention.Space) bool {
	reserved := s.sumReservations().Add(headroom)
	return reserved.IsWithin(s.volume.ReadStatusForRequest(reserved.Bytes).GetAvailable())
}

// reserveSpace adds files to the release's reservation, and deletes what the planner chooses to
// make it fit. A release that is refused reserves nothing. The caller holds planMutex.
func (r *Release) reserveSpace(ctx context.Context, files []int) error {
	s := r.store
	if r.measureReservations(files); r.getReservation() == (retention.Space{}) || s.hasSpaceForReservations(s.getPolicy().GetHeadroom(r.id)) {
		return nil
	}
	if err := s.deletionSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.deletionSlot.Release(1)
	err := r.evictReleases(ctx)
	if err != nil {
		r.clearReservations()
	}
	return err
}

func (r *Release) clearReservations() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for file := range r.files {
		r.setReservationLocked(file, retention.Space{})
	}
}

// extendReservation is reserveSpace for a release that is already open. A refusal becomes its fault.
func (r *Release) extendReservation(ctx context.Context, files []int) {
	if r.checkWritable() != nil {
		return // The recovery from a fault reserves the space of all files.
	}
	// A cancelled request is a fault too, since the copier runs until Close.
	if err := r.reserveSpace(ctx, files); err != nil {
		r.recordFault(err)
	}
}

// evictReleases plans again after each deletion, which may free more or less than was measured.
// The caller holds planMutex and deletionSlot.
func (r *Release) evictReleases(ctx context.Context) error {
	s := r.store
	_ = s.emptyTrash(ctx) // Collect reports a failure.
	if err := r.takeOverCachedSources(ctx); err != nil {
		return err
	}
	var attempted []deletable
	for spare := s.measureSpareFiles(); ; {
		usage, err := s.measureUsage(ctx)
		if err != nil {
			return err
		}
		usage.Free = usage.Free.Add(spare)
		usage.pinItems(attempted) // What remains of them cannot be deleted.
		if s.isActivated(r.id) {
			usage.Reserve = retention.Space{} // The service needs its model repaired more than it needs free space.
		}
		requester := slices.Index(usage.items, deletable{id: r.id})
		if r.knownCount < len(r.manifest.Pieces) {
			usage.Releases[requester].IsProvisional = true // Only the last hash shows how much space a draft needs.
		}
		deleted, err := usage.planWithChecks(ctx, func() ([]int, error) { return usage.planEviction(requester) })
		if err != nil {
			return err
		}
		if spare != (retention.Space{}) {
			_ = s.removeSpareFiles(ctx, spare) // The next plan measures what it has freed.
			spare = retention.Space{}
			continue
		}
		if len(deleted) == 0 {
			usage.suspendDisplacedReleases(requester)
			return nil
		}
		evicted := usage.items[deleted[0]]
		if attempted = append(attempted, evicted); usage.Releases[deleted[0]].IsSource {
			if err := r.takeOverSource(ctx, evicted.id); err != nil {
				return err
			}
		}
		if err := usage.deleteItem(ctx, deleted[0], retention.ReasonSpace); err != nil && ctx.Err() == nil {
			r.logger.Warn("deletion for space failed", "error", err)
		}
		if err := r.planAllFiles(ctx, manifest.Digest{}); err != nil {
			return err
		}
		r.measureReservations(r.listAllFiles())
	}
}

func (u *diskUsage) pinItems(pinned []deletable) {
	for index, item := range u.items {
		if slices.Contains(pinned, item) {
			u.Releases[index].Class = retention.ClassPinned
		}
	}
}

// planEviction keeps the cache from which an open release copies, unless a retained release would be deleted instead.
func (u *diskUsage) planEviction(requester int) ([]int, error) {
	if headroom := u.store.getPolicy().GetHeadroom(u.items[requester].id); headroom != (retention.Space{}) {
		state := u.State
		state.Allocations = append(slices.Clip(state.Allocations), retention.Allocation{Owners: []int{requester}, Reserved: headroom})
		if _, err := retention.PlanEviction(state, requester); err != nil {
			return nil, err
		}
	}
	deleted, err := retention.PlanEviction(u.State, requester)
	if !slices.ContainsFunc(deleted, func(index int) bool { return u.Releases[index].Class > retention.ClassCache }) {
		return deleted, err
	}
	state := u.State
	state.Releases = slices.Clone(state.Releases)
	for index, release := range state.Releases {
		state.Releases[index].IsSource = release.IsSource && release.Class > retention.ClassCache
	}
	return retention.PlanEviction(state, requester)
}

// takeOverCachedSources takes over the cache of other channels from which r copies, so that an eviction loses none of those pieces.
func (r *Release) takeOverCachedSources(ctx context.Context) (err error) {
	policy, ids := r.store.getPolicy(), make(map[manifest.Digest]struct{})
	for file := range r.listSourceFiles() {
		ids[file.release.id] = struct{}{}
	}
	for id := range ids {
		if r.store.getPriority(id).Class == retention.ClassCache && !policy.AllowsTakeover(r.id, id) {
			err = errors.Join(err, r.takeOverSource(ctx, id))
			r.measureReservations(r.listAllFiles())
		}
	}
	return err
}

// takeOverSource takes over the files that r can use of a release whose space it needs.
func (r *Release) takeOverSource(ctx context.Context, id manifest.Digest) error {
	r.mutex.Lock()
	maps.DeleteFunc(r.links, func(_ int, source sourceFile) bool { return source.release.id == id })
	r.mutex.Unlock()
	r.forgetSource(id)
	return r.planAllFiles(ctx, id)
}

// suspendDisplacedReleases stops the downloads whose reservations were granted to requester.
// Their recovery requests the space again.
func (u *diskUsage) suspendDisplacedReleases(requester int) {
	for index, item := range u.items {
		reserved, _ := u.SumReservations(index)
		r, isDisplaced := u.store.getOpenRelease(item.id), !reserved.IsWithin(u.Free.Subtract(u.Reserve))
		if r != nil && isDisplaced && index != requester {
			r.recordFault(errDisplaced)
		}
	}
}
