package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunOfDeployRefusesWhatDeployRefuses(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	publishEverywhere(t, fleet, "v1", 1)
	publishEverywhere(t, fleet, "v2", 2)
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--stage")
	fleet.Run("deploy", "--name", "typo", "--dry-run").RequireFailure(t, 1, "neither staged nor active")
	fleet.Run("deploy", "--name", "v1", "--dry-run").RequireFailure(t, 1, "superseded")
	fleet.MustRun("deploy", "--name", "v2", "--dry-run")
	fleet.MustRun("deploy", "--name", "v3", "--dry-run")
}

// Without a fingerprint, publish searches for the cuts of a release that the origin has dropped, and may not find them.
func TestReleaseThatDeletesMuchOfItsBaseHasAFingerprint(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "1")
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	kept, files := map[string][]byte{}, map[string][]byte{}
	for index := range 40 {
		path := fmt.Sprint("kept/", index)
		kept[path], files[path], files[fmt.Sprint("old/", index)] = []byte(path), []byte(path), []byte("old")
	}
	fleet.MustRun("publish", WriteFiles(t, files), "--name", "v1", "--wait")
	fleet.MustRun("publish", t.TempDir(), "--name", "v2", "--base", "v1", "--delete", "old", "--wait")
	for seed := range byte(3) {
		publishEverywhere(t, fleet, fmt.Sprint("v", 3+seed), seed)
	}
	refusal := fleet.Run("publish", WriteFiles(t, files), "--name", "v2", "--stage")
	refusal.RequireFailure(t, 1, "different content")
	require.NotContains(t, refusal.Stderr, "likely piece size")
	require.NotContains(t, fleet.MustRun("publish", WriteFiles(t, kept), "--name", "v2", "--stage").Stderr, "likely piece size")
}
