package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAgentAsPID1ReapsOrphansAndStopsCleanly(t *testing.T) {
	t.Parallel()
	unshareArgs := []string{"--pid", "--fork", "--kill-child", "--mount-proc"}
	if err := exec.Command("unshare", append(unshareArgs, "true")...).Run(); err != nil {
		t.Skip("a PID namespace needs root: ", err)
	}
	// The hook ends once its orphan has left the process table.
	fleet := StartFleet(t, 1, "--hook-timeout", "30s", "--activation-hook", `pid=$(sleep 0.2 & echo $!); while [ -e /proc/$pid ]; do sleep 0.05; done`)
	agent := fleet.Agents[0]
	agent.Stop()
	agent.Process = StartWith(t, StartOptions{BinaryPath: "unshare"}, append(append(unshareArgs, GetBinaryPath(t)), agent.Args...)...)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")

	children, err := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", agent.GetPID()))
	require.NoError(t, err)
	initPID, err := strconv.Atoi(strings.TrimSpace(string(children)))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(initPID, syscall.SIGTERM))
	require.Contains(t, agent.Wait().RequireSuccess(t).Stderr, "node stopping")
}
