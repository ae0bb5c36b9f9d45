package e2e

import (
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestFixDoesNotReadABaseThatWasSearched(t *testing.T) {
	t.Parallel()
	const modelSize = 8 << 20
	fleet := StartFleet(t, 1)
	files := map[string][]byte{"language.arpa": GenerateBytes(1, modelSize)}
	for index := range 40 {
		files["old/"+strings.Repeat("x", 1+index)] = []byte("x")
	}
	fleet.MustRun("publish", WriteFiles(t, files), "--name", "v1", "--wait")
	fleet.MustRun("publish", t.TempDir(), "--name", "v2", "--base", "v1", "--delete", "old", "--wait")

	publish := fleet.StartCommand("publish", WriteFiles(t, map[string][]byte{"fix": []byte("x")}), "--name", "v3", "--base", "v2", "--copies", "3")
	publish.WaitForStderr("the fleet knows only 2 nodes")
	process, err := procfs.NewProc(publish.command.Process.Pid)
	require.NoError(t, err)
	counters, err := process.IO()
	require.NoError(t, err)
	require.Less(t, counters.RChar, uint64(modelSize/2))
}
