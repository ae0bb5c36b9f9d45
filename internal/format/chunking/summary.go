package chunking

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

// HashSamples reads up to fileSampleSize bytes from each of the sampledFileCount largest files.
const (
	sampledFileCount = 16
	fileSampleSize   = 4 << 10
)

// HashFileVersions hashes the metadata that changes when a listed file is written or replaced.
// Two sources with equal results list the same, unmodified files.
func (s *Source) HashFileVersions() uint64 {
	return s.hashPaths() + s.listing.sumFileVersions()
}

// HashVersions is Source.HashFileVersions for a listing that is yet to be opened. It does not cover a base release.
func (l *Listing) HashVersions() uint64 {
	return l.sumFileVersions() + hashTerm(fmt.Appendf(nil, "directories %q", slices.Sorted(slices.Values(l.emptyDirectories)))) +
		sumTerms(l.files, func(file sourceFile) uint64 {
			return hashTerm(fmt.Appendf(nil, "file %d %t %s", file.version.size, file.version.isExecutable, file.path))
		})
}

func (l *Listing) sumFileVersions() uint64 {
	return sumTerms(l.files, func(file sourceFile) uint64 {
		term := fmt.Appendf(nil, "version %q %d %d %s", file.version.tag, file.inode.number, file.inode.changeTimeNanoseconds, file.path)
		if file.digest != nil { // A hub, a registry or a web server gives no other version.
			term = fmt.Appendf(term, "\x00%x", file.digest.Sum)
		}
		return hashTerm(term)
	})
}

// HashSamples hashes the paths, the sizes and the middle of the largest files. Two sources with different results have different
// content. It returns zero if a sample is unavailable: on a mount, with a base release, or after a read error.
func (s *Source) HashSamples(ctx context.Context) uint64 {
	if len(s.IsBasePath) > 0 {
		return 0
	}
	readRange, samples := s.listing.NewRangeReader(ctx), make([][]byte, min(len(s.listing.files), sampledFileCount))
	err := parallel.RunJobs(ctx, sampledFileCount, len(samples), func(_, index int) error {
		file := s.listing.files[index]
		size := min(file.version.size, fileSampleSize)
		samples[index] = make([]byte, size)
		return readRange(file.path, (file.version.size-size)/2, samples[index])
	})
	if err != nil {
		return 0
	}
	return s.hashPaths() + hashTerm(slices.Concat(samples...))
}

// hashPaths returns the fingerprint of the layout without the content of its files.
func (s *Source) hashPaths() uint64 {
	return FingerprintDirectories(s.Layout) + sumTerms(s.Layout.Files, func(file manifest.File) uint64 { return FingerprintFile(file, 0) })
}
