package storage

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/sparse"
)

// sourceRelease is a snapshot of another local release, whose pieces and files a release reuses.
type sourceRelease struct {
	*layout

	// contentKeys holds, by file, the key that a seal of its stored extents has.
	contentKeys []contentKey
	// openCount is that of the release when the snapshot was made.
	openCount uint64
	// cloneBlockSize is the alignment of a range that can be cloned, or 0 if none can.
	cloneBlockSize int64
	isActive       bool

	// Guarded by the planMutex of the release that made the snapshot.
	class          retention.Class
	allowsTakeover bool
	stored         *bitset.BitSet
	supplied       *sparse.Array[int32] // by extent: 1 plus the piece whose location it became, or 0
}

func (s *sourceRelease) findSuppliedPiece(index int) (piece int, isSupplied bool) {
	piece = int(s.supplied.Get(index)) - 1
	return piece, piece >= 0
}

// sourceFile is a file of some local release.
type sourceFile struct {
	release *sourceRelease
	index   int
}

func (f sourceFile) getPath() string { return f.release.getFilePath(f.index) }

// sourceIndex finds the content of the other local releases.
type sourceIndex struct {
	releases []*sourceRelease
	// cachedPieces are those of the releases that allow a takeover, and retainedPieces those of the others.
	cachedPieces, retainedPieces *locationIndex
	linkableFiles                map[linkKey]sourceFile
	isLinkable                   []bool                // by file of the release that made the index
	cachedFiles                  map[string]sourceFile // those that contain data and may be taken over, by relative path
	// ignoresThreshold allows hard links below Options.SharingThreshold.
	ignoresThreshold bool
}

func (i *sourceIndex) findPiece(hash manifest.Digest) (location, bool) {
	if found, isStored := i.cachedPieces.findPiece(hash); found.isValid() {
		return found, isStored
	}
	return i.retainedPieces.findPiece(hash)
}

// loadSources indexes every other local release.
func (r *Release) loadSources(ctx context.Context, evictedID manifest.Digest) (*sourceIndex, error) {
	ids, err := r.store.ListReleases()
	if err != nil {
		return nil, err
	}
	ids = slices.DeleteFunc(ids, func(id manifest.Digest) bool { return id == r.id })
	cachedIDs := slices.DeleteFunc(slices.Clone(ids), func(id manifest.Digest) bool { return r.store.getPriority(id).Class > retention.ClassCache })
	r.mutex.Lock()
	r.cachedSourceIDs = cachedIDs
	r.mutex.Unlock()
	var cloneBlockSize int64
	if len(ids) > 0 && r.store.probeClones() {
		cloneBlockSize = r.store.volume.ReadStatus().BlockSize
	}
	var releases []*sourceRelease
	for _, id := range ids {
		source, err := r.store.loadSource(ctx, id)
		switch fatalErr := cmp.Or(ctx.Err(), r.store.checkReadError(r.store.manifestErrorTimes, id, err)); {
		case fatalErr != nil:
			return nil, fatalErr
		case err != nil:
			r.logger.Warn("local release is unusable as a source of pieces", "source_id", id.String(), "error", err)
		default:
			r.mutex.Lock()
			for _, index := range r.damagedSources[id] {
				source.stored.Clear(uint(index))
			}
			r.mutex.Unlock()
			if !r.avoidsClonesOf(source) {
				source.cloneBlockSize = cloneBlockSize
			}
			source.allowsTakeover = source.class < retention.ClassPinned && (id == evictedID || r.store.getPolicy().AllowsTakeover(r.id, id))
			releases = append(releases, source)
		}
	}
	index := newSourceIndex(releases)
	index.ignoresThreshold = r.store.options.SharingThreshold.IsEnabled() && r.store.getPolicy().AllowsHardLinks(r.id)
	index.linkableFiles, index.isLinkable = r.listLinkableFiles(index), retention.FindLinkableFiles(r.manifest)
	return index, nil
}

func newSourceIndex(releases []*sourceRelease) *sourceIndex {
	i := &sourceIndex{releases: releases, cachedFiles: make(map[string]sourceFile)}
	// Later entries replace earlier ones. A piece is best taken from cache, whose file can be
	// taken over, then from an active release, whose blocks need no reread, and otherwise from the release that is kept longest.
	getRank := func(source *sourceRelease) retention.Class {
		switch {
		case source.allowsTakeover:
			return retention.ClassPinned + 2
		case source.isActive:
			return retention.ClassPinned + 1
		}
		return source.class
	}
	slices.SortFunc(releases, func(a, b *sourceRelease) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a.stored.Count(), b.stored.Count()))
	})
	for _, source := range releases {
		for file, description := range source.manifest.Files {
			if source.allowsTakeover && source.countFileExtents(source.stored, file) > 0 {
				i.cachedFiles[description.Path] = sourceFile{source, file}
			}
		}
	}
	retainedCount := sort.Search(len(releases), func(position int) bool { return releases[position].allowsTakeover })
	i.retainedPieces, i.cachedPieces = newLocationIndex(releases[:retainedCount]), newLocationIndex(releases[retainedCount:])
	return i
}

func (s *Store) loadSource(ctx context.Context, id manifest.Digest) (*sourceRelease, error) {
	source := &sourceRelease{}
	s.mutex.Lock()
	source.class, source.openCount, source.isActive = s.getClassLocked(id), s.closed[id].openCount, s.isActivatedLocked(id)
	s.mutex.Unlock()
	var durable *bitset.BitSet
	if open := s.getOpenRelease(id); open != nil {
		open.mutex.Lock()
		source.layout, source.stored, durable = open.layout, open.written.Clone(), open.durable.Clone()
		open.mutex.Unlock()
	} else {
		var err error
		if source.layout, err = s.loadLayout(id); err != nil {
			return nil, err
		}
		s.mutex.Lock()
		delete(s.manifestErrorTimes, id)
		s.mutex.Unlock()
		var indexed *bitset.BitSet
		if source.stored, indexed, err = s.scanRelease(ctx, source.layout); err != nil {
			return nil, err
		}
		if source.draft == nil && !source.stored.Equal(indexed) {
			s.saveScannedIndex(source.layout, source.stored, indexed, source.openCount)
		}
		durable = source.stored
	}
	source.supplied = sparse.NewArray[int32](source.getExtentCount())
	source.contentKeys = make([]contentKey, len(source.manifest.Files))
	for file := range source.contentKeys {
		source.contentKeys[file] = source.computeContentKey(file, durable)
	}
	return source, nil
}

// listSourceFiles returns the files of other releases that r still reads.
func (r *Release) listSourceFiles() map[sourceFile]struct{} {
	files := make(map[sourceFile]struct{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, source := range r.otherLocations.IterateNonZero() {
		if source.isValid() && source.release != r.self {
			files[sourceFile{source.release, source.getFile()}] = struct{}{}
		}
	}
	for _, source := range r.links {
		files[source] = struct{}{}
	}
	return files
}

// isSourceOfOthers reports whether an open release other than r reads the release with the given ID.
func (r *Release) isSourceOfOthers(id manifest.Digest) bool {
	return slices.ContainsFunc(r.store.listRegisteredReleases(), func(other *Release) bool {
		other.mutex.Lock()
		defer other.mutex.Unlock()
		for _, source := range other.otherLocations.IterateNonZero() {
			if source.release.id == id {
				return other != r
			}
		}
		return false
	})
}

// forgetSource stops using a release that was deleted.
func (r *Release) forgetSource(id manifest.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece, source := range r.otherLocations.IterateNonZero() {
		if source.isValid() && source.release != r.self && source.release.id == id {
			r.losePieceLocked(piece)
		}
	}
}
