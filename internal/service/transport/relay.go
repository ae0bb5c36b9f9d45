package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

const (
	relayProtocol       = "rackswarm-relay/1"
	maxRelayMessageSize = 512
	// relayUserTimeout ends a relayed connection whose bytes TCP cannot deliver to the target.
	relayUserTimeout = 5 * time.Second
)

// HandleRelay makes server forward the connection of a node to any address that isAllowed accepts.
// The node runs TLS with that address inside the connection, so the relay can neither read nor change it.
func (d *Dialer) HandleRelay(server *Server, isAllowed func(address string) bool) {
	server.HandleStream(relayProtocol, func(ctx context.Context, conn *Conn) {
		var address wrapperspb.StringValue
		timeout := time.AfterFunc(HandshakeTimeout, func() { conn.Close() })
		defer timeout.Stop()
		if conn.peer.CheckNodeRole() != nil || conn.ReadMessage(&address, maxRelayMessageSize) != nil || !isAllowed(address.GetValue()) {
			return
		}
		dialContext, cancel := context.WithTimeout(ctx, relayUserTimeout)
		defer cancel()
		target, err := d.DialSocket(dialContext, address.GetValue())
		if err != nil {
			return
		}
		timeout.Stop()
		_ = (&Conn{socket: &batchingConn{tcp: target}}).SetUserTimeout(relayUserTimeout) // Without it, a partition ends the connection later.
		var copies sync.WaitGroup
		for _, ends := range [][2]net.Conn{{conn, target}, {target, conn}} {
			copies.Go(func() {
				_, _ = io.Copy(ends[0], ends[1]) // Any end of one direction ends both.
				conn.Close()
				target.Close()
			})
		}
		copies.Wait()
	})
}

// DialStreamThroughRelay is DialStream through the node at relayAddress, which has called HandleRelay.
func (d *Dialer) DialStreamThroughRelay(ctx context.Context, relayAddress, address, protocol string) (*Conn, error) {
	outer, err := d.DialStream(ctx, relayAddress, relayProtocol)
	if err != nil {
		return nil, err
	}
	if err := outer.WriteMessage(wrapperspb.String(address)); err != nil {
		outer.Close()
		return nil, err
	}
	conn, err := d.openStream(ctx, outer, address, protocol)
	if err == nil {
		conn.socket.tcp = outer.GetSocket()
	}
	return conn, err
}
