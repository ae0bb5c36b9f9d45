package pull

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// storedContent is the exchange.Content of a pull.
type storedContent struct {
	described *manifest.Manifest
	stored    *storage.Release
	onWrite   func(byteCount int)
	// The swarm numbers the extents of a release that had a draft, and the manifest its distinct pieces.
	manifestIndexes []int32 // by the swarm's index
	swarmIndexes    []int   // by the manifest's index
}

func newStoredContent(release *record.Release, described *manifest.Manifest, stored *storage.Release, onWrite func(byteCount int)) *storedContent {
	c := &storedContent{described: described, stored: stored, onWrite: onWrite, swarmIndexes: make([]int, len(described.Pieces))}
	if release.GetID() != release.ManifestDigest {
		c.manifestIndexes = described.ListExtentPieces()
	} else {
		for index := range described.Pieces {
			c.manifestIndexes = append(c.manifestIndexes, int32(index))
		}
	}
	for swarmIndex, manifestIndex := range slices.Backward(c.manifestIndexes) {
		c.swarmIndexes[manifestIndex] = swarmIndex
	}
	return c
}

// getUnneededPieces returns the swarm's pieces that are stored, or repeat an earlier one.
func (c *storedContent) getUnneededPieces() *bitset.BitSet {
	unneeded, held := bitset.New(uint(c.GetPieceCount())).SetAll(), c.stored.GetHeldPieces()
	for manifestIndex, swarmIndex := range c.swarmIndexes {
		unneeded.SetTo(uint(swarmIndex), held.Test(uint(manifestIndex)))
	}
	return unneeded
}

func (c *storedContent) translateIndexes(manifestIndexes []int) (swarmIndexes []int) {
	for _, index := range manifestIndexes {
		swarmIndexes = append(swarmIndexes, c.swarmIndexes[index])
	}
	return swarmIndexes
}

func (c *storedContent) GetPieceCount() int { return len(c.manifestIndexes) }

func (c *storedContent) GetPieceSize(index int) int {
	return c.described.Pieces[c.manifestIndexes[index]].Size
}

func (c *storedContent) ReadPiece(index int, buffer []byte) ([]byte, error) {
	piece, err := c.stored.ReadPiece(int(c.manifestIndexes[index]), buffer)
	return piece.GetBytes(), err
}

func (c *storedContent) WritePiece(index int, data []byte) error {
	piece, err := c.described.VerifyPiece(int(c.manifestIndexes[index]), data)
	if err != nil {
		return err
	}
	defer c.onWrite(len(data))
	return c.stored.WritePiece(piece)
}
