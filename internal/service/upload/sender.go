package upload

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"rackswarm/internal/format/codec"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// compressionThreshold is the rate of one connection, in bytes per second, below
	// which the link is slower than the encoder, so that compression saves time.
	compressionThreshold = 64e6
	// A capped upload is written in chunks of cappedChunkSize bytes, and may
	// make up for cappedBurstDuration of delay.
	cappedChunkSize     = 16 << 10
	cappedBurstDuration = 10 * time.Millisecond
)

// newLimiter returns nil if maxBitsPerSecond is zero.
func newLimiter(maxBitsPerSecond int64) *rate.Limiter {
	bytesPerSecond := float64(maxBitsPerSecond) / 8
	if bytesPerSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(cappedChunkSize, int(bytesPerSecond*cappedBurstDuration.Seconds())))
}

// pieceSender sends pieces on one data connection without waiting for responses.
type pieceSender struct {
	connection *connection
	limiter    *rate.Limiter // shared by the connections; nil without a cap

	pieceBuffer      []byte
	compressedBuffer []byte
	writtenBytes     int
	writeDuration    time.Duration
}

// sendQueue returns once the origin has written the pieces that this sender took from the queue of source.
func (s *pieceSender) sendQueue(ctx context.Context, source *pass, uploadID uint64) error {
	defer s.connection.closeOnCancel(ctx)()
	if s.connection.sendRequest(&uploadpb.Request{Kind: &uploadpb.Request_Join{Join: &uploadpb.Join{UploadId: uploadID}}}, nil) != nil {
		return s.connection.explainFailure(ctx)
	}
	for {
		var next queuedPiece
		var isOpen bool
		select {
		case next, isOpen = <-source.queue:
		case <-s.connection.closed:
			return s.connection.explainFailure(ctx)
		}
		if !isOpen {
			return s.connection.flushPieces(ctx)
		}
		s.pieceBuffer = resizeBuffer(s.pieceBuffer, source.Draft.Layout.Pieces[next.index].Size)
		if !source.takePiece(next, s.pieceBuffer) {
			continue
		}
		if s.sendPiece(ctx, next.index, s.pieceBuffer) != nil {
			return s.connection.explainFailure(ctx)
		}
		source.Progress.SentBytes.Add(int64(len(s.pieceBuffer)))
	}
}

func (s *pieceSender) sendPiece(ctx context.Context, index int, data []byte) error {
	header := &uploadpb.Piece{Index: uint32(index)}
	if float64(s.writtenBytes) < compressionThreshold*s.writeDuration.Seconds() {
		s.compressedBuffer = resizeBuffer(s.compressedBuffer, len(data))
		if compressed, isSmaller := codec.Encode(s.compressedBuffer, data); isSmaller {
			data, header.CompressedSize = compressed, uint32(len(compressed))
		}
	}
	startTime := time.Now()
	err := s.writePiece(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Piece{Piece: header}}, data)
	s.writtenBytes += len(data)
	s.writeDuration += time.Since(startTime)
	return err
}

func (s *pieceSender) writePiece(ctx context.Context, request *uploadpb.Request, data []byte) error {
	if s.limiter == nil {
		return s.connection.sendRequest(request, data)
	}
	if err := s.connection.sendRequest(request, nil); err != nil {
		return err
	}
	for chunk := range slices.Chunk(data, cappedChunkSize) {
		// Limiter.WaitN would fail before the deadline of ctx, with an error of its own.
		if !wakeup.Sleep(ctx, s.limiter.ReserveN(time.Now(), len(chunk)).Delay()) {
			return ctx.Err()
		}
		if err := s.connection.conn.WriteBuffers(chunk); err != nil {
			return err
		}
	}
	return nil
}
