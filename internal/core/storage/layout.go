package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// extent is one occurrence of a piece in a file. Extents are numbered through the
// release in file order; a repeated piece has several.
type extent struct {
	offset            int64
	file, piece, size int32
	next              int32 // the next extent of the same piece, or noExtent
}

const noExtent = -1

// layout maps a manifest onto a directory. It is immutable, except for what an open
// draft learns with each hash, which Release.mutex guards: an extent that repeats an earlier one
// becomes an occurrence of that one's piece.
type layout struct {
	id               manifest.Digest
	manifestDigest   manifest.Digest // zero for a draft
	manifest         *manifest.Manifest
	draft            *manifest.Draft // nil unless manifest is a copy of a draft's layout
	directory        string
	extents          []extent
	fileStarts       []int32 // the first extent of each file, then len(extents)
	pieceStarts      []int32 // the first extent of each piece
	largestPieceSize int
	// filesBeingReplaced has the index of each file that an open release stores at its getReplacementPath.
	filesBeingReplaced sync.Map
}

func newLayout(directory string, id, manifestDigest manifest.Digest, m *manifest.Manifest) *layout {
	l := &layout{
		id:             id,
		manifestDigest: manifestDigest,
		manifest:       m,
		directory:      directory,
		fileStarts:     make([]int32, len(m.Files)+1),
		pieceStarts:    slices.Repeat([]int32{noExtent}, len(m.Pieces)),
	}
	for index, file := range m.Files {
		l.fileStarts[index+1] = l.fileStarts[index] + int32(len(file.Pieces))
	}
	l.extents = make([]extent, l.fileStarts[len(m.Files)])
	for fileIndex, file := range slices.Backward(m.Files) {
		offset := file.Size
		for position, piece := range slices.Backward(file.Pieces) {
			index := l.fileStarts[fileIndex] + int32(position)
			offset -= int64(m.Pieces[piece].Size)
			l.extents[index] = extent{offset: offset, file: int32(fileIndex), piece: piece, size: int32(m.Pieces[piece].Size), next: l.pieceStarts[piece]}
			l.pieceStarts[piece] = index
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

func (l *layout) getExtentFile(index int) int { return int(l.extents[index].file) }

func (l *layout) getExtentPiece(index int) int { return int(l.extents[index].piece) }

func (l *layout) getExtentHash(index int) manifest.Digest {
	return l.manifest.Pieces[l.extents[index].piece].Hash
}

func (l *layout) getExtentSize(index int) int64 { return int64(l.extents[index].size) }

func (l *layout) getExtentEnd(index int) int64 {
	return l.extents[index].offset + l.getExtentSize(index)
}

// verifyExtent returns nil if data is the content of the extent.
func (l *layout) verifyExtent(index int, data []byte) error {
	return l.checkExtentHash(index, l.getExtentHash(index).RehashPiece(data))
}

func (l *layout) checkExtentHash(index int, hash manifest.Digest) error {
	if hash != l.getExtentHash(index) {
		return fmt.Errorf("piece %d: %w", l.extents[index].piece, manifest.ErrHashMismatch)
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
		for index := l.pieceStarts[piece]; index != noExtent && yield(int(index)); {
			index = l.extents[index].next
		}
	}
}

func (l *layout) newExtentSet() *bitset.BitSet { return bitset.New(uint(len(l.extents))) }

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
			entry = binary.LittleEndian.AppendUint64(append(entry[:0], pieceHash[:]...), uint64(l.extents[index].offset))
			hash.Write(entry)
		}
	}
	return contentKey(hash.Sum(nil))
}
