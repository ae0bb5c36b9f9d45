package manifest

import (
	"errors"
	"fmt"
)

// ErrHashMismatch reports data that differs from the piece in the manifest.
var ErrHashMismatch = errors.New("hash mismatch")

// VerifiedPiece is data that matched a piece of a manifest or a draft. Only
// Piece.VerifyData constructs one. It shares memory with the data passed to that.
type VerifiedPiece struct {
	index int
	hash  Digest
	data  []byte
}

// GetIndex returns the piece's index in Manifest.Pieces.
func (p VerifiedPiece) GetIndex() int { return p.index }

// GetHash returns the hash of the piece's data.
func (p VerifiedPiece) GetHash() Digest { return p.hash }

// GetBytes returns the piece's data.
func (p VerifiedPiece) GetBytes() []byte { return p.data }

// VerifyPiece checks data against the size and hash of the piece at index. If
// either differs, the error wraps ErrHashMismatch.
func (m *Manifest) VerifyPiece(index int, data []byte) (VerifiedPiece, error) {
	if index < 0 || index >= len(m.Pieces) {
		return VerifiedPiece{}, fmt.Errorf("piece index %d is out of range for %d pieces", index, len(m.Pieces))
	}
	return m.Pieces[index].VerifyData(index, data)
}

// VerifyData is Manifest.VerifyPiece for a manifest or draft that has p at index.
func (p Piece) VerifyData(index int, data []byte) (VerifiedPiece, error) {
	if len(data) != p.Size {
		return VerifiedPiece{}, fmt.Errorf("piece %d has %d bytes, expected %d: %w", index, len(data), p.Size, ErrHashMismatch)
	}
	if !p.Hash.MatchesPiece(data) {
		return VerifiedPiece{}, fmt.Errorf("piece %d: %w", index, ErrHashMismatch)
	}
	return VerifiedPiece{index: index, hash: p.Hash, data: data}, nil
}
