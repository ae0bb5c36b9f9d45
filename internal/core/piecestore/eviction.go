package piecestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// replanInterval spares the writers of an undecided upload from each visiting every piece.
const replanInterval = 500 * time.Millisecond

// RetainedSpaceError reports that the known pieces of a release fit only once the record no longer lists some releases.
type RetainedSpaceError struct {
	*retention.SpaceError

	// ManifestDigests are those of the releases to delete, the least valuable first.
	ManifestDigests []manifest.Digest
	// SpareBytes would remain beside the whole release after the deletion of every release that may be deleted.
	SpareBytes int64
}

// SetChannelScope limits a RetainedSpaceError to the releases that only channel lists, unless that is empty. It precedes Reserve.
func (v *View) SetChannelScope(channel string) { v.channelScope = channel }

// MeasureUploadSpace returns what a new upload could use. With includesListed, that includes
// the space of the listed releases that a RetainedSpaceError could name under channelScope.
func (s *Store) MeasureUploadSpace(includesListed bool, channelScope string) (availableBytes int64) {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	_ = s.reclaimSpace(context.Background()) // Run reports a failure.
	usage := s.measureGuaranteedUsage(0, true)
	if includesListed {
		usage.unmarkLastCopies(channelScope)
	}
	return usage.computeAvailableBytes(retention.ClassUpload)
}

// HasSpaceFor reports whether the missing pieces of release fit if only cache is deleted.
func (s *Store) HasSpaceFor(release *manifest.Manifest) bool {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	_ = s.reclaimSpace(context.Background())                     // Run reports a failure.
	view := s.OpenManifestView(manifest.Digest{1}, release, nil) // No policy lists this ID.
	defer view.Close()
	availableBytes := s.measureUsage(release.GetSizeBytes()).computeAvailableBytes(retention.ClassCache)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return view.missingBytes <= availableBytes
}

func (u *diskUsage) computeAvailableBytes(class retention.Class) int64 {
	return u.Free.Add(u.ComputeReclaimable(class)).Subtract(u.Reserve).Bytes
}

// unmarkLastCopies makes the listed releases within channelScope candidates. No plan of u may be executed afterwards.
func (u *diskUsage) unmarkLastCopies(channelScope string) {
	for index, item := range u.items {
		if release := &u.Releases[index]; release.IsLastCopy {
			release.IsLastCopy = channelScope != "" && u.policy.IsListedOutside(item.id, channelScope)
		}
	}
}

// evictReleases plans for all that the view needs, but deletes only until sizeBytes fit, so that an
// interrupted upload has evicted as little as possible. It plans again after each deletion, since
// cache may free less than was measured. The caller holds deletionMutex.
func (v *View) evictReleases(sizeBytes, extraBytes int64) error {
	v.store.mutex.Lock()
	now, isUnchanged := time.Now(), v.undecidedTime.After(v.store.reservationTime)
	v.store.mutex.Unlock()
	if isUnchanged && now.Sub(v.undecidedTime) < replanInterval {
		return retention.ErrUndecided
	}
	for attempt, maxItemCount := 0, 0; attempt <= 2*maxItemCount; attempt++ {
		usage, deleted, err := v.planEviction(extraBytes)
		if errors.Is(err, retention.ErrUndecided) {
			v.undecidedTime = now
		}
		if err != nil || len(deleted) == 0 {
			return err
		}
		maxItemCount = max(maxItemCount, len(usage.items))
		// Uploads stay open, so the pieces that several share are removed only if one plan deletes them all.
		for position := 0; position < len(deleted) && (position == 0 || !usage.isCommitted(deleted[position])); position++ {
			if sizeBytes <= v.readAvailableBytes(sizeBytes) {
				return nil
			}
			if err := usage.deleteItem(deleted[position], retention.ReasonSpace); err != nil {
				return err
			}
			_ = v.store.reclaimSpace(context.Background()) // A pack that cannot be trimmed is left out of the next plan.
		}
	}
	return fmt.Errorf("%w: deletions have not freed %d bytes: %w", retention.ErrDiskFull, sizeBytes, syscall.ENOSPC)
}

func (u *diskUsage) isCommitted(index int) bool {
	return u.Releases[index].Class > retention.ClassUpload
}

// planEviction reserves the view's known pieces, unless they cannot fit. The caller holds deletionMutex.
func (v *View) planEviction(extraBytes int64) (usage *diskUsage, deleted []int, err error) {
	s := v.store
	_ = s.reclaimSpace(context.Background()) // Run reports a failure.
	s.planMutex.Lock()
	defer s.planMutex.Unlock()
	s.mutex.Lock()
	isEvicted, neededBytes := v.isEvicted, v.missingBytes+v.sumPrecedingBytesLocked()
	if !isEvicted {
		v.reservedCount = len(v.entryIDs)
	}
	s.mutex.Unlock()
	if isEvicted {
		return nil, nil, errEvicted
	}
	usage = s.measureUsage(neededBytes)
	if deleted, err = v.planDeletions(usage, extraBytes); errors.Is(err, syscall.ENOSPC) || slices.ContainsFunc(deleted, usage.isCommitted) {
		// A sync ends the open packs of every upload, which costs each up to two blocks. It gains
		// space only on XFS, which preallocates beyond their end, and on Btrfs, by compaction.
		if fileSystem := s.volume.ReadStatus().Type; err == nil || fileSystem == unix.XFS_SUPER_MAGIC || fileSystem == unix.BTRFS_SUPER_MAGIC {
			_ = s.Sync() // A failure withdraws pieces, which the plan then counts.
		}
		usage, deleted, err = v.planWithEvidence(neededBytes, extraBytes)
	}
	if err != nil && !errors.Is(err, retention.ErrUndecided) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v.reservedCount = 0
	}
	return usage, deleted, err
}

// planWithEvidence repeats a plan that refuses the view or deletes a committed release. It costs a look at every pack.
func (v *View) planWithEvidence(neededBytes, extraBytes int64) (usage *diskUsage, deleted []int, err error) {
	s := v.store
	s.mutex.Lock()
	isReserveWritable := v.unusableBytes == 0
	s.mutex.Unlock()
	s.compactPacks(neededBytes + extraBytes)
	usage = s.measureGuaranteedUsage(neededBytes, isReserveWritable)
	deleted, err = v.planDeletions(usage, extraBytes)
	if shortage, isRefused := errors.AsType[*retention.SpaceError](err); isRefused {
		return nil, nil, v.explainShortage(usage, extraBytes, shortage)
	}
	return usage, deleted, err
}

// explainShortage returns a *RetainedSpaceError if the deletion of listed releases is certain to make room for the whole view.
func (v *View) explainShortage(usage *diskUsage, extraBytes int64, shortage *retention.SpaceError) error {
	usage.unmarkLastCopies(v.channelScope)
	deleted, err := v.planDeletions(usage, extraBytes)
	switch {
	case errors.Is(err, retention.ErrUndecided):
		return err
	case err != nil && v.channelScope != "":
		return fmt.Errorf("%w; deleting rollback releases of channel %q would not make room, and an operator must delete those of other channels", shortage, v.channelScope)
	case err != nil:
		return fmt.Errorf("%w; deleting rollback releases would not make room", shortage)
	}
	needed, unknown := usage.SumReservations(usage.owners[v])
	explained := &RetainedSpaceError{SpaceError: shortage, SpareBytes: usage.computeAvailableBytes(retention.ClassUpload) - needed.Add(unknown).Bytes}
	for _, index := range deleted {
		if usage.Releases[index].IsListed {
			explained.ManifestDigests = append(explained.ManifestDigests, usage.items[index].id)
		}
	}
	return explained
}

func (v *View) planDeletions(usage *diskUsage, extraBytes int64) ([]int, error) {
	requester, isOpen := usage.owners[v]
	if !isOpen {
		return nil, errors.New("view is closed")
	}
	state := usage.State
	v.store.mutex.Lock()
	state.Reserve.Bytes += v.unusableBytes
	v.store.mutex.Unlock()
	state.Allocations = append(slices.Clip(state.Allocations), retention.Allocation{Owners: []int{requester}, Reserved: retention.Space{Bytes: extraBytes}})
	return retention.PlanEviction(state, requester)
}
