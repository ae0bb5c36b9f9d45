package chunking

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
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
			return FingerprintFile(file, r.contentHashers[r.source.locations[file.Pieces[0]].fileIndex].sum)
		}
	})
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

// FingerprintFile returns the term of a fingerprint for file, whose HashContent is contentHash.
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
