package transport

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
)

const maxTestMessageSize = 100

func answerRequest(_ context.Context, request *wrapperspb.StringValue) (*wrapperspb.StringValue, error) {
	switch request.GetValue() {
	case "conflict":
		return nil, NewStatusError(http.StatusConflict, "release %q exists", "v1")
	case "escape":
		return nil, errors.New("disk\x1b[2Jfull")
	default:
		return wrapperspb.String(request.GetValue() + request.GetValue()), nil
	}
}

func callServer(t *testing.T, caller *credentials.Credentials, address, text string) (string, error) {
	t.Helper()
	dialer := NewDialer(caller, Options{})
	defer dialer.Close()
	var response wrapperspb.StringValue
	err := dialer.Call(t.Context(), address, "/v1/test", wrapperspb.String(text), &response, maxTestMessageSize)
	return response.GetValue(), err
}

func TestCall(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	server := newServer(fleet.Node)
	server.HandleHTTP(RequireOperator(NewHandler(maxTestMessageSize, answerRequest)))
	address := startServer(t, server, Options{})

	actual, err := callServer(t, fleet.Operator, address, "ab")
	require.NoError(t, err)
	require.Equal(t, "abab", actual)

	_, err = callServer(t, fleet.Operator, address, strings.Repeat("a", 60))
	require.ErrorContains(t, err, "exceeds the limit of 100 bytes")

	cases := map[string]struct {
		caller       *credentials.Credentials
		request      string
		expectedCode int
		expectedText string
	}{
		"node credentials":  {fleet.Node, "ab", http.StatusForbidden, "node credentials cannot sign or publish"},
		"oversized request": {fleet.Operator, strings.Repeat("a", 200), http.StatusBadRequest, "exceeds the limit"},
		"status error":      {fleet.Operator, "conflict", http.StatusConflict, `release "v1" exists`},
		"control character": {fleet.Operator, "escape", http.StatusInternalServerError, "disk [2Jfull"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			_, err := callServer(t, testCase.caller, address, testCase.request)
			require.ErrorContains(t, err, testCase.expectedText)
			require.True(t, HasStatus(err, testCase.expectedCode))
		})
	}
}

// The refusal races with the client's request, and must reach the client each time.
func TestCallReportsRefusedCertificate(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	fleet.Node.Revoke(2, nil)
	server := newServer(fleet.Node)
	server.HandleHTTP(NewHandler(maxTestMessageSize, answerRequest))
	address := startServer(t, server, Options{})

	for range 100 {
		_, err := callServer(t, fleet.Operator, address, "ab")
		require.ErrorIs(t, err, ErrCertificateRefused)
	}
}

func TestServeWaitsForHTTPHandlers(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var hasReturned atomic.Bool
	server := newServer(fleet.Node)
	server.HandleHTTP(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
		hasReturned.Store(true)
	}))
	listener, err := Listen(ctx, "127.0.0.1:0", Options{})
	require.NoError(t, err)
	dialer := NewDialer(fleet.Node, Options{})
	defer dialer.Close()
	go dialer.Call(t.Context(), listener.Addr().String(), "/", &wrapperspb.StringValue{}, &wrapperspb.StringValue{}, 1) //nolint:errcheck // the shutdown interrupts it

	require.NoError(t, server.Serve(ctx, listener))
	require.True(t, hasReturned.Load())
}
