package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hookTimeout is far longer than a hook takes, unless it waits without end.
const hookTimeout = 20 * time.Second

// findHook returns the path of a packaged hook.
func findHook(t *testing.T, name string) string {
	t.Helper()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the hooks require curl")
	}
	path, err := filepath.Abs("../../packaging/hooks/" + name)
	require.NoError(t, err)
	return path
}

// runHook requires that the hook exits by itself.
func runHook(t *testing.T, name string, environment []string, args ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), hookTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, findHook(t, name), args...)
	var output lockedBuffer
	pipe := openOutputPipe(t, &output)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), environment...), pipe.writer, pipe.writer
	err := command.Run()
	pipe.drainAndClose()
	require.NoError(t, ctx.Err(), "the hook did not exit: %s", output.String())
	return output.String(), err
}

// buildSearchPath returns a PATH setting with only the hooks' programs. Each of
// scripts replaces one, or removes it if it is empty.
func buildSearchPath(t *testing.T, scripts map[string]string) []string {
	t.Helper()
	directory := t.TempDir()
	for _, name := range []string{"curl", "flock", "rm", "sed", "sleep", "tr", "systemctl"} {
		script, isReplaced := scripts[name]
		if original, err := exec.LookPath(name); !isReplaced && err == nil && name != "systemctl" {
			require.NoError(t, os.Symlink(original, filepath.Join(directory, name)))
		} else if script != "" {
			// A child of a parallel test could inherit the descriptor of a file written here, and make it busy.
			write := exec.CommandContext(t.Context(), "install", "/dev/stdin", filepath.Join(directory, name))
			write.Stdin = strings.NewReader("#!/bin/sh\n" + script)
			require.NoError(t, write.Run())
		}
	}
	return []string{"PATH=" + directory}
}

// startLimitBurst is systemd's default number of starts in 10 s, manual ones included.
const startLimitBurst = 5

// mockSystemd runs one Type=simple service with Restart=always. A broken service
// is active whenever it is asked, and crashes once per health check.
type mockSystemd struct {
	mutex                    sync.Mutex
	allowedVerbs             []string
	isBroken, isActive       bool
	startCount, restartCount int
}

// startSystemd starts the mock that configure has set up. It returns a PATH whose
// systemctl calls the mock, and the service's health URL.
func startSystemd(t *testing.T, configure func(*mockSystemd)) (searchPath []string, healthURL string) {
	t.Helper()
	rules, err := os.ReadFile(findHook(t, "restart-service.rules"))
	require.NoError(t, err)
	systemd := &mockSystemd{allowedVerbs: strings.Split(string(rules), `"`)}
	configure(systemd)
	server := httptest.NewServer(systemd)
	t.Cleanup(server.Close)
	script := fmt.Sprintf(`eval "$(curl --silent --noproxy '*' --data "$*" %s/systemctl)"`, server.URL)
	return buildSearchPath(t, map[string]string{"systemctl": script}), server.URL + "/healthz"
}

func (m *mockSystemd) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if request.URL.Path == "/systemctl" {
		arguments, _ := io.ReadAll(request.Body)
		fmt.Fprint(response, m.runSystemctl(strings.Fields(string(arguments))))
	} else if m.isBroken || !m.isActive {
		m.restartCount++
		response.WriteHeader(http.StatusServiceUnavailable)
	}
}

// runSystemctl returns the shell commands that give its output and exit code.
func (m *mockSystemd) runSystemctl(arguments []string) string {
	switch verb := arguments[slices.IndexFunc(arguments, func(argument string) bool { return argument[0] != '-' })]; {
	case verb == "is-active" && m.isActive:
		return "exit 0"
	case verb == "is-active":
		return "exit 3"
	case verb == "show" && slices.Contains(arguments, "NRestarts"):
		return fmt.Sprint("echo ", m.restartCount)
	case !slices.Contains(m.allowedVerbs, verb):
		return "echo 'Failed: Interactive authentication required.' >&2; exit 1"
	case verb == "reset-failed":
		m.startCount = 0
		return "exit 0"
	}
	m.startCount++
	if m.isActive = m.startCount <= startLimitBurst; !m.isActive {
		return "echo 'Job failed: start request repeated too quickly.' >&2; exit 1"
	}
	return "exit 0"
}

func TestRestartHookRollsBackAfterStartLimit(t *testing.T) {
	t.Parallel()
	searchPath, healthURL := startSystemd(t, func(systemd *mockSystemd) { systemd.startCount = startLimitBurst })
	output, err := runHook(t, "restart-service", searchPath, "transcriber.service", healthURL)
	require.NoError(t, err, output)
}

func TestRestartHookReportsCrashLoop(t *testing.T) {
	t.Parallel()
	searchPath, healthURL := startSystemd(t, func(systemd *mockSystemd) { systemd.isBroken = true })
	output, err := runHook(t, "restart-service", searchPath, "transcriber.service", healthURL)
	require.Error(t, err)
	require.Contains(t, output, "transcriber.service exited")
}

func TestRestartHookWithInsufficientPolkitRule(t *testing.T) {
	t.Parallel()
	searchPath, healthURL := startSystemd(t, func(systemd *mockSystemd) { systemd.allowedVerbs = []string{"restart"} })
	output, err := runHook(t, "restart-service", searchPath, "transcriber.service", healthURL)
	require.NoError(t, err, "a rule without reset-failed suffices below the start limit: %s", output)

	searchPath, healthURL = startSystemd(t, func(systemd *mockSystemd) { systemd.allowedVerbs = nil })
	output, err = runHook(t, "restart-service", searchPath, "transcriber.service", healthURL)
	require.Error(t, err)
	require.Contains(t, output, "polkit 0.105")
}

func TestHooksFailAtOnceWhenTheyCannotSucceed(t *testing.T) {
	t.Parallel()
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()
	tests := []struct{ hook, missingProgram, url, expected string }{
		{"reload-triton", "curl", other.URL, "needs curl"},
		{"reload-triton", "", other.URL, "is not a Triton server"},
		{"reload-triton", "", "htp" + other.URL[4:], "curl: (1)"},
		{"restart-service", "curl", other.URL, "needs curl"},
		{"restart-service", "systemctl", other.URL, "needs systemctl"},
		{"restart-service", "", "htp" + other.URL[4:], "curl: (1)"},
	}
	for _, test := range tests {
		scripts := map[string]string{"systemctl": "exit 0"}
		scripts[test.missingProgram] = ""
		output, err := runHook(t, test.hook, buildSearchPath(t, scripts), "transcriber", test.url)
		require.Error(t, err)
		require.Contains(t, output, test.expected)
	}
}

func TestTritonHookWorksWithCurlBefore776(t *testing.T) {
	t.Parallel()
	findHook(t, "reload-triton")
	curl, err := exec.LookPath("curl")
	require.NoError(t, err)
	searchPath := buildSearchPath(t, map[string]string{"curl": `case "$*" in *--fail-with-body* | *--json*) exit 2 ;; esac; exec ` + curl + ` "$@"`})
	triton, url := startTriton(t, WriteFiles(t, buildTritonRelease("v1")))
	output, err := runHook(t, "reload-triton", searchPath, "vad", url)
	require.NoError(t, err, output)
	require.Equal(t, map[string]string{"vad": "v1"}, triton.listServedVersions())
}

func TestRestartHookJudgesTheTargetOfARedirect(t *testing.T) {
	t.Parallel()
	for _, isBroken := range []bool{false, true} {
		searchPath, healthURL := startSystemd(t, func(systemd *mockSystemd) { systemd.isBroken = isBroken })
		redirect := httptest.NewServer(http.RedirectHandler(healthURL, http.StatusTemporaryRedirect))
		t.Cleanup(redirect.Close)
		output, err := runHook(t, "restart-service", searchPath, "transcriber.service", redirect.URL)
		require.Equal(t, isBroken, err != nil, output)
	}
}

func TestRestartHookHoldsTheLockOfItsUnit(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	health := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer health.Close()
	// This systemctl fails if the hook of another channel could take the lock.
	searchPath := buildSearchPath(t, map[string]string{"systemctl": "! flock --nonblock 8 8>>" + directory + "/.restart-service-transcriber"})
	output, err := runHook(t, "restart-service", append(searchPath, "RACKSWARM_RELEASE_PATH="+directory+"/v1"), "transcriber.service", health.URL)
	require.NoError(t, err, output)
}
