package monitoring

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/format/credentials/credentialstest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newConfig(t *testing.T, readiness error) Config {
	t.Helper()
	return Config{
		Address: "127.0.0.1:0", Credentials: credentialstest.NewFleet(t).Node,
		CheckReadiness: func() error { return readiness }, Logger: slog.New(slog.DiscardHandler),
	}
}

func TestEndpoints(t *testing.T) {
	cases := []struct {
		path, client string
		readiness    error
		expectedCode int
		expectedText string
	}{
		{"/healthz", "192.0.2.1:1", errors.New("catching up"), http.StatusOK, "ok"},
		{"/readyz", "192.0.2.1:1", errors.New("catching up"), http.StatusServiceUnavailable, "catching up"},
		{"/readyz", "192.0.2.1:1", nil, http.StatusOK, "ready"},
		{"/metrics", "192.0.2.1:1", nil, http.StatusOK, "rackswarm_certificate_expiry_timestamp_seconds"},
		{"/debug/pprof/heap?debug=1", "192.0.2.1:1", nil, http.StatusForbidden, "loopback"},
		{"/debug/pprof/heap?debug=1", "[::1]:1", nil, http.StatusOK, "heap profile"},
	}
	for _, testCase := range cases {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, testCase.path, nil), httptest.NewRecorder()
		request.RemoteAddr = testCase.client
		newHandler(newConfig(t, testCase.readiness)).ServeHTTP(response, request)
		require.Equal(t, testCase.expectedCode, response.Code, testCase.path)
		require.Contains(t, response.Body.String(), testCase.expectedText)
	}
}

func TestServerRunsUntilCancelledAndReportsPortConflict(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := newConfig(t, nil)
	server, err := Listen(ctx, config)
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- server.Run(ctx) }()

	config.Address = server.listener.Addr().String()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+config.Address+"/healthz", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Equal(t, "ok\n", string(body))
	_, err = Listen(ctx, config)
	require.ErrorContains(t, err, "address already in use")

	cancel()
	require.NoError(t, <-result)
}

func TestEmptyAddressDisablesServer(t *testing.T) {
	server, err := Listen(t.Context(), Config{})
	require.NoError(t, err)
	require.NoError(t, server.Run(t.Context()))
}

func TestNotifyStartedWritesToSystemdSocket(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", path)
	NotifyStarted(slog.New(slog.DiscardHandler))
	message := make([]byte, 64)
	size, err := socket.Read(message)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(message[:size]))
}
