package storage

import (
	"cmp"
	"context"
	"encoding/binary"
	"io/fs"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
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

	// Guarded by the planMutex of the release that made the snapshot.
	class    retentionClass
	stored   *bitset.BitSet
	durable  *bitset.BitSet
	supplied map[int]int // by extent: the piece whose location it became
}

// canLink reports whether a file is finished. One that only lacks its final mode is taken over
// instead, if it is garbage.
func (s *sourceRelease) canLink(file int) bool {
	if s.getFileSize(file) == 0 || !s.containsFile(s.durable, file) {
		return false
	}
	if s.class != classGarbage {
		return true
	}
	status, err := statFile(s.getFilePath(file))
	return err == nil && status.mode == s.getFinalMode(file)
}

// sourceFile is a file of some local release.
type sourceFile struct {
	release *sourceRelease
	index   int
}

func (f sourceFile) getPath() string { return f.release.getFilePath(f.index) }

// linkKey is equal for files that can share an inode.
type linkKey struct {
	content contentKey
	mode    fs.FileMode
}

// sourceIndex finds the content of the other local releases.
type sourceIndex struct {
	releases []*sourceRelease
	pieces   map[uint64]location // by the first bytes of the hash
	files    map[linkKey]sourceFile
	garbage  map[string]sourceFile // the files of garbage that contain data, by relative path
}

func shortenHash(hash manifest.Digest) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (i *sourceIndex) findPiece(hash manifest.Digest) (location, bool) {
	found := i.pieces[shortenHash(hash)]
	return found, found.isValid() && found.release.stored.Test(uint(found.index)) && found.release.getExtentHash(found.index) == hash
}

// loadSources indexes every other local release.
func (r *Release) loadSources(ctx context.Context) (*sourceIndex, error) {
	digests, err := r.store.ListReleases()
	if err != nil {
		return nil, err
	}
	digests = slices.DeleteFunc(digests, func(digest manifest.Digest) bool { return digest == r.digest })
	garbage := r.store.selectByClass(digests, classGarbage)
	r.mutex.Lock()
	r.reservedGarbage = garbage
	r.mutex.Unlock()
	var cloneBlockSize int64
	if len(digests) > 0 && r.store.disk.canClone(r.store.releasesDirectory) {
		cloneBlockSize = r.store.readFileSystem().blockSize
	}
	var releases []*sourceRelease
	for _, digest := range digests {
		source, err := r.store.loadSource(ctx, digest)
		switch {
		case ctx.Err() != nil || isTransientReadError(err):
			return nil, cmp.Or(ctx.Err(), err)
		case err != nil:
			r.logger.Warn("local release is unusable as a source of pieces", "source_digest", digest.String(), "error", err)
		default:
			source.cloneBlockSize = cloneBlockSize
			releases = append(releases, source)
		}
	}
	return newSourceIndex(releases), nil
}

func newSourceIndex(releases []*sourceRelease) *sourceIndex {
	i := &sourceIndex{releases: releases, pieces: make(map[uint64]location), files: make(map[linkKey]sourceFile), garbage: make(map[string]sourceFile)}
	// Later entries replace earlier ones. A file is best linked to the release that is kept
	// longest, and a piece is best taken from garbage, whose file can be taken over.
	slices.SortFunc(releases, func(a, b *sourceRelease) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.stored.Count(), b.stored.Count()))
	})
	for _, source := range releases {
		for file, description := range source.manifest.Files {
			if source.canLink(file) {
				i.files[linkKey{source.contentKeys[file], source.getFinalMode(file)}] = sourceFile{source, file}
			}
			if source.class == classGarbage && source.countFileExtents(source.stored, file) > 0 {
				i.garbage[description.Path] = sourceFile{source, file}
			}
		}
	}
	for _, isGarbage := range []bool{false, true} {
		for _, source := range releases {
			if (source.class == classGarbage) == isGarbage {
				for index := range source.stored.EachSet() {
					i.pieces[shortenHash(source.getExtentHash(int(index)))] = location{source, int(index)}
				}
			}
		}
	}
	return i
}

func (s *Store) loadSource(ctx context.Context, digest manifest.Digest) (*sourceRelease, error) {
	source := &sourceRelease{supplied: make(map[int]int)}
	s.mutex.Lock()
	source.class, source.openCount = s.classifyLocked(digest), s.closed[digest].openCount
	s.mutex.Unlock()
	if open := s.getOpenRelease(digest); open != nil {
		open.mutex.Lock()
		source.layout, source.stored, source.durable = open.layout, open.written.Clone(), open.durable.Clone()
		open.mutex.Unlock()
	} else {
		var err error
		if source.layout, err = s.loadLayout(digest); err != nil {
			return nil, err
		}
		if source.stored, _, err = s.scanRelease(ctx, source.layout); err != nil {
			return nil, err
		}
		source.durable = source.stored
	}
	source.contentKeys = make([]contentKey, len(source.manifest.Files))
	for file := range source.contentKeys {
		source.contentKeys[file] = source.computeContentKey(file, source.durable)
	}
	return source, nil
}

// listUsedFiles returns the paths that r still reads or will link, by release.
func (r *Release) listUsedFiles() map[manifest.Digest]pathSet {
	files := make(map[sourceFile]struct{})
	r.mutex.Lock()
	for _, source := range r.locations {
		if source.isValid() && source.release != r.self {
			files[sourceFile{source.release, source.getFile()}] = struct{}{}
		}
	}
	for _, source := range r.links {
		files[source] = struct{}{}
	}
	r.mutex.Unlock()
	used := make(map[manifest.Digest]pathSet)
	for file := range files {
		if used[file.release.digest] == nil {
			used[file.release.digest] = make(pathSet)
		}
		used[file.release.digest][file.getPath()] = struct{}{}
	}
	return used
}

// forgetSource stops using a release that was deleted.
func (r *Release) forgetSource(digest manifest.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece, source := range r.locations {
		if source.isValid() && source.release.digest == digest {
			r.losePieceLocked(piece)
		}
	}
	for file, source := range r.links {
		if source.release.digest == digest {
			r.fillByWriteLocked(file)
		}
	}
}
