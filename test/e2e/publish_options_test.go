package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// publishResult has the fields of publish --json that tests check.
type publishResult struct {
	Outcome           string `json:"outcome"`
	ManifestDigest    string `json:"manifest_digest"`
	ReusedBytes       int64  `json:"reused_bytes"`
	UploadBytes       int64  `json:"upload_bytes"`
	CopyCount         int    `json:"copy_count"`
	DiscardedRelease  string `json:"discarded_release"`
	NodesLackingSpace []struct {
		Name string `json:"name"`
	} `json:"nodes_lacking_space"`
}

func mustPublish(t *testing.T, fleet *Fleet, args ...string) (result publishResult) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun(append([]string{"publish", "--json"}, args...)...).Stdout), &result))
	require.Equal(t, "succeeded", result.Outcome)
	return result
}

func TestConfirmedReleaseSurvivesLossOfOriginAndSource(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	fleet.MustRun("limit", "--rack-uplink", "30Mbit")
	source := WriteRelease(t, 1, largeSize)
	require.GreaterOrEqual(t, mustPublish(t, fleet, source, "--name", "v1").CopyCount, 2)
	fleet.Origins[0].Kill()
	fleet.Origins[0].EraseDataDirectory()
	require.NoError(t, os.RemoveAll(source))
	fleet.WaitUntilServers("has activated v1", func(server ServerStatus) bool { return server.ActiveRelease == "v1" })
	fleet.RequireActive(WriteRelease(t, 1, largeSize))
}

func TestPublishUploadsAgainWhileItWaitsForCopies(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteRelease(t, 1, largeSize)
	fleet.Agents[0].Kill()
	publish := fleet.StartCommand("publish", source, "--name", "v1")
	publish.WaitForStderr("Waiting for 1 of 2 copies")
	require.Equal(t, "v1", fleet.GetStatus().TargetRelease, "the wait does not delay the commit")

	fleet.Origins[0].Kill()
	fleet.Origins[0].EraseDataDirectory()
	fleet.Origins[0].Start()
	fleet.Agents[0].Start()
	require.Contains(t, publish.Wait().RequireSuccess(t).Stdout, "durable on 2 nodes")
}

func TestCopiesCountsOnlyLiveHolders(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1")
	requireWaiting := func(expected string, args ...string) {
		publish := fleet.StartCommand(append([]string{"publish", source, "--name", "v1"}, args...)...)
		publish.WaitForStderr(expected)
		publish.SendSignal(syscall.SIGINT)
		publish.Wait().RequireFailure(t, 130, "is committed, but keep its source")
	}
	requireWaiting("the fleet knows only 2 nodes", "--copies", "3")
	fleet.Agents[0].SendSignal(syscall.SIGSTOP)
	requireWaiting("nearest from agent-1")
	require.Equal(t, 1, mustPublish(t, fleet, WriteRelease(t, 2, smallSize), "--name", "v2", "--copies", "1").CopyCount)
	require.Equal(t, 1, mustPublish(t, fleet, source, "--name", "v1", "--channel", "unsubscribed").CopyCount)
	fleet.Run("publish", source, "--name", "v3", "--copies", "0").RequireFailure(t, 2, "--copies")
}

func TestBaseEqualsFullPublication(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	model, index := GenerateBytes(1, largeSize), []byte(`{"weight_map": {"a": "model.bin"}}`)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model, "model.index.json": index, "config": []byte("old"), "obsolete": []byte("x")}), "--name", "v1")
	changes := WriteFiles(t, map[string][]byte{"config": []byte("new")})
	partial := mustPublish(t, fleet, changes, "--name", "v2", "--base", "v1", "--delete", "obsolete", "--wait")
	merged := WriteFiles(t, map[string][]byte{"model.bin": model, "model.index.json": index, "config": []byte("new")})
	fleet.RequireActive(merged)
	require.EqualValues(t, 3, partial.UploadBytes)
	require.Equal(t, partial.ManifestDigest, mustPublish(t, fleet, merged, "--name", "v2").ManifestDigest)

	fleet.Run("publish", changes, "--name", "v3", "--base", "v2", "--delete", "model.bin").RequireFailure(t, 1, `"model.bin" is missing`)
	fleet.Run("publish", changes, "--name", "v3", "--base", "absent").RequireFailure(t, 1, `unknown release "absent"`)
	fleet.Run("publish", changes, "--name", "v3", "--delete", "config").RequireFailure(t, 2, "--delete requires --base")
	fleet.MustRun("publish", t.TempDir(), "--name", "v3", "--base", "v2", "--delete", "config", "--wait")
	require.NoFileExists(t, filepath.Join(fleet.Agents[0].DataDirectory, "current", "config"))
}

func TestBaseThatOriginLacksIsRefused(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	fleet.MustRun("publish", WriteRelease(t, 1, largeSize), "--name", "v1")
	for _, path := range listPacks(t, fleet.Origins[0]) {
		require.NoError(t, os.Truncate(path, smallSize))
	}
	changes := WriteFiles(t, map[string][]byte{"config.json": []byte("{}")})
	fleet.Run("publish", changes, "--name", "v2", "--base", "v1").RequireFailure(t, 1, `does not hold all of the base release "v1"`)
	require.Equal(t, "v1", fleet.GetStatus().TargetRelease)
}

func TestDryRunPredictsPublicationAndChangesNothing(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 1), GenerateBytes(1, largeSize)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "staged", "--stage")
	fleet.MustRun("limit", "--rack-uplink", "1Mbit")
	model[0]++
	source, packs, history := WriteFiles(t, map[string][]byte{"model.bin": model}), listPacks(t, fleet.Origins[0]), fleet.MustRun("releases", "--json").Stdout

	planned := mustPublish(t, fleet, source, "--name", "v2", "--dry-run")
	require.Contains(t, fleet.MustRun("publish", source, "--name", "v2", "--dry-run").Stdout, "Expected time: ")
	fleet.Run("publish", source, "--name", "v1", "--dry-run").RequireFailure(t, 1, "different content")
	require.Equal(t, history, fleet.MustRun("releases", "--json").Stdout)
	require.Equal(t, packs, listPacks(t, fleet.Origins[0]))
	require.Empty(t, planned.NodesLackingSpace)

	actual := mustPublish(t, fleet, source, "--name", "v2", "--copies", "1")
	require.Equal(t, "staged", actual.DiscardedRelease)
	require.Equal(t, largeSize-actual.UploadBytes, actual.ReusedBytes)
	planned.CopyCount, planned.NodesLackingSpace = 1, nil
	require.Equal(t, actual, planned)
}

func TestDryRunNamesNodesThatLackSpace(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	restartOnSmallDisk(t, fleet.Origins[0], largeSize/2)
	restartOnSmallDisk(t, fleet.Agents[1], largeSize/2)
	source := WriteRelease(t, 1, largeSize)
	WaitUntil(t, "both nodes are named", func() bool {
		nodes := mustPublish(t, fleet, source, "--name", "v1", "--dry-run").NodesLackingSpace
		return len(nodes) == 2 && nodes[0].Name == "origin-1" && nodes[1].Name == "agent-2"
	})
}
