package retention

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/manifest"
)

func generateSpace(t *rapid.T, maxBytes int64) Space {
	return Space{rapid.Int64Range(0, maxBytes).Draw(t, "bytes"), rapid.Int64Range(0, maxBytes/20).Draw(t, "inodes")}
}

// generateState returns a state whose release 0 is open, and requests space.
func generateState(t *rapid.T) State {
	state := State{Free: generateSpace(t, 100), Reserve: generateSpace(t, 20)}
	for index := range rapid.IntRange(1, 8).Draw(t, "releaseCount") {
		isRare := rapid.SampledFrom([]bool{false, false, false, true})
		state.Releases = append(state.Releases, Release{
			Priority: Priority{
				Class(rapid.IntRange(1, int(ClassPinned)).Draw(t, "class")), rapid.IntRange(0, 5).Draw(t, "rank"),
				isRare.Draw(t, "isProvisional"), isRare.Draw(t, "isAwaited"), isRare.Draw(t, "ignoresDeadline"), isRare.Draw(t, "isSurplus"), true,
			},
			IsOpen: index == 0 || isRare.Draw(t, "isOpen"), IsSource: isRare.Draw(t, "isSource"), IsLastCopy: isRare.Draw(t, "isLastCopy"),
			WriteTime: time.Unix(rapid.Int64Range(1, 9).Draw(t, "writeTime"), 0),
		})
		added := &state.Releases[index]
		added.IsLastCopy, added.IsSurplus = added.IsLastCopy && added.Class >= ClassHistory, added.IsSurplus && added.Class == ClassHistory
		state.Allocations = append(state.Allocations, Allocation{Owners: []int{index}, Stored: generateSpace(t, 100)})
	}
	state.Allocations[0].Reserved = generateSpace(t, 200)
	for range rapid.IntRange(0, 6).Draw(t, "sharedCount") {
		owners := rapid.SliceOfNDistinct(rapid.IntRange(0, len(state.Releases)-1), 1, 3, rapid.ID).Draw(t, "owners")
		state.Allocations = append(state.Allocations, Allocation{owners, generateSpace(t, 100), generateSpace(t, 20), generateSpace(t, 40)})
	}
	return state
}

// simulateAllocation deletes releases, allocates what release 0 and higher priorities have
// reserved, and reports whether the reserve is left of each resource that was allocated.
func simulateAllocation(state State, deleted []int, includesUnknown bool) bool {
	free, allocated := state.Free, Space{}
	for _, allocation := range state.Allocations {
		remaining := slices.DeleteFunc(slices.Clone(allocation.Owners), func(owner int) bool { return slices.Contains(deleted, owner) })
		if len(remaining) == 0 {
			free = free.Add(allocation.Stored)
		}
		if slices.ContainsFunc(allocation.Owners, func(owner int) bool { return state.Releases[owner].Compare(state.Releases[0].Priority) >= 0 }) {
			if allocated = allocated.Add(allocation.Reserved); includesUnknown {
				allocated = allocated.Add(allocation.Unknown)
			}
		}
	}
	return (allocated.Bytes == 0 || free.Bytes-allocated.Bytes >= state.Reserve.Bytes) &&
		(allocated.Inodes == 0 || free.Inodes-allocated.Inodes >= state.Reserve.Inodes)
}

func selectReleases(state State, isSelected func(Release) bool) (indexes []int) {
	for index, release := range state.Releases {
		if index > 0 && isSelected(release) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func isUnusedCache(r Release) bool {
	return r.Class <= ClassHistory && !r.IsOpen && !r.IsSource && !r.IsLastCopy
}

func checkEviction(t *rapid.T) {
	state := generateState(t)
	requester := state.Releases[0]
	deleted, err := PlanEviction(state, 0)
	if reserved, _ := state.SumReservations(0); reserved == (Space{}) {
		require.NoError(t, err, "a complete release needs no space")
		require.Empty(t, deleted)
		return
	}
	if err != nil {
		require.ErrorIs(t, err, ErrDiskFull)
		require.Empty(t, deleted, "a refused request deletes nothing")
		evictableCache := selectReleases(state, func(r Release) bool {
			isUndecided := r.Class == ClassHistory && errors.Is(err, ErrUndecided)
			return isUnusedCache(r) && !isUndecided && (!r.IsAwaited || !requester.IsProvisional)
		})
		require.False(t, simulateAllocation(state, evictableCache, false), "deleting cache suffices")
		if requester.Class == ClassPinned && !requester.IsProvisional {
			unpinned := selectReleases(state, func(r Release) bool {
				return !r.IsLastCopy && (r.Class == ClassUpload || r.Class < ClassPinned && !r.IsOpen)
			})
			require.False(t, simulateAllocation(state, unpinned, errors.Is(err, ErrUndecided)), "a committed release that fits is refused")
		}
		return
	}
	require.True(t, simulateAllocation(state, deleted, false), "the request does not fit")
	for position, index := range deleted {
		victim := state.Releases[index]
		require.NotZero(t, index, "the requester is deleted")
		require.NotEqual(t, ClassPinned, victim.Class)
		require.True(t, !victim.IsOpen || victim.Class == ClassUpload, "an open release is deleted")
		require.False(t, simulateAllocation(state, slices.Delete(slices.Clone(deleted), position, position+1), false), "release %d could be spared", index)
		require.False(t, victim.IsLastCopy, "a last copy is deleted")
		if victim.Class <= ClassHistory {
			require.False(t, victim.IsAwaited && requester.IsProvisional, "a provisional request deletes awaited cache")
			continue
		}
		require.False(t, requester.IsProvisional)
		require.True(t, simulateAllocation(state, selectReleases(state, func(r Release) bool { return r.Class < ClassPinned }), true), "the request may still fail")
		if victim.Class == ClassUpload {
			require.Negative(t, victim.Compare(requester.Priority), "an upload yields to an earlier one")
			continue
		}
		uncommitted := selectReleases(state, func(r Release) bool {
			return isUnusedCache(r) || r.Class == ClassUpload && !r.IsLastCopy && r.Compare(requester.Priority) < 0
		})
		require.False(t, simulateAllocation(state, uncommitted, false), "a committed release is deleted although uploads suffice")
	}
}

func TestEvictionOfGeneratedStates(t *testing.T) {
	for range 50 { // Each call checks 100 states.
		rapid.Check(t, checkEviction)
	}
}

func TestCollectionOfGeneratedStatesNeedsReason(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		releases, deadline := generateState(t).Releases, time.Unix(rapid.Int64Range(0, 9).Draw(t, "deadline"), 0)
		deleted := PlanCollection(releases, deadline)
		for index, release := range releases {
			hasReason := release.Class == ClassExpired || release.IsSurplus || release.Class == ClassCache && !release.IgnoresDeadline && deadline.After(release.WriteTime)
			require.Equal(t, isUnusedCache(release) && hasReason, slices.Contains(deleted, index))
		}
	})
}

func TestEvictionOrder(t *testing.T) {
	upload, committed := Priority{Class: ClassUpload, Rank: 1}, Priority{Class: ClassPinned}
	stored := []Priority{{Class: ClassPinned}, {Class: ClassBase}, {Class: ClassRollback}, {Class: ClassRollback, Rank: 1}, {Class: ClassUpload, Rank: 2}, {Class: ClassCache}}
	for name, test := range map[string]struct {
		requester                   Priority
		reservedBytes, unknownBytes int64
		expected                    []int
		expectedError               error
	}{
		"free space suffices":            {requester: committed, reservedBytes: 5},
		"the reserve stays free":         {requester: committed, reservedBytes: 6, expected: []int{6}},
		"an earlier upload goes next":    {requester: upload, reservedBytes: 25, expected: []int{6, 5}},
		"then the oldest rollback":       {requester: upload, reservedBytes: 35, expected: []int{6, 5, 4}},
		"a base goes last":               {requester: committed, reservedBytes: 55, expected: []int{6, 5, 4, 3, 2}},
		"too large":                      {requester: committed, reservedBytes: 56, expectedError: syscall.ENOSPC},
		"may become too large":           {requester: upload, reservedBytes: 35, unknownBytes: 21, expectedError: ErrUndecided},
		"cache yields to an unsure size": {requester: upload, reservedBytes: 15, unknownBytes: 99, expected: []int{6}},
		"provisional":                    {requester: Priority{Class: ClassPinned, IsProvisional: true}, reservedBytes: 16, expectedError: ErrDiskFull},
	} {
		t.Run(name, func(t *testing.T) {
			state := State{
				Releases: []Release{{Priority: test.requester, IsOpen: true}}, Free: Space{Bytes: 8}, Reserve: Space{Bytes: 3},
				Allocations: []Allocation{{Owners: []int{0}, Reserved: Space{Bytes: test.reservedBytes}, Unknown: Space{Bytes: test.unknownBytes}}},
			}
			for index, priority := range stored {
				state.Releases = append(state.Releases, Release{Priority: priority})
				state.Allocations = append(state.Allocations, Allocation{Owners: []int{index + 1}, Stored: Space{Bytes: 10}})
			}
			actual, err := PlanEviction(state, 0)
			require.ErrorIs(t, err, test.expectedError)
			require.True(t, slices.Equal(test.expected, actual), "expected %v, actual %v", test.expected, actual)
		})
	}
}

func TestPolicyAssignsHighestEntry(t *testing.T) {
	id, digest := manifest.Digest{1}, manifest.Digest{2}
	policy := &Policy{Entries: []Entry{
		{ID: id, ManifestDigest: digest, Class: ClassExpired},
		{ID: id, ManifestDigest: digest, Class: ClassPinned, IsProvisional: true},
		{ID: id, ManifestDigest: digest, Class: ClassRollback},
	}}
	require.Equal(t, Priority{Class: ClassPinned, IsProvisional: true}, policy.GetPriority(id))
	require.Equal(t, ClassPinned, policy.GetManifestPriority(digest).Class)
	require.Equal(t, ClassCache, policy.GetPriority(digest).Class)
	policy.Entries = append(policy.Entries, Entry{ID: id, Class: ClassPinned})
	require.False(t, policy.GetPriority(id).IsProvisional)
	require.Equal(t, ClassPinned, (*Policy)(nil).GetPriority(id).Class)
}

func TestReserveRecoveryOfGeneratedStatesDeletesOnlyNecessaryCache(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := generateState(t)
		state.Reserve = generateSpace(t, 300)
		computeDeficit := func(deleted []int) Space { return state.Reserve.Subtract(state.Free.Add(state.computeFreed(deleted))) }
		cache, deleted := selectReleases(state, isUnusedCache), PlanReserveRecovery(state, time.Unix(0, 0))
		require.Subset(t, cache, deleted)
		require.Equal(t, computeDeficit(cache), computeDeficit(deleted))
		for position, index := range deleted {
			require.NotEqual(t, computeDeficit(deleted), computeDeficit(slices.Delete(slices.Clone(deleted), position, position+1)), "release %d could be spared", index)
		}
		require.Empty(t, PlanReserveRecovery(state, time.Time{}))
	})
}
