package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The server is down during a rollback and the publication of a fix, which it then cannot run.
func TestRollbackOutlastsAReleaseThatAServerCannotRun(t *testing.T) {
	t.Parallel()
	for name, blockFix := range map[string]func(*hookedFleet){
		"pause":  func(fleet *hookedFleet) { fleet.MustRun("pause") },
		"cordon": func(fleet *hookedFleet) { fleet.MustRun("cordon", "agent-3") },
		"revert": func(fleet *hookedFleet) { fleet.breakHooks("v3", 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startHookedFleet(t, 3, "--revert-on-hook-failure")
			late, source := fleet.Agents[2], fleet.publishRelease("v1", "--wait")
			fleet.publishRelease("v2", "--wait")
			late.Stop()
			fleet.MustRun("rollback", "v1")
			blockFix(fleet)
			fleet.MustRun("publish", WriteRelease(t, 3, 8<<20), "--name", "v3", "--copies", "1")
			late.Start()
			WaitUntil(t, "the server has followed the rollback", func() bool {
				server := fleet.getServer(late)
				return server.ActiveRelease == "v1" && (name != "revert" || strings.Contains(server.Reason, "reverted"))
			})
			late.RequireActive(source)
		})
	}
}

func TestNewServerAmongHaltedCanariesGetsTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2)
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--stage", "--wait")
	fleet.breakHooks("v2", 1, 2, 3)
	fleet.MustRun("activate", "v2", "--site", "ams")
	fleet.WaitUntilServers("has failed", func(server ServerStatus) bool { return server.State == "failed" })
	added := fleet.addAgent()
	WaitUntil(t, "the new server runs v1", func() bool { return fleet.getServer(added).ActiveRelease == "v1" })
}

// listHookReleases returns the releases for which the hook of agent has run, in order.
func (f *hookedFleet) listHookReleases(agent *Node) (names []string) {
	for _, line := range f.log.readLines() {
		if name, isOwn := strings.CutPrefix(line, agent.Name+" "); isOwn {
			names = append(names, name)
		}
	}
	return slices.Compact(names)
}

func TestServerThatMayActivateTheSelectedReleaseSkipsAReplacedRollback(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	late := fleet.Agents[2]
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	late.Stop()
	fleet.MustRun("rollback", "v1")
	fleet.publishRelease("v3", "--wait", "--max-unavailable", "1")
	selectedPath, err := os.Readlink(filepath.Join(fleet.Agents[0].DataDirectory, "current"))
	require.NoError(t, err)
	// With a grant, it would follow the rollback during the download of v3.
	fleet.Trackers[0].Stop()
	late.Start()
	late.WaitForStderr(`"release sealed" release_id=` + filepath.Base(selectedPath))
	fleet.Trackers[0].Start()
	WaitUntil(t, "the server has run the hook of v3", func() bool { return slices.Contains(fleet.listHookReleases(late), "v3") })
	fleet.requireWaitOutcome("succeeded", "activate", "v3")
	require.Equal(t, []string{"v1", "v2", "v3"}, fleet.listHookReleases(late))
}

func TestHaltedCanaryTakesTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	late := fleet.Agents[2]
	fleet.publishRelease("v1", "--wait")
	late.Stop()
	fleet.publishRelease("v2", "--wait", "--max-unavailable", "1")
	fleet.publishRelease("v3", "--stage")
	fleet.breakHooks("v3", 1, 2)
	fleet.MustRun("activate", "v3", "--site", "ams")
	for _, agent := range fleet.Agents[:2] {
		fleet.waitForServer(agent, "failed", "")
	}
	late.Start()
	WaitUntil(t, "the server has run another hook", func() bool { return len(fleet.listHookReleases(late)) > 1 })
	WaitUntil(t, "the server runs v2, and the halt withholds v3", func() bool {
		server := fleet.getServer(late)
		return server.ActiveRelease == "v2" && strings.Contains(server.Reason, "halted")
	})
	require.Equal(t, []string{"v1", "v2"}, fleet.listHookReleases(late))
}

func TestSymlinkToAnEarlierReleaseIsRestoredDuringAPause(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 1)
	agent := fleet.Agents[0]
	symlinkPath := filepath.Join(agent.DataDirectory, "current")
	fleet.publishRelease("v1", "--wait")
	earlierTarget, err := os.Readlink(symlinkPath)
	require.NoError(t, err)
	source := fleet.publishRelease("v2", "--wait")
	fleet.MustRun("pause")
	fleet.publishRelease("v3", "--copies", "1")
	agent.Stop()
	require.NoError(t, os.Remove(symlinkPath))
	require.NoError(t, os.Symlink(earlierTarget, symlinkPath))
	agent.Start()
	agent.WaitForStderr("lost symlink restored")
	agent.RequireActive(source)
}

func TestMissedRollbackOutlastsTheRecallOfLaterCanaries(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	late := fleet.Agents[2]
	fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	fleet.MustRun("cordon", late.Name)
	late.Stop()
	fleet.requireWaitOutcome("succeeded", "rollback", "v1")
	fleet.publishRelease("v3", "--wait")
	fleet.publishRelease("v4", "--stage")
	fleet.requireWaitOutcome("succeeded", "rollback", "v3")
	late.Start()
	WaitUntil(t, "the server has followed the rollback", func() bool { return fleet.getServer(late).ActiveRelease == "v1" })
}

func TestServerWithoutAHistoryFollowsNoReplacedRollback(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	agent := fleet.Agents[2]
	fleet.publishRelease("v1", "--wait")
	fleet.requireWaitOutcome("succeeded", "rollback", "v1")
	fleet.publishRelease("v2", "--wait")
	fleet.MustRun("pause")
	agent.Stop()
	RemoveTree(t, filepath.Join(agent.DataDirectory, "state"))
	RemoveTree(t, filepath.Join(agent.DataDirectory, "history-backup.json"))
	agent.Start()
	agent.WaitForStderr("caught up with the fleet")
	WaitUntil(t, "the server waits for resume", func() bool { return strings.Contains(fleet.getServer(agent).Reason, "paused") })
	fleet.MustRun("resume")
	fleet.requireWaitOutcome("succeeded", "activate", "v2")
	require.Equal(t, []string{"v1", "v2"}, fleet.listHookReleases(agent))
}

func TestCordonedServerFollowsAMissedRollbackAfterAnother(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	late, source := fleet.Agents[2], fleet.publishRelease("v1", "--wait")
	fleet.publishRelease("v2", "--wait")
	fleet.MustRun("cordon", late.Name)
	late.Stop()
	fleet.MustRun("rollback", "v1", "--wait")
	for number := 3; number <= 14; number++ {
		fleet.MustRun("publish", WriteRelease(t, byte(number), smallSize), "--name", fmt.Sprint("v", number), "--wait")
		if number == 4 {
			fleet.MustRun("rollback", "v3", "--wait")
		}
	}
	late.Start()
	WaitUntil(t, "the server has followed the first rollback", func() bool { return len(fleet.listHookReleases(late)) > 2 })
	require.Equal(t, []string{"v1", "v2", "v1"}, fleet.listHookReleases(late))
	late.RequireActive(source)
}
