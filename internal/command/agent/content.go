package agent

import (
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
)

// filesContent is the pieces of an open release.
type filesContent struct {
	manifest *manifest.Manifest
	release  *storage.Release
}

func (c *filesContent) GetPieceCount() int { return len(c.manifest.Pieces) }

func (c *filesContent) GetPieceSize(index int) int { return c.manifest.Pieces[index].Size }

func (c *filesContent) ReadPiece(index int, buffer []byte) ([]byte, error) {
	piece, err := c.release.ReadPiece(index, buffer)
	return piece.GetBytes(), err
}

func (c *filesContent) WritePiece(index int, data []byte) error {
	piece, err := c.manifest.VerifyPiece(index, data)
	if err != nil {
		return err
	}
	return c.release.WritePiece(piece)
}
