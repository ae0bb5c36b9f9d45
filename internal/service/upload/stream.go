package upload

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"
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
	// The next five fields are those of the OpenRequest.
	Publication       record.Position
	BaseDigest        manifest.Digest
	LaterBaseDigests  []manifest.Digest
	SkipsRehash       bool
	ReplicatedDigests []manifest.Digest
	// MaxBitsPerSecond caps the piece bytes as transferred. Zero is unlimited.
	MaxBitsPerSecond int64
	// DeltaBase may be set at any time. A failed attempt clears it.
	DeltaBase atomic.Pointer[DeltaBase]
	// Progress describes the current attempt.
	Progress Progress

	privateKey ed25519.PrivateKey
	pieceSize  int // of the largest piece
}

// Progress counts piece bytes.
type Progress struct {
	// OfferedBytes have been compared with the origin's pieces, NewBytes of them are
	// distinct and were missing there, and SentBytes of those have been sent.
	OfferedBytes, NewBytes, SentBytes atomic.Int64
	// WireBytes is SentBytes after encoding.
	WireBytes atomic.Int64
}

// GetStoredBytes returns how much of the release the origin had, or has been sent.
func (p *Progress) GetStoredBytes() int64 {
	return p.OfferedBytes.Load() - p.NewBytes.Load() + p.SentBytes.Load()
}

func (p *Progress) resetCounts() {
	p.OfferedBytes.Store(0)
	p.NewBytes.Store(0)
	p.SentBytes.Store(0)
	p.WireBytes.Store(0)
}

// NewTransfer returns the transfer of source, with a draft that is signed by a new key.
func NewTransfer(source *chunking.Source) (*Transfer, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	transfer := &Transfer{Reader: source.NewReader(), privateKey: privateKey, pieceSize: source.PieceSize}
	transfer.EncodedDraft = manifest.MarshalDraft(source.Layout, transfer.Reader.ListSegmentPieceCounts(), publicKey)
	transfer.Draft, err = manifest.ParseDraft(transfer.EncodedDraft)
	return transfer, err
}

// SendRelease sends the pieces that the origin lacks, in order and as they are hashed,
// and returns once the origin has written them. A failure of the source is a *SourceError,
// and an origin that lacks part of the base release causes chunking.ErrBasePiece.
func (c *Client) SendRelease(ctx context.Context, transfer *Transfer) (err error) {
	defer func() {
		if err != nil {
			transfer.DeltaBase.Store(nil)
			err = c.preferReportedError(err)
		}
	}()
	transfer.Progress.resetCounts()
	source, err := c.openUpload(ctx, transfer)
	if err != nil {
		return err
	}
	sender := c.newSender(transfer, source.uploadID)
	return sender.runWithLink(ctx, func(ctx context.Context) error {
		if err := sender.sendPass(ctx, source.readerPass, source.offerSegments); err != nil || len(source.deferred) == 0 {
			return err
		}
		return sender.resendPieces(ctx, slices.Sorted(slices.Values(source.deferred)))
	})
}

// preferReportedError returns the failure that the origin has sent, or else err.
// The origin ends the link with the control connection, so the link may fail first, without a cause.
func (c *Client) preferReportedError(err error) error {
	_, isSourceError := errors.AsType[*SourceError](err)
	if reported := c.control.reportedError.Load(); reported != nil && !isSourceError {
		return *reported
	}
	return err
}

// resendPieces reads the pieces at the ascending indexes again, in order, and sends them.
func (s *pieceSender) resendPieces(ctx context.Context, indexes []int) error {
	reader, err := s.transfer.Reader.NewRereader(indexes)
	if err != nil {
		return err
	}
	source := s.transfer.newPass(reader)
	return s.sendPass(ctx, source, func(ctx context.Context) error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return reader.Run(ctx) })
		group.Go(func() error { return source.queueWhenRead(ctx, indexes) })
		if err := group.Wait(); err != nil {
			return &SourceError{err}
		}
		return nil
	})
}

// readerPass is the sending of the pieces that one Reader reads.
type readerPass struct {
	*Transfer

	reader *chunking.Reader
	// queue has room for every piece, so that hashes run ahead of a slow link. It is closed after the last.
	queue chan queuedPiece
	// pendingCounts has the number of queued pieces of each of the reader's segments.
	pendingCounts []atomic.Int64

	deferredMutex sync.Mutex
	deferred      []int // the pieces that the reader no longer had in memory
}

type queuedPiece struct{ index, segmentIndex int }

func (t *Transfer) newPass(reader *chunking.Reader) *readerPass {
	return &readerPass{
		Transfer: t, reader: reader, queue: make(chan queuedPiece, len(t.Draft.Layout.Pieces)),
		pendingCounts: make([]atomic.Int64, len(reader.ListSegmentPieceCounts())),
	}
}

// queueWhenRead queues the pieces at the ascending indexes as the reader completes their segments.
func (p *readerPass) queueWhenRead(ctx context.Context, indexes []int) error {
	end := 0
	for segmentIndex, pieceCount := range p.reader.ListSegmentPieceCounts() {
		select {
		case <-p.reader.WatchSegment(segmentIndex):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		end += pieceCount
		count, _ := slices.BinarySearch(indexes, end)
		p.queueSegment(segmentIndex, indexes[:count])
		indexes = indexes[count:]
	}
	return nil
}

// queueSegment queues the pieces at indexes, which are all that is sent of a segment.
func (p *readerPass) queueSegment(segmentIndex int, indexes []int) {
	p.addPending(segmentIndex, len(indexes))
	for _, index := range indexes {
		p.queue <- queuedPiece{index, segmentIndex}
	}
}

// addPending releases a segment's memory once none of its pieces is queued.
func (p *readerPass) addPending(segmentIndex, count int) {
	if p.pendingCounts[segmentIndex].Add(int64(count)) == 0 {
		p.reader.ReleaseSegment(segmentIndex)
	}
}

// borrowPiece is Reader.BorrowPiece for a queued piece. If data is nil, the piece is deferred to the next pass.
func (p *readerPass) borrowPiece(piece queuedPiece) (data []byte, release func()) {
	defer p.addPending(piece.segmentIndex, -1)
	if data, release = p.reader.BorrowPiece(piece.index); data == nil {
		p.deferredMutex.Lock()
		defer p.deferredMutex.Unlock()
		p.deferred = append(p.deferred, piece.index)
	}
	return data, release
}

// hashOfferPass is the first pass of an attempt, which offers the hashes.
type hashOfferPass struct {
	*readerPass

	client   *Client
	uploadID uint64
	isQueued map[manifest.Digest]bool
}

func (c *Client) openUpload(ctx context.Context, transfer *Transfer) (*hashOfferPass, error) {
	request := &uploadpb.Open{
		DraftSize: uint32(len(transfer.EncodedDraft)), Publication: record.EncodePosition(transfer.Publication),
		BaseDigest: transfer.BaseDigest[:], SkipsRehash: transfer.SkipsRehash,
	}
	for _, digest := range transfer.LaterBaseDigests {
		request.LaterBaseDigests = append(request.LaterBaseDigests, digest[:])
	}
	for _, digest := range transfer.ReplicatedDigests {
		request.ReplicatedDigests = append(request.ReplicatedDigests, digest[:])
	}
	response, err := c.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Open{Open: request}}, transfer.EncodedDraft)
	if err != nil {
		return nil, err
	}
	return &hashOfferPass{readerPass: transfer.newPass(transfer.Reader), client: c, uploadID: response.GetUploadId(), isQueued: map[manifest.Digest]bool{}}, nil
}

// offerSegments sends each segment once it is hashed, and queues its missing pieces.
func (s *hashOfferPass) offerSegments(ctx context.Context) error {
	for next := 0; next < len(s.pendingCounts); {
		select {
		case <-s.Reader.WatchSegment(next):
		case <-s.client.needsHashes:
			s.Reader.DiscardPieces()
			continue
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		request := &uploadpb.AddHashes{Segments: s.signHashedSegments(next)}
		response, err := s.client.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_AddHashes{AddHashes: request}}, nil)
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
	return nil
}

// signHashedSegments returns one batch of the consecutive segments from first on that are hashed.
func (s *hashOfferPass) signHashedSegments(first int) (segments [][]byte) {
	for index, size := first, 0; index < len(s.pendingCounts) && size < maxBatchSize && wakeup.IsClosed(s.Reader.WatchSegment(index)); index++ {
		segments = append(segments, s.Draft.SignSegment(s.privateKey, index, s.Reader.GetHashes(index)))
		size += s.Draft.GetSegmentSize(index)
	}
	return segments
}

// queuePieces queues the leading pieces of missing that are in the segment, and returns the others.
func (s *hashOfferPass) queuePieces(segmentIndex int, missing []uint32) []uint32 {
	var indexes []int
	start, _ := s.Draft.GetSegmentRange(segmentIndex)
	for offset, hash := range s.Reader.GetHashes(segmentIndex) {
		index := start + offset
		size := int64(s.Draft.Layout.Pieces[index].Size)
		if len(missing) > 0 && int(missing[0]) == index {
			if missing = missing[1:]; !s.isQueued[hash] {
				s.isQueued[hash], indexes = true, append(indexes, index)
				s.Progress.NewBytes.Add(size)
			}
		}
		s.Progress.OfferedBytes.Add(size)
	}
	s.queueSegment(segmentIndex, indexes)
	return missing
}
