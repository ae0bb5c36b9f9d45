package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/command/pull"
)

func requireSameTree(t *testing.T, expectedDirectory, actualDirectory string) {
	t.Helper()
	expected, err := DescribeTree(expectedDirectory)
	require.NoError(t, err)
	actual, err := DescribeTree(actualDirectory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func pullRelease(t *testing.T, fleet *Fleet, credentialsDirectory, name, outputDirectory string) (result pull.Result) {
	t.Helper()
	output := runWithCredentials(t, fleet, credentialsDirectory, "pull", name, "--output-dir", outputDirectory, "--json").RequireSuccess(t)
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result))
	return result
}

func TestPullDownloadsWithoutMembership(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	downloader := issueCredentials(t, fleet, "laptop", "--downloader")
	retainedSource := publishEverywhere(t, fleet, "v1", 1)
	shard := GenerateBytes(2, 1<<20)
	source := WriteFiles(t, map[string][]byte{"a.bin": shard, "copy/a.bin": shard, "empty": nil, "z.bin": GenerateBytes(3, 1<<20)})
	fleet.MustRun("publish", source, "--name", "v2", "--wait")

	output := filepath.Join(t.TempDir(), "new", "model")
	require.EqualValues(t, 2<<20, pullRelease(t, fleet, downloader, "v2", output).DownloadedBytes, "repeated pieces are downloaded once")
	requireSameTree(t, source, output)
	require.Zero(t, pullRelease(t, fleet, downloader, "v2", output).DownloadedBytes)
	runWithCredentials(t, fleet, downloader, "pull", "v1", "--output-dir", output).RequireFailure(t, 1, "is not empty")
	requireSameTree(t, source, output)
	require.Len(t, fleet.GetStatus().Servers, 2)

	fleet.Origins[0].Stop()
	output = t.TempDir()
	pullRelease(t, fleet, downloader, "v1", output)
	requireSameTree(t, retainedSource, output)
}

func TestPullResumesAfterAKill(t *testing.T) {
	t.Parallel()
	const sizeBytes = 16 << 20
	fleet := StartFleet(t, 1)
	source, output := WriteRelease(t, 1, sizeBytes), t.TempDir()
	fleet.MustRun("publish", source, "--name", "v1", "--piece-size", "64KiB", "--wait")
	fleet.MustRun("limit", "--site-link", "100kbit")
	process := startCappedPull(t, fleet, "v1", output)
	fleet.Run("pull", "v1", "--output-dir", output).RequireFailure(t, 1, "in use by another process")
	process.Kill()
	require.NoFileExists(t, filepath.Join(output, "model.bin"))

	fleet.MustRun("limit", "--site-link", "unlimited")
	require.Less(t, pullRelease(t, fleet, fleet.OperatorCredentials, "v1", output).DownloadedBytes, int64(sizeBytes))
	requireSameTree(t, source, output)
}

func TestPullNamesWhatPreventsIt(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	publishEverywhere(t, fleet, "v1", 1)
	downloader, viewer, output := issueCredentials(t, fleet, "laptop", "--downloader"), issueCredentials(t, fleet, "wall", "--viewer"), t.TempDir()
	runWithCredentials(t, fleet, viewer, "pull", "v1", "--output-dir", output).RequireFailure(t, 1, "role viewer cannot pull")
	runWithCredentials(t, fleet, downloader, "pull", "v9", "--output-dir", output).RequireFailure(t, 1, `unknown release "v9"`, `"v1"`)
	runWithCredentials(t, fleet, downloader, "pause").RequireFailure(t, 1, "operator credentials are required")
	runWithCredentials(t, fleet, downloader, "agent", "--data-dir", t.TempDir(), "--site", "ams", "--rack", "r1", "--listen", "127.0.0.1:0").RequireFailure(t, 1, "can only run")

	fleet.Origins[0].Stop()
	fleet.Agents[0].Stop()
	process := fleet.StartCommand("pull", "v1", "--output-dir", output)
	process.WaitForStderr("no reachable node holds the release")
	fleet.Run("pull", "v1", "--output-dir", t.TempDir(), "--timeout", "100ms").RequireFailure(t, 3, "--timeout of 100ms expired")
	fleet.Origins[0].Start()
	process.Wait().RequireSuccess(t)
}

func TestWaitAndReleaseReadinessNeedAnActiveRelease(t *testing.T) {
	t.Parallel()
	address := ReserveAddress(t)
	fleet := StartFleet(t, 1, "--metrics-listen", address, "--channel", "default", "--channel", "llm")
	agent := fleet.Agents[0]
	fetchStatus := func(query string) int {
		status, _ := fetchPage(t, address, "/readyz/release"+query)
		return status
	}
	waiter := Start(t, "wait", "--data-dir", agent.DataDirectory, "--channel", "llm")
	waiter.WaitForStderr("Waiting for a release")
	require.Equal(t, http.StatusServiceUnavailable, fetchStatus("?channel=llm"))

	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--channel", "llm", "--wait")
	symlink := filepath.Join(agent.DataDirectory, "channels", "llm", "current")
	require.Equal(t, symlink+"\n", waiter.Wait().RequireSuccess(t).Stdout)
	require.Equal(t, http.StatusServiceUnavailable, fetchStatus(""), "the default channel has no release")
	require.Equal(t, http.StatusServiceUnavailable, fetchStatus("?channel=other"))
	Run(t, "wait", "--data-dir", agent.DataDirectory, "--timeout", "50ms").RequireFailure(t, 3, "no release is active")

	fleet.Origins[0].Stop()
	fleet.Trackers[0].Stop()
	require.Equal(t, http.StatusOK, fetchStatus("?channel=llm"))
	require.NoError(t, os.Remove(filepath.Join(symlink, "model.bin")))
	WaitUntil(t, "the damaged release is not ready", func() bool { return fetchStatus("?channel=llm") == http.StatusServiceUnavailable })
}
