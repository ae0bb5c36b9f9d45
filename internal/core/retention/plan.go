package retention

import (
	"cmp"
	"slices"
	"time"
)

// Release is something that an engine can delete as a whole.
type Release struct {
	Priority

	// IsOpen pins a release of any class but ClassUpload.
	IsOpen bool
	// IsSource is set while an open release copies from this one, which raises it to ClassBase.
	IsSource bool
	// IsLastCopy is set for a release with IsListed that no other origin is known to keep.
	IsLastCopy bool
	// WriteTime orders the cache, and is compared with the cache deadline.
	WriteTime time.Time
}

// State describes a store and its file system.
type State struct {
	Releases    []Release
	Allocations []Allocation
	// Free is the file system's free space, of which Reserve is left to other programs.
	Free, Reserve Space
}

// PlanCollection returns the indexes of the releases that are deleted without a need for space.
func PlanCollection(releases []Release, cacheDeadline time.Time) (deleted []int) {
	for index, release := range releases {
		isExpired := release.Class == ClassExpired || release.Class == ClassCache && !release.IgnoresDeadline && release.WriteTime.Before(cacheDeadline)
		if isKept := release.IsOpen || release.IsSource || release.IsLastCopy; (isExpired || release.IsSurplus) && !isKept {
			deleted = append(deleted, index)
		}
	}
	return deleted
}

// PlanEviction returns the indexes of the releases to delete, the least valuable first, so that
// the space that requester has reserved is available. It fails with a *SpaceError or ErrUndecided.
func PlanEviction(state State, requester int) ([]int, error) {
	priority := state.Releases[requester].Priority
	needed, unknown := state.SumReservations(requester)
	candidates := slices.DeleteFunc(state.listCandidates(priority), func(index int) bool { return index == requester })
	available := state.computeAvailable(candidates)
	if !needed.IsWithin(available) {
		if state.hasUndecidedPredecessor(requester) {
			return nil, ErrUndecided
		}
		return nil, &SpaceError{Needed: needed, Available: available, Reserve: state.Reserve}
	}
	deleted := minimizeDeletions(candidates, func(deleted []int) bool { return needed.IsWithin(state.computeAvailable(deleted)) })
	isRetained := func(index int) bool { return state.Releases[index].Class > ClassCache }
	if slices.ContainsFunc(deleted, isRetained) && !needed.Add(unknown).IsWithin(available) {
		return nil, ErrUndecided
	}
	return deleted, nil
}

// PlanReserveRecovery returns the indexes of the cache and the history to delete after other programs
// have used some of the reserve. With a zero cacheDeadline it returns none.
func PlanReserveRecovery(state State, cacheDeadline time.Time) []int {
	if cacheDeadline.IsZero() {
		return nil
	}
	return state.planRecovery(state.Reserve, nil, state.listCandidates(Priority{Class: ClassCache}))
}

// PlanHeadroomRecovery returns the indexes of the history to delete so that headroom fits after the deletion of only cache.
// With a zero cacheDeadline it returns none.
func PlanHeadroomRecovery(state State, cacheDeadline time.Time, headroom Space) []int {
	candidates := state.listCandidates(Priority{Class: ClassCache})
	cacheCount := slices.IndexFunc(candidates, func(index int) bool { return state.Releases[index].Class == ClassHistory })
	if cacheDeadline.IsZero() || cacheCount < 0 {
		return nil
	}
	return state.planRecovery(state.Reserve.Add(headroom), candidates[:cacheCount], candidates[cacheCount:])
}

// planRecovery returns the fewest of candidates that come as close to target as all do. The space of the releases with freeIndexes counts as free.
func (s State) planRecovery(target Space, freeIndexes, candidates []int) []int {
	computeDeficit := func(deleted []int) Space {
		return target.Subtract(s.Free.Add(s.computeFreed(slices.Concat(freeIndexes, deleted))))
	}
	minDeficit := computeDeficit(candidates)
	return minimizeDeletions(candidates, func(deleted []int) bool { return computeDeficit(deleted) == minDeficit })
}

// minimizeDeletions spares the last candidates first, so that it returns one only if all earlier
// ones together do not suffice.
func minimizeDeletions(candidates []int, isSufficient func(deleted []int) bool) []int {
	deleted := candidates
	for position := range slices.Backward(candidates) {
		if remaining := slices.Delete(slices.Clone(deleted), position, position+1); isSufficient(remaining) {
			deleted = remaining
		}
	}
	return deleted
}

// SumReservations returns the space that must be available before requester allocates any: its
// own, and that of higher priorities. It is zero for a requester that has nothing to allocate.
func (s State) SumReservations(requester int) (reserved, unknown Space) {
	var own Space
	hasPrecedence := func(owner int) bool { return s.Releases[owner].Compare(s.Releases[requester].Priority) >= 0 }
	for _, allocation := range s.Allocations {
		if slices.ContainsFunc(allocation.Owners, hasPrecedence) {
			reserved, unknown = reserved.Add(allocation.Reserved), unknown.Add(allocation.Unknown)
		}
		if slices.Contains(allocation.Owners, requester) {
			own = own.Add(allocation.Reserved)
		}
	}
	if own == (Space{}) {
		return Space{}, Space{}
	}
	return reserved, unknown
}

// hasUndecidedPredecessor reports whether a release of higher priority may still be refused, and
// so leave its space to requester.
func (s State) hasUndecidedPredecessor(requester int) bool {
	return slices.ContainsFunc(s.Allocations, func(allocation Allocation) bool {
		return allocation.Unknown != Space{} && slices.ContainsFunc(allocation.Owners, func(owner int) bool {
			return s.Releases[owner].Compare(s.Releases[requester].Priority) > 0
		})
	})
}

// ComputeReclaimable returns the space that deletions could free for a new release of the given class.
func (s State) ComputeReclaimable(class Class) Space {
	return s.computeFreed(s.listCandidates(Priority{Class: class, Rank: -1}))
}

// computeFreed returns the space that only the releases with the given indexes occupy.
func (s State) computeFreed(deleted []int) (freed Space) {
	isDeleted := make([]bool, len(s.Releases))
	for _, index := range deleted {
		isDeleted[index] = true
	}
	for _, allocation := range s.Allocations {
		if !slices.ContainsFunc(allocation.Owners, func(owner int) bool { return !isDeleted[owner] }) {
			freed = freed.Add(allocation.Stored)
		}
	}
	return freed
}

// RemoveOwner records the deletion of a release, and returns the space that it frees.
func (s State) RemoveOwner(index int) (freed Space) {
	for position := range s.Allocations {
		allocation := &s.Allocations[position]
		if allocation.Owners = slices.DeleteFunc(allocation.Owners, func(owner int) bool { return owner == index }); len(allocation.Owners) == 0 {
			freed, allocation.Stored = freed.Add(allocation.Stored), Space{}
		}
	}
	return freed
}

func (s State) computeAvailable(deleted []int) Space {
	return s.Free.Add(s.computeFreed(deleted)).Subtract(s.Reserve)
}

// listCandidates returns the releases that a request may delete, the least valuable first.
func (s State) listCandidates(requester Priority) (candidates []int) {
	for index, release := range s.Releases {
		if release.isEvictableBy(requester) {
			candidates = append(candidates, index)
		}
	}
	slices.SortStableFunc(candidates, func(a, b int) int {
		first, second := s.Releases[a], s.Releases[b]
		return cmp.Or(cmp.Compare(first.getEffectiveClass(), second.getEffectiveClass()), first.Compare(second.Priority), first.WriteTime.Compare(second.WriteTime))
	})
	return candidates
}

func (r Release) getEffectiveClass() Class {
	switch {
	case r.Class == ClassUpload:
		return ClassUpload
	case r.IsOpen:
		return ClassPinned
	case r.IsSource:
		return max(r.Class, ClassBase)
	}
	return r.Class
}

// isEvictableBy lets an upload evict committed releases without IsLastCopy, unless it is
// provisional: an origin has to store a release before the commit.
func (r Release) isEvictableBy(requester Priority) bool {
	switch class := r.getEffectiveClass(); {
	case r.IsLastCopy:
		return false
	case class <= ClassHistory:
		return !r.IsAwaited || !requester.IsProvisional
	case class == ClassPinned || requester.IsProvisional || requester.Class <= ClassCache:
		return false
	case class > ClassUpload && requester.Class == ClassUpload:
		return true
	}
	return r.Compare(requester) < 0
}
