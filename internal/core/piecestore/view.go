package piecestore

import (
	"fmt"
	"slices"
	"sync"
	"time"
	"weak"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/sparse"
)

// View is the pieces of one release or draft. Unless it is an upload whose space a higher
// priority needs, they are not removed until it is closed.
type View struct {
	store *Store
	id    manifest.Digest
	slot  int32 // its ID in Store.viewSlots, until Close
	// layout has no Pieces in the view of a stored release, which has pieceSizes and takes the hashes from its entries.
	layout            *manifest.Manifest
	pieceSizes        []int32
	pieceCount        int
	draftManifest     weak.Pointer[manifest.Manifest] // the one that was stored, if it has a piece per extent and layout does not
	extraExtentCounts *sparse.Array[int32]            // by piece index: its number of extents, minus 1
	onChange          func()
	getOffsets        func() *manifest.OffsetTable

	channelScope string // see SetChannelScope

	// Guarded by Store.deletionMutex.
	undecidedTime time.Time // of the last retention.ErrUndecided

	// Guarded by Store.mutex.
	entryIDs       []int32                         // by piece index, for the pieces whose hashes are known
	nextUsers      []link                          // by piece index; see entry.firstUser
	nextRepeats    *sparse.Array[int32]            // by piece index: another index of the piece that is in repeated, or 0 after the last
	storedLayout   weak.Pointer[manifest.Manifest] // the last result of GetLayout for a stored release
	closedLayout   *manifest.Manifest              // keeps storedLayout after Close
	held           bitset.BitSet
	changed        *bitset.BitSet
	changeCount    int64
	progress       Progress
	isClosed       bool
	manifestDigest manifest.Digest // zero until SaveManifest

	// Space, also guarded by Store.mutex.
	repeated      bitset.BitSet // the indexes at which a draft has the piece of an earlier index
	missingBytes  int64         // of the records of the distinct known pieces that are absent
	reservedCount int           // the leading pieces whose space is reserved
	unusableBytes int64         // that statfs showed as available when a write was refused
	isUpload      bool
	isEvicted     bool // an upload has lost pieces, which its publisher does not send again
}

// Progress counts the bytes of a view's files, repeated pieces included.
type Progress struct {
	// Each count includes the next. KnownBytes are in pieces whose hashes are known.
	TotalBytes, KnownBytes, HeldBytes, DurableBytes int64
}

// IsDurable reports whether every piece is durable.
func (p Progress) IsDurable() bool { return p.DurableBytes == p.TotalBytes }

// OpenView returns a view of layout that knows no hashes yet. id names it in the retention policy.
// onChange, which may be nil, is called when TakeChanges or GetProgress has a new result. It must
// not block or call the store.
func (s *Store) OpenView(id manifest.Digest, layout *manifest.Manifest, onChange func()) *View {
	view := s.addView(&View{id: id, layout: layout, pieceCount: len(layout.Pieces), onChange: onChange})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.openViews = append(s.openViews, view)
	return view
}

// addView completes view, which has its layout and pieceCount, and gives it a slot.
func (s *Store) addView(view *View) *View {
	pieceCount := view.pieceCount
	view.store, view.entryIDs, view.nextUsers = s, make([]int32, 0, pieceCount), make([]link, pieceCount)
	view.extraExtentCounts, view.nextRepeats, view.changed = sparse.NewArray[int32](pieceCount), sparse.NewArray[int32](pieceCount), bitset.New(0)
	view.getOffsets = sync.OnceValue(func() *manifest.OffsetTable { return manifest.NewOffsetTable(view.layout.Files, view.getPieceSize) })
	listed := bitset.New(uint(pieceCount))
	for _, file := range view.layout.Files {
		for _, index := range file.Pieces {
			if listed.Test(uint(index)) {
				view.extraExtentCounts.Set(int(index), view.extraExtentCounts.Get(int(index))+1)
			}
			listed.Set(uint(index))
		}
		view.progress.TotalBytes += file.Size
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view.slot = s.viewSlots.addValue(view)
	return view
}

// newStoredView returns the view of a stored release, with the piece indexes of its encoding. It neither copies nor keeps release.Pieces.
func (s *Store) newStoredView(digest manifest.Digest, release *manifest.Manifest) *View {
	layout, distinct := &manifest.Manifest{Files: release.Files, EmptyDirectories: release.EmptyDirectories}, release.ListDistinctPieces()
	sizes, extentPieces := release.ListEncodedCuts()
	getHash, storedLayout := func(index int) manifest.Digest { return release.Pieces[index].Hash }, weak.Make(release)
	if distinct != nil {
		layout.Files = slices.Clone(layout.Files)
		for index, file := range layout.Files {
			layout.Files[index].Pieces, extentPieces = slices.Clip(extentPieces[:len(file.Pieces)]), extentPieces[len(file.Pieces):]
		}
		getHash, storedLayout = func(index int) manifest.Digest { return release.Pieces[distinct[index]].Hash }, weak.Pointer[manifest.Manifest]{}
	}
	view := s.addView(&View{id: digest, layout: layout, pieceSizes: sizes, pieceCount: len(sizes), storedLayout: storedLayout})
	if view.addHashes(len(sizes), getHash); distinct != nil {
		view.draftManifest = weak.Make(release)
	}
	return view
}

func (v *View) getPieceSize(index int) int {
	if v.pieceSizes != nil {
		return int(v.pieceSizes[index])
	}
	return v.layout.Pieces[index].Size
}

// getWeight returns the bytes of all extents of the piece at index.
func (v *View) getWeight(index int) int64 {
	return int64(v.getPieceSize(index)) * int64(1+v.extraExtentCounts.Get(index))
}

// getEntry requires Store.mutex.
func (v *View) getEntry(index int) *entry { return v.store.entries.getEntry(v.entryIDs[index]) }

// OpenManifestView is OpenView for a manifest, whose hashes are all known.
func (s *Store) OpenManifestView(id manifest.Digest, release *manifest.Manifest, onChange func()) *View {
	view := s.OpenView(id, release, onChange)
	view.LearnHashes(len(release.Pieces))
	return view
}

// GetPieceCount returns the number of pieces in the result of GetLayout.
func (v *View) GetPieceCount() int { return v.pieceCount }

// GetFileCount returns the number of files in the result of GetLayout.
func (v *View) GetFileCount() int { return len(v.layout.Files) }

// ListEncodedCuts is that of GetLayout for a stored release, which it does not rebuild. Callers do not modify the results.
func (v *View) ListEncodedCuts() (pieceSizes, extentPieces []int32) {
	return v.pieceSizes, v.layout.ListExtentPieces()
}

// GetLayout returns the manifest or draft layout that the view was opened with. It
// rebuilds that of a stored release, unless an earlier result is still in memory.
func (v *View) GetLayout() *manifest.Manifest {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	return v.getLayoutLocked()
}

func (v *View) getLayoutLocked() *manifest.Manifest {
	if v.pieceSizes == nil {
		return v.layout
	}
	layout := v.storedLayout.Value()
	if layout == nil {
		layout = new(*v.layout)
		layout.Pieces = slices.Grow(layout.Pieces, v.pieceCount)
		for index := range v.pieceCount {
			layout.Pieces = append(layout.Pieces, manifest.Piece{Hash: v.getEntry(index).hash, Size: v.getPieceSize(index)})
		}
		v.storedLayout = weak.Make(layout)
	}
	return layout
}

// LearnHashes extends the view to the first knownCount pieces of its layout, which have
// their hashes. Those that are stored already appear in TakeChanges.
func (v *View) LearnHashes(knownCount int) {
	v.addHashes(knownCount, func(index int) manifest.Digest { return v.layout.Pieces[index].Hash })
}

func (v *View) addHashes(knownCount int, getHash func(index int) manifest.Digest) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	for index := len(v.entryIDs); index < knownCount && !v.isClosed; index++ {
		v.entryIDs = append(v.entryIDs, v.store.entries.ensureEntry(getHash(index)))
		v.progress.KnownBytes += v.getWeight(index)
		learned := v.getEntry(index)
		if v.addReference(learned, index); learned.state != stateAbsent {
			v.applyChange(index, stateAbsent, learned.state, true)
		}
	}
}

// addReference requires Store.mutex.
func (v *View) addReference(used *entry, index int) {
	for view, first := range v.store.iterateUsers(used) {
		if view == v {
			v.repeated.Set(uint(index))
			v.nextRepeats.Set(index, v.nextRepeats.Get(first))
			v.nextRepeats.Set(first, int32(index))
			return
		}
	}
	v.nextUsers[index], used.firstUser = used.firstUser, link{v.slot, int32(index)}
	v.missingBytes += getRecordSpace(v.getPieceSize(index)).Bytes
}

// ListExclusivePieces returns the known pieces from index start on that repeat no earlier one, and that none of others has.
func (v *View) ListExclusivePieces(start int, others []*View) (indexes []int) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	for index := start; index < len(v.entryIDs); index++ {
		isShared := v.repeated.Test(uint(index))
		for view := range v.store.iterateUsers(v.getEntry(index)) {
			if isShared = isShared || slices.Contains(others, view); isShared {
				break
			}
		}
		if !isShared {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// applyChange requires Store.mutex.
func (v *View) applyChange(index int, previous, current pieceState, isReported bool) {
	computeChange := func(threshold pieceState) int64 {
		switch {
		case previous < threshold && current >= threshold:
			return 1
		case previous >= threshold && current < threshold:
			return -1
		}
		return 0
	}
	heldChange := computeChange(stateWritten)
	v.progress.HeldBytes += heldChange * v.getWeight(index)
	v.progress.DurableBytes += computeChange(stateDurable) * v.getWeight(index)
	if !v.repeated.Test(uint(index)) {
		v.missingBytes -= heldChange * getRecordSpace(v.getPieceSize(index)).Bytes
	}
	if heldChange != 0 {
		v.held.SetTo(uint(index), heldChange > 0)
		if v.changeCount++; isReported {
			v.changed.Set(uint(index))
		}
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
		if v.getEntry(int(index)).state == stateAbsent {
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
	for index := start; index < len(v.entryIDs); index++ {
		if v.getEntry(index).state == stateAbsent {
			missing = append(missing, index)
		}
	}
	return missing
}

// GetChangeCount increases whenever the result of GetHeldPieces changes. Unlike TakeChanges, it serves several callers.
func (v *View) GetChangeCount() int64 {
	v.store.mutex.RLock()
	defer v.store.mutex.RUnlock()
	return v.changeCount
}

// GetProgress never waits for the disk.
func (v *View) GetProgress() Progress {
	v.store.mutex.RLock()
	defer v.store.mutex.RUnlock()
	return v.progress
}

// findPiece returns a copy of the entry at index, and its location.
func (v *View) findPiece(index int) (entry, location, error) {
	v.store.mutex.RLock()
	defer v.store.mutex.RUnlock()
	if index < 0 || index >= len(v.entryIDs) {
		return entry{}, location{}, fmt.Errorf("piece index %d is out of range for %d known hashes", index, len(v.entryIDs))
	}
	return *v.getEntry(index), v.store.getLocation(v.getEntry(index)), nil
}

// Close ends the view's reservation. Its pieces stay, as cache if no other view has them.
func (v *View) Close() {
	s := v.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if v.isClosed {
		return
	}
	s.reservationTime, v.closedLayout = time.Now(), v.getLayoutLocked()
	s.openViews = slices.DeleteFunc(s.openViews, func(open *View) bool { return open == v })
	for index := range v.entryIDs {
		if !v.repeated.Test(uint(index)) {
			s.removeUser(v.getEntry(index), v)
		}
	}
	s.viewSlots.removeValue(v.slot)
	v.entryIDs, v.nextUsers, v.progress, v.isClosed = nil, nil, Progress{TotalBytes: v.progress.TotalBytes}, true
	v.held.ClearAll()
	v.changed.ClearAll()
	v.changeCount++
}
