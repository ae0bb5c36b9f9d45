package upload

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/codec"
	"rackswarm/internal/upload/uploadpb"
)

// compressionThreshold is the rate of one connection, in bytes per second, below
// which the link is slower than the encoder, so that compression saves time.
const compressionThreshold = 64e6

// ReadPieceFunc reads the piece at index into buffer, which has the piece's size.
// It is called concurrently.
type ReadPieceFunc func(index int, buffer []byte) ([]byte, error)

// SendPieces sends the pieces at indexes, starting them in order, and returns once
// the origin has written them. It adds the raw size of each piece to sentBytes.
// An error of readPiece is returned unchanged.
func (c *Client) SendPieces(ctx context.Context, indexes []int, readPiece ReadPieceFunc, sentBytes *atomic.Int64) error {
	queue := make(chan int, len(indexes))
	for _, index := range indexes {
		queue <- index
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for _, connection := range c.data[:min(len(c.data), len(indexes))] {
		sender := &pieceSender{client: c, connection: connection, readPiece: readPiece, sentBytes: sentBytes}
		group.Go(func() error { return sender.sendQueue(ctx, queue) })
	}
	return group.Wait()
}

// pieceSender sends pieces on one data connection without waiting for responses.
type pieceSender struct {
	client     *Client
	connection *connection
	readPiece  ReadPieceFunc
	sentBytes  *atomic.Int64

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
		data, err := s.readPiece(index, s.pieceBuffer)
		if err != nil {
			return err
		}
		if s.sendPiece(index, data) != nil {
			return s.connection.explainFailure(ctx)
		}
		s.sentBytes.Add(int64(len(data)))
	}
	_, err := s.connection.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Flush{Flush: &uploadpb.Flush{}}}, nil)
	return err
}

func (s *pieceSender) sendPiece(index int, data []byte) error {
	header := &uploadpb.Piece{Index: uint32(index)}
	if float64(s.writtenBytes) < compressionThreshold*s.writeDuration.Seconds() {
		s.compressedBuffer = resizeBuffer(s.compressedBuffer, len(data))
		if compressed, isSmaller := codec.Encode(s.compressedBuffer, data); isSmaller {
			data, header.CompressedSize = compressed, uint32(len(compressed))
		}
	}
	startTime := time.Now()
	err := s.connection.sendRequest(&uploadpb.Request{Kind: &uploadpb.Request_Piece{Piece: header}}, data)
	s.writtenBytes += len(data)
	s.writeDuration += time.Since(startTime)
	return err
}
