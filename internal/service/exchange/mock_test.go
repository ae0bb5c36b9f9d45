package exchange

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/transport"
)

// The kinds of the link frames that a mock uses, as docs/formats/peer-protocol.md specifies them.
const (
	linkJoin    = 1
	linkMessage = 3
	linkBlock   = 4
)

// mockConn is the test's end of a control connection with an Exchange, or of the message connection of a link.
type mockConn struct {
	*transport.Conn

	tb          testing.TB
	reader      *bufio.Reader
	ciphertexts io.Reader
	requestIDs  map[int]uint64 // the latest of each piece
	sentCount   uint64
}

func newMockConn(tb testing.TB, conn *transport.Conn) *mockConn {
	tb.Helper()
	return &mockConn{Conn: conn, tb: tb, reader: bufio.NewReader(conn), ciphertexts: conn.OpenDetachedReader(), requestIDs: map[int]uint64{}}
}

func encodeLinkFrame(kind uint64, fields [4]uint64, data []byte) (encoded []byte) {
	for _, value := range [...]uint64{kind, fields[0], fields[1], fields[2], fields[3], uint64(len(data))} {
		encoded = binary.AppendUvarint(encoded, value)
	}
	return append(encoded, data...)
}

func (c *mockConn) readLinkFrame() (kind uint64, fields [4]uint64, data []byte, err error) {
	var values [6]uint64
	for index := range values {
		if values[index], err = binary.ReadUvarint(c.reader); err != nil {
			return 0, fields, nil, err
		}
	}
	data = make([]byte, values[5])
	_, err = io.ReadFull(c.reader, data)
	return values[0], [4]uint64(values[1:]), data, err
}

// readHello reports whether c is a control connection or the message connection of a link.
func (c *mockConn) readHello(protocol string) bool {
	if protocol == controlProtocol {
		return c.ReadMessage(new(exchangepb.Hello), maxHelloBytes) == nil
	}
	_, fields, _, err := c.readLinkFrame()
	return err == nil && fields[1] == 0
}

// startMockPeer adds the member "mock", whose connections of protocol go to the test,
// with their hello read.
func (f *testFleet) startMockPeer(protocol string) <-chan *mockConn {
	_, listener := f.addMember("mock", "r2")
	accepted := make(chan *mockConn, 16)
	server := transport.NewServer(f.authority.Node, discardLogger)
	server.HandleStream(protocol, func(ctx context.Context, conn *transport.Conn) {
		if mock := newMockConn(f.tb, conn); mock.readHello(protocol) {
			accepted <- mock
		}
		<-ctx.Done()
	})
	f.startTasks(func(ctx context.Context) error { return server.Serve(ctx, listener) })
	return accepted
}

func (f *testFleet) dialWithHello(node *testNode, protocol string, hello *exchangepb.Hello) *mockConn {
	conn, err := f.dialer.DialStream(f.tb.Context(), node.config.Self.Address, protocol)
	require.NoError(f.tb, err)
	f.tb.Cleanup(func() { conn.Close() })
	if protocol == controlProtocol {
		require.NoError(f.tb, conn.WriteMessage(hello))
	} else {
		greeting, err := proto.Marshal(hello)
		require.NoError(f.tb, err)
		require.NoError(f.tb, conn.WriteBuffers(encodeLinkFrame(linkJoin, [4]uint64{rand.Uint64()}, greeting)))
	}
	return newMockConn(f.tb, conn)
}

func (f *testFleet) dialNode(sender string, node *testNode, protocol string) *mockConn {
	return f.dialWithHello(node, protocol, &exchangepb.Hello{Version: protocolVersion, Sender: sender, Recipient: node.config.Self.Name})
}

// sendFrame sends a request, a cancellation or a refusal, or the answer to the latest request for piece.
func (c *mockConn) sendFrame(kind frameKind, piece, payloadBytes int, payload []byte) {
	c.tb.Helper()
	frame := header{kind: kind, key: pieceKey{testContent, piece}, payloadBytes: payloadBytes}
	if kind == kindEncodedPiece {
		frame.encoding = encodingPlain
	}
	if payload == nil {
		c.sendMessage(frame)
		return
	}
	encodedHeader, ciphertext := encryptPiece(frame, payload)
	c.sendPayload(piece, encodedHeader, ciphertext, len(ciphertext))
}

func (c *mockConn) sendMessage(message header) {
	c.tb.Helper()
	if message.kind < kindCancel {
		c.requestIDs[message.key.index], c.sentCount = c.sentCount, c.sentCount+1
	}
	require.NoError(c.tb, c.WriteBuffers(encodeLinkFrame(linkMessage, [4]uint64{}, message.encodeMessage(c.requestIDs[message.key.index]))))
}

func encryptPiece(response header, payload []byte) (encodedHeader, ciphertext []byte) {
	key, ciphertext := transport.EncryptPayload(bytes.Clone(payload))
	return append(response.appendTo(nil), key[:]...), ciphertext
}

// sendPayload announces ciphertext as one block, and sends its first sentBytes.
func (c *mockConn) sendPayload(piece int, encodedHeader, ciphertext []byte, sentBytes int) {
	c.tb.Helper()
	sizeBytes := uint64(len(ciphertext))
	require.NoError(c.tb, c.WriteDetached(encodeLinkFrame(linkBlock, [4]uint64{c.requestIDs[piece], sizeBytes, 0, sizeBytes}, encodedHeader), ciphertext[:sentBytes]))
}

// receivePayload returns the header of the next message or payload, with the key and the ciphertext of a payload.
func (c *mockConn) receivePayload() (encodedHeader, ciphertext []byte) {
	c.tb.Helper()
	for {
		kind, fields, data, err := c.readLinkFrame()
		require.NoError(c.tb, err)
		switch kind {
		case linkMessage:
			requestID, message, err := decodeMessage(data)
			require.NoError(c.tb, err)
			c.requestIDs[message.key.index] = requestID
			return data[requestIDBytes:], nil
		case linkBlock:
			ciphertext = make([]byte, fields[3])
			_, err = io.ReadFull(c.ciphertexts, ciphertext)
			require.NoError(c.tb, err)
			return data, ciphertext
		}
	}
}

// receiveFrame returns the next header and discards its payload.
func (c *mockConn) receiveFrame() header {
	c.tb.Helper()
	encodedHeader, _ := c.receivePayload()
	return decodeHeader(encodedHeader)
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
