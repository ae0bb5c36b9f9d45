package upload

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

const (
	// Up to maxWorkerCount pieces, of maxWorkerBytes together, are encoded or wait for the link.
	// That many cover the latency of a delta base in an object store.
	maxWorkerCount = 32
	maxWorkerBytes = 64 << 20
	// maxQueuedBytes of finished payloads let the link take small pieces without waking a worker for each.
	maxQueuedBytes = 4 << 20

	// A capped upload may make up for cappedBurstDuration of delay, and at least for minCappedBurstBytes.
	minCappedBurstBytes = 16 << 10
	cappedBurstDuration = 10 * time.Millisecond
)

// newLimiter returns nil if maxBitsPerSecond is zero.
func newLimiter(maxBitsPerSecond int64) *rate.Limiter {
	bytesPerSecond := float64(maxBitsPerSecond) / 8
	if bytesPerSecond == 0 {
		return nil
	}
	return rate.NewLimiter(rate.Limit(bytesPerSecond), max(minCappedBurstBytes, int(bytesPerSecond*cappedBurstDuration.Seconds())))
}

// pieceSender encodes the pieces of one attempt, and passes them to a link. It is safe for concurrent use.
type pieceSender struct {
	client   *Client
	transfer *Transfer
	link     *piecelink.Link
	payloads chan piecelink.Payload
	// window has room for maxUnconfirmedBytes, of which unconfirmedBytes are in use.
	window           *semaphore.Weighted
	unconfirmedBytes atomic.Int64
	deltas           deltaEncoder
	meter            linkMeter
}

func (c *Client) newSender(transfer *Transfer, uploadID uint64) *pieceSender {
	s := &pieceSender{client: c, transfer: transfer, payloads: make(chan piecelink.Payload, maxQueuedBytes/transfer.pieceSize), window: semaphore.NewWeighted(maxUnconfirmedBytes)}
	s.meter.maxBytesPerSecond = float64(transfer.MaxBitsPerSecond) / 8
	options := piecelink.Options{IsRemote: true, MinConnectionCount: computeMinConnectionCount(transfer.Draft), Limiter: newLimiter(transfer.MaxBitsPerSecond)}
	dialer := c.newLinkDialer(&s.meter, c.control.conn.GetTCPState().MinRoundTrip)
	s.link = piecelink.NewDialed(options, dialer.dialConnection, binary.AppendUvarint(nil, uploadID))
	return s
}

// runWithLink calls send while the link and the control connection work.
func (s *pieceSender) runWithLink(parent context.Context, send func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel(nil)
	tasks.Go(func() {
		cancel(fmt.Errorf("send pieces: %w", s.link.Run(ctx, piecelink.Handlers{NextPayload: s.takePayload, HandleMessage: s.handleConfirmation})))
	})
	tasks.Go(func() { cancel(s.meter.waitForStall(ctx)) })
	tasks.Go(func() {
		select {
		case <-s.client.control.closed:
			cancel(s.client.control.err)
		case <-ctx.Done():
		}
	})
	return send(ctx)
}

func (s *pieceSender) takePayload(ctx context.Context) (piecelink.Payload, error) {
	s.meter.recordRoom()
	select {
	case payload := <-s.payloads:
		s.meter.recordPayload(len(payload.Ciphertext))
		return payload, nil
	case <-ctx.Done():
		return piecelink.Payload{}, context.Cause(ctx)
	}
}

// handleConfirmation takes the total size of further payloads that the origin has written.
func (s *pieceSender) handleConfirmation(message []byte) error {
	sizeBytes, _ := binary.Uvarint(message)
	if sizeBytes == 0 || sizeBytes > maxUnconfirmedBytes || s.unconfirmedBytes.Add(-int64(sizeBytes)) < 0 {
		return fmt.Errorf("the origin confirms %d bytes, which were not sent", sizeBytes)
	}
	s.window.Release(int64(sizeBytes))
	return nil
}

// waitForConfirmations returns once the origin has written every piece. None is being sent.
func (s *pieceSender) waitForConfirmations(ctx context.Context) error {
	if s.window.Acquire(ctx, maxUnconfirmedBytes) != nil {
		return context.Cause(ctx)
	}
	s.window.Release(maxUnconfirmedBytes)
	return nil
}

// sendPass sends the pieces that fillQueue queues, and returns once the origin has written them.
func (s *pieceSender) sendPass(ctx context.Context, source *readerPass, fillQueue func(context.Context) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if err := fillQueue(groupCtx); err != nil {
			return err
		}
		close(source.queue)
		return nil
	})
	for range min(maxWorkerBytes/s.transfer.pieceSize, maxWorkerCount) {
		group.Go(func() error { return s.sendQueue(groupCtx, source) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return s.waitForConfirmations(ctx)
}

// sendQueue returns once the queue of source is closed and empty.
func (s *pieceSender) sendQueue(ctx context.Context, source *readerPass) error {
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
		buffer := takeBuffer(0)
		data, level := s.encodePiece(ctx, next.index, piece, buffer)
		payload, err := encryptPiece(next.index, data, level, buffer)
		if release(); err != nil {
			return err
		}
		if err := s.sendPayload(ctx, payload); err != nil {
			return err
		}
		source.Progress.SentBytes.Add(int64(len(piece)))
		source.Progress.WireBytes.Add(int64(len(data)))
	}
}

// encryptPiece returns the payload, in buffer, for the piece at index. Its Release puts buffer into buffers.
// data is that piece at effort.Raw, and else its encoding, which may be in buffer.
func encryptPiece(index int, data []byte, level effort.Level, buffer *[]byte) (payload piecelink.Payload, err error) {
	key := transport.NewPayloadKey()
	if level == effort.Raw { // The hash authenticates a raw piece.
		*buffer = resizeBuffer(*buffer, len(data))
		key.XORKeyStream(*buffer, data)
	} else {
		*buffer = key.AppendCiphertext(data[:0], data)
	}
	header, err := proto.Marshal(&uploadpb.Piece{PayloadKey: key[:], IsEncoded: level != effort.Raw, IsFast: level == effort.Fast})
	return piecelink.Payload{ID: uint64(index), Header: header, Ciphertext: *buffer, Release: func(bool) { buffers.Put(buffer) }}, err
}

// sendPayload queues payload for the link. A payload that is still queued when the link ends gets no Release.
func (s *pieceSender) sendPayload(ctx context.Context, payload piecelink.Payload) error {
	if s.window.Acquire(ctx, int64(len(payload.Ciphertext))) != nil {
		return context.Cause(ctx)
	}
	s.unconfirmedBytes.Add(int64(len(payload.Ciphertext)))
	select {
	case s.payloads <- payload:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
