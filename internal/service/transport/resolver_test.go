package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

func TestLookupOutlivesDialTimeoutAndNameServerOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameServerDelay, dialTimeout = 5 * time.Second, 3 * time.Second
		expected, lookupErr := []netip.Addr{netip.MustParseAddr("127.0.0.1")}, error(nil)
		names := newResolver()
		defer names.close()
		names.lookUp = func(context.Context, string, string) ([]netip.Addr, error) {
			time.Sleep(nameServerDelay)
			return expected, lookupErr
		}
		resolve := func() ([]netip.Addr, error) {
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			return names.resolveHost(ctx, "tracker-1")
		}

		start := time.Now()
		_, err := resolve()
		require.ErrorContains(t, err, "lookup tracker-1: no answer")
		actual, err := resolve()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, nameServerDelay, time.Since(start))

		lookupErr = errors.New("server failure")
		for range 2 {
			start = time.Now()
			actual, err = resolve()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.Equal(t, refreshTimeout, time.Since(start))
			time.Sleep(nameServerDelay)
		}
	})
}

func TestDialFallsBackToLaterAddressOfHost(t *testing.T) {
	listener, err := Listen(t.Context(), "127.0.0.1:0", Options{})
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	dialer := NewDialer(credentialstest.NewFleet(t).Node, Options{})
	defer dialer.Close()
	dialer.resolver.lookUp = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.1")}, nil
	}

	socket, err := dialer.DialSocket(t.Context(), net.JoinHostPort("tracker-1", port))
	require.NoError(t, err)
	defer socket.Close()
	require.Equal(t, listener.Addr().String(), socket.RemoteAddr().String())
}
