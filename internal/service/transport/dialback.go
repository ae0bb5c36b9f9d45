package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	dialBackProtocol       = "rackswarm-dial-back/1"
	maxDialBackMessageSize = 128
	// dialBackDelay is how long a TCP handshake is unanswered before the peer is asked to dial.
	dialBackDelay = 250 * time.Millisecond
	// dialBackTimeout is how long a requested connection may take. It also spaces the requests to a peer that has answered none.
	dialBackTimeout = 2 * time.Second
	// dialBackBurstCount covers the concurrent dials of a first contact.
	dialBackBurstCount = 8
	// dialBackExpiry is how long the state of an unused address is kept.
	dialBackExpiry = 10 * time.Minute
	// maxQueuedDialBackCount bounds the requests that wait for DialBack.Run. A requester repeats one that is dropped.
	maxQueuedDialBackCount = 1024
)

// A DialBack connects to nodes that admit no inbound connection, as behind a firewall or NAT.
//
// Its Dialer dials directly. If that fails or stays unanswered, it also sends the peer a token through a third
// party. The peer dials this node and presents the token, and then the two swap roles: this node names a
// protocol, and the peer passes the connection to that handler. TLS is mutual, so neither side can tell
// the result from a direct connection. A DialBack is safe for concurrent use.
type DialBack struct {
	// FindRemoteSite may be replaced before the first dial. It returns the site of the node at address, or "" for this node's own.
	// The first dial to a node then expects the firewall that the latest of its site has had.
	FindRemoteSite func(address string) string

	direct      *Dialer
	server      *Server
	sendRequest func(address, token string)
	requests    chan dialBackRequest
	hasAnswered atomic.Bool

	mutex            sync.Mutex
	targetsByAddress map[string]*dialBackTarget
	targetsByToken   map[string]*dialBackTarget
	targetsBySite    map[string]*dialBackTarget // the latest that has dialed back, until a direct dial to its site succeeds
}

type dialBackRequest struct{ address, token string }

// A dialBackTarget is an address to which a direct dial has failed or been slow. DialBack.mutex guards it.
type dialBackTarget struct {
	site     string
	token    string
	arrivals chan *Conn
	limiter  *rate.Limiter // of the requests, unless hasDialedBack
	usedAt   time.Time
	// hasDialedBack is set until a direct dial succeeds, or a request times out.
	hasDialedBack bool
	// rejectsDials is set if a direct dial has failed, rather than stayed unanswered.
	rejectsDials bool
}

// NewDialBack registers with server. sendRequest must not block, and has the node at address call QueueRequest with this node's address.
func NewDialBack(direct *Dialer, server *Server, sendRequest func(address, token string)) *DialBack {
	b := &DialBack{
		direct: direct, server: server, sendRequest: sendRequest, requests: make(chan dialBackRequest, maxQueuedDialBackCount),
		targetsByAddress: map[string]*dialBackTarget{}, targetsByToken: map[string]*dialBackTarget{}, targetsBySite: map[string]*dialBackTarget{},
		FindRemoteSite: func(string) string { return "" },
	}
	server.HandleStream(dialBackProtocol, b.acceptConnection)
	return b
}

// NewDialer returns a Dialer that falls back to b. The caller closes it.
func (b *DialBack) NewDialer() *Dialer {
	derived := &Dialer{trusted: b.direct.trusted, resolver: b.direct.resolver, tcp: b.direct.tcp, dialBack: b}
	derived.httpClient = derived.newHTTPClient()
	return derived
}

// QueueRequest makes Run dial the node at address, which has sent token. It does not block.
func (b *DialBack) QueueRequest(address, token string) {
	select {
	case b.requests <- dialBackRequest{address, token}:
	default:
	}
}

// HasAnswered reports whether a peer has used a connection that it requested from this node.
func (b *DialBack) HasAnswered() bool { return b.hasAnswered.Load() }

// Run answers requests until ctx ends, and returns once their connections are closed.
func (b *DialBack) Run(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		select {
		case request := <-b.requests:
			if b.server.connectionSlots.TryAcquire(1) {
				connections.Go(func() {
					defer b.server.connectionSlots.Release(1)
					if err := b.answerRequest(ctx, request); err != nil {
						b.server.logger.Debug("requested connection failed", "address", request.address, "error", err)
					}
				})
			}
		case <-ctx.Done():
			return
		}
	}
}

func (b *DialBack) answerRequest(ctx context.Context, request dialBackRequest) error {
	dialCtx, cancel := context.WithTimeout(ctx, 2*dialBackTimeout)
	defer cancel()
	conn, err := b.direct.DialStream(dialCtx, request.address, dialBackProtocol)
	if err != nil {
		return err
	}
	defer conn.Close()
	stopClosing := context.AfterFunc(dialCtx, func() { conn.Close() })
	conn.socket.readWholeRecords() // The handler may call OpenDetachedReader, as after a handshake.
	var protocol wrapperspb.StringValue
	if err := errors.Join(conn.WriteMessage(wrapperspb.String(request.token)), conn.ReadMessage(&protocol, maxDialBackMessageSize)); err != nil || !stopClosing() {
		return err
	}
	conn.protocol, conn.socket.reader = protocol.GetValue(), conn.socket.source
	b.hasAnswered.Store(true)
	b.server.dispatchConnection(ctx, conn)
	return nil
}

// acceptConnection passes a requested connection to a waiting dial, and returns once that has closed it.
func (b *DialBack) acceptConnection(ctx context.Context, conn *Conn) {
	var token wrapperspb.StringValue
	timeout := time.AfterFunc(HandshakeTimeout, func() { conn.Close() })
	if conn.peer.CheckNodeRole() != nil || conn.ReadMessage(&token, maxDialBackMessageSize) != nil || !timeout.Stop() {
		return
	}
	b.mutex.Lock()
	target := b.targetsByToken[token.GetValue()]
	if target == nil {
		b.mutex.Unlock()
		return
	}
	if target.hasDialedBack = true; target.site != "" {
		b.targetsBySite[target.site] = target
	}
	b.mutex.Unlock()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	select {
	case target.arrivals <- &Conn{Conn: conn.Conn, socket: conn.socket, peer: conn.peer, stopWatching: cancel}:
		<-ctx.Done()
	case <-time.After(dialBackTimeout):
	case <-ctx.Done():
	}
}

type socketResult struct {
	socket net.Conn
	err    error
}

// dialStream is Dialer.DialStream. A failed direct dial returns at once unless the peer is known to reject
// dials and to dial back, since callers detect an exited process by that failure. The next dial then uses the result.
func (b *DialBack) dialStream(ctx context.Context, dialer *Dialer, address, protocol string) (*Conn, error) {
	dialCtx, cancel := context.WithCancel(ctx)
	direct := make(chan socketResult, 1)
	go func() {
		defer close(direct)
		socket, err := b.direct.DialSocket(dialCtx, address)
		direct <- socketResult{socket, err}
	}()
	defer func() {
		cancel()
		if unused := <-direct; unused.socket != nil {
			unused.socket.Close()
		}
	}()

	var arrivals chan *Conn // nil until the first request
	var directErr error
	var cancelled <-chan struct{} // nil while the direct dial runs, since that ends with ctx
	pending, requestTimer := direct, time.NewTimer(b.getRequestDelay(address))
	for {
		select {
		case result := <-pending:
			if pending, directErr, cancelled = nil, result.err, ctx.Done(); directErr == nil {
				b.forgetTarget(address)
				return dialer.openStream(ctx, result.socket, address, protocol)
			}
			if ctx.Err() != nil {
				return nil, directErr
			}
			if !b.recordRejection(address) {
				b.requestConnection(address, false)
				return nil, directErr
			}
		case <-requestTimer.C:
			hasTimedOut := arrivals != nil
			if arrivals = b.requestConnection(address, hasTimedOut); hasTimedOut && directErr != nil {
				return nil, directErr
			}
			requestTimer.Reset(dialBackTimeout)
		case conn := <-arrivals:
			if conn.protocol = versionPrefix + protocol; conn.WriteMessage(wrapperspb.String(conn.protocol)) == nil {
				return conn, nil
			}
			conn.Close()
		case <-cancelled:
			return nil, directErr
		}
	}
}

// getRequestDelay returns how long a dial to address waits before it requests a connection.
func (b *DialBack) getRequestDelay(address string) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.targetsByAddress[address] == nil && len(b.targetsBySite) > 0 {
		if neighbor := b.targetsBySite[b.FindRemoteSite(address)]; neighbor != nil {
			target := b.ensureTarget(address)
			target.hasDialedBack, target.rejectsDials = neighbor.hasDialedBack, neighbor.rejectsDials
		}
	}
	if target := b.targetsByAddress[address]; target != nil && target.hasDialedBack {
		return 0
	}
	return dialBackDelay
}

// requestConnection returns the channel of the connections from address. hasTimedOut is set if an earlier request of the caller got none.
func (b *DialBack) requestConnection(address string, hasTimedOut bool) chan *Conn {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target := b.ensureTarget(address)
	if target.hasDialedBack || target.limiter.Allow() {
		b.sendRequest(address, target.token)
	}
	target.usedAt = time.Now()
	target.hasDialedBack = target.hasDialedBack && !hasTimedOut
	return target.arrivals
}

// recordRejection reports whether the dial that has failed should wait for a requested connection.
func (b *DialBack) recordRejection(address string) (shouldWait bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target := b.ensureTarget(address)
	target.hasDialedBack, target.rejectsDials = target.hasDialedBack && target.rejectsDials, true
	return target.hasDialedBack
}

// ensureTarget requires b.mutex.
func (b *DialBack) ensureTarget(address string) *dialBackTarget {
	if b.targetsByAddress[address] == nil {
		isExpired := func(_ string, target *dialBackTarget) bool { return time.Since(target.usedAt) > dialBackExpiry }
		maps.DeleteFunc(b.targetsByAddress, isExpired)
		maps.DeleteFunc(b.targetsByToken, isExpired)
		target := &dialBackTarget{
			site: b.FindRemoteSite(address), token: rand.Text(), arrivals: make(chan *Conn),
			limiter: rate.NewLimiter(rate.Every(dialBackTimeout), dialBackBurstCount), usedAt: time.Now(),
		}
		b.targetsByAddress[address], b.targetsByToken[target.token] = target, target
	}
	return b.targetsByAddress[address]
}

func (b *DialBack) forgetTarget(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if target := b.targetsByAddress[address]; target != nil {
		delete(b.targetsByAddress, address)
		delete(b.targetsByToken, target.token)
		delete(b.targetsBySite, target.site)
	}
}
