package exchange

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/transport"
)

// mockConn is the test's end of a connection with an Exchange.
type mockConn struct {
	*transport.Conn

	tb     testing.TB
	reader *bufio.Reader
}

// startMockPeer adds the member "mock", whose connections of protocol go to the test,
// with their hello read.
func (f *testFleet) startMockPeer(protocol string) <-chan *mockConn {
	_, listener := f.addMember("mock", "r2")
	accepted := make(chan *mockConn, 16)
	server := transport.NewServer(f.authority.Node, discardLogger)
	server.HandleStream(protocol, func(ctx context.Context, conn *transport.Conn) {
		if conn.ReadMessage(new(exchangepb.Hello), maxHelloBytes) == nil {
			accepted <- &mockConn{conn, f.tb, bufio.NewReader(conn)}
			<-ctx.Done()
		}
	})
	f.startTasks(func(ctx context.Context) error { return server.Serve(ctx, listener) })
	return accepted
}

func (f *testFleet) dialWithHello(node *testNode, protocol string, hello *exchangepb.Hello) *mockConn {
	conn, err := f.dialer.DialStream(f.tb.Context(), node.config.Self.Address, protocol)
	require.NoError(f.tb, err)
	f.tb.Cleanup(func() { conn.Close() })
	require.NoError(f.tb, conn.WriteMessage(hello))
	return &mockConn{conn, f.tb, bufio.NewReader(conn)}
}

func (f *testFleet) dialNode(sender string, node *testNode, protocol string) *mockConn {
	return f.dialWithHello(node, protocol, &exchangepb.Hello{Version: protocolVersion, Sender: sender, Recipient: node.config.Self.Name})
}

func (c *mockConn) sendFrame(kind frameKind, piece, payloadBytes int, payload []byte) {
	c.tb.Helper()
	frame := header{kind: kind, key: pieceKey{testContent, piece}, payloadBytes: payloadBytes}
	if kind == kindEncodedPiece {
		frame.encoding = encodingPlain
	}
	require.NoError(c.tb, c.WriteBuffers(frame.appendTo(nil), payload))
}

// receiveFrame returns the next header and discards its payload.
func (c *mockConn) receiveFrame() header {
	c.tb.Helper()
	received, err := readHeader(c.reader)
	require.NoError(c.tb, err)
	_, err = c.reader.Discard(received.payloadBytes)
	require.NoError(c.tb, err)
	return received
}

// requireClosed waits until the Exchange closes the connection.
func (c *mockConn) requireClosed() {
	c.tb.Helper()
	results := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, c.reader)
		results <- err
	}()
	_ = receiveValue(c.tb, results)
}

// filteringListener simulates a partition: a socket filter makes its own
// sockets drop every packet, so the dialler sees neither data nor a reset.
type filteringListener struct {
	net.Listener

	mutex    sync.Mutex
	accepted []net.Conn
}

func (l *filteringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.accepted = append(l.accepted, conn)
	}
	return conn, err
}

func (l *filteringListener) setPartitioned(tb testing.TB, isPartitioned bool) {
	tb.Helper()
	keptBytes := ^uint32(0)
	if isPartitioned {
		keptBytes = 0
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: keptBytes}}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sockets := []any{l.Listener}
	for _, conn := range l.accepted {
		sockets = append(sockets, conn)
	}
	for _, socket := range sockets {
		raw, err := socket.(syscall.Conn).SyscallConn()
		require.NoError(tb, err)
		_ = raw.Control(func(descriptor uintptr) { // Fails on a closed socket, which needs no filter.
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		})
		if errors.Is(err, unix.EPERM) {
			tb.Skip("this kernel needs CAP_NET_ADMIN for a filter on a TCP socket")
		}
		require.NoError(tb, err)
	}
}
