package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A deployment script sees only exit codes and JSON, and one server is dead throughout.
func TestScriptRunsTwoModelsThroughCanaryFailureRollbackAndFix(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 5, "--channel", "asr", "--channel", "tts", "--activation-hook", `test "${1#bad}" = "$1"`)
	dead := fleet.Agents[4]
	dead.Kill()
	runStep := func(expectedOutcome, channel string, args ...string) waitDocument {
		t.Helper()
		result := fleet.Run(append(args, "--channel", channel, "--wait", "--max-unavailable", "1", "--timeout", "60s", "--json")...)
		document := decodeWaitDocument(t, result)
		require.Equal(t, expectedOutcome, document.Outcome, result.Stderr)
		require.Equal(t, expectedOutcome == "succeeded", result.ExitCode == 0)
		return document
	}
	voice, fix := WriteRelease(t, 1, smallSize), WriteRelease(t, 4, smallSize)
	runStep("succeeded", "tts", "publish", voice, "--name", "v1")
	runStep("succeeded", "asr", "publish", WriteRelease(t, 2, smallSize), "--name", "v1")

	runStep("succeeded", "asr", "publish", WriteRelease(t, 3, smallSize), "--name", "bad", "--stage")
	require.Equal(t, []string{"agent-1"}, runStep("activation_failed", "asr", "activate", "bad", "--server", "agent-1").FailedServers)
	runStep("succeeded", "tts", "publish", voice, "--name", "v1")
	runStep("succeeded", "asr", "rollback", "v1")

	runStep("activation_failed", "asr", "publish", WriteRelease(t, 3, smallSize), "--name", "bad-again")
	require.Equal(t, []string{dead.Name}, runStep("succeeded", "asr", "publish", fix, "--name", "v2").UnavailableServers)

	for channel, source := range map[string]string{"asr": fix, "tts": voice} {
		expected, err := DescribeTree(source)
		require.NoError(t, err)
		for _, agent := range fleet.Agents[:4] {
			actual, err := DescribeTree(filepath.Join(agent.DataDirectory, "channels", channel, "current"))
			require.NoError(t, err)
			require.Equal(t, expected, actual, "channel %s of %s", channel, agent.Name)
		}
	}
}
