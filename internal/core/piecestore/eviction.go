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

const (
	// replanInterval spares the writers of an undecided upload from each visiting every piece.
	replanInterval = 500 * time.Millisecond
	// maxReplicatedAge is how long a view uses one result of Options.ListReplicated.
	maxReplicatedAge = 5 * time.Second
	// reconfirmationDelay follows a failure of Options.ConfirmReplicated, which makes another node read a release.
	reconfirmationDelay = time.Minute
)

// LastCopyError reports that a release would fit only without retained releases that it may not evict.
type LastCopyError struct {
	*retention.SpaceError

	// ManifestDigests are those of all such releases.
	ManifestDigests []manifest.Digest
}

// SetEvictionConsent lets the upload evict the retained releases that consent covers. It precedes Reserve.
func (v *View) SetEvictionConsent(consent retention.EvictionConsent) { v.consent = consent }

// SetRefusalDeferred makes the upload's lack of space a retention.ErrUndecided, for as long as the
// policy pins a release that the upload may evict later. Reserve follows the call that ends this.
func (v *View) SetRefusalDeferred(isDeferred bool) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	v.defersRefusal = isDeferred
}

// MeasureUploadSpace returns what a new upload could use after the evictions that it is permitted.
// The uploads with uploadedDigests count as evictable, even if they are finished.
func (s *Store) MeasureUploadSpace(consent retention.EvictionConsent, uploadedDigests ...manifest.Digest) (availableBytes int64) {
	s.deletionMutex.Lock()
	defer s.deletionMutex.Unlock()
	_ = s.reclaimSpace(context.Background()) // Run reports a failure.
	usage := s.measureGuaranteedUsage(0, true)
	for index, item := range usage.items {
		if slices.Contains(uploadedDigests, item.id) {
			usage.Releases[index].Priority = usage.policy.GetManifestPriority(item.id)
		}
	}
	usage.markLastCopies(consent, nil)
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

// markLastCopies returns the evictable retained releases that neither consent nor replicatedDigests covers.
func (u *diskUsage) markLastCopies(consent retention.EvictionConsent, replicatedDigests []manifest.Digest) (marked []manifest.Digest) {
	for index, item := range u.items {
		switch release := &u.Releases[index]; {
		case !item.isStored || release.Class == retention.ClassPinned || !u.policy.IsRetained(item.id):
		case u.policy.AllowsEviction(item.id, consent):
			u.consented = append(u.consented, index)
		case slices.Contains(replicatedDigests, item.id):
			u.replicated = append(u.replicated, index)
		default:
			release.IsLastCopy, marked = true, append(marked, item.id)
		}
	}
	return marked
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
			endEviction := func() {}
			if id := usage.items[deleted[position]].id; slices.Contains(usage.replicated, deleted[position]) {
				if endEviction = v.store.options.ConfirmReplicated(id); endEviction == nil {
					v.unconfirmedDigests, v.unconfirmedTime = append(v.unconfirmedDigests, id), time.Now()
					break
				}
			} else if slices.Contains(usage.consented, deleted[position]) {
				endEviction = v.store.options.BeginConsentedEviction(id)
			}
			err := usage.deleteItem(deleted[position], retention.ReasonSpace)
			if endEviction(); err != nil {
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
	isEvicted, defersRefusal, neededBytes := v.isEvicted, v.defersRefusal, v.missingBytes+v.sumPrecedingBytesLocked()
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
	if defersRefusal && errors.Is(err, syscall.ENOSPC) {
		err = retention.ErrUndecided
	}
	if err != nil && !errors.Is(err, retention.ErrUndecided) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		v.reservedCount = 0
	}
	return usage, deleted, err
}

// planWithEvidence repeats a plan that refuses the view or deletes a committed release. It costs
// a look at every pack and possibly a request to other nodes.
func (v *View) planWithEvidence(neededBytes, extraBytes int64) (usage *diskUsage, deleted []int, err error) {
	s := v.store
	s.mutex.Lock()
	isCommitted, isReserveWritable := s.policy.GetManifestPriority(v.id).Class == retention.ClassPinned, v.unusableBytes == 0
	s.mutex.Unlock()
	s.compactPacks(neededBytes + extraBytes)
	usage = s.measureGuaranteedUsage(neededBytes, isReserveWritable)
	if deleted, err = v.planDeletions(usage, extraBytes); !slices.ContainsFunc(deleted, usage.isCommitted) {
		return usage, deleted, err
	}
	// An upload relies on no other node, which may lose its copy before a failed publication has ended.
	var replicatedDigests []manifest.Digest
	if isCommitted {
		replicatedDigests = v.listReplicated()
	}
	lastCopies := usage.markLastCopies(v.consent, replicatedDigests)
	deleted, err = v.planDeletions(usage, extraBytes)
	if shortage, isRefused := errors.AsType[*retention.SpaceError](err); isRefused {
		err = &LastCopyError{SpaceError: shortage, ManifestDigests: lastCopies}
	}
	return usage, deleted, err
}

// listReplicated is Options.ListReplicated without the releases whose confirmation has just failed. The caller holds deletionMutex.
func (v *View) listReplicated() []manifest.Digest {
	if time.Since(v.replicatedTime) > maxReplicatedAge {
		v.replicatedDigests, v.replicatedTime = v.store.options.ListReplicated(), time.Now()
	}
	if time.Since(v.unconfirmedTime) > reconfirmationDelay {
		v.unconfirmedDigests = nil
	}
	return slices.DeleteFunc(slices.Clone(v.replicatedDigests), func(digest manifest.Digest) bool { return slices.Contains(v.unconfirmedDigests, digest) })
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
