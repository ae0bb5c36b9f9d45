package storage

import (
	"context"
	"errors"
	"maps"
	"slices"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// SetPolicy replaces the retention policy. Until its first call, nothing is deleted or taken
// over. The active release of each channel is pinned under any policy.
func (s *Store) SetPolicy(policy retention.Policy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy == nil || !slices.Equal(s.policy.Entries, policy.Entries) {
		s.changeCount++
		for _, r := range s.releases {
			r.retrySignal.Notify()
		}
	}
	s.policy = policy.WithIndex()
}

func (s *Store) getPolicy() *retention.Policy {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.policy
}

func (s *Store) getPriority(id manifest.Digest) retention.Priority {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getPriorityLocked(id)
}

func (s *Store) getPriorityLocked(id manifest.Digest) retention.Priority {
	if s.isActivatedLocked(id) {
		return retention.Priority{Class: retention.ClassPinned}
	}
	return s.policy.GetPriority(id)
}

// getClassLocked treats an open release as pinned.
func (s *Store) getClassLocked(id manifest.Digest) retention.Class {
	if s.releases[id] != nil {
		return retention.ClassPinned
	}
	return s.getPriorityLocked(id).Class
}

func (s *Store) isActivated(id manifest.Digest) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isActivatedLocked(id)
}

func (s *Store) isActivatedLocked(id manifest.Digest) bool {
	if s.activatedIDs == nil {
		s.activatedIDs = make(map[manifest.Digest]bool, len(s.activated))
		for activatedID := range maps.Values(s.activated) {
			s.activatedIDs[activatedID] = true
		}
	}
	return s.activatedIDs[id]
}

// closedState is what the store remembers about a release on disk.
type closedState struct {
	manifestDigest manifest.Digest // zero for a draft
	isComplete     bool
	// isUnchecked is set until the files of a release that was stored without a full index are checked.
	isUnchecked bool
	// isIndexExact is set if the files contain no piece that the index lacks.
	isIndexExact bool
	// openCount changes whenever the release is opened, which outdates its snapshots.
	openCount uint64
}

func (s *Store) getClosedState(id manifest.Digest) closedState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closed[id]
}

// markIncomplete records that a claimed release has lost a file.
func (s *Store) markIncomplete(id manifest.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.closed[id]
	state.isComplete = false
	s.closed[id] = state
}

// registerRelease makes r the only user of its files, once no claim on them remains.
func (s *Store) registerRelease(ctx context.Context, r *Release) error {
	for {
		s.mutex.Lock()
		isOpen, claimEnded := s.releases[r.id] != nil, s.claims[r.id]
		if !isOpen && claimEnded == nil {
			s.changeCount++
			state := s.closed[r.id]
			state.openCount = s.changeCount
			s.releases[r.id], s.closed[r.id] = r, state
			r.acceptsOldSeals.Store(s.isActivatedLocked(r.id))
		}
		s.mutex.Unlock()
		switch {
		case isOpen:
			return errors.New("already open")
		case claimEnded == nil:
			return nil
		}
		select {
		case <-claimEnded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Store) unregisterRelease(r *Release, state closedState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changeCount++
	delete(s.releases, r.id)
	if r.isLoaded.Load() {
		state.openCount = s.changeCount
		s.closed[r.id] = state
	}
}

// claimRelease grants the right to remove files of a closed release, unless its class has risen
// above maxClass since that was planned. The release cannot be opened until endClaim.
func (s *Store) claimRelease(id manifest.Digest, maxClass retention.Class) (state closedState, isGranted bool) {
	// Another program may have pointed a symlink at the release.
	linked, err := listActive(s.directory)
	if err != nil || slices.Contains(slices.Collect(maps.Values(linked)), id) {
		return closedState{}, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A refusal would make an eviction choose a more valuable release.
	for ended := s.metadataClaims[id]; ended != nil; ended = s.metadataClaims[id] {
		s.mutex.Unlock()
		<-ended
		s.mutex.Lock()
	}
	if s.claims[id] != nil || s.getClassLocked(id) > maxClass {
		return closedState{}, false
	}
	s.claims[id] = make(chan struct{})
	return s.closed[id], true
}

func (s *Store) endClaim(id manifest.Digest) {
	s.mutex.Lock()
	s.changeCount++
	s.mutex.Unlock()
	s.endUnchangedClaim(id)
}

// claimUnchangedRelease grants the right to write the metadata of a closed release, unless it has been opened
// or deleted since it had openCount. The release cannot be opened until endUnchangedClaim.
func (s *Store) claimUnchangedRelease(id manifest.Digest, openCount uint64) (isGranted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state, isStored := s.closed[id]; !isStored || state.openCount != openCount || s.claims[id] != nil || s.releases[id] != nil {
		return false
	}
	s.claims[id] = make(chan struct{})
	s.metadataClaims[id] = s.claims[id]
	return true
}

func (s *Store) endUnchangedClaim(id manifest.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.claims[id])
	delete(s.claims, id)
	delete(s.metadataClaims, id)
}
