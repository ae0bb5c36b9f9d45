package dashboard

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// markupName would add an element and an attribute to a page that did not escape it.
const markupName = `"><b id="unescaped">`

type fakeSource struct{ readiness error }

func (s fakeSource) CheckReadiness() error { return s.readiness }

func (fakeSource) GetStatus() *fleetstatus.Fleet {
	return &fleetstatus.Fleet{
		TargetRelease: markupName, TargetSizeBytes: 100,
		Origins: []fleetstatus.Node{{Name: markupName, Site: "ams", IsReady: true}},
		Servers: []fleetstatus.Node{
			{Name: "first", Site: "ams", Rack: "r1", State: fleetstatus.StateDownloading, VerifiedBytes: 55, TotalBytes: 100, IsScheduler: true},
			{Name: markupName, Site: markupName, Rack: markupName, State: fleetstatus.StateFailed, Reason: markupName, TotalBytes: 100},
		},
		Links: []fleetstatus.Link{
			{LinkID: fleetstatus.LinkID{Kind: fleetstatus.LinkRackIngress, From: "ams", To: "ams/r1"}, Copies: 0.57},
			{LinkID: fleetstatus.LinkID{Kind: fleetstatus.LinkSite, From: "ams", To: markupName}, Copies: 1.02},
		},
	}
}

func (fakeSource) ListRecords() []*record.Record {
	return []*record.Record{{State: record.State{Action: record.ActionRollback, ActionChannel: "default", Operator: markupName, Channels: map[string]record.Channel{record.DefaultChannel: {Active: &record.Release{Name: "v41"}}}}}}
}

func sendRequest(t *testing.T, source Source, method, url string) *httptest.ResponseRecorder {
	t.Helper()
	response := httptest.NewRecorder()
	NewHandler(source).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), method, url, nil))
	return response
}

func requireFleetPage(t *testing.T, page string) {
	t.Helper()
	for _, expected := range []string{`class="server downloading decile-5 scheduler"`, `class="server failed decile-0"`, "0.57", "1.02", "rollback", "v41"} {
		require.Contains(t, page, expected)
	}
	require.NotContains(t, page, `<b id="unescaped"`)
}

func TestPageShowsFleetAndEscapesNames(t *testing.T) {
	response := sendRequest(t, fakeSource{}, http.MethodGet, "http://localhost/")
	require.Equal(t, http.StatusOK, response.Code)
	require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
	require.Contains(t, response.Body.String(), `http-equiv="refresh"`)
	requireFleetPage(t, response.Body.String())
}

func TestPageHidesFleetUntilCaughtUp(t *testing.T) {
	page := sendRequest(t, fakeSource{errors.New("tracker is catching up")}, http.MethodGet, "http://[::1]:80/").Body.String()
	require.Contains(t, page, "tracker is catching up")
	require.NotContains(t, page, "first")
}

func TestRefusedRequests(t *testing.T) {
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(t, fakeSource{}, http.MethodPost, "http://localhost/").Code)
	require.Equal(t, http.StatusNotFound, sendRequest(t, fakeSource{}, http.MethodGet, "http://localhost/page.html").Code)
	require.Equal(t, http.StatusForbidden, sendRequest(t, fakeSource{}, http.MethodGet, "http://other.example/").Code)
}

func TestPageLoadsInChromium(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	var mutex sync.Mutex
	var paths []string
	handler := NewHandler(fakeSource{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		paths = append(paths, request.URL.Path)
		handler.ServeHTTP(response, request)
	}))
	defer server.Close()

	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--enable-logging=stderr",
		"--user-data-dir=" + t.TempDir(), "--dump-dom", server.URL + "/?refresh=off",
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium does not start as root without it
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var document, log strings.Builder
	command := exec.CommandContext(ctx, browser, args...)
	command.Stdout, command.Stderr = &document, &log
	require.NoError(t, command.Run(), log.String())

	requireFleetPage(t, document.String())
	require.NotContains(t, log.String(), "CONSOLE", "the console reports blocked and missing assets")
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, []string{"/", "/style.css"}, paths)
}
