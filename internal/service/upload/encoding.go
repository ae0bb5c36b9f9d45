package upload

import (
	"context"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec"
)

// Below these rates of the link, in bytes per second, it is slower than an encoder and the origin's decoder.
const (
	fastThreshold          = 2e9
	smallestDeltaThreshold = 512e6
	version1Threshold      = 256e6 // for the plain codec of earlier origins
)

// encodePiece returns piece, or a smaller encoding of it in buffer if the link is slow enough for that to save time.
// Writes to a link with spare capacity take no time, so a slow encoder leaves some pieces to a simpler level.
func (s *pieceSender) encodePiece(ctx context.Context, index int, piece []byte, buffer *[]byte) ([]byte, effort.Level) {
	encodePlain, plainLevel, threshold := codec.EncodeFast, effort.Fast, fastThreshold
	if s.transfer.originRevision < deltacoder.EncodingRevision {
		encodePlain, plainLevel, threshold = codec.Encode, effort.Smallest, version1Threshold
	}
	if !s.link.isSlowerThan(threshold) {
		return piece, effort.Raw
	}
	deltaLevel := effort.Fast
	if s.link.isSlowerThan(smallestDeltaThreshold) {
		deltaLevel = effort.Smallest
	}
	*buffer = resizeBuffer(*buffer, len(piece))
	if encoded, isSmaller := s.deltas.encodePiece(ctx, s.client, s.transfer.DeltaBase.Load(), index, deltaLevel, *buffer, piece); isSmaller {
		return encoded, deltaLevel
	}
	if encoded, isSmaller := encodePlain(*buffer, piece); isSmaller {
		return encoded, plainLevel
	}
	return piece, effort.Raw
}
