package retention

import (
	"encoding/binary"
	"slices"
)

// Allocation is space that a set of releases shares.
type Allocation struct {
	// Owners are indexes into State.Releases.
	Owners []int
	// Stored becomes free once every owner is deleted.
	Stored Space
	// Reserved has yet to be allocated. A request of lower priority than an owner cannot use it.
	Reserved Space
	// Unknown is the most that pieces whose hashes are unknown can add to Reserved.
	Unknown Space
}

// AllocationSet sums the allocations that have equal owners, so that the planner's time does
// not grow with the number of files or pieces. The zero value is empty.
type AllocationSet struct {
	allocations []Allocation
	indexes     map[string]int // by encoded owners
}

// Add does not retain added.Owners, which may repeat an owner.
func (s *AllocationSet) Add(added Allocation) {
	owners := append(make([]int, 0, 16), added.Owners...)
	slices.Sort(owners)
	owners = slices.Compact(owners)
	key := make([]byte, 0, 32)
	for _, owner := range owners {
		key = binary.AppendUvarint(key, uint64(owner))
	}
	index, isPresent := s.indexes[string(key)]
	if !isPresent {
		if index = len(s.allocations); index == 0 {
			s.indexes = make(map[string]int)
		}
		s.indexes[string(key)], s.allocations = index, append(s.allocations, Allocation{Owners: append([]int(nil), owners...)})
	}
	sum := &s.allocations[index]
	sum.Stored, sum.Reserved, sum.Unknown = sum.Stored.Add(added.Stored), sum.Reserved.Add(added.Reserved), sum.Unknown.Add(added.Unknown)
}

// List returns one allocation for each set of owners.
func (s *AllocationSet) List() []Allocation { return s.allocations }
