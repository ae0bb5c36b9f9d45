package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func fetchPage(t *testing.T, address, path string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+path, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

// fetchText returns the body of url, and requires status 200.
func fetchText(t *testing.T, url string) string {
	t.Helper()
	address, path, _ := strings.Cut(strings.TrimPrefix(url, "http://"), "/")
	status, body := fetchPage(t, address, "/"+path)
	require.Equal(t, http.StatusOK, status, url)
	return body
}

func TestAgentServesMetricsAndStopsCleanly(t *testing.T) {
	t.Parallel()
	address := ReserveAddress(t)
	fleet := StartFleet(t, 1, "--metrics-listen", address, "--log-format", "json", "--dscp", "8")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", `v"1`, "--wait")
	for _, path := range []string{"/healthz", "/readyz"} {
		status, _ := fetchPage(t, address, path)
		require.Equal(t, http.StatusOK, status, path)
	}
	_, metrics := fetchPage(t, address, "/metrics")
	require.Contains(t, metrics, `rackswarm_node_state{state="active"} 1`)
	require.Contains(t, metrics, `rackswarm_node_active_release_info{release="v\"1"} 1`)
	require.Regexp(t, `rackswarm_node_wire_bytes_total\{direction="received",peer_rack="",peer_site="ams"\} [1-9]`, metrics)
	fleet.Agents[0].WaitForStderr(`"msg":"release activated","release":"v\"1"`)
	fleet.Agents[0].Stop()
	fleet.Origins[0].Stop()
}

// The test sets a variable of the process, so it cannot run in parallel.
func TestAgentNotifiesSystemdWithoutTracker(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: path})
	require.NoError(t, err)
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", path)
	NewFleet(t).StartAgent("ams", "r1", "--tracker", ReserveAddress(t))

	require.NoError(t, socket.SetReadDeadline(time.Now().Add(DefaultTimeout)))
	message := make([]byte, 64)
	size, err := socket.Read(message)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(message[:size]))
}

func TestAgentRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	for flag, value := range map[string]string{
		"--dscp": "64", "--max-reload-percent": "0", "--hook-timeout": "0s", "--scrub-rate": "fast", "--advertise": "host", "--listen": "7071", "--rack": "",
		"--expire-after": "1m",
	} {
		agent := fleet.StartAgent("ams", "r1", "--tracker", ReserveAddress(t), flag, value)
		agent.Wait().RequireFailure(t, 2, flag)
	}
}

func TestDSCPMarksEveryConnectionOfAServer(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("ss"); err != nil {
		t.Skip("reading the marks requires ss from iproute2")
	}
	fleet := StartFleet(t, 2, "--dscp", "8")
	publishEverywhere(t, fleet, "v1", 1)
	sockets, err := exec.CommandContext(t.Context(), "ss", "--tcp", "--numeric", "--processes", "--tos", "state", "established").Output()
	require.NoError(t, err)
	connections := regexp.MustCompile(fmt.Sprintf(`.*pid=%d,.*`, fleet.Agents[0].command.Process.Pid)).FindAllString(string(sockets), -1)
	require.Greater(t, len(connections), 1, "connections to the tracker and to peers")
	for _, connection := range connections {
		require.Contains(t, connection, "tos:0x20")
	}
}
