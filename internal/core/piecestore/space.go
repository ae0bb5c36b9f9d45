package piecestore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

var errEvicted = fmt.Errorf("%w: a later publication or a committed release has taken the upload's space: %w", retention.ErrDiskFull, syscall.ENOSPC)

// SetPolicy replaces the retention policy. Until its first call, nothing is deleted.
func (s *Store) SetPolicy(policy retention.Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.policy = &policy
}

// Collect deletes what has expired under the policy. Run frees the space within seconds.
func (s *Store) Collect(ctx context.Context) (err error) {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	usage := s.measureUsage()
	usage.Releases[oldCacheIndex].IsSource = s.isManifestMissing()
	for _, index := range retention.PlanCollection(usage.Releases, usage.cacheDeadline) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = errors.Join(err, usage.deleteItem(index, retention.ReasonExpired))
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

// MeasureSpace returns the free space beyond the reserve, and what a new upload could use after evictions.
func (s *Store) MeasureSpace() (freeBytes, availableBytes int64) {
	usage := s.measureUsage()
	return usage.Free.Subtract(usage.Reserve).Bytes, s.GetUsage().AvailableBytes
}

// Reserve makes the view an upload, and keeps lower priorities out of the space that its known
// pieces need. It deletes nothing. It returns a *retention.SpaceError if they cannot fit.
func (v *View) Reserve() error {
	s := v.store
	freeBytes := s.volume.ReadStatus().GetAvailable().Bytes
	s.mutex.Lock()
	v.isUpload = true
	// Planning visits every piece, so the last measurement spares it until the last hash.
	if len(v.entries) < len(v.layout.Pieces) {
		freeBytes += s.evictableBytes
	}
	isGranted := !v.isEvicted && (v.missingBytes == 0 || v.missingBytes+v.sumPrecedingBytesLocked() <= freeBytes)
	if isGranted {
		v.reservedCount = len(v.entries)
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

// acquireSpace returns once the view may write sizeBytes.
func (v *View) acquireSpace(sizeBytes int64) error {
	s := v.store
	freeBytes := s.volume.ReadStatus().GetAvailable().Bytes
	s.mutex.Lock()
	if !v.isUpload {
		v.reservedCount = len(v.entries)
	}
	isGranted := !v.isEvicted && sizeBytes+v.sumPrecedingBytesLocked() <= freeBytes
	s.mutex.Unlock()
	if isGranted {
		return nil
	}
	return v.evictReleases(sizeBytes, false)
}

// evictReleases plans for all that the view needs, but deletes only until sizeBytes fit, so that
// an interrupted upload has evicted as little as possible. isExtra is false for the size of a piece.
func (v *View) evictReleases(sizeBytes int64, isExtra bool) error {
	s := v.store
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	var extraBytes int64
	if isExtra {
		extraBytes = sizeBytes
	}
	usage, deleted, err := v.planEviction(extraBytes)
	s.mutex.Lock()
	sizeBytes += v.sumPrecedingBytesLocked()
	s.mutex.Unlock()
	for _, index := range deleted {
		if err != nil || sizeBytes <= s.volume.ReadStatus().GetAvailable().Bytes {
			break
		}
		err = errors.Join(usage.deleteItem(index, retention.ReasonSpace), s.reclaimSpace(context.Background()))
	}
	return err
}

// planEviction reserves the view's known pieces, unless they cannot fit. The caller holds deletionMutex.
func (v *View) planEviction(extraBytes int64) (usage *diskUsage, deleted []int, err error) {
	s := v.store
	_ = s.reclaimSpace(context.Background()) // Run reports a failure.
	s.mutex.Lock()
	isEvicted := v.isEvicted
	if !isEvicted {
		v.reservedCount = len(v.entries)
	}
	s.mutex.Unlock()
	if isEvicted {
		return nil, nil, errEvicted
	}
	usage = s.measureUsage()
	requester, isOpen := usage.owners[v]
	if !isOpen {
		return nil, nil, errors.New("view is closed")
	}
	usage.Allocations = append(usage.Allocations, retention.Allocation{Owners: []int{requester}, Reserved: retention.Space{Bytes: extraBytes}})
	if deleted, err = retention.PlanEviction(usage.State, requester); err != nil && !errors.Is(err, retention.ErrUndecided) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v.reservedCount = 0
	}
	return usage, deleted, err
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
	s.volume.ReclaimSpace(ctx, func() int64 {
		err = errors.Join(err, s.trimPacks(ctx))
		return removedBytes
	})
	return err
}
