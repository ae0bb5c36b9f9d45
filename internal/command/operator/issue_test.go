package operator

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// A tracker without a majority can report a conflict, from a record that a server has given it.
func TestLateConflictDoesNotExtendTheCommandTimeout(t *testing.T) {
	t.Parallel()
	const conflictDelay, maxFailureTime = 8 * time.Second, 15 * time.Second
	fleet := credentialstest.NewFleet(t)
	signChild := func(parent *record.Record) *record.Record {
		position, err := record.ComputeNextPosition(fleet.Operator, parent.GetState().Position)
		require.NoError(t, err)
		group := record.TrackerGroup{ID: 1, Addresses: []string{"tracker:7070"}}
		child, err := record.Sign(fleet.Operator, record.State{Position: position, ParentDigest: parent.GetDigest(), Action: record.ActionLimit, Trackers: group})
		require.NoError(t, err)
		return child
	}
	parent := signChild(nil)
	competitor, startedAt := signChild(parent), time.Now()

	var hasLostMajority atomic.Bool
	noMajority, routes := transport.NewStatusError(http.StatusServiceUnavailable, "no majority"), http.NewServeMux()
	routes.Handle("POST "+trackerpb.PathHead, transport.NewHandler(1<<20, func(context.Context, *trackerpb.HeadRequest) (*trackerpb.Head, error) {
		if hasLostMajority.Swap(true) {
			return nil, noMajority
		}
		return &trackerpb.Head{Envelope: parent.Envelope}, nil
	}))
	routes.Handle("POST "+trackerpb.PathSubmit, transport.NewHandler(1<<20, func(context.Context, *trackerpb.SubmitRequest) (*trackerpb.SubmitResponse, error) {
		if time.Since(startedAt) < conflictDelay {
			return nil, noMajority
		}
		return &trackerpb.SubmitResponse{NewestEnvelope: competitor.Envelope}, nil
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer(fleet.Node, slog.New(slog.DiscardHandler))
	server.HandleHTTP(routes)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })

	operator, err := New(Config{Credentials: fleet.Operator, Trackers: []string{listener.Addr().String()}, Progress: io.Discard})
	require.NoError(t, err)
	defer operator.Close()
	_, err = operator.reserveOrder(t.Context(), "v1")
	require.ErrorIs(t, err, ErrUnchanged)
	require.Less(t, time.Since(startedAt), maxFailureTime)
}
