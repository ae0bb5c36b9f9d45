package piecestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
)

// maxWriteAttemptCount bounds the evictions for a file system that refuses a write however much is free.
const maxWriteAttemptCount = 3

var errEvicted = fmt.Errorf("%w: a later publication or a committed release has taken the upload's space: %w", retention.ErrDiskFull, syscall.ENOSPC)

// SetPolicy replaces the retention policy. Until its first call, nothing is deleted.
func (s *Store) SetPolicy(policy retention.Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.policy = policy.WithIndex()
}

// Collect deletes what has expired under the policy, and cache while less than the reserve is
// free. Run frees the space within seconds. It visits every piece.
func (s *Store) Collect(ctx context.Context) error {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	err := s.executePlan(ctx, retention.ReasonExpired, func(usage *diskUsage) []int {
		for index, item := range usage.items {
			if release := &usage.Releases[index]; release.IsSurplus && s.options.CheckDeletion != nil {
				release.IsLastCopy = s.options.CheckDeletion(ctx, item.id) != nil
			}
		}
		return retention.PlanCollection(usage.Releases, usage.cacheDeadline)
	})
	if !s.volume.ReadStatus().IsReserveUsed() {
		return err
	}
	return errors.Join(err, s.reclaimSpace(ctx), s.executePlan(ctx, retention.ReasonReserve, func(usage *diskUsage) []int {
		return retention.PlanReserveRecovery(usage.State, usage.cacheDeadline)
	}))
}

// executePlan deletes the items that plan returns. The caller holds deletionMutex.
func (s *Store) executePlan(ctx context.Context, reason retention.Reason, plan func(*diskUsage) []int) (err error) {
	usage := s.measureUsage(0)
	isManifestMissing := s.isManifestMissing()
	usage.Releases[oldCacheIndex].IsSource, usage.Releases[newCacheIndex].IsSource = isManifestMissing, isManifestMissing
	for _, index := range plan(usage) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = errors.Join(err, usage.deleteItem(index, reason))
	}
	return err
}

// isManifestMissing reports whether pieces of no view may belong to a pinned release.
func (s *Store) isManifestMissing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.policy != nil && slices.ContainsFunc(s.policy.Entries, func(entry retention.Entry) bool {
		return entry.Class == retention.ClassPinned && entry.ManifestDigest != manifest.Digest{} && s.releases[entry.ManifestDigest] == nil
	})
}

// Reserve makes the view an upload, and keeps lower priorities out of the space that its known
// pieces need. It deletes nothing. It returns a *retention.SpaceError if they cannot fit.
func (v *View) Reserve() error {
	s := v.store
	freeBytes := s.volume.ReadStatus().GetAvailable().Bytes
	s.mutex.Lock()
	v.isUpload, s.reservationTime = true, time.Now()
	// Planning visits every piece, so the last measurement spares it until the last hash.
	if len(v.entryIDs) < len(v.layout.Pieces) {
		freeBytes += s.evictableBytes
	}
	isGranted := !v.isEvicted && (v.missingBytes == 0 || v.missingBytes+v.sumPrecedingBytesLocked() <= freeBytes)
	if isGranted {
		v.reservedCount = len(v.entryIDs)
	}
	s.mutex.Unlock()
	if isGranted {
		return nil
	}
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	if _, _, err := v.planEviction(0); !errors.Is(err, retention.ErrUndecided) {
		return err
	}
	return nil
}

// sumPrecedingBytesLocked returns at least what the views of higher priority have reserved.
func (v *View) sumPrecedingBytesLocked() (reservedBytes int64) {
	policy := v.store.policy
	for _, other := range v.store.openViews {
		isReserving := other.reservedCount > 0 && other.missingBytes > 0 && other.id != v.id
		if isReserving && policy.GetManifestPriority(other.id).Compare(policy.GetManifestPriority(v.id)) >= 0 {
			reservedBytes += other.missingBytes
		}
	}
	return reservedBytes
}

// readAvailableBytes returns the free space that the view may use without a deletion. It may be negative.
func (v *View) readAvailableBytes(neededBytes int64) int64 {
	v.store.mutex.Lock()
	withheldBytes := v.unusableBytes + v.sumPrecedingBytesLocked()
	v.store.mutex.Unlock()
	status := v.store.volume.ReadStatusForRequest(neededBytes + withheldBytes)
	return status.Free.Bytes - status.Reserve.Bytes - withheldBytes
}

// writeWithEviction calls write, which allocates sizeBytes, once they fit. extraBytes of them are
// not part of the view's reservation.
func (v *View) writeWithEviction(sizeBytes, extraBytes int64, write func() error) error {
	s := v.store
	s.mutex.Lock()
	isEvicted := v.isEvicted
	if !v.isUpload && sizeBytes > extraBytes {
		v.reservedCount = len(v.entryIDs)
	}
	s.mutex.Unlock()
	if isEvicted {
		return errEvicted
	}
	// A manifest may use the reserve.
	err := error(syscall.ENOSPC)
	s.planMutex.RLock()
	if writingBytes := s.writingBytes.Add(sizeBytes); extraBytes > 0 || writingBytes <= v.readAvailableBytes(writingBytes) {
		err = write()
	}
	s.writingBytes.Add(-sizeBytes)
	s.planMutex.RUnlock()
	if !durable.IsOutOfSpace(err) {
		return err
	}
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	for attempt := 0; attempt < maxWriteAttemptCount && durable.IsOutOfSpace(err); attempt++ {
		if attempt == 1 {
			s.volume.Sync() // Delayed allocation holds back more than it uses.
		} else if attempt > 1 {
			// Btrfs, or a quota, refuses writes while statfs still shows space.
			availableBytes := max(sizeBytes, v.readAvailableBytes(sizeBytes))
			s.mutex.Lock()
			v.unusableBytes += availableBytes
			s.mutex.Unlock()
		}
		if err := v.evictReleases(sizeBytes, extraBytes); err != nil {
			return err
		}
		err = write()
	}
	return err
}

// reclaimSpace returns once the space of every removed piece is free. The caller holds deletionMutex.
func (s *Store) reclaimSpace(ctx context.Context) (err error) {
	s.mutex.Lock()
	removedBytes := s.removedBytes
	s.removedBytes = 0
	s.mutex.Unlock()
	if removedBytes > 0 {
		err = s.Sync() // Only a synced pack is trimmed.
	}
	return errors.Join(err, s.volume.ReclaimSpace(ctx, removedBytes, func() error { return s.trimPacks(ctx) }))
}
