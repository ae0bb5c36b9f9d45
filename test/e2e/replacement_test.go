package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackToTheHaltedReleaseKeepsTheHalt(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 3)
	fleet.publishRelease("v1", "--wait")
	fleet.breakHooks("v2", 1, 2, 3)
	fleet.publishRelease("v2")
	fleet.WaitUntilServers("has failed or halted", func(server ServerStatus) bool {
		return server.State == "failed" || server.State == "staged" && isHalted(server)
	})
	fleet.Run("rollback", "v2").RequireFailure(t, 1, "its activation has halted")
	fleet.MustRun("clear-halt")
	fleet.MustRun("rollback", "v2")
}

func TestCanariesThatCrashedAndRebootedRefuseThePromotion(t *testing.T) {
	t.Parallel()
	for name, hasCrashed := range map[string]bool{"crash": true, "clean exit": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 2, "--activation-hook", "true", rebootFlag) // in two racks, so no peer waits
			fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--stage", "--wait")
			fleet.MustRun("activate", "v1", "--site", "ams", "--wait")
			for _, agent := range fleet.Agents {
				WaitUntil(t, "the success is stored", func() bool {
					history, err := os.ReadFile(filepath.Join(agent.DataDirectory, "history-backup.json"))
					return err == nil && strings.Contains(string(history), `"last_good"`)
				})
				if hasCrashed {
					agent.Kill()
				} else {
					agent.Stop()
				}
			}
			fleet.WaitUntilServers("is unreachable", func(server ServerStatus) bool { return server.State == "unreachable" })
			for _, agent := range fleet.Agents {
				agent.Start()
			}
			expectedState := map[bool]string{true: "failed", false: "active"}[hasCrashed]
			fleet.WaitUntilServers("is "+expectedState, func(server ServerStatus) bool { return server.State == expectedState })
			if hasCrashed {
				fleet.Run("activate", "v1").RequireFailure(t, 1, `cannot activate release "v1" on more servers`)
				fleet.MustRun("clear-halt")
			}
			fleet.MustRun("activate", "v1")
		})
	}
}

func TestOnlyATrackerMajorityConfirmsADeployment(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	stopped := []*Node{fleet.StartTracker(), fleet.StartTracker()}
	fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	isConfirmed := func() bool {
		return strings.Contains(fleet.MustRun("releases", "v1", "--json").Stdout, `"is_confirmed": true`)
	}
	WaitUntil(t, "a new fleet confirms the deployment", isConfirmed)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	WaitUntil(t, "the group confirms the deployment", isConfirmed)
	for _, tracker := range stopped {
		tracker.Stop()
	}
	require.False(t, isConfirmed())
}

func TestRemoveChannelListsSubscribersAfterItsWaitForAMajority(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	stopped := []*Node{fleet.StartTracker(), fleet.StartTracker()}
	fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	for _, tracker := range fleet.Trackers { // A discovery waits only 2 s for a tracker that does not listen.
		tracker.WaitForStderr("tracker started")
	}
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--channel", "asr")
	for _, tracker := range stopped {
		tracker.Stop()
	}
	WaitUntil(t, "the other tracker knows that it cannot commit", func() bool { return strings.Contains(fleet.Run("releases").Stderr, "may be stale") })
	removal := fleet.StartCommand("remove-channel", "asr")
	fleet.StartAgent("ams", "r1", "--channel", "asr")
	WaitUntil(t, "the tracker has a report of the subscriber", func() bool {
		var status struct{ Servers []struct{ Channels []string } }
		return json.Unmarshal([]byte(fleet.Run("status", "--channel", "asr", "--json").Stdout), &status) == nil && len(status.Servers) == 1 && len(status.Servers[0].Channels) == 1
	})
	stopped[0].Start()
	require.Equal(t, 1, removal.Wait().ExitCode)
}
