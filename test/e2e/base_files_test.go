package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunComparesABaseFileThatIsCutDifferently(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	weights := bytes.Repeat([]byte("weights"), 100_000)
	for _, pieceSize := range []string{"64KiB", "128KiB"} {
		fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"weights": weights, "name": []byte(pieceSize)}), "--name", pieceSize, "--piece-size", pieceSize, "--wait")
	}
	result := fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"name": []byte("fix")}), "--name", "fix", "--base", "64KiB", "--dry-run")
	require.Contains(t, result.Stdout, "0 added, 1 replaced, 0 removed")
}

func TestDryRunCountsAReleaseWithALargeManifest(t *testing.T) {
	if hasRaceDetector() {
		t.Skip("with the race detector, matching 8 MiB of paths against regular expressions can exceed DefaultTimeout")
	}
	t.Parallel()
	fleet := StartFleet(t, 1)
	files := map[string][]byte{"weights": bytes.Repeat([]byte("weights"), 1000)}
	source, directory := WriteFiles(t, files), strings.Repeat(strings.Repeat("d", 249)+"/", 8)
	for index := range 4300 { // Their paths take over 8 MiB.
		files[fmt.Sprint(directory, index)] = nil
	}
	fleet.MustRun("publish", WriteFiles(t, files), "--name", "v1", "--channel", "staging", "--copies", "1")
	require.Contains(t, fleet.MustRun("publish", source, "--name", "v1", "--dry-run").Stdout, "\n0 B would be uploaded")
}

func TestDryRunCountsTheCopiesOfUnchangedFiles(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--sharing-threshold", "512MiB")
	restartOnSmallDisk(t, fleet.Agents[0], 2*largeSize)
	fleet.MustRun("publish", WriteRelease(t, 1, largeSize), "--name", "v1", "--wait")
	args := []string{"publish", WriteFiles(t, map[string][]byte{"fix": []byte("fix")}), "--name", "v2", "--base", "v1", "--dry-run"}
	WaitUntil(t, "the server's report shows the shortage", func() bool { return strings.Contains(fleet.MustRun(args...).Stdout, "agent-1 lacks space") })
	require.Contains(t, fleet.MustRun(append(args, "--skip-rehash")...).Stdout, "No node lacks space")
}

func TestDryRunNamesAFullSecondOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	second := fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, second, largeSize/2)
	source := WriteRelease(t, 1, largeSize)
	WaitUntil(t, "the origin's report shows the shortage", func() bool {
		return strings.Contains(fleet.MustRun("publish", source, "--name", "v1", "--dry-run").Stdout, "origin-2 lacks space")
	})
}

func TestBaseRefusesASingleFileThatLosesItsDirectory(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"config": []byte("top"), "pooling/config": []byte("nested")}), "--name", "v1")
	fix := WriteFiles(t, map[string][]byte{"pooling/config": []byte("fix"), "max-pooling/config": []byte("new")})
	fleet.Run("publish", fix+"/pooling/config", "--name", "v2", "--base", "v1").RequireFailure(t, 1, `"DIR/pooling/config"`, `"DIR/config"`)
	require.Contains(t, fleet.MustRun("publish", fix, "--name", "v2", "--base", "v1").Stderr, "Adds to base v1: max-pooling/config\nReplaces in base v1: pooling/config\n")
	for _, source := range []string{fix + "/pooling", fix + "/max-pooling/config"} {
		require.Contains(t, fleet.MustRun("publish", source, "--name", "v3", "--base", "v1", "--dry-run").Stderr, "Replaces in base v1: config\n")
	}
}
