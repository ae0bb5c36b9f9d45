package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload/uploadpb"
)

// maxBaseFailureCount failed reads end the use of a DeltaBase, whose files have probably been changed or removed.
const maxBaseFailureCount = 64

// DeltaBase is a release that both the publisher and the origin can read, so that pieces can be uploaded as deltas.
type DeltaBase struct {
	digest     manifest.Digest
	encodedMap []byte
	coder      *deltacoder.Coder
}

// NewDeltaBase returns the DeltaBase of the draft with layout. base has the manifest with digest, to which encodedMap refers.
func NewDeltaBase(digest manifest.Digest, base deltacoder.Base, encodedMap []byte, layout *manifest.Manifest) (*DeltaBase, error) {
	deltaMap, err := deltamap.Parse(encodedMap)
	if err != nil {
		return nil, err
	}
	coder, err := deltacoder.New(record.DeltaBase{BaseDigest: digest, MapDigest: manifest.ComputeDigest(encodedMap)}, 0, deltaMap, base, layout)
	if err != nil {
		return nil, err
	}
	return &DeltaBase{digest: digest, encodedMap: encodedMap, coder: coder}, nil
}

// deltaEncoder is one attempt's use of a DeltaBase. It is safe for concurrent use.
type deltaEncoder struct {
	offerOnce    sync.Once
	isAccepted   bool
	failureCount atomic.Int64
}

// encodePiece encodes piece into buffer, if base is not nil and the origin has it too.
func (e *deltaEncoder) encodePiece(ctx context.Context, client *Client, base *DeltaBase, index int, level effort.Level, buffer, piece []byte) (encoded []byte, isSmaller bool) {
	if base == nil || e.failureCount.Load() >= maxBaseFailureCount || !base.coder.HasBase(index) {
		return nil, false
	}
	e.offerOnce.Do(func() {
		request := &uploadpb.SetDeltaBase{ManifestDigest: base.digest[:], MapSize: uint32(len(base.encodedMap))}
		// A failure closes the connection, which ends the attempt.
		response, _ := client.control.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_SetDeltaBase{SetDeltaBase: request}}, base.encodedMap)
		e.isAccepted = response.GetHasDeltaBase()
	})
	if !e.isAccepted {
		return nil, false
	}
	encoded, isSmaller, err := base.coder.EncodePiece(index, level, buffer, piece)
	if err != nil {
		e.failureCount.Add(1)
	}
	return encoded, isSmaller
}

func (s *session) setDeltaBase(request *uploadpb.SetDeltaBase) error {
	shared := s.upload.Load()
	digest, err := decodeDigest(request.GetManifestDigest())
	switch {
	case err != nil:
		return err
	case shared == nil:
		return errNoUpload
	case request.GetMapSize() > record.MaxDeltaMapSize:
		return fmt.Errorf("delta map of %d bytes exceeds the limit of %d", request.GetMapSize(), record.MaxDeltaMapSize)
	}
	encodedMap := make([]byte, request.GetMapSize())
	if _, err := io.ReadFull(s.conn, encodedMap); err != nil {
		return fmt.Errorf("read delta map: %w", err)
	}
	stored, err := s.server.config.Backend.OpenDeltaBase(digest)
	if err != nil || !stored.IsComplete() {
		return s.sendResponse(&uploadpb.Response{})
	}
	base, err := NewDeltaBase(digest, stored, encodedMap, shared.draft.Layout)
	if err != nil {
		return err
	}
	shared.deltaBase.Store(base)
	return s.sendResponse(&uploadpb.Response{HasDeltaBase: true})
}

// decodePiece fills piece from its delta. The base is not verified, since the piece is.
func (b *DeltaBase) decodePiece(index int, piece, encoded []byte) error {
	if b == nil {
		return errors.New("the upload has no delta base")
	}
	if err := b.coder.ReadBase(index, piece, false); err != nil {
		return err
	}
	return deltacodec.Decode(piece, encoded, piece)
}
