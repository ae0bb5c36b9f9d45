package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

func TestRelayForwardsOnlyANodeToAnAllowedAddress(t *testing.T) {
	t.Parallel()
	fleet := credentialstest.NewFleet(t)
	allowed, other := startStreamServer(t, fleet.Node, echoBytes), startStreamServer(t, fleet.Node, echoBytes)
	server, dialer := newServer(fleet.Node), NewDialer(fleet.Node, Options{})
	dialer.HandleRelay(server, func(address string) bool { return address == allowed })
	relay := startServer(t, server, Options{})

	conn, err := dialer.DialStreamThroughRelay(t.Context(), relay, allowed, testProtocol)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetUserTimeout(relayUserTimeout))
	require.NoError(t, exchangeMessage(conn))

	_, err = dialer.DialStreamThroughRelay(t.Context(), relay, other, testProtocol)
	require.Error(t, err)
	_, err = NewDialer(fleet.Operator, Options{}).DialStreamThroughRelay(t.Context(), relay, allowed, testProtocol)
	require.Error(t, err)
}
