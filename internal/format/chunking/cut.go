package chunking

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

// Every cut at a tensor boundary adds about one short piece, so these two
// constants, in full pieces, trade reuse against the piece count. Changing them
// loses reuse across the next publication. See journal/piece-cuts.md.
const (
	// A tensor of at least startCutPieces starts a piece. A smaller one does so
	// with a probability proportional to its size, decided by its name alone.
	startCutPieces = 2
	// A tensor of at least endCutPieces also ends a piece.
	endCutPieces = 4
)

// CutOptions configures Cut. The zero value is valid.
type CutOptions struct {
	// PieceSize is the size of a full piece in bytes, or 0 to select one per file.
	PieceSize int
	// History holds releases that the fleet retains, the most relevant first. A
	// file is cut so that it shares as many pieces with them as possible.
	History []*manifest.Manifest
	// BaseFiles belong to the release besides the listed files, and are not cut.
	// Only small files that refer to other files are read, if they have a Reader.
	BaseFiles []layout.File
	// DeletedPaths were in the release that BaseFiles come from.
	DeletedPaths []string
	// HashAlgorithm is for the files of which History holds no sample.
	HashAlgorithm manifest.HashAlgorithm
}

// Cuts is the division of the listed files into pieces. Slices are in the order of the listing.
type Cuts struct {
	// FilePieces have sizes but no hashes.
	FilePieces [][]manifest.Piece
	Tables     []layout.Table
	// HashAlgorithms are those under which CutOptions.History holds most of each file.
	HashAlgorithms []manifest.HashAlgorithm
	// PieceSize is the default size of a full piece, or the largest piece if that is larger.
	PieceSize int
}

// Cut divides the files into pieces. It reads their headers, and a few samples
// if History offers several ways to cut. It refuses an incomplete release.
func (l *Listing) Cut(ctx context.Context, options CutOptions) (*Cuts, error) {
	if len(l.files)+len(options.BaseFiles) == 0 {
		return nil, fmt.Errorf("%s is empty: it contains no files", l.tree)
	}
	sizeBytes := l.sizeBytes
	for _, file := range options.BaseFiles {
		sizeBytes += file.Size
	}
	pieceSize, err := SelectPieceSize(sizeBytes, options.PieceSize)
	if err != nil {
		return nil, err
	}
	if err := checkPieceCount(int(l.sizeBytes/int64(pieceSize)), pieceSize); err != nil {
		return nil, err
	}
	tables, err := l.inspectFiles(ctx, options)
	if err != nil {
		return nil, err
	}

	cuts := &Cuts{Tables: tables, PieceSize: pieceSize}
	selector := newCutSelector(tables, options, pieceSize)
	if err = l.cutFiles(ctx, cuts, selector); errors.Is(err, errTooManyPieces) {
		// Inherited cuts are too fine for a release that has grown this much.
		selector.minPieceSize = pieceSize
		err = l.cutFiles(ctx, cuts, selector)
	}
	if err != nil {
		return nil, err
	}
	for _, pieces := range cuts.FilePieces {
		cuts.PieceSize = max(cuts.PieceSize, getLargestSize(pieces))
	}
	return cuts, nil
}

// cutFiles sets FilePieces and HashAlgorithms of cuts.
func (l *Listing) cutFiles(ctx context.Context, cuts *Cuts, selector *cutSelector) error {
	tables := cuts.Tables
	cuts.FilePieces, cuts.HashAlgorithms = make([][]manifest.Piece, len(tables)), make([]manifest.HashAlgorithm, len(tables))
	var pieceCount atomic.Int64
	return parallel.RunJobs(ctx, l.getWorkerCount(), len(tables), func(_, fileIndex int) (err error) {
		candidates, defaultIndex := selector.listCandidates(&tables[fileIndex])
		selected := candidates[defaultIndex]
		if len(candidates) > 1 {
			err = l.readFile(ctx, fileIndex, func(file *bufferedReader) (err error) {
				selected, err = selector.selectCuts(file, tables[fileIndex].Size, candidates, defaultIndex)
				return err
			})
		}
		cuts.FilePieces[fileIndex], cuts.HashAlgorithms[fileIndex] = selected.pieces, selected.algorithm
		return cmp.Or(err, checkPieceCount(int(pieceCount.Add(int64(len(selected.pieces)))), selector.pieceSize))
	})
}

var errTooManyPieces = errors.New("is too small")

func checkPieceCount(pieceCount, pieceSize int) error {
	if err := manifest.CheckPieceCount(pieceCount); err != nil {
		return fmt.Errorf("piece size of %d bytes %w: %w", pieceSize, errTooManyPieces, err)
	}
	return nil
}

func getLargestSize(pieces []manifest.Piece) int {
	largest := 0
	for _, piece := range pieces {
		largest = max(largest, piece.Size)
	}
	return largest
}

// cutFile cuts at selected tensor boundaries, and every pieceSize bytes after
// each. Whether a boundary is selected does not depend on its offset, so the
// cuts realign within a few pieces of an insertion or a removal.
func cutFile(fileSize int64, tensors []layout.Tensor, pieceSize int64) []manifest.Piece {
	var pieces []manifest.Piece
	var offset int64
	cutAt := func(boundary int64) {
		for offset < boundary {
			size := min(pieceSize, boundary-offset)
			pieces = append(pieces, manifest.Piece{Size: int(size)})
			offset += size
		}
	}
	for index, tensor := range tensors {
		// The first tensor follows the header, which any edit may lengthen.
		if index == 0 || hashTensorName(tensor.Name)%(startCutPieces*pieceSize) < tensor.Size {
			cutAt(tensor.Offset)
		}
		if tensor.Size >= endCutPieces*pieceSize {
			cutAt(tensor.Offset + tensor.Size)
		}
	}
	cutAt(fileSize)
	return pieces
}

// hashTensorName returns a uniform, non-negative number that is stable across versions.
func hashTensorName(name string) int64 {
	hash := sha256.Sum256([]byte(name))
	return int64(binary.LittleEndian.Uint64(hash[:]) >> 1)
}
