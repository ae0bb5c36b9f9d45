package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHookWaitsForACancelledOneThatIsBlockedInTheKernel(t *testing.T) {
	t.Parallel()
	log, frozen := newHookLog(t), createVolume(t, t.TempDir(), "ext4")
	mountAt(t, frozen.directory, "-o", "loop", frozen.imagePath)
	pidPath := filepath.Join(t.TempDir(), "pid")
	fleet := StartFleet(t, 1, "--activation-hook", log.buildCommand("$1")+fmt.Sprintf(`; [ "$1" != v1 ] || { mkdir '%s/blocked' & echo $! > '%s'; wait; }`, frozen.directory, pidPath))
	agent, thaw := fleet.Agents[0], frozen.freezeWrites()
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1")
	WaitUntil(t, "the hook is blocked", func() bool {
		content, _ := os.ReadFile(pidPath)
		stat, _ := os.ReadFile("/proc/" + strings.TrimSpace(string(content)) + "/stat")
		return strings.Contains(string(stat), "(mkdir) D")
	})
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2")
	const message = "waiting for the blocked processes"
	agent.WaitForStderr(message)
	agent.Stop()
	agent.Start()
	agent.WaitForStderr(message)
	require.Equal(t, []string{"v1"}, log.readLines())
	thaw()
	log.waitForLineCount(t, 2)
	require.Equal(t, []string{"v1", "v2"}, log.readLines())
}
