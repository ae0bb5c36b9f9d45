package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"rackswarm/internal/core/retention"
)

// SetDeletionCheck precedes the first SetPolicy. Without it, the store deletes listed releases unchecked.
func (s *Store) SetDeletionCheck(check retention.DeletionCheck) { s.checkDeletion = check }

// planWithChecks repeats plan until each listed release of its result that may be complete has passed the
// retention.DeletionCheck. It marks the others as last copies. The caller holds deletionSlot.
func (u *diskUsage) planWithChecks(ctx context.Context, plan func() ([]int, error)) ([]int, error) {
	states, isChecked := u.store.listReleaseStates(), map[int]bool{}
	needsCheck := func(index int) bool {
		state := states[u.items[index].id]
		return u.Releases[index].IsListed && !isChecked[index] && (state.isComplete || state.isUnchecked)
	}
	var refusal error
	for {
		deleted, err := plan()
		if err != nil && refusal != nil {
			return nil, fmt.Errorf("%w; %w", err, refusal)
		}
		position := slices.IndexFunc(deleted, needsCheck)
		if position < 0 || u.store.checkDeletion == nil {
			return deleted, err
		}
		index := deleted[position]
		if err := u.store.checkDeletion(ctx, states[u.items[index].id].manifestDigest); errors.Is(err, retention.ErrCheckPending) {
			return nil, fmt.Errorf("%w: %w: %w", retention.ErrDiskFull, err, syscall.ENOSPC)
		} else if err != nil {
			u.Releases[index].IsLastCopy, refusal = true, err
		}
		isChecked[index] = true
	}
}
