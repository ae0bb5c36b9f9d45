package chunking

import (
	"fmt"

	"rackswarm/internal/format/manifest"
)

// MinPieceSize is the smallest value of CutOptions.PieceSize.
const MinPieceSize = 1 << 10

const (
	// The automatic size starts at smallPieceSize and doubles until a release has
	// at most targetPieceCount pieces, which keeps the swarm's pipeline short.
	smallPieceSize   = 64 << 10
	targetPieceCount = 1 << 13
	// At largePieceSize the cost per piece is negligible, so the size grows
	// further only to keep a release below largePieceCount pieces.
	largePieceSize  = 1 << 20
	largePieceCount = 1 << 18
)

// SelectPieceSize returns explicitSize if it is valid, or for 0 the default
// piece size of a release of sizeBytes.
func SelectPieceSize(sizeBytes int64, explicitSize int) (int, error) {
	switch {
	case explicitSize == 0:
		return computePieceSize(sizeBytes), nil
	case explicitSize < MinPieceSize || explicitSize > manifest.MaxPieceSize:
		return 0, fmt.Errorf("piece size of %d bytes is outside the range of %d to %d", explicitSize, MinPieceSize, manifest.MaxPieceSize)
	}
	return explicitSize, nil
}

func computePieceSize(sizeBytes int64) int {
	pieceSize := int64(smallPieceSize)
	for pieceSize < largePieceSize && sizeBytes > pieceSize*targetPieceCount {
		pieceSize *= 2
	}
	for pieceSize < manifest.MaxPieceSize && sizeBytes > pieceSize*largePieceCount {
		pieceSize *= 2
	}
	return int(pieceSize)
}
