package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartSparesTheServiceOfAHookThatHasExited(t *testing.T) {
	t.Parallel()
	checkLog, stopGate, pidPath := newHookLog(t), newGateFile(t), filepath.Join(t.TempDir(), "service.pid")
	service := "(until " + stopGate.buildTest() + " || [ ! -d " + filepath.Dir(pidPath) + " ]; do sleep 0.05; done) >/dev/null 2>&1 & echo $! >>" + pidPath
	fleet := startRack(t, 1, "--activation-hook", service, "--health-check", checkLog.buildCommand("$1")+"; false")
	agent := fleet.Agents[0]
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1")
	WaitUntil(t, "a health check has run", func() bool { return len(checkLog.readLines()) > 0 })
	pid, err := os.ReadFile(pidPath)
	require.NoError(t, err)
	isServiceRunning := func() bool {
		commandLine, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(pid)) + "/cmdline") // A zombie has none.
		return len(commandLine) > 0
	}
	fleet.MustRun("pause") // The hook is not repeated.
	agent.Kill()
	agent.Start()
	agent.WaitForStderr("caught up with the fleet")
	isSpared := isServiceRunning()
	stopGate.create(t)
	WaitUntil(t, "the service has ended", func() bool { return !isServiceRunning() })
	require.True(t, isSpared)
}
