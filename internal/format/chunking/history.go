package chunking

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/manifest"
)

const (
	// sampleCount is the number of pieces by which a candidate is scored.
	sampleCount = 8
	// maxPieceSizeRatio bounds how far a file's earlier piece size may be from the
	// default one and still be kept when no sample is held.
	maxPieceSizeRatio = 4
	// maxCommonSizeCount limits the piece sizes that are tried on every file.
	maxCommonSizeCount = 4
)

// cutSelector chooses each file's cuts and hash algorithm. Pieces are reused only if they are cut
// and hashed alike, and the default piece size changes with the size of the release. So
// the selector samples the ways in which earlier releases were cut, and keeps
// the one under which the fleet holds most of the file.
//
// It is safe for concurrent use.
type cutSelector struct {
	pieceSize    int  // the default
	isExplicit   bool // pieceSize is the only one allowed
	minPieceSize int
	releases     []releaseIndex
	commonSizes  []int // of the earlier files, most bytes first
	getHeld      func() manifest.PieceSet
	// algorithms are the default one, and then any other of the earlier files.
	algorithms []manifest.HashAlgorithm
}

// releaseIndex finds the files of an earlier release that a new one may derive from.
type releaseIndex struct {
	manifest *manifest.Manifest
	byPath   map[string]*manifest.File
	bySize   map[int64]*manifest.File
}

// candidate is one way to cut and hash a file.
type candidate struct {
	algorithm manifest.HashAlgorithm
	pieces    []manifest.Piece
	// isCopied marks the cuts of an earlier file of equal size, whichever rules produced them.
	isCopied bool
}

// newCutSelector returns a selector for the files of tables.
func newCutSelector(tables []layout.Table, options CutOptions, pieceSize int) *cutSelector {
	isNewPath, isNewSize := map[string]bool{}, map[int64]bool{}
	for _, table := range tables {
		isNewPath[table.Path], isNewSize[table.Size] = true, true
	}
	selector := &cutSelector{pieceSize: pieceSize, isExplicit: options.PieceSize != 0, minPieceSize: MinPieceSize, algorithms: []manifest.HashAlgorithm{options.HashAlgorithm}}
	bytesByPieceSize := map[int]int64{}
	for _, release := range options.History {
		index := releaseIndex{manifest: release, byPath: map[string]*manifest.File{}, bySize: map[int64]*manifest.File{}}
		for fileIndex := range release.Files {
			file := &release.Files[fileIndex]
			if file.Size > MinPieceSize && (isNewPath[file.Path] || isNewSize[file.Size]) {
				index.byPath[file.Path], index.bySize[file.Size] = file, file
			}
			if algorithm := release.GetHashAlgorithm(file); file.Size >= manifest.MinBLAKE3Size && !slices.Contains(selector.algorithms, algorithm) {
				selector.algorithms = append(selector.algorithms, algorithm)
			}
			if len(file.Pieces) > 1 {
				bytesByPieceSize[getLargestSize(index.copyCuts(file))] += file.Size
			}
		}
		selector.releases = append(selector.releases, index)
	}
	sizes := slices.SortedFunc(maps.Keys(bytesByPieceSize), func(a, b int) int {
		return cmp.Or(cmp.Compare(bytesByPieceSize[b], bytesByPieceSize[a]), cmp.Compare(a, b))
	})
	selector.commonSizes = sizes[:min(len(sizes), maxCommonSizeCount)]
	selector.getHeld = sync.OnceValue(func() manifest.PieceSet { return manifest.NewPieceSet(options.History) })
	return selector
}

// copyCuts returns the pieces of file without their hashes.
func (r releaseIndex) copyCuts(file *manifest.File) []manifest.Piece {
	pieces := make([]manifest.Piece, len(file.Pieces))
	for position, pieceIndex := range file.Pieces {
		pieces[position].Size = r.manifest.Pieces[pieceIndex].Size
	}
	return pieces
}

type candidateList []candidate

// addCandidate returns the index of the candidate, which it appends unless an equal one is listed.
func (c *candidateList) addCandidate(pieces []manifest.Piece, algorithm manifest.HashAlgorithm, isCopied bool) int {
	if getLargestSize(pieces) < manifest.MinBLAKE3Size {
		algorithm = manifest.BLAKE3 // The algorithms agree on such pieces.
	}
	index := slices.IndexFunc(*c, func(other candidate) bool { return other.algorithm == algorithm && slices.Equal(other.pieces, pieces) })
	if index < 0 {
		index, *c = len(*c), append(*c, candidate{pieces: pieces, algorithm: algorithm})
	}
	(*c)[index].isCopied = (*c)[index].isCopied || isCopied
	return index
}

// listCandidates returns the distinct ways to cut a file in order of preference,
// and the index of the one to use if the fleet holds no sample.
func (s *cutSelector) listCandidates(table *layout.Table) (candidates candidateList, defaultIndex int) {
	indexByPieceSize := map[int]int{}
	addPieceSize := func(pieceSize int) {
		if _, isAdded := indexByPieceSize[pieceSize]; !isAdded && s.isAllowed(pieceSize, table.Size) {
			pieces := cutFile(table.Size, table.Tensors, int64(pieceSize))
			indexByPieceSize[pieceSize] = candidates.addCandidate(pieces, s.algorithms[0], false)
			for _, algorithm := range s.algorithms[1:] {
				candidates.addCandidate(pieces, algorithm, false)
			}
		}
	}

	inheritedSize := 0
	for _, release := range s.releases {
		for _, file := range []*manifest.File{release.byPath[table.Path], release.bySize[table.Size]} {
			if file == nil {
				continue
			}
			pieces := release.copyCuts(file)
			pieceSize := getLargestSize(pieces)
			if file.Size == table.Size && (s.isAllowed(pieceSize, table.Size) || len(pieces) == 1 && !s.isExplicit) {
				candidates.addCandidate(pieces, release.manifest.GetHashAlgorithm(file), true)
			}
			if len(pieces) > 1 {
				addPieceSize(pieceSize)
				if inheritedSize == 0 && file.Path == table.Path && s.isAllowed(pieceSize, table.Size) && s.isNearDefault(pieceSize) {
					inheritedSize = pieceSize
				}
			}
		}
	}
	for _, pieceSize := range append([]int{s.pieceSize}, s.commonSizes...) {
		addPieceSize(pieceSize)
	}
	return candidates, indexByPieceSize[cmp.Or(inheritedSize, s.pieceSize)]
}

func (s *cutSelector) isAllowed(pieceSize int, fileSize int64) bool {
	return pieceSize == s.pieceSize ||
		!s.isExplicit && pieceSize >= s.minPieceSize && fileSize/int64(pieceSize) <= manifest.MaxPieceCount
}

// isNearDefault requires a power of two, since a small file may have no full piece.
func (s *cutSelector) isNearDefault(pieceSize int) bool {
	return bits.OnesCount(uint(pieceSize)) == 1 && max(pieceSize, s.pieceSize) <= min(pieceSize, s.pieceSize)*maxPieceSizeRatio
}

// selectCuts returns the first candidate with the most held samples.
func (s *cutSelector) selectCuts(file io.ReaderAt, fileSize int64, candidates []candidate, defaultIndex int) (candidate, error) {
	heldCounts := make([]int, len(candidates))
	var err error
	for index, candidate := range candidates {
		if index != defaultIndex && err == nil {
			heldCounts[index], err = s.countHeldSamples(file, fileSize, candidate)
		}
	}
	// The usual file is thus never sampled at its own piece size.
	if err != nil || slices.Max(heldCounts) == 0 {
		return candidates[defaultIndex], err
	}
	heldCounts[defaultIndex], err = s.countHeldSamples(file, fileSize, candidates[defaultIndex])
	return candidates[slices.Index(heldCounts, slices.Max(heldCounts))], err
}

// countHeldSamples counts the evenly spaced offsets that lie in a piece of an earlier release.
func (s *cutSelector) countHeldSamples(file io.ReaderAt, fileSize int64, candidate candidate) (int, error) {
	var heldCount, sampleIndex int
	var offset int64
	var data []byte
	for _, piece := range candidate.pieces {
		firstSampleIndex, end := sampleIndex, offset+int64(piece.Size)
		for sampleIndex < sampleCount && fileSize*int64(2*sampleIndex+1)/(2*sampleCount) < end {
			sampleIndex++
		}
		if sampleIndex > firstSampleIndex {
			data = slices.Grow(data[:0], piece.Size)[:piece.Size]
			if _, err := file.ReadAt(data, offset); err != nil {
				return 0, err
			}
			// Unrelated files share runs of one byte value, at any piece size.
			isConstant := bytes.Equal(data[1:], data[:len(data)-1])
			if (candidate.isCopied || !isConstant) && s.getHeld().HasPiece(candidate.algorithm.HashPiece(data)) {
				heldCount += sampleIndex - firstSampleIndex
			}
		}
		offset = end
	}
	return heldCount, nil
}
