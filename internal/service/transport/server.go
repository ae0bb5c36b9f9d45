package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"rackswarm/internal/format/credentials"
)

const (
	// MaxConnectionCount bounds the open connections of a Server.
	MaxConnectionCount = 16384
	// MaxHandshakeCount bounds the connections that are not authenticated yet.
	// Further ones wait in the kernel's accept queue.
	MaxHandshakeCount = 1024

	// maxHandshakeSlotWait is how long the pending handshakes may all stall while a
	// connection waits. Idle clients, such as a port scanner, then lose their slots.
	maxHandshakeSlotWait = time.Second

	acceptRetryDelay = 50 * time.Millisecond
	warningInterval  = 10 * time.Second
)

// StreamHandler serves one connection. The Server closes conn when the handler
// returns or ctx ends.
type StreamHandler func(ctx context.Context, conn *Conn)

// Server dispatches authenticated connections by protocol. Register every
// handler before calling Serve.
type Server struct {
	trusted         *credentials.Credentials
	logger          *slog.Logger
	handlers        map[string]StreamHandler
	refusalHandlers map[string]StreamHandler
	viewerRoutes    *http.ServeMux
	publisherRoutes sync.Map // the set of names that AllowPublishers has opened
	downloaders     downloaderAccess
	connectionSlots *semaphore.Weighted
	handshakeSlots  *semaphore.Weighted
	queue           *HandshakeQueue // may be nil
	pendingSockets  sync.Map        // the set of net.Conn that hold a handshake slot
	warnings        rate.Sometimes  // unauthenticated clients must not flood the log
}

// NewServer returns a Server that presents and trusts the given credentials.
func NewServer(trusted *credentials.Credentials, logger *slog.Logger) *Server {
	return &Server{
		trusted:         trusted,
		logger:          logger,
		handlers:        map[string]StreamHandler{},
		refusalHandlers: map[string]StreamHandler{},
		viewerRoutes:    newViewerRoutes(),
		connectionSlots: semaphore.NewWeighted(MaxConnectionCount),
		handshakeSlots:  semaphore.NewWeighted(MaxHandshakeCount),
		warnings:        rate.Sometimes{Interval: warningInterval},
	}
}

// HandleStream registers handler for an ALPN protocol name, which includes a version.
func (s *Server) HandleStream(protocol string, handler StreamHandler) {
	s.handlers[protocol] = handler
}

// HandleHTTP registers the one handler of HTTP/1.1 requests.
func (s *Server) HandleHTTP(handler http.Handler) {
	s.HandleStream(httpProtocol, func(ctx context.Context, conn *Conn) {
		serveHTTP(ctx, conn, s.restrictPublishers(handler), s.logger)
	})
}

// Serve accepts connections until ctx ends, then closes listener and every
// connection, waits for the handlers, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })

	config := s.trusted.ServerTLSConfig()
	config.NextProtos = s.listServedProtocols()
	if s.queue != nil {
		connections.Go(func() { s.releaseHandshakes(ctx) })
	}
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			if s.reserveSlots(ctx, socket) {
				connections.Go(func() { s.serveConnection(ctx, socket, config) })
			}
		case ctx.Err() != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default: // such as EMFILE, which ends when connections close
			s.warnings.Do(func() { s.logger.Warn("accept failed", "error", err) })
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

// reserveSlots takes a connection slot and a handshake slot, or closes socket.
func (s *Server) reserveSlots(ctx context.Context, socket net.Conn) (isReserved bool) {
	if !s.connectionSlots.TryAcquire(1) {
		s.warnings.Do(func() { s.logger.Warn("connection limit reached", "remote_address", socket.RemoteAddr().String()) })
		socket.Close()
		return false
	}
	if s.acquireHandshakeSlot(ctx) != nil {
		s.connectionSlots.Release(1)
		socket.Close()
		return false
	}
	s.pendingSockets.Store(socket, nil)
	return true
}

func (s *Server) acquireHandshakeSlot(ctx context.Context) error {
	defer time.AfterFunc(maxHandshakeSlotWait, s.evictPendingSockets).Stop()
	return s.handshakeSlots.Acquire(ctx, 1)
}

// releaseHandshakeSlot does nothing unless socket holds a slot.
func (s *Server) releaseHandshakeSlot(socket net.Conn) {
	if _, hasSlot := s.pendingSockets.LoadAndDelete(socket); hasSlot {
		s.handshakeSlots.Release(1)
	}
}

// evictPendingSockets lists the sockets before it closes any, since each freed slot admits a new client.
func (s *Server) evictPendingSockets() {
	for pending := range maps.Collect(s.pendingSockets.Range) {
		pending.(net.Conn).Close()
	}
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn, config *tls.Config) {
	defer s.connectionSlots.Release(1)
	config, leaveQueue := s.addQueueing(ctx, socket, config)
	defer leaveQueue()
	conn, err := performHandshake(ctx, socket, s.trusted, tls.Server, config)
	s.releaseHandshakeSlot(socket)
	if err != nil {
		// A client that disconnects is a port probe or a cancelled dial.
		if ctx.Err() == nil && !errors.Is(err, io.EOF) {
			s.warnings.Do(func() {
				s.logger.Warn("TLS handshake failed", "remote_address", socket.RemoteAddr().String(), "error", err)
			})
		}
		return
	}
	s.dispatchConnection(ctx, conn)
}

// dispatchConnection runs the handler of conn.protocol if the peer may use it, and then closes conn.
func (s *Server) dispatchConnection(ctx context.Context, conn *Conn) {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	defer stopClosing()

	protocol, isSameVersion := cutVersion(conn.protocol)
	if !isSameVersion {
		s.refuseOtherVersion(ctx, conn)
	} else if conn.peer.IsViewer() {
		s.serveViewer(ctx, conn, protocol)
	} else if handler, isRegistered := s.handlers[protocol]; isRegistered && (protocol == httpProtocol || s.isOpenTo(conn.peer, protocol)) {
		handler(ctx, conn)
	}
}
