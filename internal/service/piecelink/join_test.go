package piecelink

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtraConnectionThatOvertakesTheFirstJoins(t *testing.T) {
	server := startTestServer(t)
	extra := server.joinRaw(server.authority.Node, 1, roleExtra)
	waitUntil(t, func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		return server.linkAdded != nil
	})
	server.joinRaw(server.authority.Node, 1, roleMessages)
	_, err := extra.readFirstFrame(kindJoined, testTimeout)
	require.NoError(t, err)
}
