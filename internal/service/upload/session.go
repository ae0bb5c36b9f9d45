package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/wakeup"
)

var errNoUpload = errors.New("the connection has not opened an upload")

// session is one control connection at the origin. One goroutine handles its requests in
// order, and another sends heartbeats.
type session struct {
	server *Server
	conn   *transport.Conn
	upload atomic.Pointer[sharedUpload]

	sendMutex   sync.Mutex
	watchers    sync.WaitGroup
	failureOnce sync.Once
}

func (s *Server) serveConnection(ctx context.Context, conn *transport.Conn) {
	session := &session{server: s, conn: conn}
	switch {
	case !conn.GetPeer().CanSign():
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
	s.watchers.Go(func() {
		defer cancel() // ends a blocked request once the client is gone
		s.sendHeartbeats(ctx)
	})
	err := s.handleRequests(ctx)
	// The report precedes the end of the upload, which would fail the link without a cause.
	if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && ctx.Err() == nil {
		s.sendFailure(err)
	}
	cancel()
	s.replaceUpload(nil)
	s.conn.Close()
	s.watchers.Wait()
}

func (s *session) sendHeartbeats(ctx context.Context) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			// A heartbeat promises progress, which an origin with a hung disk cannot make.
			if err := s.server.config.Backend.CheckHealth(); err != nil {
				_ = s.sendResponse(encodeFailure(transientError{err})) // The client otherwise notices the silence.
				wakeup.Sleep(ctx, heartbeatInterval)                   // lets the report precede the end of the link
				return
			}
			shared := s.upload.Load()
			if s.sendResponse(&uploadpb.Response{IsHeartbeat: true, NeedsHashes: shared != nil && shared.needsHashes()}) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *session) sendResponse(response *uploadpb.Response) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.conn.WriteMessage(response)
}

// sendFailure reports err and discards input until the client disconnects, since
// closing a socket with unread input resets it and may discard the report.
func (s *session) sendFailure(err error) {
	if s.conn.SetDeadline(time.Now().Add(silenceTimeout)) == nil {
		s.reportFailure(err)
		_, _ = io.Copy(io.Discard, s.conn) // ends with the connection
	}
}

// reportFailure sends the first error of the session. It is safe for concurrent use.
func (s *session) reportFailure(err error) {
	s.failureOnce.Do(func() {
		s.server.config.Logger.Warn("publication request failed", "remote_address", s.conn.RemoteAddr().String(), "error", err)
		_ = s.sendResponse(encodeFailure(err)) // The client otherwise notices the end of the connection.
	})
}

func (s *session) replaceUpload(shared *sharedUpload) {
	if previous := s.upload.Swap(shared); previous != nil {
		s.server.leaveUpload(previous)
	}
}

func encodeFailure(err error) *uploadpb.Response {
	_, isTransient := errors.AsType[transientError](err)
	isTransient = isTransient || errors.Is(err, io.ErrUnexpectedEOF) // A proxy has closed one direction.
	failure := &uploadpb.Failure{Message: strings.ToValidUTF8(err.Error(), "?"), IsTransient: isTransient}
	if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused {
		for _, digest := range refusal.DeletionDigests {
			failure.DeletionDigests = append(failure.DeletionDigests, digest[:])
		}
		failure.SpareBytes = refusal.SpareBytes
	}
	return &uploadpb.Response{Failure: failure}
}

// handleRequests returns the first error, which is io.EOF after a clean disconnect.
func (s *session) handleRequests(ctx context.Context) error {
	if err := s.server.config.Backend.WaitReady(ctx); err != nil {
		return transientError{err}
	}
	for hasOpened := false; ; {
		var request uploadpb.Request
		if err := s.conn.ReadMessage(&request, maxRequestSize); errors.Is(err, os.ErrDeadlineExceeded) {
			return transientError{fmt.Errorf("the publisher sent no request for %s", clientTimeout)}
		} else if err != nil {
			return err
		}
		if err := s.handleRequest(ctx, &request); err != nil {
			return err
		}
		if hasOpened = hasOpened || request.GetOpen() != nil; hasOpened {
			if err := s.conn.SetReadDeadline(time.Now().Add(clientTimeout)); err != nil {
				return err
			}
		}
	}
}

func (s *session) handleRequest(ctx context.Context, request *uploadpb.Request) error {
	switch kind := request.GetKind().(type) {
	case *uploadpb.Request_GetManifests:
		return s.sendManifests(kind.GetManifests)
	case *uploadpb.Request_FindRelease:
		return s.sendRelease(kind.FindRelease)
	case *uploadpb.Request_ReadFile:
		return s.sendFileRange(kind.ReadFile)
	case *uploadpb.Request_ChecksumFile:
		return s.sendChecksum(ctx, kind.ChecksumFile)
	case *uploadpb.Request_Open:
		return s.openUpload(ctx, kind.Open)
	case *uploadpb.Request_AddHashes:
		return s.addHashes(kind.AddHashes.GetSegments())
	case *uploadpb.Request_SetDeltaBase:
		return s.setDeltaBase(kind.SetDeltaBase)
	case *uploadpb.Request_Ping:
		return s.sendResponse(&uploadpb.Response{})
	case *uploadpb.Request_Finish:
		return s.finishUpload()
	case *uploadpb.Request_AddRecord:
		if err := s.addRecord(ctx, kind.AddRecord.GetEnvelope()); err != nil {
			return err
		}
		return s.sendResponse(&uploadpb.Response{})
	default:
		return errors.New("unknown request kind; the origin may be older than the command")
	}
}

func decodeDigest(encoded []byte) (manifest.Digest, error) {
	if len(encoded) != len(manifest.Digest{}) {
		return manifest.Digest{}, fmt.Errorf("digest has %d bytes, expected %d", len(encoded), len(manifest.Digest{}))
	}
	return manifest.Digest(encoded), nil
}

// openUpload starts an upload that ends with ctx.
func (s *session) openUpload(ctx context.Context, request *uploadpb.Open) (err error) {
	if request.GetDraftSize() > manifest.MaxEncodedSize {
		return fmt.Errorf("draft of %d bytes exceeds the limit of %d", request.GetDraftSize(), manifest.MaxEncodedSize)
	}
	encoded := make([]byte, request.GetDraftSize())
	if _, err := io.ReadFull(s.conn, encoded); err != nil {
		return fmt.Errorf("read draft: %w", err)
	}
	opened := OpenRequest{
		EncodedDraft: encoded, Publication: record.DecodePosition(request.GetPublication()),
		SkipsRehash: request.GetSkipsRehash(), ChannelScope: s.conn.GetPeer().Channel, Ended: ctx.Done(),
	}
	if opened.ReplicatedDigests, err = decodeFirstDigests(request.GetReplicatedDigests(), MaxReplicatedCount); err != nil {
		return err
	}
	if opened.LaterBaseDigests, err = decodeFirstDigests(request.GetLaterBaseDigests(), record.MaxVariantCount); err != nil {
		return err
	}
	if len(request.GetBaseDigest()) > 0 {
		if opened.BaseDigest, err = decodeDigest(request.GetBaseDigest()); err != nil {
			return err
		}
	}
	shared, err := s.server.openUpload(ctx, s, opened)
	if err != nil {
		return err
	}
	s.replaceUpload(shared)
	return s.sendResponse(&uploadpb.Response{UploadId: shared.id})
}

// decodeFirstDigests disregards the entries of encoded beyond maxCount.
func decodeFirstDigests(encoded [][]byte, maxCount int) (digests []manifest.Digest, err error) {
	for _, encodedDigest := range encoded[:min(len(encoded), maxCount)] {
		digest, err := decodeDigest(encodedDigest)
		if err != nil {
			return nil, err
		}
		digests = append(digests, digest)
	}
	return digests, nil
}

func (s *session) addHashes(segments [][]byte) error {
	shared := s.upload.Load()
	if shared == nil {
		return errNoUpload
	}
	missing, err := shared.addSegments(segments)
	if err != nil {
		return err
	}
	response := &uploadpb.Response{}
	for _, index := range missing {
		response.MissingPieces = append(response.MissingPieces, uint32(index))
	}
	return s.sendResponse(response)
}

func (s *session) finishUpload() error {
	shared := s.upload.Load()
	if shared == nil {
		return errNoUpload
	}
	if err := shared.Finish(); err != nil {
		return transientError{fmt.Errorf("make the release durable: %w", err)}
	}
	return s.sendResponse(&uploadpb.Response{})
}
