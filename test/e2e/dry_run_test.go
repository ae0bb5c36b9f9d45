package e2e

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

type dryRunResult struct {
	AddedPaths      []string `json:"added_paths"`
	ReplacedPaths   []string `json:"replaced_paths"`
	RemovedPaths    []string `json:"removed_paths"`
	ExpectedSeconds float64  `json:"expected_seconds"`
}

func mustDryRun(t *testing.T, fleet *Fleet, args ...string) (result dryRunResult) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun(append([]string{"publish", "--dry-run", "--json"}, args...)...).Stdout), &result))
	return result
}

func TestDryRunListsChangedPaths(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 0), GenerateBytes(1, smallSize)
	first := WriteFiles(t, map[string][]byte{"model.bin": model, "config": []byte("old"), "obsolete": nil})
	require.Equal(t, []string{"config", "model.bin", "obsolete"}, mustDryRun(t, fleet, first, "--name", "v1").AddedPaths)
	fleet.MustRun("publish", first, "--name", "v1")

	changes := map[string][]byte{"config": []byte("new"), "sub/extra": nil}
	partial := WriteFiles(t, changes)
	changes["model.bin"] = model
	full := WriteFiles(t, changes)
	expected := dryRunResult{AddedPaths: []string{"sub/extra"}, ReplacedPaths: []string{"config"}, RemovedPaths: []string{"obsolete"}}
	for _, args := range [][]string{{full}, {full, "--piece-size", "4KiB"}, {partial, "--base", "v1", "--delete", "obsolete"}} {
		require.Equal(t, expected, mustDryRun(t, fleet, append(args, "--name", "v2")...), args)
	}
	require.Regexp(t, `added +sub/extra\n +replaced +config\n +removed +obsolete\n`, fleet.MustRun("publish", full, "--name", "v2", "--dry-run").Stdout)
}

func TestDryRunOfFixCountsTheUnfinishedRollout(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 2e6 / 8
	fleet := StartFleet(t, 1)
	fleet.MustRun("limit", "--rack-uplink", "2Mbit")
	fleet.MustRun("publish", WriteRelease(t, 1, largeSize), "--name", "v1", "--copies", "1")
	fleet.WaitUntilServers("has a quarter of v1", func(server ServerStatus) bool { return server.VerifiedBytes > largeSize/4 })
	fleet.MustRun("pause")

	maxMissingBytes := largeSize - fleet.GetStatus().Servers[0].VerifiedBytes
	planned := mustDryRun(t, fleet, WriteFiles(t, map[string][]byte{"config.json": []byte("{}")}), "--name", "fix", "--base", "v1")
	minMissingBytes := largeSize - fleet.GetStatus().Servers[0].VerifiedBytes
	require.GreaterOrEqual(t, planned.ExpectedSeconds, 0.95*float64(minMissingBytes)/bytesPerSecond)
	require.LessOrEqual(t, planned.ExpectedSeconds, 1.15*float64(maxMissingBytes)/bytesPerSecond)
}
