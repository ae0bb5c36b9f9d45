package e2e

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// findSubmatch returns the first group of pattern in text.
func findSubmatch(t *testing.T, pattern, text string) string {
	t.Helper()
	require.Regexp(t, pattern, text)
	return regexp.MustCompile(pattern).FindStringSubmatch(text)[1]
}

func TestDemoVerifiesRolloutAndKeepsRunning(t *testing.T) {
	t.Parallel()
	demo := Start(t, "demo", "--keep")
	WaitUntil(t, "the rollout has ended", func() bool { return !demo.IsRunning() || strings.Contains(demo.stdout.String(), "Ctrl-C") })
	output := demo.stdout.String()
	require.Contains(t, output, "Verified: 12 servers activated v1")
	for _, rack := range []string{"ams/r1", "ams/r2", "fra/r1", "fra/r2"} {
		copies, err := strconv.ParseFloat(findSubmatch(t, rack+` ([0-9.]+)`, output), 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, copies, 1.0, rack)
		require.Less(t, copies, 2.0, rack)
	}
	dashboardURL := findSubmatch(t, `Dashboard: (http://127\.0\.0\.1:\S+)`, output)
	response, err := http.Get(dashboardURL)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)

	demo.SendSignal(syscall.SIGINT)
	result := demo.Wait().RequireSuccess(t)
	require.NoDirExists(t, findSubmatch(t, `process, in (.+)`, result.Stderr))
}

func TestInterruptedDemoRemovesItsFiles(t *testing.T) {
	t.Parallel()
	demo := Start(t, "demo")
	demo.WaitForStderr("Publishing")
	demo.SendSignal(syscall.SIGINT)
	result := demo.Wait()
	result.RequireFailure(t, 130)
	require.NoDirExists(t, findSubmatch(t, `process, in (.+)`, result.Stderr))
}
