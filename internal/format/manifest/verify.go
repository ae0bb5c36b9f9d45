package manifest

import (
	"errors"
	"fmt"
)

// ErrHashMismatch reports data that differs from the piece in the manifest.
var ErrHashMismatch = errors.New("hash mismatch")

// VerifiedPiece is data that matched a piece of a manifest. Only VerifyPiece
// constructs one. It shares memory with the data passed to VerifyPiece.
type VerifiedPiece struct {
	index int
	data  []byte
}

// GetIndex returns the piece's index in Manifest.Pieces.
func (p VerifiedPiece) GetIndex() int { return p.index }

// GetBytes returns the piece's data.
func (p VerifiedPiece) GetBytes() []byte { return p.data }

// VerifyPiece checks data against the size and hash of the piece at index. If
// either differs, the error wraps ErrHashMismatch.
func (m *Manifest) VerifyPiece(index int, data []byte) (VerifiedPiece, error) {
	if index < 0 || index >= len(m.Pieces) {
		return VerifiedPiece{}, fmt.Errorf("piece index %d is out of range for %d pieces", index, len(m.Pieces))
	}
	expected := &m.Pieces[index]
	if len(data) != expected.Size {
		return VerifiedPiece{}, fmt.Errorf("piece %d has %d bytes, expected %d: %w", index, len(data), expected.Size, ErrHashMismatch)
	}
	if ComputeDigest(data) != expected.Hash {
		return VerifiedPiece{}, fmt.Errorf("piece %d: %w", index, ErrHashMismatch)
	}
	return VerifiedPiece{index: index, data: data}, nil
}
