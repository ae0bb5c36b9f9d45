package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// ReserveAddress returns a loopback HOST:PORT that is reserved until the test
// ends, also while its listener restarts. Without a listener it refuses connections.
//
// The reservation is a bound socket that never listens. Linux skips its port when
// it assigns ephemeral ports, but lets a listener with SO_REUSEADDR bind to it.
func ReserveAddress(tb testing.TB) string {
	tb.Helper()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, unix.Close(socket)) })
	require.NoError(tb, unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	require.NoError(tb, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	address, err := unix.Getsockname(socket)
	require.NoError(tb, err)
	require.IsType(tb, &unix.SockaddrInet4{}, address)
	return fmt.Sprintf("127.0.0.1:%d", address.(*unix.SockaddrInet4).Port) //nolint:forcetypeassert // checked above
}
