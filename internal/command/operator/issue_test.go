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
	_, err := connectToMockTracker(t, fleet, routes).reserveOrder(t.Context(), "v1")
	require.ErrorIs(t, err, ErrUnchanged)
	require.Less(t, time.Since(startedAt), maxFailureTime)
}

// Slow disks can take most of commandTimeout to store a new group, and then need more to elect its leader.
func TestFormationDoesNotConsumeTheCommandTimeout(t *testing.T) {
	t.Parallel()
	const formationDelay, electionDelay = commandTimeout / 2, commandTimeout / 2
	fleet := credentialstest.NewFleet(t)
	position, err := record.ComputeNextPosition(fleet.Operator, record.Position{})
	require.NoError(t, err)
	parent, err := record.Sign(fleet.Operator, record.State{Position: position, Action: record.ActionLimit})
	require.NoError(t, err)

	var formed atomic.Pointer[trackerpb.Head]
	startedAt, routes := time.Now(), http.NewServeMux()
	noMajority := transport.NewStatusError(http.StatusServiceUnavailable, "no majority")
	routes.Handle("POST "+trackerpb.PathDiscovery, transport.NewHandler(1<<20, func(context.Context, *trackerpb.Empty) (*trackerpb.Discovery, error) {
		return &trackerpb.Discovery{ProcessId: 1, Head: &trackerpb.Head{Envelope: parent.Envelope}}, nil
	}))
	routes.Handle("POST "+trackerpb.PathHead, transport.NewHandler(1<<20, func(context.Context, *trackerpb.HeadRequest) (*trackerpb.Head, error) {
		if formed.Load() == nil {
			return &trackerpb.Head{Envelope: parent.Envelope}, nil
		} else if time.Since(startedAt) < formationDelay+electionDelay+time.Second {
			return nil, noMajority
		}
		return formed.Load(), nil
	}))
	routes.Handle("POST "+trackerpb.PathSubmit, transport.NewHandler(1<<20, func(_ context.Context, request *trackerpb.SubmitRequest) (*trackerpb.SubmitResponse, error) {
		if time.Since(startedAt) < formationDelay {
			return nil, noMajority
		}
		formed.CompareAndSwap(nil, &trackerpb.Head{Envelope: request.GetEnvelope()})
		return &trackerpb.SubmitResponse{IsCommitted: true}, nil
	}))
	_, err = connectToMockTracker(t, fleet, routes).issueRecord(t.Context(), keepState)
	require.NoError(t, err)
}

func connectToMockTracker(t *testing.T, fleet *credentialstest.Fleet, routes *http.ServeMux) *Operator {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer(fleet.Node, slog.New(slog.DiscardHandler))
	server.HandleHTTP(routes)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { assert.NoError(t, server.Serve(t.Context(), listener)) })

	operator, err := New(Config{Credentials: fleet.Operator, Trackers: []string{listener.Addr().String()}, Progress: io.Discard})
	require.NoError(t, err)
	t.Cleanup(func() { operator.Close() })
	return operator
}
