package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublisherEvictsNoReleaseOfAnotherChannel(t *testing.T) {
	t.Parallel()
	fleet, source := startFleetWithFullOrigin(t, largeSize/2), WriteRelease(t, 4, largeSize)
	publisher := issueCredentials(t, fleet, "ci", "--publisher", "--channel", "sandbox", "--tracker", fleet.Trackers[0].Address)
	args := []string{"publish", source, "--name", "v4", "--channel", "sandbox", "--allow-eviction"}
	require.Contains(t, runWithCredentials(t, fleet, publisher, append(args, "--dry-run")...).RequireSuccess(t).Stdout, "origin-1 lacks space")
	runWithCredentials(t, fleet, publisher, args...).RequireFailure(t, 1, "disk is full", "default/v1", `only releases of channel "sandbox"`)
	waitForHeldReleases(t, fleet, "v1", "v2", "v3")
	fleet.MustRun(args...)
}

func TestSecondOriginFollowsTheConsentThatTheFirstHasReceived(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	for _, site := range []string{"ams", "fra"} {
		origin := fleet.StartOrigin(site)
		fleet.WaitUntilRegistered()
		restartOnSmallDisk(t, origin, 3*largeSize+largeSize/2)
	}
	fleet.WaitUntilRegistered()
	waitForHolders(t, fleet, 2, publishSequence(t, fleet, 1, 3, largeSize)...)
	fleet.MustRun("publish", WriteRelease(t, 4, 2*largeSize), "--name", "v4", "--allow-eviction", "--copies", "2")
	waitForHolders(t, fleet, 2, "v3", "v4")
}

func TestServerKeepsTheLastCopyUntilTheOriginHasRefilledIt(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	origin, agent := fleet.Origins[0], fleet.Agents[0]
	restartOnSmallDisk(t, agent, 2*largeSize+largeSize/2)
	publishSequence(t, fleet, 1, 2, largeSize, "--wait")
	// The pause, and then a running publication, delay the refill until the server needs the space.
	fleet.MustRun("pause")
	origin.Stop()
	origin.EraseDataDirectory()
	origin.Start()
	origin.WaitForStderr("servers keep rollback releases until their refill")
	blocker := fleet.StartCommand("publish", WriteRelease(t, 9, 4*largeSize), "--name", "slow", "--channel", "other", "--upload-rate", "100kbit")
	origin.WaitForStderr("action=upload")
	fleet.MustRun("resume")
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1")
	fleet.WaitUntilServers("runs v3", func(server ServerStatus) bool { return server.ActiveRelease == "v3" })
	require.True(t, blocker.IsRunning())
	require.Contains(t, agent.ReadStderr(), "release deleted")
	waitForHolders(t, fleet, 1, "v1") // The server had the only copy, so the refill has preceded its eviction.
	blocker.SendSignal(syscall.SIGINT)
}

func TestConsentEvictsTheOldestReleaseAlthoughAnotherOriginHasReliedOnIt(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	large := fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, large, 3*largeSize+largeSize/2)
	small := fleet.StartOrigin("fra")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, small, 2*largeSize+largeSize/2)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 2, largeSize)
	// The small origin must evict for a committed release, not for the upload.
	small.Stop()
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1")
	small.Start()
	waitForHolders(t, fleet, 2, "v3")
	small.Stop()
	publishSequence(t, fleet, 4, 4, largeSize, "--copies", "1", "--allow-eviction")
	waitForHolders(t, fleet, 1, "v2", "v3", "v4") // The origin has no room for a fourth.
}

func TestPinsOfAnEarlierOriginProcessBlockNoRollback(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"killed and restarted": true, "stopped": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 2)
			origin := fleet.Origins[0]
			for _, agent := range fleet.Agents {
				restartOnSmallDisk(t, agent, 2*largeSize+largeSize/2)
			}
			fleet.StartAgent("ams", "r1", "--retain-releases", "3")
			fleet.WaitUntilRegistered()
			publishSequence(t, fleet, 1, 3, largeSize, "--wait")
			fleet.MustRun("pause")
			origin.Stop()
			origin.EraseDataDirectory()
			origin.Start()
			origin.WaitForStderr("servers keep rollback releases until their refill")
			if isRestarted {
				origin.Kill()
				origin.Start()
				fleet.WaitUntilRegistered()
			} else {
				origin.Stop()
			}
			fleet.MustRun("rollback", "v1", "--wait", "--timeout", "60s") // A pin lasts 3 minutes.
		})
	}
}
