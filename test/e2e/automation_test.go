package e2e

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

func TestDeploymentScriptOfTheManual(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("the script requires jq")
	}
	page, err := os.ReadFile("../../docs/automation.md")
	require.NoError(t, err)
	script := regexp.MustCompile("(?s)```bash\n(.*?)```").FindStringSubmatch(string(page))[1]
	fleet := startHookedFleet(t, 4)
	fleet.Agents[3].Kill()
	sources := map[string]string{}
	deployRelease := func(name string, expectedExitCode int, expectedOutput, expectedActive string) {
		t.Helper()
		sources[name] = cmp.Or(sources[name], WriteRelease(t, name[1], smallSize))
		command := exec.CommandContext(t.Context(), "bash", "-c", script, "deploy.sh", sources[name], name, "--server", "agent-1")
		command.Env = append(buildEnvironment(t), "PATH="+filepath.Dir(GetBinaryPath(t))+":"+os.Getenv("PATH"), "RACKSWARM_TIMEOUT=60s",
			"RACKSWARM_MAX_UNAVAILABLE=1", "RACKSWARM_CREDENTIALS="+fleet.OperatorCredentials, "RACKSWARM_TRACKER="+fleet.Trackers[0].Address)
		output, _ := command.CombinedOutput() // the exit code has the error
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), expectedOutput)
		for _, agent := range fleet.Agents[:3] {
			agent.RequireActive(sources[expectedActive])
		}
	}
	deployRelease("v1", 0, "completed after", "v1")
	deployRelease("v2", 0, "completed after", "v2")
	deployRelease("v2", 0, "activate v2: succeeded", "v2")
	deployRelease("v1", 1, "v1 has already been replaced", "v2")
	// The failure of a server that joins later discredits no release.
	fleet.breakHooks("v2", 5)
	fleet.waitForServer(fleet.addAgent(), "failed", "")
	deployRelease("v2", 1, "activation_failed", "v2")
	fleet.repairHooks()
	fleet.breakHooks("v3", 1)
	deployRelease("v3", 1, "rollback v2: succeeded", "v2")
	fleet.breakHooks("v4", 2, 3)
	deployRelease("v4", 1, "rollback v2: succeeded", "v2")
	require.Equal(t, map[string]string{"v1": "succeeded", "v2": "succeeded", "v3": "activation_failed", "v4": "activation_failed"}, fleet.listOutcomes())
}
