package storage

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/sparse"
)

// An extent is one occurrence of a piece in a file. Extents are numbered through the
// release in file order; a repeated piece has several.
const noExtent = -1

// offsetBitCount bits hold any offset below manifest.MaxPieceCount times manifest.MaxPieceSize.
const offsetBitCount = 44

// layout maps a manifest onto a directory. It is immutable, except for what an open
// draft learns with each hash, which Release.mutex guards: an extent that repeats an earlier one
// becomes an occurrence of that one's piece.
type layout struct {
	id                manifest.Digest
	manifestDigest    manifest.Digest // zero for a draft
	manifest          *manifest.Manifest
	draft             *manifest.Draft // nil unless manifest is that draft's Layout
	directory         string
	positions         []int64              // by extent: its file, followed by offsetBitCount bits of its offset
	fileStarts        []int32              // the first extent of each file, then the number of extents
	firstExtentShifts *sparse.Array[int32] // by piece: its first extent minus its index
	nextExtents       *sparse.Array[int32] // by extent: the next of the same piece, or 0 after the last
	largestPieceSize  int
	// filesBeingReplaced has the index of each file that an open release stores at its getReplacementPath.
	filesBeingReplaced sync.Map
	isOwned            bool // it is or was a Release.layout

	// A draft's first signedCount pieces have their hashes in manifest. For each later one,
	// storedHashes has that of the bytes which may be stored at its offset, or zero.
	signedCount  atomic.Int32
	storedHashes *sparse.Array[manifest.Digest]
}

func newLayout(directory string, id, manifestDigest manifest.Digest, m *manifest.Manifest) *layout {
	l := &layout{
		id:                id,
		manifestDigest:    manifestDigest,
		manifest:          m,
		directory:         directory,
		fileStarts:        make([]int32, len(m.Files)+1),
		positions:         make([]int64, m.CountExtents()),
		firstExtentShifts: sparse.NewArray[int32](len(m.Pieces)),
		nextExtents:       sparse.NewArray[int32](m.CountExtents()),
	}
	for index, file := range m.Files {
		l.fileStarts[index+1] = l.fileStarts[index] + int32(len(file.Pieces))
	}
	listedPieces := bitset.New(uint(len(m.Pieces)))
	for fileIndex, file := range slices.Backward(m.Files) {
		offset := file.Size
		for position, piece := range slices.Backward(file.Pieces) {
			index := l.fileStarts[fileIndex] + int32(position)
			offset -= int64(m.Pieces[piece].Size)
			l.positions[index] = int64(fileIndex)<<offsetBitCount | offset
			if listedPieces.Test(uint(piece)) {
				l.nextExtents.Set(int(index), int32(l.getFirstExtent(int(piece))))
			}
			listedPieces.Set(uint(piece))
			l.firstExtentShifts.Set(int(piece), index-piece)
			l.largestPieceSize = max(l.largestPieceSize, m.Pieces[piece].Size)
		}
	}
	return l
}

// wasStreamed reports whether l is the manifest of a release whose ID is a draft's digest.
func (l *layout) wasStreamed() bool { return l.draft == nil && l.id != l.manifestDigest }

// getFilePath returns the path at which the extents of file are read and written.
func (l *layout) getFilePath(file int) string {
	if l.isBeingReplaced(file) {
		return l.getReplacementPath(file)
	}
	return l.getFinalPath(file)
}

func (l *layout) isBeingReplaced(file int) bool {
	_, isPresent := l.filesBeingReplaced.Load(file)
	return isPresent
}

func (l *layout) getFinalPath(file int) string {
	return l.directory + "/" + l.manifest.Files[file].Path
}

func (l *layout) getFileSize(file int) int64 { return l.manifest.Files[file].Size }

func (l *layout) getFinalMode(file int) fs.FileMode {
	if l.manifest.Files[file].IsExecutable {
		return finalExecutableMode
	}
	return finalFileMode
}

func (l *layout) getExtentCount() int { return len(l.positions) }

func (l *layout) getExtentFile(index int) int { return int(l.positions[index] >> offsetBitCount) }

func (l *layout) getExtentOffset(index int) int64 {
	return l.positions[index] & (1<<offsetBitCount - 1)
}

func (l *layout) getFirstExtent(piece int) int { return piece + int(l.firstExtentShifts.Get(piece)) }

// getNextExtent returns the next extent of the same piece, or noExtent.
func (l *layout) getNextExtent(index int) int { return cmp.Or(int(l.nextExtents.Get(index)), noExtent) }

// isHashUnknown reports whether l is a draft that has yet to learn the signed hash of the extent.
func (l *layout) isHashUnknown(index int) bool {
	return l.draft != nil && index >= int(l.signedCount.Load())
}

func (l *layout) getExtentPiece(index int) int {
	switch {
	case l.isHashUnknown(index):
		return index
	case l.draft != nil:
		return l.draft.GetFirstOccurrence(index)
	}
	file := l.getExtentFile(index)
	return int(l.manifest.Files[file].Pieces[index-int(l.fileStarts[file])])
}

func (l *layout) getExtentHash(index int) manifest.Digest {
	if l.isHashUnknown(index) {
		return l.storedHashes.Get(index)
	}
	return l.manifest.Pieces[l.getExtentPiece(index)].Hash
}

func (l *layout) getExtentSize(index int) int64 {
	return int64(l.manifest.Pieces[l.getExtentPiece(index)].Size)
}

func (l *layout) getExtentEnd(index int) int64 {
	return l.getExtentOffset(index) + l.getExtentSize(index)
}

// verifyExtent returns nil if data is the content of the extent.
func (l *layout) verifyExtent(index int, data []byte) error {
	return l.checkExtentHash(index, l.getExtentHash(index).RehashPiece(data))
}

func (l *layout) checkExtentHash(index int, hash manifest.Digest) error {
	if hash != l.getExtentHash(index) {
		return fmt.Errorf("piece %d: %w", l.getExtentPiece(index), manifest.ErrHashMismatch)
	}
	return nil
}

// getFileRun returns all extents of file.
func (l *layout) getFileRun(file int) run {
	return run{int(l.fileStarts[file]), int(l.fileStarts[file+1])}
}

func (l *layout) listFileExtents(file int) iter.Seq[int] { return l.getFileRun(file).listExtents() }

func (l *layout) listPieceExtents(piece int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := l.getFirstExtent(piece); index != noExtent && yield(index); {
			index = l.getNextExtent(index)
		}
	}
}

func (l *layout) newExtentSet() *bitset.BitSet { return bitset.New(uint(l.getExtentCount())) }

// countFileExtents returns how many extents of file are in set.
func (l *layout) countFileExtents(set *bitset.BitSet, file int) int {
	return int(set.OnesBetween(uint(l.fileStarts[file]), uint(l.fileStarts[file+1])))
}

// containsFile reports whether every extent of file is in set.
func (l *layout) containsFile(set *bitset.BitSet, file int) bool {
	return l.countFileExtents(set, file) == len(l.manifest.Files[file].Pieces)
}

// contentKey identifies pieces at offsets: the content of a file, or a part of it.
type contentKey [sha256.Size]byte

// computeContentKey returns the key of the extents of file that are in set, or of all if set is nil.
func (l *layout) computeContentKey(file int, set *bitset.BitSet) contentKey {
	hash := sha256.New()
	var entry []byte
	for index := range l.listFileExtents(file) {
		if set == nil || set.Test(uint(index)) {
			pieceHash := l.getExtentHash(index)
			entry = binary.LittleEndian.AppendUint64(append(entry[:0], pieceHash[:]...), uint64(l.getExtentOffset(index)))
			hash.Write(entry)
		}
	}
	return contentKey(hash.Sum(nil))
}
