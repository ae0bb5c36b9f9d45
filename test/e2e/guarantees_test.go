package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// cappedRate makes a release of largeSize take about 4 s, so that status reports partial progress.
	cappedRate           = "8Mbit"
	cappedBytesPerSecond = 1_000_000
	// maxDuplicateBytes allows four pieces of 16 KiB to arrive twice, because late requests are duplicated.
	maxDuplicateBytes = 64 << 10
)

// startCappedFleet returns a fleet with one agent, whose rack uplink is capped at cappedRate.
func startCappedFleet(t *testing.T) *Fleet {
	t.Helper()
	fleet := StartFleet(t, 1)
	fleet.MustRun("limit", "--rack-uplink", cappedRate)
	return fleet
}

func TestKilledServerDownloadsOnlyUnverifiedBytes(t *testing.T) {
	t.Parallel()
	for name, isIndexLost := range map[string]bool{"intact index": false, "lost index": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, source := startCappedFleet(t), WriteRelease(t, 1, largeSize)
			agent := fleet.Agents[0]
			fleet.MustRun("publish", source, "--name", "v1", "--piece-size", "16KiB")
			var beforeKill ServerStatus
			fleet.WaitUntilServers("has verified a quarter of the release", func(server ServerStatus) bool {
				beforeKill = server
				return server.VerifiedBytes >= largeSize/4
			})
			agent.Kill()
			if isIndexLost {
				require.NoError(t, os.RemoveAll(filepath.Join(agent.DataDirectory, "indexes")))
			}
			fleet.WaitUntilServers("is unreachable", func(server ServerStatus) bool { return server.State == "unreachable" })

			agent.Start()
			fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" })
			agent.RequireActive(source)
			unverifiedBytes := beforeKill.TotalBytes - beforeKill.VerifiedBytes
			require.LessOrEqual(t, fleet.GetStatus().Servers[0].DownloadedBytes, unverifiedBytes+maxDuplicateBytes)
		})
	}
}

// The assertion is a lower bound on the duration, so a slow machine cannot fail it.
func TestRackCapSurvivesRestartsAndBoundsTheRate(t *testing.T) {
	t.Parallel()
	fleet, source := startCappedFleet(t), WriteRelease(t, 1, largeSize)
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v1", "--wait")
	for _, node := range []*Node{fleet.Trackers[0], fleet.Origins[0], fleet.Agents[0]} {
		node.Kill()
		node.Start()
	}
	fleet.WaitUntilRegistered()

	startTime := time.Now()
	fleet.MustRun("publish", source, "--name", "v2", "--piece-size", "16KiB", "--wait")
	require.LessOrEqual(t, largeSize/time.Since(startTime).Seconds(), 1.05*cappedBytesPerSecond, "bytes per second")
	fleet.RequireActive(source)
}

func TestCanaryKeepsItsReleaseWhenAnotherIsStaged(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	canary, other := fleet.Agents[0], fleet.Agents[1]
	first, second := WriteRelease(t, 1, smallSize), WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	fleet.MustRun("publish", second, "--name", "v2", "--stage")
	fleet.MustRun("activate", "v2", "--server", canary.Name, "--wait")

	// The newest record now selects v1 for every server, but no operator has asked for a rollback.
	canary.Kill()
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v3", "--stage")
	canary.Start()
	fleet.WaitUntilServers("holds v3", func(server ServerStatus) bool { return server.State == "staged" })
	canary.RequireActive(second)
	other.RequireActive(first)

	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(first)
}
