package e2e

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingChannelFlagIsExplained(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--channel", "asr")
	source := WriteRelease(t, 1, smallSize)
	require.NotContains(t, fleet.MustRun("publish", source, "--name", "v1", "--channel", "asr", "--stage", "--wait").Stderr, "no server subscribes")

	const mismatch = `no server subscribes to channel "default"; --channel selects one of ["asr"]`
	fleet.Run("activate", "v1", "--server", fleet.Agents[0].Name).RequireFailure(t, 1, mismatch)
	require.Contains(t, fleet.MustRun("publish", source, "--name", "v1", "--dry-run").Stderr, "Warning: "+mismatch)
	require.Contains(t, fleet.MustRun("publish", source, "--name", "v1").Stderr, "Warning: "+mismatch)

	waiting := fleet.StartCommand("publish", source, "--name", "v1", "--wait")
	waiting.WaitForStderr("Waiting for a server: " + mismatch)
}

func TestJSONNamesChannelAndStagingAtEveryStep(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2, "--channel", "asr")
	source := WriteRelease(t, 1, smallSize)
	for _, step := range []struct {
		arguments      []string
		expectedStaged bool
	}{
		{[]string{"publish", source, "--name", "v1", "--dry-run"}, false},
		{[]string{"publish", source, "--name", "v1", "--stage", "--dry-run"}, true},
		{[]string{"publish", source, "--name", "v1", "--stage", "--wait"}, true},
		{[]string{"activate", "v1", "--server", fleet.Agents[0].Name, "--wait"}, true},
		{[]string{"activate", "v1", "--wait"}, false},
	} {
		var document map[string]any
		require.NoError(t, json.Unmarshal([]byte(fleet.MustRun(append(step.arguments, "--channel", "asr", "--json")...).Stdout), &document))
		require.Equal(t, "asr", document["channel"], step.arguments)
		require.Equal(t, step.expectedStaged, document["is_staged"], step.arguments)
	}
}
