package runner

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/support/wakeup"
)

// newHookInput returns an input whose release path, $2, is a new directory.
func newHookInput(t *testing.T) hookInput {
	t.Helper()
	directory := t.TempDir()
	return hookInput{id: directory, releaseName: "v1", releasePath: directory}
}

func waitForFile(t *testing.T, path string) {
	t.Helper()
	require.Eventually(t, func() bool { _, err := os.Stat(path); return err == nil }, time.Minute, 10*time.Millisecond, path)
}

// isLocked reports whether a process holds the lock of flock(1) on path.
func isLocked(t *testing.T, path string) bool {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil
}

func TestServerStartedByHookMayWriteAfterTheHookHasExited(t *testing.T) {
	input := newHookInput(t)
	hook := Hook{Command: `cd "$2"; { until [ -e gate ]; do sleep 0.01; done; seq 100000 && seq 100000 >&2 && touch alive; } &`, Timeout: time.Minute}
	require.NoError(t, hook.load(t.Context(), input))
	require.NoError(t, os.WriteFile(filepath.Join(input.releasePath, "gate"), nil, 0o600))
	waitForFile(t, filepath.Join(input.releasePath, "alive"))
}

func TestCancelledHookLeavesNoProcess(t *testing.T) {
	for name, prefix := range map[string]string{"child": "", "child in a new session": "setsid", "child without environment": "env -i", "child in a new session without environment": "setsid env -i"} {
		t.Run(name, func(t *testing.T) {
			input := newHookInput(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			hook := Hook{Command: `cd "$2"; ` + prefix + ` flock lock sh -c 'trap "" TERM; touch started; sleep 600' & wait`, Timeout: time.Minute}
			result := make(chan error)
			go func() { result <- hook.load(ctx, input) }()
			waitForFile(t, filepath.Join(input.releasePath, "started"))
			cancel()
			require.Error(t, <-result)
			require.Eventually(t, func() bool { return !isLocked(t, filepath.Join(input.releasePath, "lock")) }, time.Minute, 10*time.Millisecond)
		})
	}
}

// orphanScript starts a process that leaves its session, environment and parent, and holds a lock until the working directory is removed.
const orphanScript = `(setsid env -i flock lock sh -c 'touch started; while test -e started; do sleep 0.1; done' >/dev/null 2>&1 &); touch orphaned; sleep 600`

// The supervisor sees only that its control pipe closes, as when the agent is killed.
func TestSupervisorKillsTheDescendantsOfAnInterruptedHook(t *testing.T) {
	directory := t.TempDir()
	supervisor, err := startSupervisor(io.Discard)
	require.NoError(t, err)
	defer supervisor.close()
	command := exec.Command("/bin/sh", "-c", "read -r line; "+orphanScript)
	command.Dir, command.SysProcAttr = directory, &unix.SysProcAttr{Setpgid: true}
	gate, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	processes := hookProcesses{id: directory}
	require.NoError(t, processes.markProcess(command.Process.Pid))
	supervisor.attach(command.Process.Pid, processes.computeMarker())
	require.NoError(t, gate.Close())
	waitForFile(t, filepath.Join(directory, "started"))

	supervisor.close()
	require.ErrorContains(t, command.Wait(), "killed")
	require.Eventually(t, func() bool { return !isLocked(t, filepath.Join(directory, "lock")) }, 30*time.Second, 10*time.Millisecond)
}

// The reaper sees only that its stdin closes, as when the agent is killed.
func TestReaperKillsTheDescendantsOfAnInterruptedHook(t *testing.T) {
	directory := t.TempDir()
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{reaperName, "/bin/sh", "-c", orphanScript}, Dir: directory, Env: append(os.Environ(), hookIDVariable+"="+directory)}
	gate, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.WriteString(gate, "\n")
	require.NoError(t, err)
	waitForFile(t, filepath.Join(directory, "started"))
	waitForFile(t, filepath.Join(directory, "orphaned"))

	require.NoError(t, gate.Close())
	require.Error(t, command.Wait())
	require.False(t, isLocked(t, filepath.Join(directory, "lock")))
}

// A hard limit cannot be raised again, so another process repeats the tests of hooks under it.
func TestOrphanOfAHookIsFoundIfEveryMarkerLimitIsFinite(t *testing.T) {
	command := exec.CommandContext(t.Context(), "/bin/sh", "-c", `read -r line; exec "$@"`, "sh", os.Args[0], "-test.v", "-test.run", "^Test(CancelledHook|Hook|ServerStartedByHook)")
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	gate, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for _, resource := range []int{unix.RLIMIT_LOCKS, unix.RLIMIT_RSS, unix.RLIMIT_RTTIME} {
		require.NoError(t, unix.Prlimit(command.Process.Pid, resource, &unix.Rlimit{Cur: 1024, Max: 1024}, nil))
	}
	require.NoError(t, gate.Close())
	require.NoError(t, command.Wait(), "%s", &output)
	require.Contains(t, output.String(), "--- PASS: TestCancelledHookLeavesNoOrphanInANewSessionWithoutEnvironment")
}

func TestCancelledHookLeavesNoOrphanInANewSessionWithoutEnvironment(t *testing.T) {
	input := newHookInput(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The orphan holds the lock until the test's directory is removed.
	hook := Hook{Timeout: time.Minute, Command: `cd "$2"; (setsid env -i flock lock sh -c 'touch started; while test -e started; do sleep 0.1; done' &); touch orphaned; sleep 600`}
	result := make(chan error)
	go func() { result <- hook.load(ctx, input) }()
	waitForFile(t, filepath.Join(input.releasePath, "started"))
	waitForFile(t, filepath.Join(input.releasePath, "orphaned"))
	cancel()
	require.Error(t, <-result)
	require.False(t, isLocked(t, filepath.Join(input.releasePath, "lock")))
}

func TestCancelledHookSparesTheServerOfAnEarlierRun(t *testing.T) {
	input := newHookInput(t)
	server := Hook{Timeout: time.Minute, Command: `cd "$2"; setsid env -i flock lock sh -c 'touch started; while test -e started; do sleep 0.1; done' &`}
	require.NoError(t, server.load(t.Context(), input))
	waitForFile(t, filepath.Join(input.releasePath, "started"))
	input.id += "-next"
	require.ErrorContains(t, Hook{Timeout: 100 * time.Millisecond, Command: "sleep 600"}.load(t.Context(), input), "timed out")
	require.True(t, isLocked(t, filepath.Join(input.releasePath, "lock")))
}

func TestHookMaySignalItsOwnProcessGroup(t *testing.T) {
	hook := Hook{Command: `trap '' HUP; kill -s HUP -- -$$ && seq 100000`, Timeout: time.Minute}
	require.NoError(t, hook.load(t.Context(), newHookInput(t)))
}

func TestHookReceivesNameAndPathAsData(t *testing.T) {
	const name = `v1 "$(exit 3)"; '`
	path := filepath.Join(t.TempDir(), "release path")
	hook := Hook{Command: `printf '%s|%s|%s|%s|%s' "$RACKSWARM_RELEASE_NAME" "$1" "$2" "$RACKSWARM_CHANNEL" "$3" > "$RACKSWARM_RELEASE_PATH"`, Timeout: time.Minute}
	require.NoError(t, hook.load(t.Context(), hookInput{id: t.Name(), channel: "asr", releaseName: name, releasePath: path}))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, name+"|"+name+"|"+path+"|asr|asr", string(actual))
}

func TestHookTimesOutAlthoughItIgnoresSIGTERM(t *testing.T) {
	hook := Hook{Command: `trap '' TERM; sleep 600; true`, Timeout: 100 * time.Millisecond}
	require.ErrorContains(t, hook.load(t.Context(), newHookInput(t)), "timed out after 100ms")
}

func TestHookDoesNotInheritTheNotificationSocket(t *testing.T) {
	t.Setenv("NOTIFY_SOCKET", "/run/notify")
	t.Setenv("SERVICE_PORT", "8080")
	hook := Hook{Command: `test "${NOTIFY_SOCKET-unset} $SERVICE_PORT" = "unset 8080"`, Timeout: time.Minute}
	require.NoError(t, hook.load(t.Context(), newHookInput(t)))
}

func TestHookErrorKeepsTheEndOfTheOutputOutOfItsText(t *testing.T) {
	err := Hook{Command: `seq 100000; exit 1`, Timeout: time.Minute}.load(t.Context(), newHookInput(t))
	require.EqualError(t, err, "exit status 1")
	var activator Activator
	require.LessOrEqual(t, len(activator.recordFailure(err)), maxHookOutputBytes)
	require.Regexp(t, `^hook failed: exit status 1: ".*99999\\n100000"; reverted$`, activator.InsertFailureOutput("hook failed: exit status 1; reverted"))
	require.Empty(t, activator.InsertFailureOutput("disk is full"))
}

func TestHookDoesNotInheritRaisedTimerSlack(t *testing.T) {
	runtime.LockOSThread() // Without an unlock, the thread ends with the test.
	expected, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(2*expected), 0, 0, 0))
	hook := Hook{Command: `test "$(cat /proc/self/timerslack_ns)" = "$1"`, Timeout: time.Minute}
	require.NoError(t, hook.load(t.Context(), hookInput{id: t.Name(), releaseName: strconv.Itoa(expected)}))
}

func TestWaitEndsAlthoughTheProcessOutlivesItsCancellation(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, command.Start())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, waitForExit(ctx, command), context.Canceled)
}

func TestSlowWriteAfterAHookTakesNoTimeFromItsHealthCheck(t *testing.T) {
	hook, input := Hook{HealthCheck: HealthCheck{Command: "true", Interval: time.Millisecond, Timeout: time.Minute}, Timeout: 5 * time.Second}, newHookInput(t)
	input.onExit = func(ctx context.Context) { wakeup.Sleep(ctx, hook.Timeout) }
	require.NoError(t, hook.load(t.Context(), input))
}

func TestLoadRepeatsTheHealthCheckUntilItPasses(t *testing.T) {
	check := HealthCheck{Command: `echo >> "$2/checks"; [ "$(wc -l < "$2/checks")" -eq 3 ]`, Interval: time.Millisecond, Timeout: time.Minute}
	require.NoError(t, Hook{HealthCheck: check, Timeout: time.Minute}.load(t.Context(), newHookInput(t)))
	check.Command = "false"
	require.ErrorContains(t, Hook{HealthCheck: check, Timeout: 100 * time.Millisecond}.load(t.Context(), newHookInput(t)), "has not passed within 100ms")
}
