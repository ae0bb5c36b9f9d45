package exchange

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/transport"
)

// The ALPN names and the version of the peer protocol.
const (
	controlProtocol = "rackswarm-control/1"
	dataProtocol    = "rackswarm-data/3"
	protocolVersion = 2
)

// readBufferBytes is small because TLS already buffers a whole record, and
// larger reads bypass the buffer.
const readBufferBytes = 512

// connection is a control connection to one peer.
type connection struct {
	*transport.Conn

	reader *bufio.Reader
	hello  *exchangepb.Hello // nil on a dialled connection
}

// newConnection makes the kernel fail conn once sent data stays unacknowledged,
// or the peer's receive window stays closed, for the stall timeout.
func (e *Exchange) newConnection(conn *transport.Conn) (*connection, error) {
	socket, isTCP := conn.GetSocket().(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("socket is a %T, expected TCP", conn.GetSocket())
	}
	// A linger time of zero makes Close drop unsent bytes, which would cross an uplink unread.
	if err := errors.Join(conn.SetUnsentLimit(maxUnsentControlBytes), conn.SetUserTimeout(e.limits.stallTimeout), socket.SetLinger(0)); err != nil {
		return nil, fmt.Errorf("set socket options: %w", err)
	}
	return &connection{Conn: conn, reader: bufio.NewReaderSize(conn, readBufferBytes)}, nil
}

// closeWhenDone ties the connection to ctx.
func (c *connection) closeWhenDone(ctx context.Context) {
	context.AfterFunc(ctx, func() { c.Close() })
}

func (c *connection) readMessage(message proto.Message, maxBytes int64) error {
	return protodelim.UnmarshalOptions{MaxSize: maxBytes}.UnmarshalFrom(c.reader, message)
}

// readHandshake reads the first message of a connection within timeout.
func (c *connection) readHandshake(message proto.Message, timeout time.Duration) error {
	if err := c.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return fmt.Errorf("set handshake deadline: %w", err)
	}
	if err := c.readMessage(message, maxHelloBytes); err != nil {
		return fmt.Errorf("read %s: %w", proto.MessageName(message).Name(), err)
	}
	return c.SetReadDeadline(time.Time{})
}

// dialMember connects to peer. ctx bounds only the connection setup.
func (e *Exchange) dialMember(ctx context.Context, peer, protocol string) (*transport.Conn, error) {
	e.mutex.Lock()
	member, isKnown := e.fleet.FindMember(peer)
	if session := e.sessions[peer]; session != nil && session.peerAddress != "" && session.listedAddress == member.Address {
		member.Address = session.peerAddress
	}
	e.mutex.Unlock()
	if !isKnown {
		return nil, fmt.Errorf("dial %q: not a member of the fleet", peer)
	}
	dialContext, cancel := context.WithTimeout(ctx, e.limits.stallTimeout)
	defer cancel()
	conn, err := e.config.Dialer.DialStream(dialContext, member.Address, protocol)
	if err != nil {
		return nil, fmt.Errorf("dial %q: %w", peer, err)
	}
	return conn, nil
}

// dialPeer opens a control connection to peer, which is closed when ctx ends.
func (e *Exchange) dialPeer(ctx context.Context, peer, protocol string) (*connection, error) {
	conn, err := e.dialMember(ctx, peer, protocol)
	if err != nil {
		return nil, err
	}
	connection, err := e.newConnection(conn)
	if err != nil {
		conn.Close()
		return nil, err
	}
	connection.closeWhenDone(ctx)
	return connection, nil
}

func (e *Exchange) buildHello(peer string) *exchangepb.Hello {
	self, _ := e.fleet.FindMember(e.config.Self.Name)
	hello := &exchangepb.Hello{Version: protocolVersion, Sender: e.config.Self.Name, Recipient: peer}
	if self.HasHost() {
		hello.SenderAddress = self.Address
	}
	return hello
}

// buildHandler returns a stream handler that calls accept. Run waits for the handler.
func (e *Exchange) buildHandler(accept func(conn *transport.Conn) error) func(context.Context, *transport.Conn) {
	return func(_ context.Context, conn *transport.Conn) {
		e.mutex.Lock()
		if e.lifetime.Err() != nil {
			e.mutex.Unlock()
			return
		}
		e.goroutines.Add(1)
		e.mutex.Unlock()
		defer e.goroutines.Done()
		defer context.AfterFunc(e.lifetime, func() { conn.Close() })()

		if err := accept(conn); err != nil {
			e.config.Logger.Debug("peer connection refused", "address", conn.RemoteAddr(), "error", err)
		}
	}
}

func (e *Exchange) acceptControl(conn *transport.Conn) error {
	connection, err := e.newConnection(conn)
	if err != nil {
		return err
	}
	connection.hello = new(exchangepb.Hello)
	if err := connection.readHandshake(connection.hello, e.limits.stallTimeout); err != nil {
		return err
	}
	peer, err := e.checkHello(conn, connection.hello)
	if err == nil {
		e.serveControl(peer, connection)
	}
	return err
}

// checkHello returns the name of the peer that has sent hello on conn.
func (e *Exchange) checkHello(conn *transport.Conn, hello *exchangepb.Hello) (peer string, _ error) {
	switch self := e.config.Self.Name; {
	case hello.GetVersion() != protocolVersion:
		return "", fmt.Errorf("protocol version is %d, expected %d", hello.GetVersion(), protocolVersion)
	case hello.GetRecipient() != self:
		return "", fmt.Errorf("recipient is %q, expected %q", hello.GetRecipient(), self)
	case hello.GetSender() == "" || hello.GetSender() == self:
		return "", fmt.Errorf("sender %q is not the name of a peer", hello.GetSender())
	}
	if conn.GetPeer().CanPull() { // It must not replace the connections of a member, or become one.
		hello.SenderAddress = ""
		return hello.GetSender(), conn.GetPeer().CheckPullName(hello.GetSender())
	}
	return hello.GetSender(), conn.GetPeer().CheckNodeName(hello.GetSender())
}
