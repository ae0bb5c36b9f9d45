package upload

import (
	"errors"
	"fmt"
	"io"
	"time"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

// receivePiece decrypts, verifies and writes a piece on the connection's goroutine
// and in its buffers, which thus stay in one core's cache.
func (s *session) receivePiece(header *uploadpb.Piece) error {
	if s.upload == nil {
		return errNoUpload
	}
	index, draft := int(header.GetIndex()), s.upload.draft
	if index >= len(draft.Layout.Pieces) {
		return fmt.Errorf("piece index %d is out of range for %d pieces", index, len(draft.Layout.Pieces))
	}
	payload, err := s.readPayload(header, draft.Layout.Pieces[index].Size)
	var verified manifest.VerifiedPiece
	if err == nil {
		verified, err = s.decodePiece(index, &payload)
	}
	if err != nil {
		return fmt.Errorf("read piece %d: %w", index, err)
	}
	if draft.GetKnownSegmentCount() < draft.GetSegmentCount() {
		s.earlyWriteTime.Store(new(time.Now()))
		defer s.earlyWriteTime.Store(nil)
	}
	return s.upload.WritePiece(verified, payload)
}

// readPayload resizes pieceBuffer to pieceSize, and reads a raw piece into it, or an encoded one into encodedBuffer.
func (s *session) readPayload(header *uploadpb.Piece, pieceSize int) (payload Payload, err error) {
	encodedSize := int(header.GetEncodedSize())
	if encodedSize >= pieceSize {
		return payload, fmt.Errorf("encoded size %d is not below the piece size %d", encodedSize, pieceSize)
	}
	s.pieceBuffer = resizeBuffer(s.pieceBuffer, pieceSize)
	plaintext := s.pieceBuffer
	if encodedSize > 0 {
		s.encodedBuffer = resizeBuffer(s.encodedBuffer, encodedSize+transport.PayloadOverhead)[:encodedSize]
		plaintext, payload.Encoded = s.encodedBuffer, s.encodedBuffer
	}
	if header.GetIsFast() {
		payload.Level = effort.Fast
	}
	if s.detachedReader == nil {
		_, err = io.ReadFull(s.conn, plaintext)
		return payload, err
	}
	if keySize := len(header.GetPayloadKey()); keySize != transport.PayloadKeySize {
		return payload, fmt.Errorf("payload key has %d bytes, expected %d", keySize, transport.PayloadKeySize)
	}
	key := transport.PayloadKey(header.GetPayloadKey())
	if encodedSize == 0 { // The hash authenticates a raw piece.
		if _, err = io.ReadFull(s.detachedReader, plaintext); err == nil {
			key.XORKeyStream(plaintext, plaintext)
		}
		return payload, err
	}
	ciphertext := plaintext[:encodedSize+transport.PayloadOverhead]
	if _, err := io.ReadFull(s.detachedReader, ciphertext); err != nil {
		return payload, err
	}
	if err := key.DecryptPayload(plaintext, ciphertext); err != nil {
		return payload, transientError{err} // The network has changed the ciphertext.
	}
	return payload, nil
}

// decodePiece verifies pieceBuffer, after it has decoded payload.Encoded into it unless that is nil. It sets payload.CoderID.
func (s *session) decodePiece(index int, payload *Payload) (verified manifest.VerifiedPiece, err error) {
	encoded := payload.Encoded
	isDelta := encoded != nil && deltacodec.IsDelta(encoded)
	if isDelta {
		base := s.upload.deltaBase.Load()
		if err = base.decodePiece(index, s.pieceBuffer, encoded); err == nil {
			payload.CoderID = base.coder.GetID()
		}
	} else if encoded != nil {
		err = codec.Decode(s.pieceBuffer, encoded)
	}
	if err == nil {
		verified, err = s.upload.draft.VerifyPiece(index, s.pieceBuffer)
	}
	if err != nil && isDelta {
		// The base may be damaged or evicted here, and the next attempt sends no delta.
		err = transientError{fmt.Errorf("decode delta: %w", err)}
	} else if errors.Is(err, manifest.ErrHashMismatch) && encoded == nil && s.detachedReader != nil {
		err = transientError{fmt.Errorf("%w; the network may have changed the piece", err)}
	}
	return verified, err
}
