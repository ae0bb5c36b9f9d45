package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// lostDiskScenario makes a server download its verified pieces again.
const lostDiskScenario = `
profile = "quick"
steps = [
  { action = "publish", release = "v1" },
  { action = "kill", nodes = ["s2-r1-01"], at_progress = 0.5, check_resume = true },
  { action = "replace-disk", nodes = ["s2-r1-01"], mode = "empty" },
  { action = "start", nodes = ["s2-r1-01"] },
  { action = "wait", release = "v1" },
]
`

func TestResumeCheckDetectsARepeatedDownload(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lost-disk.toml")
	require.NoError(t, os.WriteFile(path, []byte(lostDiskScenario), 0o600))
	command, _ := prepareLab(t, path, "--json", "--keep-logs", t.TempDir())
	output, err := command.Output()
	require.Error(t, err)
	var result labResult
	require.NoError(t, json.Unmarshal(output, &result))
	require.Len(t, result.Violations, 1)
	require.Regexp(t, `s2-r1-01 lacked at most \d+ bytes when it was killed`, result.Violations[0])
}
