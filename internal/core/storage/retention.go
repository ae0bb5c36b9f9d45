package storage

import (
	"context"
	"errors"
	"maps"
	"slices"

	"rackswarm/internal/format/manifest"
)

// Retention says which closed releases are still of use. Every other one is garbage:
// Collect deletes it, and a release that is being filled may take over its files or delete
// it for space. Open releases and the active release of each channel are always kept.
type Retention struct {
	// Keep is never deleted or taken over.
	Keep []manifest.Digest
	// Evictable is ordered by falling value. A release that does not fit otherwise deletes
	// from its end as far as necessary, and only if that makes it fit.
	Evictable []manifest.Digest
	// Provisional names the releases that may not cause such an eviction.
	Provisional []manifest.Digest
}

// SetRetention replaces the retention. Until its first call, nothing is garbage.
func (s *Store) SetRetention(retention Retention) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retention = &retention
}

func (s *Store) getRetention() *Retention {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.retention
}

// retentionClass orders releases by how long they are kept.
type retentionClass uint8

const (
	classGarbage retentionClass = iota
	classEvictable
	classKept
	classActive
)

func (s *Store) classifyLocked(digest manifest.Digest) retentionClass {
	switch {
	case s.isActivatedLocked(digest):
		return classActive
	case s.retention == nil || s.releases[digest] != nil || slices.Contains(s.retention.Keep, digest):
		return classKept
	case slices.Contains(s.retention.Evictable, digest):
		return classEvictable
	}
	return classGarbage
}

func (s *Store) isActivatedLocked(digest manifest.Digest) bool {
	return slices.Contains(slices.Collect(maps.Values(s.activated)), digest)
}

// selectByClass returns those of digests that have the given class.
func (s *Store) selectByClass(digests []manifest.Digest, class retentionClass) []manifest.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(digests), func(digest manifest.Digest) bool { return s.classifyLocked(digest) != class })
}

// closedState is what the store remembers about a release on disk.
type closedState struct {
	isComplete bool
	// isIndexExact is set if the files contain no piece that the index lacks.
	isIndexExact bool
	// openCount changes whenever the release is opened, which outdates its snapshots.
	openCount uint64
}

func (s *Store) getClosedState(digest manifest.Digest) closedState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.closed[digest]
}

// markIncomplete records that a claimed release has lost a file.
func (s *Store) markIncomplete(digest manifest.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.closed[digest]
	state.isComplete = false
	s.closed[digest] = state
}

// registerRelease makes r the only user of its files, once no claim on them remains.
func (s *Store) registerRelease(ctx context.Context, r *Release) error {
	for {
		s.mutex.Lock()
		isOpen, claimEnded := s.releases[r.digest] != nil, s.claims[r.digest]
		if !isOpen && claimEnded == nil {
			s.changeCount++
			state := s.closed[r.digest]
			state.openCount = s.changeCount
			s.releases[r.digest], s.closed[r.digest] = r, state
			r.acceptsOldSeals.Store(s.isActivatedLocked(r.digest))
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
	delete(s.releases, r.digest)
	if r.isLoaded.Load() {
		state.openCount = s.changeCount
		s.closed[r.digest] = state
	}
}

// claimRelease grants the right to remove files of a closed release whose class is at most
// maxClass, and from which only claimant copies. The release cannot be opened until endClaim.
func (s *Store) claimRelease(digest manifest.Digest, maxClass retentionClass, claimant *Release) (state closedState, isGranted bool) {
	// Another program may have pointed a symlink at the release.
	linked, err := listActive(s.directory)
	if err != nil || slices.Contains(slices.Collect(maps.Values(linked)), digest) || s.isSourceOfOthers(digest, claimant) {
		return closedState{}, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.claims[digest] != nil || s.classifyLocked(digest) > maxClass {
		return closedState{}, false
	}
	s.claims[digest] = make(chan struct{})
	return s.closed[digest], true
}

func (s *Store) endClaim(digest manifest.Digest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changeCount++
	close(s.claims[digest])
	delete(s.claims, digest)
}

// isSourceOfOthers reports whether an open release other than claimant copies from the release
// with the given digest. Without a claimant, it is enough that one may still decide to.
func (s *Store) isSourceOfOthers(digest manifest.Digest, claimant *Release) bool {
	return slices.ContainsFunc(s.listRegisteredReleases(), func(r *Release) bool {
		r.mutex.Lock()
		isReserved := claimant == nil && slices.Contains(r.reservedGarbage, digest)
		r.mutex.Unlock()
		return isReserved || r != claimant && r.listUsedFiles()[digest] != nil
	})
}
