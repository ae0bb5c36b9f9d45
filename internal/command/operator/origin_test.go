package operator

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

// A publication cancels the connection when its source or the trackers fail, and waits for it.
func TestCancellationEndsTheSearchForAnOrigin(t *testing.T) {
	t.Parallel()
	operator, err := New(Config{Credentials: credentialstest.NewFleet(t).Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, operator.newPublisher(PublishRequest{}).connector.connect(ctx), context.Canceled)
}
