package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/sparse"
)

const hashSize = len(manifest.Digest{})

// OpenDraft is OpenRelease for a draft, of which the store knows no hash until AddHashes.
// It can be activated after SetManifest.
func (s *Store) OpenDraft(ctx context.Context, draft *manifest.Draft, onChange func()) (*Release, error) {
	l, err := s.loadDraftLayout(draft)
	if err := s.checkScanError(l.id, err); err != nil {
		return nil, fmt.Errorf("open release %s: %w", l.id, err)
	}
	return s.openLayout(ctx, l, onChange)
}

// AddHashes extends a draft to at most maxKnownCount of its known pieces. It returns how many leading
// pieces are known now, and which of the newly known ones are held. A piece is held as soon as an
// equal one is. A lack of space for their files is reported through GetFault.
func (r *Release) AddHashes(ctx context.Context, maxKnownCount int) (held []int, knownCount int, err error) {
	if !r.beginCall() {
		return nil, 0, ErrClosed
	}
	defer r.calls.Done()
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	pieces := r.draft.GetKnownPieces()
	learned := run{r.knownCount, min(len(pieces), maxKnownCount)}
	if learned.getLength() <= 0 {
		return nil, r.knownCount, nil
	}
	r.rehashResumedExtents(ctx, learned, pieces)
	r.saveOrDiscardHashes(learned, func(index int) manifest.Digest { return pieces[index].Hash })
	for _, stale := range r.setHashes(learned, pieces) {
		r.deallocateSharedBlocks(stale)
	}
	for _, source := range r.sources.releases {
		if _, err := statFile(source.directory); errors.Is(err, fs.ErrNotExist) {
			source.stored.ClearAll() // It was deleted after the draft was opened.
		}
	}
	// A file is planned once, however many segments it has.
	files := listRange(r.getExtentFile(learned.first), r.getExtentFile(learned.end-1)+1)
	r.mutex.Lock()
	unplanned := slices.DeleteFunc(slices.Clone(files), func(file int) bool { return r.files[file].isPlanned })
	r.mutex.Unlock()
	files = append(r.planFiles(ctx, learned.first, unplanned), files...)
	slices.Sort(files)
	r.extendReservation(ctx, slices.Compact(files))
	if r.knownCount == len(r.manifest.Pieces) {
		r.retrySignal.Notify() // The release may evict now.
	}
	return r.selectPieces(listRange(learned.first, learned.end), true), r.knownCount, nil
}

// SetManifest turns a draft that has all its hashes into the release m. Its files, its verification
// and its piece indexes stay as they are. The caller repeats a call that fails with a disk error.
func (r *Release) SetManifest(m *manifest.Manifest) error {
	if !r.beginCall() {
		return ErrClosed
	}
	defer r.calls.Done()
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	if r.committed.Load() != nil {
		return nil
	}
	if err := r.draft.CheckManifest(m); err != nil || r.knownCount < len(r.manifest.Pieces) {
		return fmt.Errorf("set manifest of release %s: %w", r.id, cmp.Or(err, errors.New("the draft lacks hashes")))
	}
	defer r.onChange()
	r.setManifestUnsaved(true)
	committed := r.store.newManifestLayout(r.id, m)
	committed.positions = r.positions // They are equal.
	err := r.bindManifest(committed)
	r.setManifestUnsaved(err != nil)
	return err
}

func (r *Release) setManifestUnsaved(isUnsaved bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isManifestUnsaved = isUnsaved
	r.broadcastProgressLocked()
}

// bindManifest durably makes l the release's manifest.
func (r *Release) bindManifest(l *layout) error {
	if err := r.store.saveManifest(l); err != nil {
		return err
	}
	r.prepareActivation()
	r.store.shareLayout(l)
	if r.committed.Store(l); l.wasStreamed() {
		// What remains is removed with the release.
		_ = errors.Join(r.store.disk.removeAll(r.store.getHashesPath(r.id)), r.store.disk.removeAll(r.store.getManifestPath(r.id)))
	}
	return nil
}

// rehashResumedExtents replaces each saved hash that differs from the signed one by that of the stored bytes,
// since the file of hashes has no checksum. The caller holds planMutex.
func (r *Release) rehashResumedExtents(ctx context.Context, learned run, pieces []manifest.Piece) {
	var extents []int32
	r.mutex.Lock()
	for index := range learned.listExtents() {
		if r.resumedExtents.Test(uint(index)) && r.extentsAwaitingHashes.Test(uint(index)) && r.getExtentHash(index) != pieces[index].Hash {
			extents = append(extents, int32(index))
			// This placeholder selects the algorithm of the signed hash, but differs from it unless the read succeeds.
			placeholder := pieces[index].Hash
			placeholder[0] ^= 1
			r.storedHashes.Set(index, placeholder)
		}
	}
	r.mutex.Unlock()
	_ = r.store.handles.checkExtents(ctx, r.layout, extents, func(check extentCheck) { // An unread piece is downloaded.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.storedHashes.Set(check.index, check.hash)
	})
}

// setHashes makes pieces known, and keeps the stored extents that turn out to be right. It returns,
// by file, a run that contains the wrong ones.
func (r *Release) setHashes(learned run, pieces []manifest.Piece) map[int]run {
	stale := make(map[int]run)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.knownCount = learned.end
	for index := range learned.listExtents() {
		isStored := r.extentsAwaitingHashes.Test(uint(index)) && r.getExtentHash(index) == pieces[index].Hash
		if file := r.getExtentFile(index); !isStored && r.extentsAwaitingHashes.Test(uint(index)) {
			stale[file] = run{max(learned.first, r.getFileRun(file).first), index + 1}
		}
		r.signedCount.Store(int32(index + 1))
		r.storedHashes.Set(index, manifest.Digest{})
		r.mergeRepeatedPieceLocked(index)
		if isStored {
			r.extentsAwaitingHashes.Clear(uint(index))
			r.adoptExtentLocked(index)
		} else {
			r.withdrawExtentLocked(index)
			r.queueCopyLocked(index)
		}
	}
	return stale
}

// mergeRepeatedPieceLocked makes an extent an occurrence of the first piece with its hash.
func (r *Release) mergeRepeatedPieceLocked(index int) {
	if first := r.getExtentPiece(index); first != index {
		r.nextExtents.Set(index, r.nextExtents.Get(first))
		r.nextExtents.Set(first, int32(index))
	}
}

// getHashesPath returns the file that holds, for each piece of a draft, the hash that it has
// or that its stored bytes have. The file is not authenticated, so it only locates data.
func (d directories) getHashesPath(digest manifest.Digest) string {
	return d.getIndexPath(digest) + ".hashes"
}

// saveHashes writes the hashes of pieces, without syncing. The caller holds planMutex.
func (r *Release) saveHashes(pieces run, getHash func(index int) manifest.Digest) error {
	file, err := r.store.disk.openWritable(r.store.getHashesPath(r.id))
	if err != nil {
		return err
	}
	encoded := make([]byte, 0, min(pieces.getLength()*hashSize, manifest.ChunkSize))
	for index := pieces.first; index < pieces.end && err == nil; index++ {
		hash := getHash(index)
		if encoded = append(encoded, hash[:]...); len(encoded) == manifest.ChunkSize || index+1 == pieces.end {
			err, encoded = r.store.disk.writeAt(file, encoded, int64((index+1)*hashSize-len(encoded))), encoded[:0]
		}
	}
	return errors.Join(err, file.Close())
}

// saveOrDiscardHashes is saveHashes with a sync in the next commit. After a failure it removes
// the file, whose hashes may be outdated.
func (r *Release) saveOrDiscardHashes(pieces run, getHash func(index int) manifest.Digest) {
	path := r.store.getHashesPath(r.id)
	if err := r.saveHashes(pieces, getHash); err != nil {
		r.logger.Debug("hashes were not saved; a restart will hash the stored files", "error", errors.Join(err, r.store.disk.removeAll(path)))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dirtySignal.Notify()
	r.pending.paths.addWithParents(path, r.store.indexesDirectory)
}

// loadSavedHashes returns the hashes of at most pieceCount leading pieces. A new draft has none.
func (d directories) loadSavedHashes(id manifest.Digest, pieceCount int) (hashes []manifest.Digest, err error) {
	encoded, err := os.ReadFile(d.getHashesPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for index := range min(pieceCount, len(encoded)/hashSize) {
		hashes = append(hashes, manifest.Digest(encoded[index*hashSize:]))
	}
	return hashes, err
}

// loadDraftLayout returns a layout that has the saved hashes of draft. With an error, the layout
// lacks those that could not be read.
func (d directories) loadDraftLayout(draft *manifest.Draft) (*layout, error) {
	l := newLayout(d.GetReleasePath(draft.GetDigest()), draft.GetDigest(), manifest.Digest{}, draft.Layout)
	l.draft, l.storedHashes = draft, sparse.NewArray[manifest.Digest](l.getExtentCount())
	hashes, err := d.loadSavedHashes(l.id, l.getExtentCount())
	for index, hash := range hashes {
		l.storedHashes.Set(index, hash)
	}
	return l, err
}
