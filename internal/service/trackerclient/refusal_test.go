package trackerclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

func TestRefusalEndsTheStreamWithItsReasonAndALongDelay(t *testing.T) {
	f := newFixture(t)
	server := transport.NewServer(f.Node, discardLogger)
	server.HandleStream(trackerpb.StreamProtocol, func(_ context.Context, conn *transport.Conn) {
		assert.NoError(t, conn.WriteMessage(&trackerpb.TrackerMessage{Refusal: "limit of 2 streams"}))
	})
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0", transport.Options{})
	require.NoError(t, err)
	f.startService(func(ctx context.Context) error { return server.Serve(ctx, listener) })
	conn, err := transport.NewDialer(f.Node, transport.Options{}).DialStream(t.Context(), listener.Addr().String(), trackerpb.StreamProtocol)
	require.NoError(t, err)
	defer conn.Close()

	err = readMessages(t.Context(), conn, make(chan *trackerpb.TrackerMessage, 1))
	require.EqualError(t, err, "the tracker has refused the node: limit of 2 streams")
	require.GreaterOrEqual(t, chooseReconnectDelay(err), refusalRetryDelay/2)
}
