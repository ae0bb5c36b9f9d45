package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

var errNoUpload = errors.New("the connection has not opened or joined an upload")

// session is one connection at the origin. One goroutine handles its requests in
// order, and another sends heartbeats.
type session struct {
	server *Server
	conn   *transport.Conn

	upload           *sharedUpload
	pieceBuffer      []byte
	compressedBuffer []byte

	sendMutex    sync.Mutex
	sentEnvelope []byte
}

func (s *Server) serveConnection(ctx context.Context, conn *transport.Conn) {
	session := &session{server: s, conn: conn}
	switch {
	case !conn.IsOperator():
		session.sendFailure(errors.New("node credentials cannot publish; use the operator credentials"))
	case !s.connectionSlots.TryAcquire(1):
		session.sendFailure(transientError{fmt.Errorf("the limit of %d upload connections is reached", maxConnectionCount)})
	default:
		defer s.connectionSlots.Release(1)
		session.serveRequests(ctx)
	}
}

func (s *session) serveRequests(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var heartbeats sync.WaitGroup
	heartbeats.Go(func() {
		defer cancel() // ends a blocked request once the client is gone
		s.sendHeartbeats(ctx)
	})
	err := s.handleRequests(ctx)
	if s.upload != nil {
		s.server.leaveUpload(s.upload)
	}
	if !errors.Is(err, io.EOF) && ctx.Err() == nil {
		s.sendFailure(err)
	}
	cancel()
	s.conn.Close()
	heartbeats.Wait()
}

func (s *session) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if s.sendResponse(&uploadpb.Response{IsHeartbeat: true}) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// sendResponse adds the newest record to response if the client lacks it.
func (s *session) sendResponse(response *uploadpb.Response) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if newest := s.server.getNewestEnvelope(); !bytes.Equal(newest, s.sentEnvelope) {
		response.NewestEnvelope, s.sentEnvelope = newest, newest
	}
	return s.conn.WriteMessage(response)
}

// sendFailure reports err and discards input until the client disconnects, since
// closing a socket with unread input resets it and may discard the report.
func (s *session) sendFailure(err error) {
	s.server.config.Logger.Warn("publication request failed", "remote_address", s.conn.RemoteAddr().String(), "error", err)
	_, isTransient := errors.AsType[transientError](err)
	failure := &uploadpb.Failure{Message: string(bytes.ToValidUTF8([]byte(err.Error()), []byte("?"))), IsTransient: isTransient}
	if s.conn.SetDeadline(time.Now().Add(silenceTimeout)) == nil && s.conn.WriteMessage(&uploadpb.Response{Failure: failure}) == nil {
		_, _ = io.Copy(io.Discard, s.conn) // ends with the connection
	}
}

// handleRequests returns the first error, which is io.EOF after a clean disconnect.
func (s *session) handleRequests(ctx context.Context) error {
	if err := s.server.config.Backend.WaitCaughtUp(ctx); err != nil {
		return transientError{fmt.Errorf("catch up with the fleet: %w", err)}
	}
	for {
		var request uploadpb.Request
		if err := s.conn.ReadMessage(&request, maxRequestSize); err != nil {
			return err
		}
		if err := s.handleRequest(ctx, &request); err != nil {
			return err
		}
	}
}

func (s *session) handleRequest(ctx context.Context, request *uploadpb.Request) error {
	switch kind := request.GetKind().(type) {
	case *uploadpb.Request_GetHead:
		release := s.server.names.findRelease(kind.GetHead.GetReleaseName())
		return s.sendResponse(&uploadpb.Response{NamedRelease: record.EncodeRelease(release)})
	case *uploadpb.Request_Open:
		return s.openUpload(ctx, int64(kind.Open.GetManifestSize()))
	case *uploadpb.Request_Join:
		return s.attachUpload(s.server.joinUpload(kind.Join.GetUploadId()))
	case *uploadpb.Request_Piece:
		return s.receivePiece(int(kind.Piece.GetIndex()), int(kind.Piece.GetCompressedSize()))
	case *uploadpb.Request_Flush:
		return s.sendResponse(&uploadpb.Response{})
	case *uploadpb.Request_WaitDurable:
		return s.waitDurable(ctx)
	case *uploadpb.Request_Commit:
		isCommitted, err := s.server.commitRecord(kind.Commit.GetParentEnvelope(), kind.Commit.GetEnvelope(), s.upload)
		if err != nil {
			return err
		}
		return s.sendResponse(&uploadpb.Response{IsCommitted: isCommitted})
	default:
		return errors.New("unknown request kind; the origin may be older than the command")
	}
}

// attachUpload replaces the upload of the connection, unless err is set.
func (s *session) attachUpload(shared *sharedUpload, err error) error {
	if err != nil {
		return err
	}
	if s.upload != nil {
		s.server.leaveUpload(s.upload)
	}
	s.upload = shared
	return nil
}

func (s *session) openUpload(ctx context.Context, manifestSize int64) error {
	if manifestSize > manifest.MaxEncodedSize {
		return fmt.Errorf("manifest of %d bytes exceeds the limit of %d", manifestSize, manifest.MaxEncodedSize)
	}
	encoded := make([]byte, manifestSize)
	if _, err := io.ReadFull(s.conn, encoded); err != nil {
		return fmt.Errorf("read manifest: %w", err)
	}
	if err := s.attachUpload(s.server.openUpload(ctx, encoded)); err != nil {
		return err
	}
	response := &uploadpb.Response{UploadId: s.upload.id}
	for _, index := range s.upload.ListMissingPieces() {
		response.MissingPieces = append(response.MissingPieces, uint32(index))
	}
	return s.sendResponse(response)
}

func (s *session) receivePiece(index, compressedSize int) error {
	if s.upload == nil {
		return errNoUpload
	}
	pieces := s.upload.manifest.Pieces
	if index >= len(pieces) {
		return fmt.Errorf("piece index %d is out of range for %d pieces", index, len(pieces))
	}
	if err := s.readPiece(pieces[index].Size, compressedSize); err != nil {
		return fmt.Errorf("read piece %d: %w", index, err)
	}
	verified, err := s.upload.manifest.VerifyPiece(index, s.pieceBuffer)
	if err != nil {
		return fmt.Errorf("a source file changed after it was hashed: %w", err)
	}
	return s.upload.WritePiece(verified)
}

// readPiece fills pieceBuffer with size bytes.
func (s *session) readPiece(size, compressedSize int) error {
	s.pieceBuffer = resizeBuffer(s.pieceBuffer, size)
	if compressedSize == 0 {
		_, err := io.ReadFull(s.conn, s.pieceBuffer)
		return err
	}
	if compressedSize >= size {
		return fmt.Errorf("compressed size %d is not below the piece size %d", compressedSize, size)
	}
	s.compressedBuffer = resizeBuffer(s.compressedBuffer, compressedSize)
	if _, err := io.ReadFull(s.conn, s.compressedBuffer); err != nil {
		return err
	}
	return codec.Decode(s.pieceBuffer, s.compressedBuffer)
}

func (s *session) waitDurable(ctx context.Context) error {
	if s.upload == nil {
		return errNoUpload
	}
	if err := s.upload.WaitDurable(ctx); err != nil {
		return transientError{fmt.Errorf("make the release durable: %w", err)}
	}
	s.upload.isDurable.Store(true)
	return s.sendResponse(&uploadpb.Response{})
}

// resizeBuffer returns size bytes of unspecified content, reusing buffer if possible.
func resizeBuffer(buffer []byte, size int) []byte {
	return slices.Grow(buffer[:0], size)[:size]
}
