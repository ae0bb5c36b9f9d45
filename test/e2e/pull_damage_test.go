package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPullRepairsAFinishedFileThatIsDeletedBeforeItsEnd(t *testing.T) {
	t.Parallel()
	fleet, output := StartFleet(t, 0), t.TempDir()
	// The empty file needs no piece, so it is finished during the pause.
	source := WriteFiles(t, map[string][]byte{"model.bin": GenerateBytes(1, smallSize), "empty": nil})
	fleet.MustRun("publish", source, "--name", "v1")
	fleet.MustRun("pause")
	pull := fleet.StartCommand("pull", "v1", "--output-dir", output)
	var finishedPath string
	WaitUntil(t, "the empty file is sealed", func() bool {
		paths, _ := filepath.Glob(filepath.Join(output, ".rackswarm-pull/releases/*/empty"))
		if len(paths) == 0 {
			return false
		}
		finishedPath = paths[0]
		status, err := os.Stat(finishedPath)
		return err == nil && status.Mode()&0o200 == 0
	})
	pull.WaitForStderr("the fleet is paused")
	require.NoError(t, os.Remove(finishedPath))
	fleet.MustRun("resume")
	pull.Wait().RequireSuccess(t)
	requireSameTree(t, source, output)
}
