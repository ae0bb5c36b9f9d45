package piecestore

import (
	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// Reader is a stored release with a manifest, whose piece indexes its other fields have.
type Reader struct {
	Manifest   *manifest.Manifest
	HeldPieces *bitset.BitSet
	ReadPiece  func(index int, buffer []byte) ([]byte, error)
}

// OpenReader avoids the memory of GetLayout while the manifest of the release's draft is still in use.
func (v *View) OpenReader() Reader {
	shared, held := v.draftManifest.Value(), v.GetHeldPieces()
	if shared == nil {
		return Reader{v.GetLayout(), held, v.ReadPiece}
	}
	extentPieces, heldExtents := v.layout.ListExtentPieces(), bitset.New(uint(len(shared.Pieces)))
	for extent, index := range extentPieces {
		heldExtents.SetTo(uint(extent), held.Test(uint(index)))
	}
	return Reader{shared, heldExtents, func(extent int, buffer []byte) ([]byte, error) { return v.ReadPiece(int(extentPieces[extent]), buffer) }}
}
