package storage

import (
	"context"
	"errors"
	"os"
	"slices"

	"rackswarm/internal/format/manifest"
)

const hashSize = len(manifest.Digest{})

// OpenDraft is OpenRelease for a draft, of which the store knows no hash until LearnHashes.
// A draft is never activated, and evicts no release. Once it is closed and garbage, the
// release that it has become takes over its files.
func (s *Store) OpenDraft(ctx context.Context, draft *manifest.Draft, onChange func()) (*Release, error) {
	return s.openLayout(ctx, s.loadDraftLayout(draft), onChange)
}

// LearnHashes takes up the hashes that the draft has gained. It returns how many leading
// pieces are known now, and which of the newly known ones are held. A lack of space for their
// files is reported through GetFault.
func (r *Release) LearnHashes(ctx context.Context) (reusable []int, knownCount int, err error) {
	if !r.beginCall() {
		return nil, 0, ErrClosed
	}
	defer r.calls.Done()
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	hashes := r.draft.GetKnownHashes()
	learned := run{r.knownCount, len(hashes)}
	if learned.getLength() == 0 {
		return nil, r.knownCount, nil
	}
	r.setHashes(learned, hashes)
	if err := r.saveHashes(learned); err != nil {
		r.logger.Debug("hashes were not saved; a restart will not find their pieces", "error", err)
	}
	for _, source := range r.sources.releases {
		if _, err := statFile(source.directory); err != nil {
			source.stored.ClearAll() // It was deleted after the draft was opened.
		}
	}
	// A file is planned once, however many segments it has.
	r.mutex.Lock()
	files := slices.DeleteFunc(listRange(r.getExtentFile(learned.first), r.getExtentFile(learned.end-1)+1), func(file int) bool {
		return r.files[file].method != fillUndecided
	})
	r.mutex.Unlock()
	r.planFiles(ctx, learned.first, files)
	if r.GetFault() == nil {
		if err := r.reserveSpace(ctx, files, Space{}); err != nil {
			r.mutex.Lock()
			r.recordFaultLocked(err)
			r.mutex.Unlock()
		}
	}
	return r.selectPieces(listRange(learned.first, learned.end), true), r.knownCount, nil
}

// setHashes makes pieces known, and keeps the presumed extents that turn out to be right.
func (r *Release) setHashes(learned run, hashes []manifest.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.knownCount = learned.end
	for index := range learned.listExtents() {
		isStored := r.presumed.Test(uint(index)) && r.getExtentHash(index) == hashes[index]
		r.manifest.Pieces[index].Hash = hashes[index]
		if isStored {
			r.presumed.Clear(uint(index))
			r.adoptExtentLocked(index)
		} else {
			r.withdrawExtentLocked(index)
		}
	}
	r.dirtySignal.Notify()
	r.pending.paths.addWithParents(r.store.getHashesPath(r.digest), r.store.indexesDirectory)
}

// getHashesPath returns the file that holds, for each piece of a draft, the hash that it has
// or that its stored bytes have. The file is not authenticated, so it only locates data.
func (d directories) getHashesPath(digest manifest.Digest) string {
	return d.getIndexPath(digest) + ".hashes"
}

// saveHashes writes the hashes of pieces, without syncing. The caller holds planMutex.
func (r *Release) saveHashes(pieces run) error {
	var encoded []byte
	for index := range pieces.listExtents() {
		encoded = append(encoded, r.manifest.Pieces[index].Hash[:]...)
	}
	file, err := r.store.disk.openWritable(r.store.getHashesPath(r.digest))
	if err != nil {
		return err
	}
	return errors.Join(r.store.disk.writeAt(file, encoded, int64(pieces.first*hashSize)), file.Close())
}

// loadDraftLayout returns a layout that has the saved hashes of draft.
func (d directories) loadDraftLayout(draft *manifest.Draft) *layout {
	m := *draft.Layout
	m.Pieces = slices.Clone(m.Pieces)
	encoded, _ := os.ReadFile(d.getHashesPath(draft.GetDigest())) // A new draft has none.
	for index := range min(len(m.Pieces), len(encoded)/hashSize) {
		m.Pieces[index].Hash = manifest.Digest(encoded[index*hashSize:])
	}
	l := newLayout(d.GetReleasePath(draft.GetDigest()), draft.GetDigest(), &m)
	l.draft = draft
	return l
}
