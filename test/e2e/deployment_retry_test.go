package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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
	command.Dir, command.Env = t.TempDir(), append(buildEnvironment(t), "PATH="+os.Getenv("PATH"))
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

func TestDeploymentScriptPrintsNoSource(t *testing.T) {
	t.Parallel()
	output := runDeploymentScript(t, `set -- https://ci:secret@localhost/model v2
	rackswarm() { [ "$1" = releases ] && echo '{"deployment": {"is_replaced": false}}' || echo '{"outcome": "failed"}'; }`)
	require.Contains(t, output, "--stage: failed")
	require.NotContains(t, output, "secret")
}

// The mock runs another job's publication of v3 between a check of the script and its next command.
func TestDeploymentScriptUndoesNoLaterRelease(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ earlierCommand, delayedCommand, fixFlags, expectedField string }{
		"fix before the rollback":         {"true", "rollback", "", "active_release"},
		"fix staged during the last step": {"true", "activate v2 --wait", "--stage", "staged_release"},
		"fix before the stage of a rerun": {"rackswarm publish source --name v2 --stage", "publish", "", "active_release"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startHookedFleet(t, 2)
			publishEverywhere(t, fleet.Fleet, "v1", 1)
			fleet.breakHooks("v2", 2)
			output := runDeploymentScript(t, fmt.Sprintf(`PATH=%q:$PATH
			export RACKSWARM_TIMEOUT=60s RACKSWARM_CREDENTIALS=%q RACKSWARM_TRACKER=%q
			ln -s %q source; set -- source v2 --server agent-1
			publish_fix() { [[ $* != %q* ]] || command rackswarm publish %q --name v3 %s >&2; }
			%s
			rackswarm() {
				if [ "$1" = activate ]; then command rackswarm "$@"; publish_fix "$@"; else publish_fix "$@"; command rackswarm "$@"; fi
			}`, filepath.Dir(GetBinaryPath(t)), fleet.OperatorCredentials, fleet.Trackers[0].Address, WriteRelease(t, 2, smallSize),
				test.delayedCommand, WriteRelease(t, 3, smallSize), test.fixFlags, test.earlierCommand))
			require.Regexp(t, `"`+test.expectedField+`": ?"v3"`, fleet.MustRun("releases", "--json").Stdout, output)
			require.Contains(t, output, ": superseded")
		})
	}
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

func TestDeploymentScriptRollsBackOnlyOnceALaterUploadHasEnded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ beforeRollback, afterRollback, expectedOutcome, expectedRelease string }{
		"uploading": {"true", "end_upload", "superseded", "v2"},
		"ended":     {"end_upload", "true", "succeeded", "v1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startHookedFleet(t, 2)
			publishEverywhere(t, fleet.Fleet, "v1", 1)
			fleet.breakHooks("v2", 2)
			output := runDeploymentScript(t, fmt.Sprintf(`export RACKSWARM_TIMEOUT=60s RACKSWARM_CREDENTIALS=%q RACKSWARM_TRACKER=%q
			binary=%q; ln -s %q source; set -- source v2 --server agent-1
			end_upload() { kill $!; wait $! || true; }
			rackswarm() {
				[ "$1" = rollback ] || { "$binary" "$@"; return; }
				"$binary" publish %q --name v3 --upload-rate 1Mbit >&2 &
				until "$binary" releases --json | jq --exit-status 'any(.releases[]; .action == "upload" and .name == "v3")' >/dev/null; do
					kill -0 $! || return
					sleep 0.1
				done
				%s; "$binary" "$@" || true; %s
			}`, fleet.OperatorCredentials, fleet.Trackers[0].Address, GetBinaryPath(t), WriteRelease(t, 2, smallSize),
				WriteRelease(t, 3, 32<<20), test.beforeRollback, test.afterRollback))
			require.Contains(t, output, "rollback v1: "+test.expectedOutcome)
			require.Regexp(t, `"active_release": ?"`+test.expectedRelease+`"`, fleet.MustRun("releases", "--json").Stdout, output)
		})
	}
}
