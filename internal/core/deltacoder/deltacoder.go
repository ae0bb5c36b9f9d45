// Package deltacoder applies a delta map to the pieces of a release: it reads the
// matching ranges of the base release, and encodes against them.
//
// Every type is safe for concurrent use.
package deltacoder

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/sparse"
)

// maxBasePieceReads bounds the base pieces that are hashed to encode one piece.
// The ranges of further ones are sent plain.
const maxBasePieceReads = 64

// EncodingRevision is part of a coder's ID, and rises whenever decoders must know a new kind of block.
// Nodes of different revisions then exchange plain pieces. Revision 1 added the low-rank term, 2 the sparse block, and 3 the fast block.
const EncodingRevision = 3

// Base is a local release that deltas refer to.
type Base struct {
	Manifest *manifest.Manifest
	// HeldPieces has the pieces that the node held when it opened the base. Nil means all.
	HeldPieces *bitset.BitSet
	// ReadPiece returns the verified piece that Manifest has at index, in buffer if its capacity suffices.
	ReadPiece func(index int, buffer []byte) ([]byte, error)
	// ReadRange fills data with unverified bytes of a file.
	ReadRange func(fileIndex int, offset int64, data []byte) error
}

// CountHeldPieces returns the size of HeldPieces.
func (b Base) CountHeldPieces() int {
	if b.HeldPieces == nil {
		return len(b.Manifest.Pieces)
	}
	return int(b.HeldPieces.Count())
}

// IsComplete reports whether every piece is held.
func (b Base) IsComplete() bool { return b.CountHeldPieces() == len(b.Manifest.Pieces) }

// Extent is a position in a release.
type Extent struct {
	FileIndex int
	Offset    int64
}

// RangeCoder encodes any range of a release.
type RangeCoder struct {
	deltaMap    *deltamap.Map
	base        Base
	baseOffsets *manifest.OffsetTable
}

// Coder is the exchange.DeltaCoder of a manifest or draft.
type Coder struct {
	*RangeCoder

	id                uint32
	rank              int
	layout            *manifest.Manifest
	offsets           *manifest.OffsetTable
	fileStarts        []int32              // the number of each file's first extent
	firstExtentShifts *sparse.Array[int32] // by piece index: the number of its first extent, minus that index
	// codablePieces have a counterpart in the base, all of which is held.
	codablePieces bitset.BitSet
}

// workspace is the reusable memory of one call.
type workspace struct {
	base  []byte
	spans []deltacodec.Span
	// piece holds the base piece at pieceIndex, unless that is negative.
	piece      []byte
	pieceIndex int
	readCount  int
}

// getEncoder returns the one encoder of the process, which budgets all of its cores.
var getEncoder = sync.OnceValue(func() *deltacodec.Encoder { return deltacodec.NewEncoder(runtime.GOMAXPROCS(0)) })

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func getWorkspace() *workspace {
	w := workspacePool.Get().(*workspace)
	w.pieceIndex, w.readCount = -1, 0
	return w
}

// New returns the coder of layout, which is a manifest or the layout of a draft.
// deltaMap and base are those that named refers to. rank is higher for a closer base.
func New(named record.DeltaBase, rank int, deltaMap *deltamap.Map, base Base, layout *manifest.Manifest) (*Coder, error) {
	if err := deltaMap.Validate(base.Manifest, layout); err != nil {
		return nil, err
	}
	c := &Coder{
		RangeCoder: NewRangeCoder(deltaMap, base), layout: layout, offsets: manifest.NewOffsetTable(layout.Files, layout.GetPieceSize),
		id: binary.BigEndian.Uint32(named.BaseDigest[:]) ^ binary.BigEndian.Uint32(named.MapDigest[:]) ^ EncodingRevision,
	}
	c.indexExtents()
	if base.IsComplete() {
		c.rank = rank
	}
	for index := range layout.Pieces {
		ranges := c.findRanges(c.getFirstExtent(index), layout.Pieces[index].Size)
		c.codablePieces.SetTo(uint(index), len(ranges) > 0 && !slices.ContainsFunc(ranges, c.isRangeMissing))
	}
	return c, nil
}

// isRangeMissing reports whether a base piece that overlaps matched is not held.
func (c *RangeCoder) isRangeMissing(matched deltamap.Range) bool {
	first, last := c.findBasePiece(matched.BaseFileIndex, matched.BaseOffset), c.findBasePiece(matched.BaseFileIndex, matched.BaseOffset+matched.Size-1)
	return c.base.HeldPieces != nil && slices.ContainsFunc(c.base.Manifest.Files[matched.BaseFileIndex].Pieces[first:last+1],
		func(index int32) bool { return !c.base.HeldPieces.Test(uint(index)) })
}

// findBasePiece returns the position, among the pieces of a base file, of the one that contains offset.
func (c *RangeCoder) findBasePiece(fileIndex int, offset int64) int {
	position, _ := c.baseOffsets.FindPosition(fileIndex, offset)
	return position
}

// NewRangeCoder requires that the ranges of deltaMap lie within base.
func NewRangeCoder(deltaMap *deltamap.Map, base Base) *RangeCoder {
	return &RangeCoder{deltaMap: deltaMap, base: base, baseOffsets: manifest.NewOffsetTable(base.Manifest.Files, base.Manifest.GetPieceSize)}
}

// indexExtents sets fileStarts and firstExtentShifts.
func (c *Coder) indexExtents() {
	c.fileStarts, c.firstExtentShifts = make([]int32, len(c.layout.Files)), sparse.NewArray[int32](len(c.layout.Pieces))
	extent := int32(c.layout.CountExtents())
	for fileIndex, file := range slices.Backward(c.layout.Files) {
		for _, index := range slices.Backward(file.Pieces) {
			extent--
			c.firstExtentShifts.Set(int(index), extent-index)
		}
		c.fileStarts[fileIndex] = extent
	}
}

// getFirstExtent returns the first occurrence of the piece at index.
func (c *Coder) getFirstExtent(index int) Extent {
	extent := int32(index) + c.firstExtentShifts.Get(index)
	next, _ := slices.BinarySearch(c.fileStarts, extent+1)
	return Extent{next - 1, c.offsets.GetOffset(next-1, int(extent-c.fileStarts[next-1]))}
}

// ListFirstExtents returns the first occurrence of each piece of layout.
func ListFirstExtents(layout *manifest.Manifest) []Extent {
	extents := make([]Extent, len(layout.Pieces))
	for fileIndex, file := range slices.Backward(layout.Files) {
		offset := file.Size
		for _, index := range slices.Backward(file.Pieces) {
			offset -= int64(layout.Pieces[index].Size)
			extents[index] = Extent{fileIndex, offset}
		}
	}
	return extents
}

// GetID identifies the base, the map and the encoding's revision.
func (c *Coder) GetID() uint32 { return c.id }

// GetRank returns the rank of a complete base, and otherwise 0.
func (c *Coder) GetRank() int { return c.rank }

// HasBase reports whether the map covers a part of the piece, and the node holds all of that part.
func (c *Coder) HasBase(index int) bool { return c.codablePieces.Test(uint(index)) }

func (c *RangeCoder) findRanges(start Extent, size int) []deltamap.Range {
	return c.deltaMap.FindRanges(start.FileIndex, start.Offset, int64(size))
}

// EncodePiece is EncodeRange for the piece at index.
func (c *Coder) EncodePiece(index int, level effort.Level, dst, piece []byte) (encoded []byte, isSmaller bool, err error) {
	return c.EncodeRange(c.getFirstExtent(index), level, dst, piece)
}

// EncodeRange is deltacodec.Encoder.Encode, or EncodeFast at effort.Fast, for the data at start. It verifies the base,
// since receivers blame the sender of a delta that yields other bytes.
func (c *RangeCoder) EncodeRange(start Extent, level effort.Level, dst, data []byte) (encoded []byte, isSmaller bool, err error) {
	w := getWorkspace()
	defer workspacePool.Put(w)
	w.base, w.spans = slices.Grow(w.base[:0], len(data))[:len(data)], w.spans[:0]
	for _, matched := range c.findRanges(start, len(data)) {
		offset := int(matched.Offset - start.Offset)
		size, err := c.readVerifiedRange(w, matched, w.base[offset:][:matched.Size], maxBasePieceReads)
		if err != nil {
			return nil, false, err
		}
		if size > matched.LeadingBytes {
			w.spans = append(w.spans, deltacodec.Span{
				Offset: offset + matched.LeadingBytes, Size: size - matched.LeadingBytes,
				Type: matched.Type, RowLength: matched.RowLength, FirstColumn: matched.FirstColumn,
			})
		}
	}
	encode := getEncoder().Encode
	if level == effort.Fast {
		encode = getEncoder().EncodeFast
	}
	encoded, isSmaller = encode(dst, data, w.base, w.spans)
	return encoded, isSmaller, nil
}

// ReadBase fills base with the counterpart of the piece at index. Unmapped bytes
// are zero, so that every node decodes any delta to the same bytes.
func (c *Coder) ReadBase(index int, base []byte, isVerified bool) error {
	return c.readCounterpart(c.getFirstExtent(index), base, isVerified)
}

// IsReused reports whether data, at start and at pieceOffset within its piece, is at the same offset
// within a piece of the base. The two pieces are then probably equal, and need no delta.
func (c *RangeCoder) IsReused(start Extent, pieceOffset int64, data []byte) bool {
	ranges, counterpart := c.findRanges(start, len(data)), make([]byte, len(data))
	if len(ranges) == 0 || c.readCounterpart(start, counterpart, false) != nil {
		return false
	}
	first := ranges[0]
	expectedStart := first.BaseOffset - (first.Offset - start.Offset) - pieceOffset
	_, pieceStart := c.baseOffsets.FindPosition(first.BaseFileIndex, max(0, expectedStart))
	return pieceStart == expectedStart && !slices.ContainsFunc(ranges, func(matched deltamap.Range) bool {
		offset := matched.Offset - start.Offset
		return !bytes.Equal(data[offset:][:matched.Size], counterpart[offset:][:matched.Size])
	})
}

func (c *RangeCoder) readCounterpart(start Extent, base []byte, isVerified bool) (err error) {
	w := getWorkspace()
	defer workspacePool.Put(w)
	var filledSize int64
	for _, matched := range c.findRanges(start, len(base)) {
		offset := matched.Offset - start.Offset
		clear(base[filledSize:offset])
		filledSize = offset + matched.Size
		if isVerified {
			_, err = c.readVerifiedRange(w, matched, base[offset:filledSize], math.MaxInt)
		} else {
			err = c.base.ReadRange(matched.BaseFileIndex, matched.BaseOffset, base[offset:filledSize])
		}
		if err != nil {
			return fmt.Errorf("read %d bytes at offset %d of %q: %w", matched.Size, matched.BaseOffset, c.base.Manifest.Files[matched.BaseFileIndex].Path, err)
		}
	}
	clear(base[filledSize:])
	return nil
}

// readVerifiedRange fills data from whole pieces of the base, until w has read maxReadCount of them.
func (c *RangeCoder) readVerifiedRange(w *workspace, matched deltamap.Range, data []byte, maxReadCount int) (size int, err error) {
	pieces := c.base.Manifest.Files[matched.BaseFileIndex].Pieces
	for position := c.findBasePiece(matched.BaseFileIndex, matched.BaseOffset); size < len(data); position++ {
		index, pieceOffset, piece := int(pieces[position]), matched.BaseOffset+int64(size)-c.baseOffsets.GetOffset(matched.BaseFileIndex, position), w.piece
		if index != w.pieceIndex {
			if w.readCount++; w.readCount > maxReadCount {
				break
			}
			if end := size + c.base.Manifest.Pieces[index].Size; pieceOffset == 0 && end <= len(data) {
				piece, err = c.base.ReadPiece(index, data[size:end:end]) // The copy below then moves nothing.
			} else {
				piece, err = c.base.ReadPiece(index, w.piece)
				w.piece, w.pieceIndex = piece, index
			}
			if err != nil {
				return 0, err
			}
			if expectedSize := c.base.Manifest.Pieces[index].Size; len(piece) != expectedSize {
				return 0, fmt.Errorf("base piece %d has %d bytes, expected %d", index, len(piece), expectedSize)
			}
		}
		size += copy(data[size:], piece[pieceOffset:])
	}
	return size, nil
}
