package operator

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload"
)

// A publication cancels the connection when its source or the trackers fail, and waits for it.
func TestCancellationEndsTheSearchForAnOrigin(t *testing.T) {
	t.Parallel()
	operator, err := New(Config{Credentials: credentialstest.NewFleet(t).Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, operator.newPublisher(PublishRequest{}).connector.connectOrigin(ctx), context.Canceled)
}

// startEmptyOrigin returns an origin that answers an upload's handshake with the credentials of fleet.
func startEmptyOrigin(t *testing.T, fleet *credentialstest.Fleet) trackerclient.Origin {
	t.Helper()
	return startOriginWithBackend(t, fleet, readyBackend{})
}

func startOriginWithBackend(t *testing.T, fleet *credentialstest.Fleet, backend upload.Backend) trackerclient.Origin {
	t.Helper()
	node, logger := fleet.LoadNode(t), slog.New(slog.DiscardHandler)
	ledger, err := record.OpenLedger(t.TempDir(), node)
	require.NoError(t, err)
	server := transport.NewServer(node, logger)
	upload.NewServer(upload.ServerConfig{Ledger: ledger, Backend: backend, StateDirectory: t.TempDir(), Logger: logger}).Register(server)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	var origin trackerclient.Origin
	origin.Name, origin.Address = "origin", listener.Addr().String()
	return origin
}

// readyBackend supports only the handshake.
type readyBackend struct{ upload.Backend }

func (readyBackend) CheckHealth() error              { return nil }
func (readyBackend) WaitReady(context.Context) error { return nil }

func TestAuthenticationErrorIsFinalOnlyIfEveryOriginHasOne(t *testing.T) {
	t.Parallel()
	fleet := credentialstest.NewFleet(t)
	foreign, trusted := startEmptyOrigin(t, credentialstest.NewFleet(t)), startEmptyOrigin(t, fleet)
	operator, err := New(Config{Credentials: fleet.Operator, Trackers: []string{"127.0.0.1:0"}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	connector := operator.newPublisher(PublishRequest{}).connector
	defer connector.disconnect()

	connector.origins = []trackerclient.Origin{foreign}
	require.ErrorIs(t, connector.dialFirstOrigin(t.Context()), credentials.ErrForeignFleet)

	connector.origins = []trackerclient.Origin{foreign, trusted}
	require.NoError(t, connector.dialFirstOrigin(t.Context()))
	require.Equal(t, trusted.Address, connector.address)
}
