package piecestore

import (
	"fmt"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// View is the pieces of one release or draft. They are not removed until it is closed.
type View struct {
	store    *Store
	layout   *manifest.Manifest
	weights  []int64 // by piece index: its size times its number of extents
	onChange func()
	// getPieceStarts caches listPieceStarts.
	getPieceStarts func() [][]int64

	// Guarded by Store.mutex.
	entries  []*entry // by piece index, for the pieces whose hashes are known
	changed  *bitset.BitSet
	progress Progress
	isClosed bool
}

// Progress counts the bytes of a view's files, repeated pieces included.
type Progress struct {
	// Each count includes the next. KnownBytes are in pieces whose hashes are known.
	TotalBytes, KnownBytes, HeldBytes, DurableBytes int64
}

// IsDurable reports whether every piece is durable.
func (p Progress) IsDurable() bool { return p.DurableBytes == p.TotalBytes }

// OpenDraft returns a view of layout that knows no hashes yet. onChange, which may be nil,
// is called when TakeChanges or GetProgress has a new result. It must not block or call the store.
func (s *Store) OpenDraft(layout *manifest.Manifest, onChange func()) *View {
	view := &View{store: s, layout: layout, weights: make([]int64, len(layout.Pieces)), onChange: onChange, changed: bitset.New(0)}
	view.getPieceStarts = sync.OnceValue(func() [][]int64 { return listPieceStarts(layout) })
	for _, file := range layout.Files {
		for _, index := range file.Pieces {
			view.weights[index] += int64(layout.Pieces[index].Size)
		}
		view.progress.TotalBytes += file.Size
	}
	return view
}

// OpenRelease is OpenDraft for a manifest, whose hashes are all known.
func (s *Store) OpenRelease(release *manifest.Manifest, onChange func()) *View {
	hashes := make([]manifest.Digest, len(release.Pieces))
	for index, piece := range release.Pieces {
		hashes[index] = piece.Hash
	}
	view := s.OpenDraft(release, onChange)
	view.LearnHashes(hashes)
	return view
}

// GetLayout returns the manifest or draft layout that the view was opened with.
func (v *View) GetLayout() *manifest.Manifest { return v.layout }

// LearnHashes extends the view to hashes, which is a prefix of its pieces. Those that
// are stored already appear in TakeChanges.
func (v *View) LearnHashes(hashes []manifest.Digest) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	for index := len(v.entries); index < len(hashes) && !v.isClosed; index++ {
		learned := v.store.ensureEntry(hashes[index])
		learned.references = append(learned.references, reference{v, index})
		v.entries = append(v.entries, learned)
		v.progress.KnownBytes += v.weights[index]
		if learned.state != stateAbsent {
			v.applyChange(index, stateAbsent, learned.state, true)
		}
	}
}

// applyChange requires Store.mutex.
func (v *View) applyChange(index int, previous, current pieceState, isReported bool) {
	computeChange := func(threshold pieceState) int64 {
		switch {
		case previous < threshold && current >= threshold:
			return v.weights[index]
		case previous >= threshold && current < threshold:
			return -v.weights[index]
		}
		return 0
	}
	heldChange := computeChange(stateWritten)
	v.progress.HeldBytes += heldChange
	v.progress.DurableBytes += computeChange(stateDurable)
	if heldChange != 0 && isReported {
		v.changed.Set(uint(index))
	}
	if v.onChange != nil {
		v.onChange()
	}
}

// TakeChanges returns the pieces that were acquired or lost since its last call. It omits
// the acquisition of a piece by this view's WritePiece.
func (v *View) TakeChanges() (acquired, lost []int) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	for index := range v.changed.EachSet() {
		if v.entries[index].state == stateAbsent {
			lost = append(lost, int(index))
		} else {
			acquired = append(acquired, int(index))
		}
	}
	v.changed.ClearAll()
	return acquired, lost
}

// ListMissingPieces returns the absent pieces from index start on, among those whose hashes are known.
func (v *View) ListMissingPieces(start int) []int {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	var missing []int
	for index := start; index < len(v.entries); index++ {
		if v.entries[index].state == stateAbsent {
			missing = append(missing, index)
		}
	}
	return missing
}

// GetProgress never waits for the disk.
func (v *View) GetProgress() Progress {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	return v.progress
}

// MeasureViews returns the sizes of the distinct pieces of views that are stored, and of those that are absent.
func (s *Store) MeasureViews(views ...*View) (storedBytes, missingBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCounted := map[*entry]bool{}
	for _, view := range views {
		for index, measured := range view.entries {
			if isCounted[measured] {
				continue
			}
			isCounted[measured] = true
			if size := int64(view.layout.Pieces[index].Size); measured.state == stateAbsent {
				missingBytes += size
			} else {
				storedBytes += size
			}
		}
	}
	return storedBytes, missingBytes
}

// findPiece returns the entry at index, and its location at the time of the call.
func (v *View) findPiece(index int) (*entry, location, error) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	if index < 0 || index >= len(v.entries) {
		return nil, location{}, fmt.Errorf("piece index %d is out of range for %d known hashes", index, len(v.entries))
	}
	return v.entries[index], v.entries[index].location, nil
}

// Close ends the protection of the view's pieces. They stay until Store.RemoveUnreferenced.
func (v *View) Close() { v.detachEntries(false) }

// Delete closes the view, and removes the pieces that no other view refers to.
func (v *View) Delete() { v.detachEntries(true) }

func (v *View) detachEntries(removesPieces bool) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	isDetached := make(map[*entry]bool, len(v.entries))
	for _, detached := range v.entries {
		if isDetached[detached] {
			continue // a draft may repeat one piece a million times
		}
		isDetached[detached] = true
		detached.references = slices.DeleteFunc(detached.references, func(user reference) bool { return user.view == v })
		if len(detached.references) == 0 && (removesPieces || detached.state == stateAbsent) {
			v.store.removePiece(detached)
		}
	}
	v.entries, v.progress, v.isClosed = nil, Progress{TotalBytes: v.progress.TotalBytes}, true
	v.changed.ClearAll()
}

// RemoveUnreferenced removes every piece that no view refers to.
func (s *Store) RemoveUnreferenced() (removedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.entries {
		if len(candidate.references) == 0 {
			s.removePiece(candidate)
			removedCount++
		}
	}
	return removedCount
}
