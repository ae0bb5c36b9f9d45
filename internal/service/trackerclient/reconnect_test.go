package trackerclient

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
)

func TestRefusedNodeReconnectsAtTheLongestDelay(t *testing.T) {
	t.Parallel()
	require.Equal(t, maxReconnectDelay, chooseReconnectDelay(credentials.ErrForeignFleet))
	require.Less(t, chooseReconnectDelay(io.EOF), maxReconnectDelay)
}
