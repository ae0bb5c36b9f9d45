package transport

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rackswarm/internal/format/credentials/credentialstest"
)

// startDialBackPair returns the Dialer of one node. Its requests reach another node, which serves testProtocol and has no listener.
func startDialBackPair(t *testing.T, fleet *credentialstest.Fleet) (dialer *Dialer, callee *DialBack) {
	t.Helper()
	calleeServer := newServer(fleet.Node)
	calleeServer.HandleStream(testProtocol, echoBytes)
	callee = NewDialBack(NewDialer(fleet.Node, Options{}), calleeServer, nil)
	var running sync.WaitGroup
	running.Go(func() { callee.Run(t.Context()) })
	t.Cleanup(running.Wait)

	var address string
	server := newServer(fleet.Node)
	dialer = NewDialBack(NewDialer(fleet.Node, Options{}), server, func(_, token string) { callee.QueueRequest(address, token) }).NewDialer()
	address = startServer(t, server, Options{})
	return dialer, callee
}

// blockedAddress is never connected to, since the tests fail or block each direct dial in its Control function.
const blockedAddress = "127.0.0.1:1"

func TestUnansweredDialUsesARequestedConnection(t *testing.T) {
	t.Parallel()
	dialer, callee := startDialBackPair(t, credentialstest.NewFleet(t))
	dialer.dialBack.direct.tcp.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		<-ctx.Done() // as if a firewall dropped the SYN
		return ctx.Err()
	}
	require.False(t, callee.HasAnswered())
	for range 3 {
		conn, err := dialer.DialStream(t.Context(), blockedAddress, testProtocol)
		require.NoError(t, err)
		require.NoError(t, exchangeMessage(conn))
		require.NoError(t, conn.Close())
	}
	require.True(t, callee.HasAnswered())
	require.Zero(t, dialer.dialBack.getRequestDelay(blockedAddress))
}

func TestRejectedDialFailsAtOnceAndALaterOneUsesARequestedConnection(t *testing.T) {
	t.Parallel()
	dialer, _ := startDialBackPair(t, credentialstest.NewFleet(t))
	dialer.dialBack.direct.tcp.Control = func(string, string, syscall.RawConn) error { return syscall.ECONNREFUSED }
	_, err := dialer.DialStream(t.Context(), blockedAddress, testProtocol)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.Eventually(t, func() bool {
		conn, err := dialer.DialStream(t.Context(), blockedAddress, testProtocol)
		if err != nil {
			return false
		}
		defer conn.Close()
		return exchangeMessage(conn) == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestFirstDialExpectsTheFirewallOfItsSite(t *testing.T) {
	t.Parallel()
	dialer, _ := startDialBackPair(t, credentialstest.NewFleet(t))
	const neighborAddress, otherAddress = "127.0.0.1:2", "127.0.0.1:3"
	dialer.dialBack.FindRemoteSite = func(address string) string {
		return map[string]string{blockedAddress: "fra", neighborAddress: "fra", otherAddress: "ams"}[address]
	}
	dialer.dialBack.direct.tcp.Control = func(string, string, syscall.RawConn) error { return syscall.ECONNREFUSED }
	_, err := dialer.DialStream(t.Context(), blockedAddress, testProtocol)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.Eventually(t, func() bool { return dialer.dialBack.getRequestDelay(blockedAddress) == 0 }, time.Minute, 10*time.Millisecond)

	conn, err := dialer.DialStream(t.Context(), neighborAddress, testProtocol)
	require.NoError(t, err)
	require.NoError(t, exchangeMessage(conn))
	require.NoError(t, conn.Close())
	_, err = dialer.DialStream(t.Context(), otherAddress, testProtocol)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

func TestRequestsToAPeerThatAnswersNoneAreLimited(t *testing.T) {
	t.Parallel()
	fleet, requestCount := credentialstest.NewFleet(t), 0
	direct := NewDialer(fleet.Node, Options{})
	direct.tcp.Control = func(string, string, syscall.RawConn) error { return syscall.ECONNREFUSED }
	dialer, startTime := NewDialBack(direct, newServer(fleet.Node), func(string, string) { requestCount++ }).NewDialer(), time.Now()
	for range 100 {
		_, err := dialer.DialStream(t.Context(), blockedAddress, testProtocol)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	}
	require.LessOrEqual(t, requestCount, dialBackBurstCount+int(time.Since(startTime)/dialBackTimeout))
}

func TestOnlyANodeWithTheTokenSuppliesAConnection(t *testing.T) {
	t.Parallel()
	fleet := credentialstest.NewFleet(t)
	server := newServer(fleet.Node)
	requester := NewDialBack(NewDialer(fleet.Node, Options{}), server, func(string, string) {})
	target := requester.ensureTarget(blockedAddress)
	address := startServer(t, server, Options{})
	for token, dialer := range map[string]*Dialer{"other": NewDialer(fleet.Node, Options{}), target.token: NewDialer(fleet.Operator, Options{})} {
		conn, err := dialer.DialStream(t.Context(), address, dialBackProtocol)
		require.NoError(t, err)
		_ = conn.WriteMessage(wrapperspb.String(token)) // The server may have closed the connection.
		require.Error(t, conn.ReadMessage(new(wrapperspb.StringValue), maxDialBackMessageSize))
		require.NoError(t, conn.Close())
	}
	require.Equal(t, dialBackDelay, requester.getRequestDelay(blockedAddress))
}
