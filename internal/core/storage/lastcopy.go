package storage

import (
	"context"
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

// planEviction is diskUsage.planEviction without last copies. Every release of its result has passed the check.
func (c evictionChecks) planEviction(ctx context.Context, u *diskUsage, requester int) ([]int, error) {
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
			if !isChecked {
				result.endEviction, result.err = s.checkEviction(ctx, id)
				c[id] = result
			}
			return result.err != nil
		})
		if position < 0 || ctx.Err() != nil {
			return deleted, ctx.Err()
		}
		u.Releases[deleted[position]].IsLastCopy, refusal = true, c[u.items[deleted[position]].id].err
	}
}
