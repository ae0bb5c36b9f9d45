package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
)

const testProtocol = "test/1"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newServer(trusted *credentials.Credentials) *Server {
	return NewServer(trusted, slog.New(slog.DiscardHandler))
}

// startServer serves on loopback until the test ends, and returns the address.
func startServer(tb testing.TB, server *Server, options Options) string {
	tb.Helper()
	listener, err := Listen(tb.Context(), "127.0.0.1:0", options)
	require.NoError(tb, err)
	result := make(chan error)
	go func() { result <- server.Serve(tb.Context(), listener) }()
	tb.Cleanup(func() { require.NoError(tb, <-result) })
	return listener.Addr().String()
}

func startStreamServer(tb testing.TB, trusted *credentials.Credentials, handler StreamHandler) string {
	tb.Helper()
	server := newServer(trusted)
	server.HandleStream(testProtocol, handler)
	return startServer(tb, server, Options{})
}

func dialStream(tb testing.TB, trusted *credentials.Credentials, address string) *Conn {
	tb.Helper()
	conn, err := NewDialer(trusted, Options{}).DialStream(tb.Context(), address, testProtocol)
	require.NoError(tb, err)
	tb.Cleanup(func() { conn.Close() })
	return conn
}

func echoBytes(_ context.Context, conn *Conn) { _, _ = io.Copy(conn, conn) }

func exchangeMessage(conn *Conn) error {
	_ = conn.WriteMessage(wrapperspb.String("ping")) // the read reports the cause of a failure
	return conn.ReadMessage(&wrapperspb.StringValue{}, 100)
}

func TestConcurrentMessagesArriveIntact(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	conn := dialStream(t, fleet.Operator, startStreamServer(t, fleet.Node, echoBytes))
	require.Equal(t, fleet.Node.GetIdentity(), conn.GetPeer())
	sizes := []int{0, 1, 16 << 10, maxBatchSize, 3*maxBatchSize + 1}

	var writers sync.WaitGroup
	defer writers.Wait()
	for _, size := range sizes {
		writers.Go(func() { assert.NoError(t, conn.WriteMessage(wrapperspb.Bytes(bytes.Repeat([]byte{byte(size)}, size)))) })
	}
	var actualSizes []int
	for range sizes {
		var message wrapperspb.BytesValue
		require.NoError(t, conn.ReadMessage(&message, 1<<20))
		size := len(message.GetValue())
		require.Equal(t, size, bytes.Count(message.GetValue(), []byte{byte(size)}))
		actualSizes = append(actualSizes, size)
	}
	require.ElementsMatch(t, sizes, actualSizes)
}

// countingConn counts the writes that reach a socket.
type countingConn struct {
	net.Conn

	writeCount int
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount++
	return c.Conn.Write(data)
}

func discardBytes(_ context.Context, conn *Conn) { _, _ = io.Copy(io.Discard, conn) }

func TestWriteBuffersMakesOneSocketWrite(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	conn := dialStream(t, fleet.Node, startStreamServer(t, fleet.Node, discardBytes))
	socket := &countingConn{Conn: conn.socket.Conn}
	conn.socket.Conn = socket

	require.NoError(t, conn.WriteBuffers(make([]byte, 16), make([]byte, 64<<10)))
	require.Equal(t, 1, socket.writeCount)
}

func TestWriteFailsPermanentlyAfterTimeout(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	conn := dialStream(t, fleet.Node, startStreamServer(t, fleet.Node, discardBytes))

	require.NoError(t, conn.SetWriteDeadline(time.Unix(1, 0)))
	require.ErrorIs(t, conn.WriteBuffers([]byte{1}), os.ErrDeadlineExceeded)
	require.NoError(t, conn.SetWriteDeadline(time.Time{}))
	require.ErrorIs(t, conn.WriteBuffers([]byte{1}), os.ErrDeadlineExceeded)
}

func TestUnauthorizedClientReachesNoHandler(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	var isHandled atomic.Bool
	address := startStreamServer(t, fleet.Node, func(context.Context, *Conn) { isHandled.Store(true) })
	foreign := credentialstest.NewFleet(t).Node

	_, err := NewDialer(foreign, Options{}).DialStream(t.Context(), address, testProtocol)
	require.ErrorIs(t, err, credentials.ErrForeignFleet)
	require.True(t, IsAuthenticationError(err))

	for _, config := range []*tls.Config{foreign.ClientTLSConfig(), {InsecureSkipVerify: true}} {
		config.VerifyConnection, config.NextProtos = nil, listOfferedProtocols(testProtocol)
		conn, err := tls.Dial("tcp", address, config)
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.ErrorIs(t, explainAlert(err), ErrCertificateRefused)
		conn.Close()
	}
	require.False(t, isHandled.Load())
}

func TestDialNamesUnknownProtocol(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	_, err := NewDialer(fleet.Node, Options{}).DialStream(t.Context(), startStreamServer(t, fleet.Node, echoBytes), "test/2")
	require.ErrorContains(t, err, `protocol "test/2"`)
	require.False(t, IsAuthenticationError(err))
}

func TestRevocationClosesOnlyThatPeer(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	address := startStreamServer(t, fleet.Node, echoBytes)
	revoked := fleet.Issue(t, credentials.Identity{Role: credentials.RoleNode, Name: "revoked"})
	revokedConn, otherConn := dialStream(t, revoked, address), dialStream(t, fleet.Operator, address)
	require.NoError(t, exchangeMessage(revokedConn))

	fleet.Node.Revoke(1, []string{revoked.GetIdentity().Serial})
	require.Error(t, exchangeMessage(revokedConn))
	require.ErrorIs(t, exchangeMessage(dialStream(t, revoked, address)), ErrCertificateRefused)
	require.NoError(t, exchangeMessage(otherConn))
}

func TestSilentClientTimesOut(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	synctest.Test(t, func(t *testing.T) {
		client, socket := net.Pipe()
		start := time.Now()
		_, err := performHandshake(t.Context(), socket, fleet.Node, tls.Server, fleet.Node.ServerTLSConfig())
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, HandshakeTimeout, time.Since(start))
		_, err = client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestConnectionLimitRefusesAndRecovers(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	server := newServer(fleet.Node)
	server.HandleStream(testProtocol, echoBytes)
	require.True(t, server.connectionSlots.TryAcquire(MaxConnectionCount-1))
	address := startServer(t, server, Options{})
	first := dialStream(t, fleet.Node, address)

	_, err := NewDialer(fleet.Node, Options{}).DialStream(t.Context(), address, testProtocol)
	require.Error(t, err)

	require.NoError(t, first.Close())
	require.NoError(t, server.connectionSlots.Acquire(t.Context(), 1)) // waits for the server's side to close
	server.connectionSlots.Release(1)
	require.NoError(t, exchangeMessage(dialStream(t, fleet.Node, address)))
}

func TestHandshakeLimitDelaysFurtherClients(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	server := newServer(fleet.Node)
	server.HandleStream(testProtocol, echoBytes)
	require.True(t, server.handshakeSlots.TryAcquire(MaxHandshakeCount-1))
	address := startServer(t, server, Options{})
	silent, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = NewDialer(fleet.Node, Options{}).DialStream(ctx, address, testProtocol)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	// The silent client loses its slot long before its handshake times out.
	require.NoError(t, silent.SetReadDeadline(time.Now().Add(HandshakeTimeout*2/3)))
	_, err = silent.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, silent.Close())
	require.NoError(t, exchangeMessage(dialStream(t, fleet.Node, address)))
}

type closeRecorder struct {
	net.Conn

	onClose func()
}

func (c *closeRecorder) Close() error {
	c.onClose()
	return nil
}

func TestEvictionSparesTheClientsThatItAdmits(t *testing.T) {
	server := newServer(credentialstest.NewFleet(t).Node)
	var closedIdleCount, closedAdmittedCount int
	for range MaxHandshakeCount {
		server.pendingSockets.Store(&closeRecorder{onClose: func() {
			closedIdleCount++
			server.pendingSockets.Store(&closeRecorder{onClose: func() { closedAdmittedCount++ }}, nil)
		}}, nil)
	}
	server.evictPendingSockets()
	require.Equal(t, MaxHandshakeCount, closedIdleCount)
	require.Zero(t, closedAdmittedCount)
}

func readSocketOption(t *testing.T, conn *Conn, level, option int) int {
	t.Helper()
	socket, err := conn.GetSocket().(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var value int
	require.NoError(t, socket.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), level, option) }))
	require.NoError(t, err)
	return value
}

func TestSocketOptionsApplyToBothSides(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	accepted := make(chan *Conn, 1)
	server := newServer(fleet.Node)
	server.HandleStream(testProtocol, func(ctx context.Context, conn *Conn) {
		accepted <- conn
		<-ctx.Done()
	})
	address := startServer(t, server, Options{DSCP: 8})
	dialed, err := NewDialer(fleet.Node, Options{DSCP: 1}).DialStream(t.Context(), address, testProtocol)
	require.NoError(t, err)
	defer dialed.Close()

	require.Equal(t, 8, readSocketOption(t, <-accepted, unix.IPPROTO_IP, unix.IP_TOS)>>2)
	require.Equal(t, 1, readSocketOption(t, dialed, unix.IPPROTO_IP, unix.IP_TOS)>>2)
	require.NoError(t, dialed.SetUserTimeout(3*time.Second))
	require.Equal(t, 3000, readSocketOption(t, dialed, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
	require.NoError(t, dialed.EnablePacing())
	raw, err := dialed.GetSocket().(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		bytesPerSecond, err := unix.GetsockoptUint64(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
		require.NoError(t, err)
		require.Greater(t, int64(bytesPerSecond), int64(25e9/8)) // unlimited reads as -1
	}))
	require.NoError(t, dialed.SetUnsentLimit(4096))
	require.Equal(t, 4096, readSocketOption(t, dialed, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT))

	_, err = Listen(t.Context(), "127.0.0.1:0", Options{DSCP: 64})
	require.ErrorContains(t, err, "DSCP 64 is outside 0 to 63")
}

// readerConn is a net.Conn that can only be read.
type readerConn struct {
	net.Conn

	reader io.Reader
}

func (c readerConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func TestReadMessageRejectsInvalidFrames(t *testing.T) {
	readFrame := func(stream ...byte) error {
		return (&Conn{Conn: readerConn{reader: bytes.NewReader(stream)}}).ReadMessage(&wrapperspb.BytesValue{}, 100)
	}
	require.ErrorIs(t, readFrame(), io.EOF)
	require.ErrorIs(t, readFrame(5, 1), io.ErrUnexpectedEOF)
	require.ErrorIs(t, readFrame(0x80), io.ErrUnexpectedEOF)
	require.ErrorAs(t, readFrame(101), new(*protodelim.SizeTooLargeError))
}

func FuzzReadMessage(f *testing.F) {
	const maxSize = 64
	seed, err := AppendMessage(nil, wrapperspb.String("ping"))
	require.NoError(f, err)
	f.Add(append(seed, seed...))
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	f.Fuzz(func(t *testing.T, stream []byte) {
		reader := bytes.NewReader(stream)
		conn := &Conn{Conn: readerConn{reader: reader}}
		for {
			var message wrapperspb.StringValue
			if err := conn.ReadMessage(&message, maxSize); err != nil {
				require.True(t, !errors.Is(err, io.EOF) || reader.Len() == 0, "end of stream with %d bytes left", reader.Len())
				return
			}
			require.LessOrEqual(t, proto.Size(&message), maxSize)
		}
	})
}

func readCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWritePiece compares a batched write with one socket write per TLS
// record. The CPU time includes the receiver's.
func BenchmarkWritePiece(b *testing.B) {
	fleet := credentialstest.NewFleet(b)
	piece := make([]byte, 64<<10)
	for _, mode := range []string{"batched", "unbatched"} {
		b.Run(mode, func(b *testing.B) {
			conn := dialStream(b, fleet.Node, startStreamServer(b, fleet.Node, discardBytes))
			writer := map[string]io.Writer{"batched": conn, "unbatched": conn.Conn}[mode]
			b.SetBytes(int64(len(piece)))
			start := readCPUTime(b)
			for b.Loop() {
				if _, err := writer.Write(piece); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(readCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
		})
	}
}
