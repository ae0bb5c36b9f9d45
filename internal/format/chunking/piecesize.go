package chunking

import (
	"fmt"

	"rackswarm/internal/format/manifest"
)

// MinPieceSize is the smallest value of Options.PieceSize.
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

	// The previous piece size is kept if it is within maxPieceSizeRatio of the
	// automatic one, or the release sizes are within maxReleaseSizeRatio.
	maxPieceSizeRatio   = 4
	maxReleaseSizeRatio = 1.25
)

// SelectPieceSize returns the piece size that ScanDirectory uses for a release of sizeBytes.
func SelectPieceSize(sizeBytes int64, options Options) (int, error) {
	if options.PieceSize != 0 {
		if !isValidPieceSize(options.PieceSize) {
			return 0, fmt.Errorf("piece size of %d bytes is outside the range of %d to %d",
				options.PieceSize, MinPieceSize, manifest.MaxPieceSize)
		}
		return options.PieceSize, nil
	}

	automatic, previous := computePieceSize(sizeBytes), options.PreviousPieceSize
	if !isValidPieceSize(previous) || sizeBytes/int64(previous) > manifest.MaxPieceCount*2/3 {
		return automatic, nil
	}
	if isWithinRatio(previous, automatic, maxPieceSizeRatio) || isWithinRatio(options.PreviousSizeBytes, sizeBytes, maxReleaseSizeRatio) {
		return previous, nil
	}
	return automatic, nil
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

func isValidPieceSize(pieceSize int) bool {
	return pieceSize >= MinPieceSize && pieceSize <= manifest.MaxPieceSize
}

func isWithinRatio[T int | int64](a, b T, ratio float64) bool {
	return float64(max(a, b)) <= float64(min(a, b))*ratio
}
