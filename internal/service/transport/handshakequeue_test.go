package transport

import (
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

func TestQueueReleasesTheNewestAndDropsTheOldest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, results := NewHandshakeQueue(testProtocol), []chan bool{make(chan bool), make(chan bool)}
		for _, result := range results {
			require.False(t, queue.HasBacklog(time.Now()))
			go func() { result <- queue.waitForRelease(t.Context(), true) }()
			time.Sleep(backlogThreshold / 2)
		}
		require.True(t, queue.HasBacklog(time.Now()))
		go func() { results[1] <- queue.waitForRelease(t.Context(), false) }()
		synctest.Wait()
		require.True(t, queue.releaseNewest())
		require.True(t, <-results[1])
		require.False(t, <-results[0])
		require.True(t, queue.releaseNewest() && <-results[1], "the background connection is the last")
		require.False(t, queue.releaseNewest())
		require.True(t, queue.HasBacklog(time.Now()), "the dropped client has yet to reconnect")
		require.False(t, queue.HasBacklog(time.Now().Add(redialTime)))
	})
}

func TestLowPriorityConnectionsLeaveCapacityForOthers(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	server, queue := newServer(fleet.Node), NewHandshakeQueue(testProtocol)
	server.SetHandshakeQueue(queue)
	server.HandleStream(testProtocol, echoBytes)
	server.HandleHTTP(http.NotFoundHandler())
	occupiedCount := subtractReserve(computeConnectionLimit()) - 2
	require.True(t, queue.connectionSlots.TryAcquire(occupiedCount) && server.connectionSlots.TryAcquire(occupiedCount))
	address, dialer := startServer(t, server, Options{}), NewDialer(fleet.Node, Options{})
	dialHTTP := func(dialer *Dialer) error {
		conn, err := dialer.DialStream(t.Context(), address, httpProtocol)
		if err == nil {
			t.Cleanup(func() { conn.Close() })
		}
		return err
	}

	require.NoError(t, exchangeMessage(dialStream(t, fleet.Node, address)))
	require.NoError(t, dialHTTP(dialer.WithLowPriority()))
	_, err := dialer.DialStream(t.Context(), address, testProtocol)
	require.ErrorAs(t, err, new(*net.OpError))
	require.Error(t, dialHTTP(dialer.WithLowPriority()))
	require.NoError(t, dialHTTP(dialer))
}
