package storage

import (
	"crypto/sha256"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// extent is one occurrence of a piece in a file. Extents are numbered through the
// release in file order; a repeated piece has several.
type extent struct {
	offset      int64
	file, piece int32
	next        int32 // the next extent of the same piece, or noExtent
}

const noExtent = -1

// layout maps a manifest onto a directory. It is immutable.
type layout struct {
	digest           manifest.Digest
	manifest         *manifest.Manifest
	directory        string
	extents          []extent
	fileStarts       []int32      // the first extent of each file, then len(extents)
	pieceStarts      []int32      // the first extent of each piece
	contentKeys      []contentKey // by file
	largestPieceSize int
}

func newLayout(dataDirectory string, digest manifest.Digest, m *manifest.Manifest) *layout {
	l := &layout{
		digest:      digest,
		manifest:    m,
		directory:   filepath.Join(dataDirectory, releasesName, digest.String()),
		fileStarts:  make([]int32, len(m.Files)+1),
		contentKeys: make([]contentKey, len(m.Files)),
		pieceStarts: slices.Repeat([]int32{noExtent}, len(m.Pieces)),
	}
	for index, file := range m.Files {
		l.contentKeys[index] = computeContentKey(m, file)
		l.fileStarts[index+1] = l.fileStarts[index] + int32(len(file.Pieces))
	}
	l.extents = make([]extent, l.fileStarts[len(m.Files)])
	for fileIndex, file := range slices.Backward(m.Files) {
		offset := file.Size
		for position, piece := range slices.Backward(file.Pieces) {
			index := l.fileStarts[fileIndex] + int32(position)
			offset -= int64(m.Pieces[piece].Size)
			l.extents[index] = extent{offset: offset, file: int32(fileIndex), piece: piece, next: l.pieceStarts[piece]}
			l.pieceStarts[piece] = index
			l.largestPieceSize = max(l.largestPieceSize, m.Pieces[piece].Size)
		}
	}
	return l
}

// loadLayout builds the layout of a release from its stored manifest.
func loadLayout(dataDirectory string, digest manifest.Digest) (*layout, error) {
	encoded, err := loadManifest(dataDirectory, digest)
	if err != nil {
		return nil, err
	}
	m, err := manifest.Parse(encoded)
	if err != nil {
		return nil, err
	}
	return newLayout(dataDirectory, digest, m), nil
}

func (l *layout) getFilePath(file int) string {
	return l.directory + "/" + l.manifest.Files[file].Path
}

func (l *layout) getFileSize(file int) int64 { return l.manifest.Files[file].Size }

func (l *layout) getSealedMode(file int) fs.FileMode {
	if l.manifest.Files[file].IsExecutable {
		return sealedExecutableMode
	}
	return sealedFileMode
}

func (l *layout) getExtentSize(index int) int64 {
	return int64(l.manifest.Pieces[l.extents[index].piece].Size)
}

func (l *layout) getExtentEnd(index int) int64 {
	return l.extents[index].offset + l.getExtentSize(index)
}

func (l *layout) listFileExtents(file int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := l.fileStarts[file]; index < l.fileStarts[file+1] && yield(int(index)); {
			index++
		}
	}
}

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

// contentKey is equal for files that consist of the same pieces.
type contentKey [sha256.Size]byte

func computeContentKey(m *manifest.Manifest, file manifest.File) contentKey {
	hash := sha256.New()
	for _, piece := range file.Pieces {
		hash.Write(m.Pieces[piece].Hash[:])
	}
	return contentKey(hash.Sum(nil))
}
