package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runDeploymentScript returns the output of the manual's script, which must fail, with the shell function mockCommand.
func runDeploymentScript(t *testing.T, mockCommand string) string {
	t.Helper()
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("the script requires jq")
	}
	page, err := os.ReadFile("../../docs/automation.md")
	require.NoError(t, err)
	script := regexp.MustCompile("(?s)```bash\n(.*?)```").FindStringSubmatch(string(page))[1]
	command := exec.CommandContext(t.Context(), "bash", "-c", mockCommand+"\n"+script, "deploy.sh", "source", "v2", "--server", "a")
	command.Dir = t.TempDir()
	output, _ := command.CombinedOutput() // the exit code has the error
	require.Equal(t, 1, command.ProcessState.ExitCode())
	return string(output)
}

func TestDeploymentScriptRepeatsNoStepOfAReplacedRelease(t *testing.T) {
	t.Parallel()
	// The first command has an unknown outcome, and another release replaces v2 before the second attempt.
	output := runDeploymentScript(t, `rackswarm() {
		if [ "$1" = releases ]; then
			[ -e committed ] && is_replaced=true || is_replaced=false
			echo '{"active_release": "fix", "deployment": {"is_replaced": '$is_replaced'}}'
		else
			touch committed; echo "ran $1" >&2; echo '{"outcome": "unknown"}'; return 1
		fi
	}`)
	require.Equal(t, 1, strings.Count(output, "ran publish"), output)
	require.Contains(t, output, "v2 has already been replaced")
}

func TestDeploymentScriptRepeatsNoRollbackOverALaterUpload(t *testing.T) {
	t.Parallel()
	for newestAction, expectedCount := range map[string]int{"upload": 1, "rollback": 3} {
		output := runDeploymentScript(t, `rackswarm() {
			case $1$(ls) in
			releases) echo '{"deployment": {"is_replaced": false, "rollback_target": "v1"}}' ;;
			releasescommitted) echo '{"active_release": "v1", "staged_release": "", "releases": [{"action": "`+newestAction+`"}], "deployment": {"is_replaced": true}}' ;;
			rollback*) touch committed; echo "ran $1" >&2; echo '{"outcome": "unknown"}' ;;
			*) echo '{"outcome": "activation_failed"}' ;;
			esac
		}`)
		require.Equal(t, expectedCount, strings.Count(output, "ran rollback"), output)
	}
}

func TestRerunOfTheDeploymentScriptWithdrawsNoFix(t *testing.T) {
	t.Parallel()
	for fields, expected := range map[string]string{
		`"active_release": "v2", "staged_release": "v3", "releases": []`:                                   "v2 is not rolled back",
		`"active_release": "v1", "staged_release": "v2", "releases": [{"action": "upload", "name": "v3"}]`: "v2 is not rolled back",
		`"active_release": "v1", "staged_release": "v2", "releases": []`:                                   "rollback v1",
		`"active_release": "v1", "staged_release": "checkpoint", "releases": []`:                           "rollback v1",
	} {
		require.Contains(t, runDeploymentScript(t, `rackswarm() {
			[ "$1" = releases ] && echo '{`+fields+`, "deployment": {"is_replaced": false, "rollback_target": "v1"}}' || echo '{"outcome": "activation_failed"}'
		}`), expected, fields)
	}
}

func TestDeploymentScriptRollsBackOnceALaterUploadHasEnded(t *testing.T) {
	t.Parallel()
	require.Contains(t, runDeploymentScript(t, `rackswarm() {
		[ "$1" = releases ] || { touch ended; echo '{"outcome": "activation_failed"}'; return; }
		[ -e ended ] && action=stage || action=upload
		echo '{"staged_release": "v2", "releases": [{"action": "'$action'", "name": "v3"}], "deployment": {"is_replaced": false, "rollback_target": "v1"}}'
	}`), "rollback v1")
}

func TestRerunOfTheDeploymentScriptRollsBackBesideACrashedCanary(t *testing.T) {
	t.Parallel()
	for newestAction, expected := range map[string]string{"stage": "--stage: timed_out", "activate": "rollback v1"} {
		require.Contains(t, runDeploymentScript(t, `rackswarm() {
			case $* in
			releases*) echo '{"staged_release": "v2", "releases": [{"action": "`+newestAction+`", "name": "v2"}], "deployment": {"is_replaced": false, "rollback_target": "v1"}}' ;;
			*--wait=false*) echo '{"outcome": "succeeded"}' ;;
			publish*) echo '{"outcome": "timed_out"}' ;;
			*) echo '{"outcome": "activation_failed"}' ;;
			esac
		}`), expected)
	}
}

func TestDeploymentScriptActsOnNoUnconfirmedHistory(t *testing.T) {
	t.Parallel()
	require.NotContains(t, runDeploymentScript(t, `rackswarm() {
		[ "$1" = releases ] || { echo "ran $1" >&2; echo '{"outcome": "failed"}'; return; }
		echo '{"deployment": {"is_confirmed": false, "is_replaced": false}}'
	}`), "ran publish")
}
