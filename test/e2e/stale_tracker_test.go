package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// copyDataDirectory restarts node, and returns a copy of its data directory.
func copyDataDirectory(t *testing.T, node *Node) string {
	t.Helper()
	directory := filepath.Join(CreateDirectory(t), node.Name)
	node.Stop()
	require.NoError(t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
	node.Start()
	return directory
}

func TestIsolatedTrackerCannotUndoAPublication(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	publishEverywhere(t, fleet, "v1", 1)
	isolatedAddress := ReserveAddress(t) // no node connects to it
	Start(t, "tracker", "--listen", isolatedAddress, "--credentials", fleet.NodeCredentials, "--data-dir", copyDataDirectory(t, fleet.Trackers[0]))
	runIsolated := func(args ...string) Result {
		return Run(t, append(args, "--credentials", fleet.OperatorCredentials, "--tracker", isolatedAddress)...)
	}
	publishEverywhere(t, fleet, "v2", 2)
	require.Contains(t, runIsolated("releases").RequireSuccess(t).Stderr, "reach only 0 of 2 servers")

	runIsolated("limit", "--site-link", "1Gbit").RequireSuccess(t) // through the origin
	WaitUntil(t, "the fleet has the cap", func() bool { return strings.Contains(fleet.MustRun("limit").Stdout, "1 Gbit/s") })
	require.Equal(t, "v2", fleet.GetStatus().TargetRelease)

	fleet.Origins[0].Kill()
	runIsolated("certificate", "revoke", "1f").RequireFailure(t, 1, "no origin answers", "reach only 0 of 2 servers")
	require.Contains(t, runIsolated("pause").RequireSuccess(t).Stderr, "would undo this command")
	require.Contains(t, runIsolated("rollback", "v1").RequireSuccess(t).Stderr, "may be stale")

	runIsolated("rotate-key").RequireFailure(t, 1, "the new key is stored", "reach only 0 of 2 servers")
	runIsolated("resume").RequireFailure(t, 1, "reach only 0 of 2 servers")
}

func TestLimitWithoutOriginYieldsToAnUnseenPublication(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	tracker, origin, agent := fleet.Trackers[0], fleet.Origins[0], fleet.Agents[0]
	publishEverywhere(t, fleet, "v1", 1)
	agent.Stop()
	backup := copyDataDirectory(t, tracker)
	source := WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", source, "--name", "v2")

	// Only the origin now knows v2.
	origin.Kill()
	tracker.Kill()
	tracker.EraseDataDirectory()
	require.NoError(t, os.Rename(backup, tracker.DataDirectory))
	tracker.Start()
	agent.Start()
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" })
	for _, rate := range []string{"1Gbit", "2Gbit", "3Gbit"} {
		fleet.MustRun("limit", "--rack-uplink", rate)
	}
	require.Contains(t, fleet.MustRun("limit").Stdout, "3 Gbit/s")

	origin.Start()
	waitForRelease("v2", source, agent)
}

func TestEmptyTrackerAloneCannotRotateTheKey(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.Run("rotate-key").RequireFailure(t, 1, "no origin answers", "know no server")
}

func TestHalfOfTheServersIsNoQuorum(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--stage", "--wait")
	fleet.Origins[0].Kill()
	fleet.Agents[1].Kill()
	waitForServerStates(t, fleet, "agent-1 staged", "agent-2 unreachable")
	fleet.Run("activate", "v1").RequireFailure(t, 1, "reach only 1 of 2 servers")

	fleet.MustRun("remove-node", "agent-2")
	require.Contains(t, fleet.MustRun("activate", "v1", "--wait").Stderr, "undoes any publication")
}

func TestPublishToRestoredOriginOutranksRecordsOfAbsentServers(t *testing.T) {
	t.Parallel()
	for name, isRestored := range map[string]bool{"empty disks": false, "old disks": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 1)
			agent, backups := fleet.Agents[0], map[*Node]string{}
			publishEverywhere(t, fleet, "v1", 1)
			for _, node := range slices.Concat(fleet.Trackers, fleet.Origins) {
				backups[node] = copyDataDirectory(t, node)
			}
			publishEverywhere(t, fleet, "v2", 2)
			publishEverywhere(t, fleet, "v3", 3)
			agent.Stop()
			for node, backup := range backups {
				node.Kill()
				if node.EraseDataDirectory(); isRestored {
					require.NoError(t, os.Rename(backup, node.DataDirectory))
				}
			}
			for node := range backups {
				node.Start()
			}

			source := WriteRelease(t, 4, smallSize)
			require.Contains(t, fleet.MustRun("publish", source, "--name", "v4").Stderr, "Warning: the trackers")
			agent.Start()
			waitForRelease("v4", source, agent)
		})
	}
}

func TestStagingAtRestoredOriginKeepsAnUnseenRollback(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	agent, backups := fleet.Agents[0], map[*Node]string{}
	first := publishEverywhere(t, fleet, "v1", 1)
	publishEverywhere(t, fleet, "v2", 2)
	for _, node := range slices.Concat(fleet.Trackers, fleet.Origins) {
		backups[node] = copyDataDirectory(t, node)
	}
	fleet.MustRun("rollback", "v1", "--wait")
	agent.Stop()
	for node, backup := range backups {
		node.Kill()
		node.EraseDataDirectory()
		require.NoError(t, os.Rename(backup, node.DataDirectory))
	}
	for node := range backups {
		node.Start()
	}

	fleet.MustRun("publish", WriteRelease(t, 3, largeSize), "--name", "v3", "--stage")
	agent.Start()
	WaitUntil(t, "the rollback is the newest record", func() bool { return fleet.GetStatus().TargetRelease == "v1" })
	agent.RequireActive(first)
}
