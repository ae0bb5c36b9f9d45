package piecestore

import (
	"iter"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
)

// This file holds the bookkeeping of pieces. Every method requires Store.mutex, and a pointer
// to an entry is valid only while that is held.

type pieceState uint8

const (
	stateAbsent  pieceState = iota
	stateWritten            // readable, but a power loss may take it
	stateDurable
)

// entry is one distinct piece. It has 80 bytes and no pointer.
type entry struct {
	hash manifest.Digest
	// tag is that of the verified bytes, or zero if this process has not seen them.
	tag pieceTag
	// verifiedAt is the convertToClock of when this process last wrote the piece, or began to rehash it. It is zero if it has done neither.
	verifiedAt time.Duration
	// firstUser starts the list of the views that have the piece, which View.nextUsers continues.
	firstUser link
	// These three are the location, and are zero if the piece is absent. packSlot is an ID in Store.packSlots.
	packSlot, size int32
	offset         uint32
	state          pieceState
	isInTable      bool
}

var clockStartTime = time.Now()

// convertToClock returns the monotonic reading of moment, in a third of the size of a time.Time.
func convertToClock(moment time.Time) time.Duration { return moment.Sub(clockStartTime) }

// location is where a piece's record starts.
type location struct {
	pack   *pack
	offset int64
	size   int // of the piece, without the record's header
}

// reference is an index at which a view has a piece.
type reference struct {
	view  *View
	index int
}

// link is a reference whose view is an ID in Store.viewSlots. The zero value ends a list.
type link struct{ viewSlot, index int32 }

// iterateUsers yields each view that has the piece, with the lowest index at which it does.
func (s *Store) iterateUsers(used *entry) iter.Seq2[*View, int] {
	return func(yield func(*View, int) bool) {
		for user := used.firstUser; user.viewSlot != 0; {
			view := *s.viewSlots.getValue(user.viewSlot)
			if !yield(view, int(user.index)) {
				return
			}
			user = view.nextUsers[user.index]
		}
	}
}

// removeUser requires that view has the piece.
func (s *Store) removeUser(used *entry, view *View) {
	user := &used.firstUser
	for user.viewSlot != view.slot {
		user = &(*s.viewSlots.getValue(user.viewSlot)).nextUsers[user.index]
	}
	if *user = view.nextUsers[user.index]; used.state == stateAbsent {
		s.removePiece(used)
	}
}

func (e *entry) hasUsers() bool { return e.firstUser.viewSlot != 0 }

// getLocation returns the zero value if the piece is absent.
func (s *Store) getLocation(stored *entry) location {
	if stored.packSlot == 0 {
		return location{}
	}
	return location{*s.packSlots.getValue(stored.packSlot), int64(stored.offset), int(stored.size)}
}

// iteratePieces yields the pieces whose stored copy is in owner. The loop may remove them.
func (s *Store) iteratePieces(owner *pack) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, id := range owner.entryIDs {
			if stored := s.entries.getEntry(id); s.getLocation(stored).pack == owner && !yield(stored) {
				return
			}
		}
	}
}

// addPiece records that the piece with hash is at where. A second copy is left for trimPack to remove.
func (s *Store) addPiece(hash manifest.Digest, where location, state pieceState, writer reference) *entry {
	id, owner := s.entries.ensureEntry(hash), where.pack
	added := s.entries.getEntry(id)
	if added.state != stateAbsent {
		owner.hasGarbage = owner.hasGarbage || s.getLocation(added) != where
		return added
	}
	if owner.pieceCount == 0 {
		owner.slot = s.packSlots.addValue(owner)
	} else if len(owner.entryIDs) > owner.pieceCount { // The ID of a removed piece may equal id.
		owner.entryIDs = slices.DeleteFunc(owner.entryIDs, func(listed int32) bool { return s.entries.getEntry(listed).packSlot != owner.slot })
	}
	added.packSlot, added.offset, added.size = owner.slot, uint32(where.offset), int32(where.size)
	owner.entryIDs, owner.pieceCount = append(owner.entryIDs, id), owner.pieceCount+1
	s.storedBytes += int64(where.size)
	s.setState(added, state, writer)
	return added
}

// removePiece forgets the stored copy of removed, and leaves its bytes for trimPack to remove.
func (s *Store) removePiece(removed *entry) {
	if owner := s.getLocation(removed).pack; owner != nil {
		if owner.pieceCount--; owner.pieceCount == 0 {
			s.packSlots.removeValue(owner.slot)
			owner.slot, owner.entryIDs = 0, nil
		}
		owner.hasGarbage = true
		s.storedBytes -= int64(removed.size)
		removed.packSlot, removed.offset, removed.size = 0, 0, 0
		s.setState(removed, stateAbsent, reference{})
	}
	if !removed.hasUsers() {
		s.entries.removeEntry(removed.hash)
	}
}

// withdrawPiece is removePiece for a piece that failed to read or verify. Its bytes stay until
// recheckWithdrawnRecords finds them wrong or needless.
func (s *Store) withdrawPiece(damaged *entry) {
	owner := s.getLocation(damaged).pack
	owner.withdrawn = append(owner.withdrawn, damaged.getRecord())
	s.removePiece(damaged)
	s.damagedCount++
}

func (e *entry) getRecord() packRecord {
	return packRecord{Hash: e.hash, Offset: int64(e.offset), Size: e.size}
}

// setState tells the views of the change. writer, which caused it, is left out of View.TakeChanges.
func (s *Store) setState(changed *entry, state pieceState, writer reference) {
	previous := changed.state
	changed.state = state
	for view, index := range s.iterateUsers(changed) {
		for hasNext := true; hasNext; hasNext = index != 0 {
			view.applyChange(index, previous, state, reference{view, index} != writer)
			index = int(view.nextRepeats.Get(index))
		}
	}
}
