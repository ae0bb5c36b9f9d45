package upload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

// confirmationDelay batches the confirmations of a fast link.
const confirmationDelay = 2 * time.Millisecond

// pieceReceiver is the origin's end of the link of one upload.
type pieceReceiver struct {
	upload *sharedUpload
	link   *piecelink.Link
	// unconfirmedBytes have started to arrive, and writtenBytes of them are written.
	unconfirmedBytes, writtenBytes atomic.Int64
}

// servePieces runs each link until the control connection of its upload ends.
func (s *Server) servePieces(ctx context.Context, conn *transport.Conn) {
	if !conn.GetPeer().CanSign() {
		return
	}
	_ = s.acceptor.Accept(conn, func(link *piecelink.Link, greeting []byte) { // The client reports a link that fails.
		uploadID, _ := binary.Uvarint(greeting)
		shared := s.joinUpload(uploadID, conn.GetPeer().Serial)
		if shared == nil {
			return
		}
		defer s.leaveUpload(shared)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(shared.control, cancel)()
		r := &pieceReceiver{upload: shared, link: link}
		link.Configure(piecelink.Options{MinConnectionCount: computeMinConnectionCount(shared.draft)})
		_ = link.Run(ctx, piecelink.Handlers{OpenPayload: r.openPayload})
	})
}

// openPayload takes the index of a piece as id.
func (r *pieceReceiver) openPayload(id uint64, sizeBytes int) (piecelink.Incoming, error) {
	pieces := r.upload.draft.Layout.Pieces
	if id >= uint64(len(pieces)) || sizeBytes > pieces[id].Size+transport.PayloadOverhead {
		return piecelink.Incoming{}, fmt.Errorf("payload %d of %d bytes is no piece of a draft of %d", id, sizeBytes, len(pieces))
	}
	if r.unconfirmedBytes.Add(int64(sizeBytes)) > maxUnconfirmedBytes {
		return piecelink.Incoming{}, fmt.Errorf("more than %d bytes are unconfirmed", maxUnconfirmedBytes)
	}
	buffer := takeBuffer(sizeBytes)
	finish := func(ctx context.Context, header []byte) error {
		defer buffers.Put(buffer)
		if err := r.receivePiece(int(id), header, *buffer); err != nil {
			// The link lasts until the client has the report, which a reset would overtake.
			r.upload.reportFailure(err)
			<-ctx.Done()
			return err
		}
		if r.writtenBytes.Add(int64(sizeBytes)) == int64(sizeBytes) {
			time.AfterFunc(confirmationDelay, r.sendConfirmation)
		}
		return nil
	}
	return piecelink.Incoming{Buffer: *buffer, Finish: finish, Abort: func() {}}, nil
}

func (r *pieceReceiver) sendConfirmation() {
	byteCount := r.writtenBytes.Swap(0)
	r.unconfirmedBytes.Add(-byteCount)
	r.link.SendMessage(binary.AppendUvarint(nil, uint64(byteCount)))
}

// receivePiece decrypts, verifies and writes a piece on the goroutine that has read its last block.
func (r *pieceReceiver) receivePiece(index int, header, ciphertext []byte) error {
	draft := r.upload.draft
	payload, err := decryptPayload(header, ciphertext)
	piece := ciphertext
	if payload.Encoded != nil {
		buffer := takeBuffer(draft.Layout.Pieces[index].Size)
		defer buffers.Put(buffer)
		piece = *buffer
	}
	var verified manifest.VerifiedPiece
	if err == nil {
		verified, err = r.upload.decodePiece(index, piece, &payload)
	}
	if err != nil {
		return fmt.Errorf("read piece %d: %w", index, err)
	}
	if draft.GetKnownSegmentCount() < draft.GetSegmentCount() {
		r.upload.earlyWriteTimes.Store(index, time.Now())
		defer r.upload.earlyWriteTimes.Delete(index)
	}
	return r.upload.WritePiece(verified, payload)
}

// decryptPayload decrypts in place. Payload.Encoded is nil for a raw piece.
func decryptPayload(encodedHeader, ciphertext []byte) (payload Payload, err error) {
	var header uploadpb.Piece
	if err := transport.DecodeMessage(encodedHeader, &header); err != nil {
		return payload, err
	}
	if keySize := len(header.GetPayloadKey()); keySize != transport.PayloadKeySize {
		return payload, fmt.Errorf("payload key has %d bytes, expected %d", keySize, transport.PayloadKeySize)
	}
	key := transport.PayloadKey(header.GetPayloadKey())
	if !header.GetIsEncoded() { // The hash authenticates a raw piece.
		key.XORKeyStream(ciphertext, ciphertext)
		return payload, nil
	}
	if len(ciphertext) <= transport.PayloadOverhead {
		return payload, fmt.Errorf("encoded payload has %d bytes, expected more than %d", len(ciphertext), transport.PayloadOverhead)
	}
	if payload.Encoded = ciphertext[:len(ciphertext)-transport.PayloadOverhead]; header.GetIsFast() {
		payload.Level = effort.Fast
	}
	if err := key.DecryptPayload(payload.Encoded, ciphertext); err != nil {
		return payload, transientError{err} // The network has changed the ciphertext.
	}
	return payload, nil
}

// decodePiece verifies piece, after it has decoded payload.Encoded into it unless that is nil. It sets payload.CoderID.
func (u *sharedUpload) decodePiece(index int, piece []byte, payload *Payload) (verified manifest.VerifiedPiece, err error) {
	encoded := payload.Encoded
	isDelta := encoded != nil && deltacodec.IsDelta(encoded)
	if isDelta {
		base := u.deltaBase.Load()
		if err = base.decodePiece(index, piece, encoded); err == nil {
			payload.CoderID = base.coder.GetID()
		}
	} else if encoded != nil {
		err = codec.Decode(piece, encoded)
	}
	if err == nil {
		verified, err = u.draft.VerifyPiece(index, piece)
	}
	if err != nil && isDelta {
		// The base may be damaged or evicted here, and the next attempt sends no delta.
		err = transientError{fmt.Errorf("decode delta: %w", err)}
	} else if errors.Is(err, manifest.ErrHashMismatch) && encoded == nil {
		err = transientError{fmt.Errorf("%w; the network may have changed the piece", err)}
	}
	return verified, err
}

// needsHashes reports whether a write that began before the last hash has lasted for heartbeatInterval.
func (u *sharedUpload) needsHashes() bool {
	for _, startTime := range u.earlyWriteTimes.Range {
		if time.Since(startTime.(time.Time)) > heartbeatInterval { //nolint:forcetypeassert // The map holds no other type.
			return true
		}
	}
	return false
}
