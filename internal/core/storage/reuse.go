package storage

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// source is an extent or a file of some local release.
type source struct {
	layout *layout
	index  int
}

// FindReusablePieces looks again for missing pieces in the other local releases, which
// may have gained some since OpenRelease. It returns the pieces that became held.
func (r *Release) FindReusablePieces(ctx context.Context) ([]int, error) {
	r.store.catalogMutex.Lock()
	defer r.store.catalogMutex.Unlock()
	pieces, err := r.planReuse(ctx)
	r.copySignal.Notify()
	if err != nil {
		return pieces, fmt.Errorf("find reusable pieces for release %s: %w", r.digest, err)
	}
	return pieces, nil
}

// planReuse chooses a donor for each missing piece and file that exists locally, and
// returns the pieces that became held. The caller holds catalogMutex.
func (r *Release) planReuse(ctx context.Context) ([]int, error) {
	missingPieces, emptyFiles := r.listMissingContent()
	if len(missingPieces) == 0 && len(emptyFiles) == 0 {
		return nil, nil
	}
	digests, err := r.store.ListReleases()
	if err != nil {
		return nil, err
	}
	var adopted []int
	for _, digest := range digests {
		if digest == r.digest {
			continue
		}
		donor, written, err := r.store.loadDonor(ctx, digest)
		if ctx.Err() != nil {
			return adopted, ctx.Err()
		}
		if err != nil {
			r.logger.Warn("local release is unusable as a donor", "donor_digest", digest.String(), "error", err)
			continue
		}
		r.adoptFiles(donor, written, emptyFiles)
		adopted = append(adopted, r.adoptPieces(donor, written, missingPieces)...)
	}
	r.linkDuplicateFiles(emptyFiles)
	return adopted, nil
}

// listMissingContent returns the pieces that are not held, and the files of which
// nothing is written and no link is planned.
func (r *Release) listMissingContent() (pieces map[manifest.Digest]int32, files map[contentKey][]int) {
	pieces, files = make(map[manifest.Digest]int32), make(map[contentKey][]int)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, piece := range r.manifest.Pieces {
		if !r.isHeldLocked(index) {
			pieces[piece.Hash] = int32(index)
		}
	}
	for file := range r.files {
		if _, isLinkPlanned := r.links[file]; !isLinkPlanned && r.isUnwrittenLocked(file) {
			key := r.contentKeys[file]
			files[key] = append(files[key], file)
		}
	}
	return pieces, files
}

// isUnwrittenLocked reports whether the file has extents, and none is written.
func (r *Release) isUnwrittenLocked(file int) bool {
	missingCount := int(r.files[file].missingCount)
	return missingCount > 0 && missingCount == len(r.manifest.Files[file].Pieces)
}

// loadDonor returns the layout and the written extents of another release.
func (s *Store) loadDonor(ctx context.Context, digest manifest.Digest) (*layout, *bitset.BitSet, error) {
	if donor := s.getOpenRelease(digest); donor != nil {
		donor.mutex.Lock()
		defer donor.mutex.Unlock()
		return donor.layout, donor.written.Clone(), nil
	}
	l, err := loadLayout(s.directory, digest)
	if err != nil {
		return nil, nil, err
	}
	written, _, err := s.scanRelease(ctx, l)
	return l, written, err
}

// adoptPieces moves the pieces that donor holds from missing to r.sources.
func (r *Release) adoptPieces(donor *layout, written *bitset.BitSet, missing map[manifest.Digest]int32) []int {
	var adopted []int
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range written.EachSet() {
		hash := donor.manifest.Pieces[donor.extents[index].piece].Hash
		piece, isMissing := missing[hash]
		if !isMissing {
			continue
		}
		if r.sources == nil {
			r.sources = make([]source, len(r.manifest.Pieces))
		}
		r.sources[piece] = source{donor, int(index)}
		delete(missing, hash)
		delete(r.lost, int(piece))
		adopted = append(adopted, int(piece))
	}
	return adopted
}

// adoptFiles moves the files that donor holds completely from missing to r.links.
func (r *Release) adoptFiles(donor *layout, written *bitset.BitSet, missing map[contentKey][]int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for donorFile, description := range donor.manifest.Files {
		if len(missing) == 0 || donor.countFileExtents(written, donorFile) < len(description.Pieces) {
			continue
		}
		key := donor.contentKeys[donorFile]
		for _, file := range missing[key] {
			// Only a file with the same mode can be hard-linked.
			if _, isLinkPlanned := r.links[file]; !isLinkPlanned || donor.getSealedMode(donorFile) == r.getSealedMode(file) {
				r.links[file] = source{donor, donorFile}
			}
		}
	}
}

// linkDuplicateFiles plans to link each file to the first identical one of this release.
func (r *Release) linkDuplicateFiles(missing map[contentKey][]int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, files := range missing {
		for _, file := range files[1:] {
			if _, isLinkPlanned := r.links[file]; !isLinkPlanned && r.getSealedMode(file) == r.getSealedMode(files[0]) {
				r.links[file] = source{r.layout, files[0]}
			}
		}
	}
}

// listDonors returns the releases that r still reads from.
func (r *Release) listDonors() []manifest.Digest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	donors := make(map[manifest.Digest]struct{})
	for _, location := range slices.AppendSeq(slices.Clone(r.sources), maps.Values(r.links)) {
		if location.layout != nil {
			donors[location.layout.digest] = struct{}{}
		}
	}
	return slices.Collect(maps.Keys(donors))
}
