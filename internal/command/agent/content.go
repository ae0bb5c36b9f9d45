package agent

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
)

// GetFilesID identifies the pieces of the release whose manifest has digest.
func GetFilesID(digest manifest.Digest) swarm.ContentID {
	return swarm.ContentID(digest.GetContentID())
}

// GetManifestID identifies the manifest that has digest.
func GetManifestID(digest manifest.Digest) swarm.ContentID { return GetFilesID(digest) | 1 }

// manifestContent is an encoded manifest as a content of one piece, so that it
// crosses each link once, like any other piece.
type manifestContent struct {
	digest   manifest.Digest // from a signed record
	size     int
	encoded  atomic.Pointer[[]byte]
	received chan struct{} // closed once encoded is set
}

func newManifestContent(digest manifest.Digest, size int) *manifestContent {
	return &manifestContent{digest: digest, size: size, received: make(chan struct{})}
}

func (c *manifestContent) GetPieceCount() int { return 1 }

func (c *manifestContent) GetPieceSize(int) int { return c.size }

func (c *manifestContent) ReadPiece(_ int, buffer []byte) ([]byte, error) {
	encoded := c.encoded.Load()
	if encoded == nil {
		return nil, errors.New("manifest is not held")
	}
	return append(buffer[:0], *encoded...), nil
}

func (c *manifestContent) WritePiece(_ int, data []byte) error {
	if manifest.ComputeDigest(data) != c.digest {
		return fmt.Errorf("manifest %.12s: %w", c.digest, manifest.ErrHashMismatch)
	}
	if c.encoded.CompareAndSwap(nil, new(bytes.Clone(data))) {
		close(c.received)
	}
	return nil
}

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
