package upload

import (
	"context"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/service/transport"
)

// Below these rates of the link, in bytes per second, it is slower than an encoder and the origin's decoder.
const (
	fastThreshold          = 2e9
	smallestDeltaThreshold = 512e6
)

// encodePiece returns piece, or a smaller encoding of it in buffer if the link is slow enough for that to save time.
// Writes to a link with spare capacity take no time, so a slow encoder leaves some pieces to a simpler level.
func (s *pieceSender) encodePiece(ctx context.Context, index int, piece []byte, buffer *[]byte) ([]byte, effort.Level) {
	if !s.meter.isSlowerThan(fastThreshold) {
		return piece, effort.Raw
	}
	deltaLevel := effort.Fast
	if s.meter.isSlowerThan(smallestDeltaThreshold) {
		deltaLevel = effort.Smallest
	}
	*buffer = resizeBuffer(*buffer, len(piece)+transport.PayloadOverhead)[:len(piece)]
	if encoded, isSmaller := s.deltas.encodePiece(ctx, s.client, s.transfer.DeltaBase.Load(), index, deltaLevel, *buffer, piece); isSmaller {
		return encoded, deltaLevel
	}
	if encoded, isSmaller := codec.EncodeFast(*buffer, piece); isSmaller {
		return encoded, effort.Fast
	}
	return piece, effort.Raw
}
