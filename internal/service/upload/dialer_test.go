package upload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALongPathUsesAFewBBRConnections(t *testing.T) {
	client := startOrigin(t, &memoryBackend{}, t.TempDir()).dialClient(t)
	require.False(t, client.newLinkDialer(new(linkMeter), longPathRoundTrip/2).usesBBR)
	dialer := client.newLinkDialer(new(linkMeter), longPathRoundTrip)
	if !dialer.usesBBR {
		t.Skip("the kernel does not allow BBR")
	}
	for range maxBBRConnectionCount {
		conn, err := dialer.dialConnection(t.Context())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
	}
	_, err := dialer.dialConnection(t.Context())
	require.ErrorIs(t, err, errEnoughConnections)
}
