package agent

import (
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
)

// filesContent is the pieces of an open release or draft.
type filesContent struct {
	layout      *manifest.Manifest
	verifyPiece func(index int, data []byte) (manifest.VerifiedPiece, error)
	release     *storage.Release
}

func (c *filesContent) GetPieceCount() int { return len(c.layout.Pieces) }

func (c *filesContent) GetPieceSize(index int) int { return c.layout.Pieces[index].Size }

func (c *filesContent) ReadPiece(index int, buffer []byte) ([]byte, error) {
	piece, err := c.release.ReadPiece(index, buffer)
	return piece.GetBytes(), err
}

func (c *filesContent) WritePiece(index int, data []byte) error {
	piece, err := c.verifyPiece(index, data)
	if err != nil {
		return err
	}
	return c.release.WritePiece(piece)
}
