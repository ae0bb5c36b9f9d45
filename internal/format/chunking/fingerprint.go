package chunking

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"rackswarm/internal/format/manifest"
)

// ComputeFingerprint returns the sum of FingerprintFile over the listed files, and of
// FingerprintDirectories. Unlike a manifest digest, it does not depend on the cuts, and that of a
// tree follows from those of its parts. It detects mistakes, not forgeries. Every segment must be hashed.
func (r *Reader) ComputeFingerprint() uint64 {
	layout := r.source.Layout
	return FingerprintDirectories(layout) + sumTerms(layout.Files, func(file manifest.File) uint64 {
		switch {
		case r.source.IsBasePath[file.Path]:
			return 0
		case len(file.Pieces) == 0:
			return FingerprintFile(file, 0)
		default:
			return FingerprintFile(file, r.getContentHasher(file).sum)
		}
	})
}

// getContentHasher requires a listed file that is not empty.
func (r *Reader) getContentHasher(file manifest.File) *contentHasher {
	return &r.contentHashers[r.source.locations[file.Pieces[0]].fileIndex]
}

// ComputeTreeDigest returns a hash of the files and empty directories that does not depend on the cuts and, unlike a
// fingerprint, resists collisions. baseDigests has the ContentHash.Digest of the files from the base, by path.
// The result is zero if it lacks one. Every segment must be hashed.
func (r *Reader) ComputeTreeDigest(baseDigests map[string]manifest.Digest) manifest.Digest {
	hasher, layout := sha256.New(), r.source.Layout
	for _, file := range slices.SortedFunc(slices.Values(layout.Files), func(a, b manifest.File) int { return strings.Compare(a.Path, b.Path) }) {
		var digest manifest.Digest
		switch {
		case file.Size == 0:
		case r.source.IsBasePath[file.Path]:
			if digest = baseDigests[file.Path]; digest == (manifest.Digest{}) {
				return manifest.Digest{}
			}
		default:
			digest = r.getContentHasher(file).digester.digest
		}
		fmt.Fprintf(hasher, "file %d %t %x %s\x00", file.Size, file.IsExecutable, digest[:], file.Path)
	}
	for _, directory := range slices.Sorted(slices.Values(layout.EmptyDirectories)) {
		fmt.Fprintf(hasher, "directory %s\x00", directory)
	}
	return manifest.Digest(hasher.Sum(nil))
}

// sumTerms calls computeTerm concurrently if there are many items.
func sumTerms[T any](items []T, computeTerm func(T) uint64) uint64 {
	const itemsPerWorker = 4096
	var total atomic.Uint64
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(items, itemsPerWorker) {
		workers.Go(func() {
			var sum uint64
			for _, item := range chunk {
				sum += computeTerm(item)
			}
			total.Add(sum)
		})
	}
	workers.Wait()
	return total.Load()
}

// FingerprintFile returns the term of a fingerprint for file, whose ContentHash.Sum is contentHash.
func FingerprintFile(file manifest.File, contentHash uint64) uint64 {
	return hashTerm(fmt.Appendf(nil, "file %d %t %d %s", file.Size, file.IsExecutable, contentHash, file.Path))
}

// FingerprintDirectories returns the terms of a fingerprint for the empty directories of release.
func FingerprintDirectories(release *manifest.Manifest) (sum uint64) {
	for _, directory := range release.EmptyDirectories {
		sum += hashTerm([]byte("directory " + directory))
	}
	return sum
}

func hashTerm(description []byte) uint64 {
	digest := sha256.Sum256(description)
	return binary.BigEndian.Uint64(digest[:])
}
