package upload

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// Up to maxWorkerCount pieces, of maxWorkerBytes together, are encoded or wait for a connection.
	// That many cover the latency of a delta base in an object store.
	maxWorkerCount = 32
	maxWorkerBytes = 64 << 20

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

// pieceSender encodes the pieces of one attempt, and writes each to an idle data connection
// without waiting for a response. It is safe for concurrent use.
type pieceSender struct {
	client   *Client
	transfer *Transfer
	limiter  *rate.Limiter // nil without a cap
	idle     chan *connection
	deltas   deltaEncoder
	link     linkMeter
	// detachesPieces is false for an origin that reads pieces only inside TLS.
	detachesPieces bool
}

// newSender attaches the data connections to an upload.
func (c *Client) newSender(ctx context.Context, transfer *Transfer, join *uploadpb.Join) (*pieceSender, error) {
	sender := &pieceSender{client: c, transfer: transfer, limiter: newLimiter(transfer.MaxBitsPerSecond), idle: make(chan *connection, len(c.data))}
	sender.link.maxBytesPerSecond, sender.link.connectionCount = float64(transfer.MaxBitsPerSecond)/8, len(c.data)
	sender.detachesPieces = join.GetDetachesPieces()
	for _, connection := range c.data {
		if connection.startJoin(join) != nil {
			return nil, connection.explainFailure(ctx)
		}
		sender.idle <- connection
	}
	return sender, nil
}

// sendPass sends the pieces that fillQueue queues, and returns once the origin has written them.
func (s *pieceSender) sendPass(ctx context.Context, source *readerPass, fillQueue func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := fillQueue(ctx); err != nil {
			return err
		}
		close(source.queue)
		return nil
	})
	sent := make(chan struct{})
	group.Go(func() error {
		workers, ctx := errgroup.WithContext(ctx)
		for range min(maxWorkerBytes/s.transfer.pieceSize, maxWorkerCount) {
			workers.Go(func() error { return s.sendQueue(ctx, source) })
		}
		if err := workers.Wait(); err != nil {
			return err
		}
		close(sent)
		return nil
	})
	for _, connection := range append(slices.Clone(s.client.data), s.client.control) {
		group.Go(func() error {
			select {
			case <-sent:
				return connection.flushPieces(ctx)
			case <-connection.closed:
			case <-ctx.Done():
			}
			return connection.explainFailure(ctx)
		})
	}
	return group.Wait()
}

// sendQueue returns once the queue of source is closed and empty.
func (s *pieceSender) sendQueue(ctx context.Context, source *readerPass) error {
	var encodedBuffer []byte
	for {
		var next queuedPiece
		var isOpen bool
		select {
		case next, isOpen = <-source.queue:
		case <-ctx.Done():
		}
		if !isOpen {
			return context.Cause(ctx)
		}
		piece, release := source.borrowPiece(next)
		if piece == nil {
			continue
		}
		data, level := s.encodePiece(ctx, next.index, piece, &encodedBuffer)
		err := s.sendPiece(ctx, next.index, data, level)
		if release(); err != nil {
			return err
		}
		source.Progress.SentBytes.Add(int64(len(piece)))
		source.Progress.WireBytes.Add(int64(len(data)))
	}
}

// sendPiece sends data, which is the piece at index or a smaller encoding of it at level.
func (s *pieceSender) sendPiece(ctx context.Context, index int, data []byte, level effort.Level) error {
	header := &uploadpb.Piece{Index: uint32(index), IsFast: level == effort.Fast}
	if len(data) < s.transfer.Draft.Layout.Pieces[index].Size {
		header.EncodedSize = uint32(len(data))
	}
	connection := <-s.idle
	defer func() { s.idle <- connection }()
	if connection.waitForJoin() != nil {
		return connection.explainFailure(ctx)
	}
	if s.detachesPieces {
		// The buffer of the connection is still in the CPU's cache when the kernel copies it.
		key := transport.NewPayloadKey()
		if header.GetEncodedSize() > 0 {
			connection.ciphertext = key.AppendCiphertext(connection.ciphertext[:0], data)
		} else {
			connection.ciphertext = resizeBuffer(connection.ciphertext, len(data))
			key.XORKeyStream(connection.ciphertext, data)
		}
		header.PayloadKey, data = key[:], connection.ciphertext
	}
	startTime := time.Now()
	if s.writePiece(ctx, connection, header, data) != nil {
		return connection.explainFailure(ctx)
	}
	s.link.addWrite(len(data), time.Since(startTime), connection.readNetworkTime())
	return nil
}

func (s *pieceSender) writePiece(ctx context.Context, connection *connection, header *uploadpb.Piece, data []byte) error {
	message, err := transport.AppendMessage(nil, &uploadpb.Request{Kind: &uploadpb.Request_Piece{Piece: header}})
	if err != nil {
		return err
	}
	chunkSize := len(data)
	if s.limiter != nil {
		chunkSize = cappedChunkSize
	}
	for chunk := range slices.Chunk(data, chunkSize) {
		// Limiter.WaitN would fail before the deadline of ctx, with an error of its own.
		if s.limiter != nil && !wakeup.Sleep(ctx, s.limiter.ReserveN(time.Now(), len(chunk)).Delay()) {
			return ctx.Err()
		}
		if s.detachesPieces {
			err = connection.conn.WriteDetached(message, chunk)
		} else {
			err = connection.conn.WriteBuffers(message, chunk)
		}
		if message = nil; err != nil {
			<-connection.closed // the reader fails too, and knows the cause
			return connection.err
		}
	}
	return nil
}
