package manifest

import "hash/maphash"

// OccurrenceIndex finds the first occurrence of a hash in a list that its caller holds.
// It takes 8 bytes per element, where a map takes about 80.
type OccurrenceIndex struct {
	seed maphash.Seed
	// slots is a hash table with linear probing. Each has an index in the list plus 1, or 0.
	slots []int32
}

// NewOccurrenceIndex returns an index for a list of at most maxCount elements.
func NewOccurrenceIndex(maxCount int) *OccurrenceIndex {
	return &OccurrenceIndex{maphash.MakeSeed(), make([]int32, 2*maxCount)}
}

// AddOccurrence records that the element at index has hash. It returns the first added index for
// which isEqual is true, or else index. Elements for which isEqual is true must have that hash.
func (o *OccurrenceIndex) AddOccurrence(index int, hash Digest, isEqual func(earlierIndex int) bool) int {
	slotCount := uint64(len(o.slots))
	for slot := maphash.Bytes(o.seed, hash[:]) % slotCount; ; slot = (slot + 1) % slotCount {
		if o.slots[slot] == 0 {
			o.slots[slot] = int32(index + 1)
			return index
		}
		if earlierIndex := int(o.slots[slot] - 1); isEqual(earlierIndex) {
			return earlierIndex
		}
	}
}
