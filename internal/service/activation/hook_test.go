package activation

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHookReceivesNameAndPathAsData(t *testing.T) {
	const name = `v1 "$(exit 3)"; '`
	path := filepath.Join(t.TempDir(), "release path")
	hook := Hook{Command: `printf '%s|%s|%s' "$RACKSWARM_RELEASE_NAME" "$1" "$2" > "$RACKSWARM_RELEASE_PATH"`, Timeout: time.Minute}
	require.NoError(t, hook.run(t.Context(), name, path))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, name+"|"+name+"|"+path, string(actual))
}

func TestHookTimesOutAlthoughItIgnoresSIGTERM(t *testing.T) {
	hook := Hook{Command: `trap '' TERM; sleep 600; true`, Timeout: 100 * time.Millisecond}
	require.ErrorContains(t, hook.run(t.Context(), "v1", "/"), "timed out after 100ms")
}

func TestHookErrorHoldsOnlyTheEndOfTheOutput(t *testing.T) {
	err := Hook{Command: `seq 100000; exit 1`, Timeout: time.Minute}.run(t.Context(), "v1", "/")
	require.ErrorContains(t, err, `99999\n100000`)
	require.Less(t, len(err.Error()), 2*maxHookOutputBytes)
}

func TestHookDoesNotInheritRaisedTimerSlack(t *testing.T) {
	runtime.LockOSThread() // Without an unlock, the thread ends with the test.
	expected, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(2*expected), 0, 0, 0))
	hook := Hook{Command: `test "$(cat /proc/self/timerslack_ns)" = "$1"`, Timeout: time.Minute}
	require.NoError(t, hook.run(t.Context(), strconv.Itoa(expected), "/"))
}
