package piecestore

import (
	"hash/maphash"
	"iter"

	"rackswarm/internal/format/manifest"
)

// This file holds the containers of the index. They have no object and no pointer per piece. See journal/memory-per-piece.md.

const arenaPageLength = 1024

// arena stores values at stable addresses, under positive IDs that are reused after removeValue. The zero value is empty.
type arena[T any] struct {
	pages   []*[arenaPageLength]T
	lastID  int32
	freeIDs []int32
}

func (a *arena[T]) getValue(id int32) *T { return &a.pages[id/arenaPageLength][id%arenaPageLength] }

func (a *arena[T]) countValues() int { return int(a.lastID) - len(a.freeIDs) }

func (a *arena[T]) addValue(value T) (id int32) {
	if last := len(a.freeIDs) - 1; last >= 0 {
		id, a.freeIDs = a.freeIDs[last], a.freeIDs[:last]
	} else {
		a.lastID++
		id = a.lastID
	}
	if int(id/arenaPageLength) == len(a.pages) {
		a.pages = append(a.pages, new([arenaPageLength]T))
	}
	*a.getValue(id) = value
	return id
}

func (a *arena[T]) removeValue(id int32) {
	var zero T
	*a.getValue(id), a.freeIDs = zero, append(a.freeIDs, id)
}

// entryTable finds entries by ID or by hash. The zero value is empty.
type entryTable struct {
	values arena[entry]
	// slots is a hash table of IDs with linear probing. Its length is a power of two.
	slots []int32
}

var entrySeed = maphash.MakeSeed()

func (t *entryTable) getEntry(id int32) *entry { return t.values.getValue(id) }

// findSlot returns the index of the slot with hash, or of the empty one where it belongs.
func (t *entryTable) findSlot(hash manifest.Digest) int {
	mask := len(t.slots) - 1
	slot := int(maphash.Bytes(entrySeed, hash[:])) & mask
	for t.slots[slot] != 0 && t.getEntry(t.slots[slot]).hash != hash {
		slot = (slot + 1) & mask
	}
	return slot
}

// findEntry returns nil if no entry has hash.
func (t *entryTable) findEntry(hash manifest.Digest) *entry {
	if len(t.slots) > 0 {
		if id := t.slots[t.findSlot(hash)]; id != 0 {
			return t.getEntry(id)
		}
	}
	return nil
}

// ensureEntry returns the ID of the entry with hash, which it adds if necessary.
func (t *entryTable) ensureEntry(hash manifest.Digest) int32 {
	if 4*t.values.countValues() >= 3*len(t.slots) {
		t.slots = make([]int32, max(2*len(t.slots), arenaPageLength))
		for id, moved := range t.iterateEntries() {
			t.slots[t.findSlot(moved.hash)] = id
		}
	}
	slot := t.findSlot(hash)
	if t.slots[slot] == 0 {
		t.slots[slot] = t.values.addValue(entry{hash: hash, isInTable: true})
	}
	return t.slots[slot]
}

// removeEntry requires that an entry has hash.
func (t *entryTable) removeEntry(hash manifest.Digest) {
	slot, mask := t.findSlot(hash), len(t.slots)-1
	t.values.removeValue(t.slots[slot])
	t.slots[slot] = 0
	// The empty slot would end the search for the entries behind it.
	for slot = (slot + 1) & mask; t.slots[slot] != 0; slot = (slot + 1) & mask {
		id := t.slots[slot]
		t.slots[slot] = 0
		t.slots[t.findSlot(t.getEntry(id).hash)] = id
	}
}

// iterateEntries yields each entry with its ID. The loop may call removeEntry.
func (t *entryTable) iterateEntries() iter.Seq2[int32, *entry] {
	return func(yield func(int32, *entry) bool) {
		for id := int32(1); id <= t.values.lastID; id++ {
			if listed := t.getEntry(id); listed.isInTable && !yield(id, listed) {
				return
			}
		}
	}
}
