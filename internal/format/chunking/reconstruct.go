package chunking

import (
	"context"
	"math/bits"
	"slices"
	"strings"
	"unicode"

	"rackswarm/internal/format/manifest"
)

// One search builds at most maxSearchManifestCount manifests, with maxSearchPieceCount pieces in total.
const (
	maxSearchManifestCount = 1 << 12
	maxSearchPieceCount    = 1 << 23
)

// maxVariantPieceCount bounds the memory of ReconstructManifest, which tries no smaller size after a manifest with more pieces.
const maxVariantPieceCount = 1 << 17

// ReconstructManifest returns the manifest of the listed files whose digest satisfies isMatch, or nil if it finds none. Each file of a release
// may have inherited another piece size than maxPieceSize, so it reads the source once for each likely size and each hash algorithm.
// Only options.PieceSize may be zero.
func (l *Listing) ReconstructManifest(ctx context.Context, options CutOptions, base *Base, maxPieceSize int, isMatch func(manifest.Digest) bool) *manifest.Manifest {
	pieceSizes := []int{maxPieceSize, options.PieceSize}
	for size := 1 << bits.Len(uint(maxPieceSize-1)) / 2; size >= MinPieceSize; size /= 2 {
		pieceSizes = append(pieceSizes, size)
	}
	// A file from a base release may have been cut with a larger size than any of its pieces has, which selects other tensor boundaries.
	for size := 1 << bits.Len(uint(maxPieceSize)); size <= manifest.MaxPieceSize; size *= 2 {
		pieceSizes = append(pieceSizes, size)
	}
	var variants []*manifest.Manifest
	variantsByAlgorithm := map[manifest.HashAlgorithm][]*manifest.Manifest{}
	for position, pieceSize := range pieceSizes {
		if position >= 2 && pieceSize <= maxPieceSize && len(variants[len(variants)-1].Pieces) > maxVariantPieceCount {
			continue
		}
		options.PieceSize = pieceSize
		for _, options.HashAlgorithm = range []manifest.HashAlgorithm{manifest.BLAKE3, manifest.SHA256} {
			added, err := l.hashSource(ctx, options, base)
			if err != nil { // The pieces have become too many, or the caller's own read fails too.
				return nil
			}
			searches := [][]*manifest.Manifest{{added}}
			for _, earlier := range variants {
				searches = append(searches, []*manifest.Manifest{earlier, added})
			}
			variants = append(variants, added)
			variantsByAlgorithm[options.HashAlgorithm] = append(variantsByAlgorithm[options.HashAlgorithm], added)
			for _, searched := range append(searches, variantsByAlgorithm[options.HashAlgorithm], variants) {
				if found := searchCombinations(searched, isMatch); found != nil || ctx.Err() != nil {
					return found
				}
			}
		}
	}
	return nil
}

func (l *Listing) hashSource(ctx context.Context, options CutOptions, base *Base) (*manifest.Manifest, error) {
	source, err := l.OpenSource(ctx, options, base)
	if err != nil {
		return nil, err
	}
	reader := source.NewReader()
	reader.DiscardPieces()
	if err := reader.Run(ctx); err != nil {
		return nil, err
	}
	return reader.BuildManifest()
}

// searchCombinations tries each way to take the cuts of every file from one of variants, which have the same files.
// If there are too many, it gives files whose paths differ only in digits, such as shards, the same variant.
func searchCombinations(variants []*manifest.Manifest, isMatch func(manifest.Digest) bool) *manifest.Manifest {
	maxCount := maxSearchManifestCount
	for _, variant := range variants {
		extentCount := len(variant.Files)
		for _, file := range variant.Files {
			extentCount += len(file.Pieces)
		}
		maxCount = min(maxCount, maxSearchPieceCount/extentCount)
	}
	divisors, count := numberCombinations(variants, maxCount, func(path string) string { return path })
	if count == 0 {
		divisors, count = numberCombinations(variants, maxCount, func(path string) string { return strings.Join(strings.FieldsFunc(path, unicode.IsDigit), "") })
	}
	for number := range count {
		combined, err := combineFiles(variants[0], func(fileIndex int) *manifest.Manifest { return variants[number/divisors[fileIndex]%len(variants)] })
		if err == nil && isMatch(manifest.ComputeDigest(combined.Marshal())) {
			return combined
		}
	}
	return nil
}

// numberCombinations assigns a digit in base len(variants) to each group of files whose pieces vary, and returns its value for each file.
// count is the number of combinations, or zero if that exceeds maxCount.
func numberCombinations(variants []*manifest.Manifest, maxCount int, getGroup func(path string) string) (divisors []int, count int) {
	divisorByGroup, count := map[string]int{}, 1
	for fileIndex, file := range variants[0].Files {
		group := getGroup(file.Path)
		pieces := listPieces(variants[0], file)
		isDifferent := func(variant *manifest.Manifest) bool {
			return !slices.Equal(pieces, listPieces(variant, variant.Files[fileIndex]))
		}
		if divisorByGroup[group] == 0 && slices.ContainsFunc(variants, isDifferent) {
			if divisorByGroup[group], count = count, count*len(variants); count > maxCount {
				return nil, 0
			}
		}
		divisors = append(divisors, max(divisorByGroup[group], 1))
	}
	return divisors, count
}

// combineFiles returns release with the pieces of each file from the result of selectVariant.
func combineFiles(release *manifest.Manifest, selectVariant func(fileIndex int) *manifest.Manifest) (*manifest.Manifest, error) {
	layout := &manifest.Manifest{EmptyDirectories: release.EmptyDirectories}
	var hashes []manifest.Digest
	for fileIndex, file := range release.Files {
		variant := selectVariant(fileIndex)
		file.Pieces = nil
		for _, pieceIndex := range variant.Files[fileIndex].Pieces {
			file.Pieces = append(file.Pieces, int32(len(hashes)))
			layout.Pieces, hashes = append(layout.Pieces, variant.Pieces[pieceIndex]), append(hashes, variant.Pieces[pieceIndex].Hash)
		}
		layout.Files = append(layout.Files, file)
	}
	return manifest.Build(layout, hashes)
}
