package piecelink

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/service/transport"
)

const (
	testTimeout  = 30 * time.Second
	testProtocol = "test/1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no %T within %v", value, testTimeout)
	}
	return value
}

// testEnd is one end of a link, whose handlers use channels.
type testEnd struct {
	*Link

	outgoing, incoming chan Payload
	messages           chan string
	results            chan error // of Run
	unfinishedCount    atomic.Int64
}

func newTestEnd(link *Link) *testEnd {
	return &testEnd{Link: link, outgoing: make(chan Payload, 64), incoming: make(chan Payload), messages: make(chan string, 64), results: make(chan error, 1)}
}

func (e *testEnd) buildHandlers() Handlers {
	return Handlers{
		NextPayload: func(ctx context.Context) (Payload, error) {
			select {
			case payload := <-e.outgoing:
				return payload, nil
			case <-ctx.Done():
				return Payload{}, ctx.Err()
			}
		},
		OpenPayload: func(id uint64, sizeBytes int) (Incoming, error) {
			buffer := make([]byte, sizeBytes)
			e.unfinishedCount.Add(1)
			return Incoming{Buffer: buffer, Abort: func() { e.unfinishedCount.Add(-1) }, Finish: func(ctx context.Context, header []byte) error {
				e.unfinishedCount.Add(-1)
				select {
				case e.incoming <- Payload{ID: id, Header: header, Ciphertext: buffer}:
				case <-ctx.Done():
				}
				return nil
			}}, nil
		},
		HandleMessage: func(message []byte) error {
			e.messages <- string(message)
			return nil
		},
	}
}

// testServer accepts links on loopback.
type testServer struct {
	Acceptor

	t         *testing.T
	authority *credentialstest.Fleet
	address   string
	accepted  chan *testEnd
	tasks     sync.WaitGroup
}

func startTestServer(t *testing.T) *testServer {
	t.Helper()
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0", transport.Options{})
	require.NoError(t, err)
	s := &testServer{t: t, authority: credentialstest.NewFleet(t), address: listener.Addr().String(), accepted: make(chan *testEnd, 4)}
	server := transport.NewServer(s.authority.Node, slog.New(slog.DiscardHandler))
	server.HandleStream(testProtocol, func(ctx context.Context, conn *transport.Conn) {
		_ = s.Accept(conn, func(link *Link, greeting []byte) {
			if string(greeting) == "hello" {
				end := newTestEnd(link)
				s.accepted <- end
				end.results <- link.Run(ctx, end.buildHandlers())
			}
		})
	})
	s.tasks.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(s.tasks.Wait)
	return s
}

func (s *testServer) dialConnection(ctx context.Context) (*transport.Conn, error) {
	return transport.NewDialer(s.authority.Node, transport.Options{}).DialStream(ctx, s.address, testProtocol)
}

func (s *testServer) startDialer(isRemote bool, dial DialFunc, greeting string) *testEnd {
	end := newTestEnd(NewDialed(Options{IsRemote: isRemote}, dial, []byte(greeting)))
	s.tasks.Go(func() { end.results <- end.Run(s.t.Context(), end.buildHandlers()) })
	return end
}

func (s *testServer) connectEnds(isRemote bool) (dialed, accepted *testEnd) {
	dialed = s.startDialer(isRemote, s.dialConnection, "hello")
	return dialed, receiveValue(s.t, s.accepted)
}

// joinRaw returns a connection that has sent a join frame with trusted.
func (s *testServer) joinRaw(trusted *credentials.Credentials, linkID uint64, role role) *connection {
	conn, err := transport.NewDialer(trusted, transport.Options{}).DialStream(s.t.Context(), s.address, testProtocol)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	join := frame{kind: kindJoin, fields: [4]uint64{linkID, uint64(role)}, data: []byte("hello")}
	c := newConnection(conn, role)
	require.NoError(s.t, c.WriteBuffers(join.appendTo(nil)))
	return c
}

func generatePayload(id uint64, sizeBytes int, releases chan<- bool) Payload {
	ciphertext := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(id)}).Read(ciphertext)
	return Payload{ID: id, Header: fmt.Append(nil, "header ", id), Ciphertext: ciphertext, Release: func(isSent bool) { releases <- isSent }}
}

// requestConnections makes receiver request count connections, as its flowcontrol.ConnectionCounter would.
func requestConnections(receiver *testEnd, count int) {
	receiver.outbox.addFrame(frame{kind: kindConnectionCount, fields: [4]uint64{uint64(count)}})
}

func requireDelivery(t *testing.T, sender, receiver *testEnd) {
	t.Helper()
	sizes := []int{1, minBlockBytes, 3*maxBlockBytes + 1, 100_000, 5 * maxBlockBytes, 7}
	releases := make(chan bool, len(sizes))
	for id, sizeBytes := range sizes {
		sender.outgoing <- generatePayload(uint64(id), sizeBytes, releases)
		sender.SendMessage(fmt.Append(nil, id))
	}
	seen := map[uint64]bool{}
	for range sizes {
		actual := receiveValue(t, receiver.incoming)
		expected := generatePayload(actual.ID, sizes[actual.ID], nil)
		require.Equal(t, expected.Header, actual.Header)
		require.True(t, bytes.Equal(expected.Ciphertext, actual.Ciphertext), "payload %d", actual.ID)
		require.True(t, receiveValue(t, releases))
		seen[actual.ID] = true
	}
	require.Len(t, seen, len(sizes))
	for id := range sizes {
		require.Equal(t, fmt.Sprint(id), receiveValue(t, receiver.messages))
	}
}

func TestEitherEndSendsOverTheConnectionsThatItsPeerRequests(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		t.Run(fmt.Sprint("remote ", isRemote), func(t *testing.T) {
			dialed, accepted := startTestServer(t).connectEnds(isRemote)
			require.Equal(t, isRemote, accepted.IsRemote())
			for _, end := range []*testEnd{dialed, accepted} {
				requestConnections(end, 8)
			}
			waitUntil(t, func() bool { return dialed.CountSendingConnections() == 8 && accepted.CountSendingConnections() == 8 })
			requireDelivery(t, dialed, accepted)
			requireDelivery(t, accepted, dialed)
		})
	}
}

// A receiver that takes 5 ms per payload on each connection closes their windows, as small socket buffers would.
func TestConnectionsGrowWhileEachIsTheLimit(t *testing.T) {
	server := startTestServer(t)
	receiver := newTestEnd(NewDialed(Options{IsRemote: true}, server.dialConnection, []byte("hello")))
	handlers := receiver.buildHandlers()
	handlers.OpenPayload = func(_ uint64, sizeBytes int) (Incoming, error) {
		return Incoming{Buffer: make([]byte, sizeBytes), Abort: func() {}, Finish: func(context.Context, []byte) error {
			time.Sleep(5 * time.Millisecond)
			return nil
		}}, nil
	}
	server.tasks.Go(func() { _ = receiver.Run(t.Context(), handlers) })
	sender := receiveValue(t, server.accepted)
	payload, deadline := Payload{Ciphertext: make([]byte, 256<<10), Release: func(bool) {}}, time.After(testTimeout)
	for ; sender.CountSendingConnections() < 2; payload.ID++ {
		select {
		case sender.outgoing <- payload:
		case <-deadline:
			t.Fatal("the link still has one connection for blocks")
		}
	}
}

func TestOnlyALinkWithABudgetIsClamped(t *testing.T) {
	receiver, sender := startTestServer(t).connectEnds(true)
	getWindow := func() int {
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		return receiver.meter.windowBytes
	}
	requireDelivery(t, sender, receiver)
	require.Zero(t, getWindow())

	receiver.SetQueueBudget(1)
	receiver.mutex.Lock()
	raw, err := receiver.blockConnections[0].GetSocket().(*net.TCPConn).SyscallConn()
	receiver.mutex.Unlock()
	require.NoError(t, err)
	waitUntil(t, func() (isClamped bool) {
		sender.outgoing <- Payload{Ciphertext: []byte{1}, Release: func(bool) {}}
		<-receiver.incoming
		_ = raw.Control(func(descriptor uintptr) {
			sizeBytes, _ := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)
			isClamped = sizeBytes == getWindow() && sizeBytes < flowcontrol.MaxWindowBytes
		})
		return isClamped
	})
}

func TestLinkSurvivesAFailedExtraDialOnly(t *testing.T) {
	server := startTestServer(t)
	var dialCount atomic.Int64
	dialed := server.startDialer(true, func(ctx context.Context) (*transport.Conn, error) {
		if dialCount.Add(1) > 2 {
			return nil, errors.New("refused")
		}
		return server.dialConnection(ctx)
	}, "hello")
	accepted := receiveValue(t, server.accepted)
	waitUntil(t, func() bool { return dialed.CountConnections() == 2 })
	requestConnections(accepted, 4)
	waitUntil(t, func() bool { return dialCount.Load() >= 5 })
	requireDelivery(t, dialed, accepted)

	errRefused := errors.New("refused")
	failed := server.startDialer(true, func(context.Context) (*transport.Conn, error) { return nil, errRefused }, "hello")
	require.ErrorIs(t, receiveValue(t, failed.results), errRefused)
	require.Error(t, receiveValue(t, server.startDialer(true, server.dialConnection, "wrong").results))
}

func TestFailureReleasesAndAbortsPayloads(t *testing.T) {
	server := startTestServer(t)
	c := server.joinRaw(server.authority.Node, 1, roleMessages)
	accepted, releases := receiveValue(t, server.accepted), make(chan bool, 1)
	announcement := frame{kind: kindBlock, fields: [4]uint64{0, 10, 0, 5}}
	require.NoError(t, c.WriteDetached(announcement.appendTo(nil), make([]byte, 5)))
	accepted.outgoing <- generatePayload(0, 64<<20, releases)
	waitUntil(t, func() bool { return accepted.GetReceivedBytes() == 5 && len(accepted.outgoing) == 0 })
	require.EqualValues(t, 1, accepted.unfinishedCount.Load())

	require.NoError(t, c.Close())
	require.Error(t, receiveValue(t, accepted.results))
	require.False(t, receiveValue(t, releases))
	require.Zero(t, accepted.unfinishedCount.Load())
}

func TestOnlyTheDialersCertificateJoinsItsLink(t *testing.T) {
	server := startTestServer(t)
	server.joinRaw(server.authority.Node, 1, roleMessages)
	accepted := receiveValue(t, server.accepted)
	other := server.authority.Issue(t, credentials.Identity{Role: credentials.RoleNode, Name: "other"})
	for _, refused := range []*connection{server.joinRaw(other, 1, roleExtra), server.joinRaw(server.authority.Node, 1, roleMessages), server.joinRaw(other, 2, roleExtra+1)} {
		_, err := refused.readFirstFrame(kindJoined, testTimeout)
		require.ErrorIs(t, err, io.EOF)
	}
	_, err := server.joinRaw(server.authority.Node, 1, roleExtra).readFirstFrame(kindJoined, testTimeout)
	require.NoError(t, err)
	waitUntil(t, func() bool { return accepted.CountConnections() == 2 })
}

func TestInvalidFramesEndTheLink(t *testing.T) {
	buildBlock := func(sizeBytes, offset, length uint64) frame {
		return frame{kind: kindBlock, fields: [4]uint64{0, sizeBytes, offset, length}}
	}
	for expected, frames := range map[string][]frame{
		"is unexpected":        {{kind: 99}},
		"without a probe":      {{kind: kindProbeResponse}},
		"connection count":     {{kind: kindConnectionCount, fields: [4]uint64{flowcontrol.MaxConnectionCount + 1}}},
		"bytes of data":        {{kind: kindMessage, data: make([]byte, MaxMessageBytes+1)}},
		"at offset 8":          {buildBlock(10, 8, 3)},
		"payload of 107374182": {buildBlock(MaxPayloadBytes+1, 0, 1)},
		"blocks disagree":      {buildBlock(10, 0, 6), buildBlock(10, 4, 6)},
		"about the size":       {buildBlock(10, 0, 1), buildBlock(11, 10, 1)},
	} {
		t.Run(expected, func(t *testing.T) {
			server := startTestServer(t)
			c := server.joinRaw(server.authority.Node, 1, roleMessages)
			for _, sent := range frames {
				_ = c.WriteDetached(sent.appendTo(nil), make([]byte, sent.fields[3])) // The link may end during the write.
			}
			require.ErrorContains(t, receiveValue(t, receiveValue(t, server.accepted).results), expected)
		})
	}
}

func FuzzClaimBlocks(f *testing.F) {
	first, second := frame{kind: kindBlock, fields: [4]uint64{1, 10, 0, 4}, data: []byte("header")}, frame{kind: kindBlock, fields: [4]uint64{1, 10, 4, 6}}
	f.Add(second.appendTo(first.appendTo(nil)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		link, claimedBytes := newLink(Options{}), map[*assembly]int{}
		link.handlers.OpenPayload = func(_ uint64, sizeBytes int) (Incoming, error) {
			return Incoming{Buffer: make([]byte, min(sizeBytes, 1<<16))}, nil
		}
		var decoded, again frame
		for reader := bufio.NewReader(bytes.NewReader(stream)); decoded.readFrom(reader) == nil; {
			require.NoError(t, again.readFrom(bufio.NewReader(bytes.NewReader(decoded.appendTo(nil)))))
			require.Equal(t, decoded.appendTo(nil), again.appendTo(nil))
			if payload, destination, err := link.claimBlock(&decoded); err == nil {
				claimedBytes[payload] += len(destination)
				require.LessOrEqual(t, claimedBytes[payload], len(payload.Buffer))
			}
		}
	})
}
