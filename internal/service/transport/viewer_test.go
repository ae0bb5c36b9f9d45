package transport

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
)

func TestViewerReachesOnlyAllowedPaths(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	viewer := fleet.Issue(t, credentials.Identity{Role: credentials.RoleViewer, Name: "on-call"})
	handler := NewHandler(1, func(context.Context, *emptypb.Empty) (*emptypb.Empty, error) { return &emptypb.Empty{}, nil })
	server := newServer(fleet.Node)
	server.HandleStream(testProtocol, echoBytes)
	server.HandleHTTP(handler)
	server.AllowViewers("POST /status", handler)
	address := startServer(t, server, Options{})
	dialer := NewDialer(viewer, Options{})
	defer dialer.Close()

	require.NoError(t, dialer.Call(t.Context(), address, "/status", &emptypb.Empty{}, &emptypb.Empty{}, 1))
	err := dialer.Call(t.Context(), address, "/gossip", &emptypb.Empty{}, &emptypb.Empty{}, 1)
	require.True(t, HasStatus(err, http.StatusForbidden), err)
	require.Error(t, exchangeMessage(dialStream(t, viewer, address)))
	require.NoError(t, exchangeMessage(dialStream(t, fleet.Node, address)))
}

func TestViewerCannotServeOrSign(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	viewer := fleet.Issue(t, credentials.Identity{Role: credentials.RoleViewer, Name: "on-call"})
	_, err := NewDialer(fleet.Node, Options{}).DialStream(t.Context(), startStreamServer(t, viewer, echoBytes), testProtocol)
	require.ErrorIs(t, err, credentials.ErrViewer)
	_, err = viewer.GetSigningKey()
	require.ErrorIs(t, err, credentials.ErrNotOperator)
}
