package chunking

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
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

// cutFiles returns the pieces of each file, with sizes but without hashes.
func cutFiles(ctx context.Context, listing *listing, pieceSize int) ([][]manifest.Piece, error) {
	checkPieceCount := func(pieceCount int64) error {
		if err := manifest.CheckPieceCount(int(pieceCount)); err != nil {
			return fmt.Errorf("piece size of %d bytes is too small: %w", pieceSize, err)
		}
		return nil
	}
	if err := checkPieceCount(listing.sizeBytes / int64(pieceSize)); err != nil {
		return nil, err
	}

	filePieces := make([][]manifest.Piece, len(listing.files))
	var pieceCount atomic.Int64
	err := parallel.RunJobs(ctx, getWorkerCount(), len(listing.files), func(_, fileIndex int) error {
		source := &listing.files[fileIndex]
		var tensors []layout.Tensor
		if source.version.size > int64(pieceSize) {
			err := listing.readFile(fileIndex, func(file io.ReaderAt) error {
				tensors = layout.ListTensors(source.path, io.NewSectionReader(file, 0, source.version.size))
				return nil
			})
			if err != nil {
				return err
			}
		}
		filePieces[fileIndex] = cutFile(source.version.size, tensors, int64(pieceSize))
		return checkPieceCount(pieceCount.Add(int64(len(filePieces[fileIndex]))))
	})
	return filePieces, err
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
