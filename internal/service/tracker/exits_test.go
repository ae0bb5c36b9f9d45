package tracker

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeTellsAnEndedFromASuspendedAndARunningProcess(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, results := listener.Addr().String(), make(chan processState)
	go func() { results <- probeProcess(t.Context(), address) }()
	conn, err := listener.Accept()
	require.NoError(t, err)
	_, err = io.ReadAll(conn)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	require.Equal(t, processMayRun, <-results)

	require.Equal(t, processSuspended, probeProcess(t.Context(), address))
	require.NoError(t, listener.Close())
	require.Equal(t, processEnded, probeProcess(t.Context(), "127.0.0.1:0"))
}
