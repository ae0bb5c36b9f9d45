package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// EvictionCheck precedes the eviction of a committed release that may be complete, and fails if that
// is a last copy. Otherwise endEviction is called once the release is deleted, or will not be.
type EvictionCheck func(ctx context.Context, id manifest.Digest) (endEviction func(), err error)

// SetEvictionCheck precedes the first SetPolicy. Without it, no release is a last copy.
func (s *Store) SetEvictionCheck(check EvictionCheck) { s.checkEviction = check }

// evictionChecks has the results of the EvictionCheck for one request, by release ID.
type evictionChecks map[manifest.Digest]evictionResult

type evictionResult struct {
	endEviction func()
	err         error
}

func (c evictionChecks) endEvictions() {
	for _, result := range c {
		if result.err == nil {
			result.endEviction()
		}
	}
}

// errOutdatedUsage means that the caller measures the disk again, since other goroutines have had deletionSlot.
var errOutdatedUsage = errors.New("the disk usage is outdated")

// runCheck releases deletionSlot during the check of id, which may wait for another node's reread. The requester
// r suspends its reservation meanwhile, so that no other request needs the same eviction. It has both again on return.
func (c evictionChecks) runCheck(ctx context.Context, r *Release, id manifest.Digest) {
	s := r.store
	r.setSuspendedReservation(r.getReservation())
	defer r.setSuspendedReservation(retention.Space{})
	r.clearReservations()
	s.deletionSlot.Release(1)
	endEviction, err := s.checkEviction(ctx, id)
	c[id] = evictionResult{endEviction, err}
	_ = s.deletionSlot.Acquire(context.WithoutCancel(ctx), 1) // It fails only after a cancellation.
	r.measureReservations(r.listAllFiles())
}

func (r *Release) setSuspendedReservation(reserved retention.Space) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.suspendedReservation = reserved
}

// computeHeadroom returns the space that must remain obtainable after a request of the release id: the policy's
// headroom, and the suspended reservations of at least its priority. Those also bind an upload, whose commit pins it without a request.
func (s *Store) computeHeadroom(id manifest.Digest) retention.Space {
	headroom, priority := s.getPolicy().GetHeadroom(id), s.getPriority(id)
	for _, r := range s.listRegisteredReleases() {
		r.mutex.Lock()
		suspended := r.suspendedReservation
		r.mutex.Unlock()
		if suspended != (retention.Space{}) && s.getPriority(r.id).Compare(priority) >= 0 {
			headroom = headroom.Add(suspended)
		}
	}
	return headroom
}

// planEviction is diskUsage.planEviction without last copies. Every release of its result has passed the check.
// It returns errOutdatedUsage after each new check.
func (c evictionChecks) planEviction(ctx context.Context, r *Release, u *diskUsage, requester int) ([]int, error) {
	s := u.store
	var refusal error
	for {
		deleted, err := u.planEviction(requester)
		if err != nil && refusal != nil {
			return nil, fmt.Errorf("%w; %w", err, refusal)
		}
		if err != nil || s.checkEviction == nil {
			return deleted, err
		}
		position := slices.IndexFunc(deleted, func(index int) bool {
			id := u.items[index].id
			if state := s.getClosedState(id); u.Releases[index].Class < retention.ClassRollback || !state.isComplete && !state.isUnchecked {
				return false
			}
			result, isChecked := c[id]
			return !isChecked || result.err != nil
		})
		if position < 0 || ctx.Err() != nil {
			return deleted, ctx.Err()
		}
		id := u.items[deleted[position]].id
		result, isChecked := c[id]
		if !isChecked {
			c.runCheck(ctx, r, id)
			return nil, errOutdatedUsage
		}
		u.Releases[deleted[position]].IsLastCopy, refusal = true, result.err
	}
}
