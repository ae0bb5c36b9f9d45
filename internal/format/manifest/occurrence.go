package manifest

import "hash/maphash"

// OccurrenceIndex finds the first added occurrence of a hash in a list that its caller holds.
// It takes 6 bytes per element, where a map takes about 80.
type OccurrenceIndex struct {
	seed    maphash.Seed
	getHash func(index int) Digest
	// slots is a hash table with linear probing. Each has an index in the list plus 1, or 0.
	slots []int32
}

// NewOccurrenceIndex returns an index for at most maxCount elements. The hash of an added element must not change.
func NewOccurrenceIndex(maxCount int, getHash func(index int) Digest) *OccurrenceIndex {
	return &OccurrenceIndex{maphash.MakeSeed(), getHash, make([]int32, maxCount+maxCount/2+1)}
}

// AddOccurrence returns the first added index whose hash equals that of the element at index, which may be index itself.
func (o *OccurrenceIndex) AddOccurrence(index int) int {
	slot := o.findSlot(o.getHash(index))
	if *slot == 0 {
		*slot = int32(index + 1)
	}
	return int(*slot - 1)
}

// FindOccurrence returns the first added index whose element has hash.
func (o *OccurrenceIndex) FindOccurrence(hash Digest) (index int, isFound bool) {
	index = int(*o.findSlot(hash) - 1)
	return index, index >= 0
}

func (o *OccurrenceIndex) findSlot(hash Digest) *int32 {
	slot := int(maphash.Bytes(o.seed, hash[:]) % uint64(len(o.slots)))
	for o.slots[slot] != 0 && o.getHash(int(o.slots[slot]-1)) != hash {
		if slot++; slot == len(o.slots) {
			slot = 0
		}
	}
	return &o.slots[slot]
}

func (m *Manifest) newPieceIndex() *OccurrenceIndex {
	return NewOccurrenceIndex(len(m.Pieces), func(index int) Digest { return m.Pieces[index].Hash })
}

// IndexPieces returns an index of all of m.Pieces.
func (m *Manifest) IndexPieces() *OccurrenceIndex {
	occurrences := m.newPieceIndex()
	for index := range m.Pieces {
		occurrences.AddOccurrence(index)
	}
	return occurrences
}

// PieceSet is the hashes of the pieces of several manifests.
type PieceSet []*OccurrenceIndex

// NewPieceSet returns a set that refers to releases.
func NewPieceSet(releases []*Manifest) (set PieceSet) {
	for _, release := range releases {
		set = append(set, release.IndexPieces())
	}
	return set
}

// HasPiece reports whether any of the manifests has a piece with hash.
func (s PieceSet) HasPiece(hash Digest) bool {
	for _, occurrences := range s {
		if _, isFound := occurrences.FindOccurrence(hash); isFound {
			return true
		}
	}
	return false
}
