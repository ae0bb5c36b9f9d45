package upload

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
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

	// The origin spends longer on creating a small file than on receiving it, and
	// each connection creates one at a time. An upload of at least minSmallPieceCount
	// pieces of up to smallPieceSize bytes therefore uses more connections.
	smallPieceSize            = 16 << 10
	minSmallPieceCount        = 1000
	smallPieceConnectionCount = 12
)

// Transfer describes the pieces that SendPieces sends.
type Transfer struct {
	Indexes []int
	// ReadPiece reads the piece at index into buffer, which has the piece's size.
	// It is called concurrently.
	ReadPiece func(index int, buffer []byte) ([]byte, error)
	// SentBytes receives the raw size of each piece that has been sent.
	SentBytes *atomic.Int64
	// MaxBitsPerSecond caps the piece bytes as transferred. Zero is unlimited.
	MaxBitsPerSecond int64
}

// SendPieces starts the pieces of transfer in order, and returns once the origin
// has written them. An error of ReadPiece is returned unchanged.
func (c *Client) SendPieces(ctx context.Context, transfer Transfer) error {
	if c.countSmallPieces(transfer.Indexes) >= minSmallPieceCount {
		if err := c.growDataConnections(ctx, smallPieceConnectionCount); err != nil {
			return err
		}
	}
	var limiter *rate.Limiter
	if bytesPerSecond := float64(transfer.MaxBitsPerSecond) / 8; bytesPerSecond > 0 {
		limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), max(cappedChunkSize, int(bytesPerSecond*cappedBurstDuration.Seconds())))
	}
	queue := make(chan int, len(transfer.Indexes))
	for _, index := range transfer.Indexes {
		queue <- index
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for _, connection := range c.data[:min(len(c.data), len(transfer.Indexes))] {
		sender := &pieceSender{client: c, connection: connection, transfer: transfer, limiter: limiter}
		group.Go(func() error { return sender.sendQueue(ctx, queue) })
	}
	return group.Wait()
}

func (c *Client) countSmallPieces(indexes []int) (pieceCount int) {
	for _, index := range indexes {
		if c.manifest.Pieces[index].Size <= smallPieceSize {
			pieceCount++
		}
	}
	return pieceCount
}

// pieceSender sends pieces on one data connection without waiting for responses.
type pieceSender struct {
	client     *Client
	connection *connection
	transfer   Transfer
	limiter    *rate.Limiter // shared by the connections; nil without a cap

	pieceBuffer      []byte
	compressedBuffer []byte
	writtenBytes     int
	writeDuration    time.Duration
}

func (s *pieceSender) sendQueue(ctx context.Context, queue <-chan int) error {
	defer s.connection.closeOnCancel(ctx)()
	if s.client.joinUpload(s.connection) != nil {
		return s.connection.explainFailure(ctx)
	}
	for index := range queue {
		s.pieceBuffer = resizeBuffer(s.pieceBuffer, s.client.manifest.Pieces[index].Size)
		data, err := s.transfer.ReadPiece(index, s.pieceBuffer)
		if err != nil {
			return err
		}
		if s.sendPiece(ctx, index, data) != nil {
			return s.connection.explainFailure(ctx)
		}
		s.transfer.SentBytes.Add(int64(len(data)))
	}
	_, err := s.connection.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Flush{Flush: &uploadpb.Flush{}}}, nil)
	return err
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
