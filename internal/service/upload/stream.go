package upload

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/wakeup"
)

// Transfer is a release that is sent while it is read. It may be sent again after a
// failure, to the same origin or another.
type Transfer struct {
	// Reader is run by the caller. The transfer releases each segment once it is sent.
	Reader       *chunking.Reader
	Draft        *manifest.Draft
	EncodedDraft []byte
	// Publication and BaseDigest are those of the OpenRequest.
	Publication record.Position
	BaseDigest  manifest.Digest
	// MaxBitsPerSecond caps the piece bytes as transferred. Zero is unlimited.
	MaxBitsPerSecond int64
	// MaxEarlyBytes limits what is sent before the origin has accepted every hash, and with
	// them the release's size. The other pieces are then read again. It is unlimited at first.
	MaxEarlyBytes int64
	// Progress describes the current attempt.
	Progress Progress

	privateKey ed25519.PrivateKey
}

// Progress counts raw piece bytes.
type Progress struct {
	// OfferedBytes have been compared with the origin's pieces, NewBytes of them are
	// distinct and were missing there, and SentBytes of those have been sent.
	OfferedBytes, NewBytes, SentBytes atomic.Int64
}

// NewTransfer returns the transfer of source, with a draft that is signed by a new key.
func NewTransfer(source *chunking.Source) (*Transfer, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	transfer := &Transfer{Reader: source.NewReader(), MaxEarlyBytes: math.MaxInt64, privateKey: privateKey}
	transfer.EncodedDraft = manifest.MarshalDraft(source.Layout, transfer.Reader.ListSegmentPieceCounts(), publicKey)
	transfer.Draft, err = manifest.ParseDraft(transfer.EncodedDraft)
	return transfer, err
}

// SendRelease sends the pieces that the origin lacks, in order and as they are hashed,
// and returns once the origin has written them. A failure of the source is a *SourceError.
func (c *Client) SendRelease(ctx context.Context, transfer *Transfer) error {
	source, err := c.openStream(ctx, transfer)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return source.offerSegments(ctx) })
	limiter := newLimiter(transfer.MaxBitsPerSecond)
	for _, connection := range c.data {
		sender := &pieceSender{connection: connection, limiter: limiter}
		group.Go(func() error { return sender.sendQueue(ctx, source, c.uploadID) })
	}
	return group.Wait()
}

// stream is one attempt of a Transfer.
type stream struct {
	*Transfer

	control *connection
	// queue has room for every piece, so that hashes run ahead of a slow link. It is closed after the last.
	queue    chan queuedPiece
	deferred []queuedPiece // beyond MaxEarlyBytes
	isQueued map[manifest.Digest]bool
	// pendingCounts has each segment's number of queued pieces, plus one while it is being offered.
	pendingCounts []atomic.Int64
}

type queuedPiece struct {
	index        int
	segmentIndex int // of the segment that waits for the piece, or noSegment
}

const noSegment = -1

func (c *Client) openStream(ctx context.Context, transfer *Transfer) (*stream, error) {
	request := &uploadpb.Open{DraftSize: uint32(len(transfer.EncodedDraft)), Publication: record.EncodePosition(transfer.Publication), BaseDigest: transfer.BaseDigest[:]}
	response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Open{Open: request}}, transfer.EncodedDraft)
	if err != nil {
		return nil, err
	}
	c.uploadID = response.GetUploadId()
	transfer.Progress.OfferedBytes.Store(0)
	transfer.Progress.NewBytes.Store(0)
	transfer.Progress.SentBytes.Store(0)
	return &stream{
		Transfer: transfer, control: c.control, queue: make(chan queuedPiece, len(transfer.Draft.Layout.Pieces)),
		isQueued: map[manifest.Digest]bool{}, pendingCounts: make([]atomic.Int64, transfer.Draft.GetSegmentCount()),
	}, nil
}

// offerSegments sends each segment once it is hashed, and queues its missing pieces.
func (s *stream) offerSegments(ctx context.Context) error {
	for next := 0; next < len(s.pendingCounts); {
		select {
		case <-s.Reader.WatchSegment(next):
		case <-s.control.closed:
			return s.control.explainFailure(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		request := &uploadpb.AddHashes{Segments: s.signHashedSegments(next)}
		response, err := s.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_AddHashes{AddHashes: request}}, nil)
		if err != nil {
			return err
		}
		missing := response.GetMissingPieces()
		for range request.GetSegments() {
			missing = s.queuePieces(next, missing)
			next++
		}
		if len(missing) > 0 {
			return fmt.Errorf("the origin asks for piece %d, which is out of order or was not offered", missing[0])
		}
	}
	for _, piece := range s.deferred {
		s.queue <- piece
	}
	close(s.queue)
	return nil
}

// signHashedSegments returns one batch of the consecutive segments from first on that are hashed.
func (s *stream) signHashedSegments(first int) (segments [][]byte) {
	for index, size := first, 0; index < len(s.pendingCounts) && size < maxBatchSize && wakeup.IsClosed(s.Reader.WatchSegment(index)); index++ {
		segments = append(segments, s.Draft.SignSegment(s.privateKey, index, s.Reader.GetHashes(index)))
		size += s.Draft.GetSegmentSize(index)
	}
	return segments
}

// queuePieces queues the leading pieces of missing that are in the segment, and returns the others.
func (s *stream) queuePieces(segmentIndex int, missing []uint32) []uint32 {
	s.pendingCounts[segmentIndex].Store(1)
	defer s.completeWork(segmentIndex)
	start, _ := s.Draft.GetSegmentRange(segmentIndex)
	for offset, hash := range s.Reader.GetHashes(segmentIndex) {
		index := start + offset
		if len(missing) > 0 && int(missing[0]) == index {
			missing = missing[1:]
			if !s.isQueued[hash] {
				s.isQueued[hash] = true
				s.queuePiece(index, segmentIndex)
			}
		}
		s.Progress.OfferedBytes.Add(int64(s.Draft.Layout.Pieces[index].Size))
	}
	return missing
}

func (s *stream) queuePiece(index, segmentIndex int) {
	if s.Progress.NewBytes.Add(int64(s.Draft.Layout.Pieces[index].Size)) > s.MaxEarlyBytes {
		s.deferred = append(s.deferred, queuedPiece{index, noSegment})
		return
	}
	s.pendingCounts[segmentIndex].Add(1)
	s.queue <- queuedPiece{index, segmentIndex}
}

// completeWork releases a segment's memory after its last piece.
func (s *stream) completeWork(segmentIndex int) {
	if segmentIndex != noSegment && s.pendingCounts[segmentIndex].Add(-1) == 0 {
		s.Reader.ReleaseSegment(segmentIndex)
	}
}
