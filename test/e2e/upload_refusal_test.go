package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

func TestUploadWaitsForTheSpaceOfAPublisherThatWasKilledBeforeItsCommit(t *testing.T) {
	t.Parallel()
	fleet, openGate := startFleetWithUploadQuota(t, uploadQuota)
	origin, tracker := fleet.Origins[0], fleet.Trackers[0]
	restartOnSmallDisk(t, origin, largeSize+largeSize/2)
	fleet.WaitUntilRegistered()
	killed := startGatedPublish(fleet, WriteRelease(t, 1, largeSize), "v1")
	tracker.Kill() // The upload can finish, but not commit.
	openGate()
	killed.WaitForStderr("Uploaded")
	killed.Kill()
	tracker.Start()
	fleet.WaitUntilRegistered()
	source := WriteRelease(t, 2, largeSize)
	fleet.MustRun("publish", source, "--name", "v2", "--wait")
	fleet.RequireActive(source)
}

func TestConsentOnBtrfsEvictsAReleaseWhoseSpaceOnlyARewriteFrees(t *testing.T) {
	t.Parallel()
	fleet, publishChange := startFleetWithInterleavedReleases(t, "btrfs", 128<<10, 2<<20)
	result := publishChange(3)
	if result.ExitCode != 0 {
		require.Contains(t, result.Stderr, "disk is full")
		waitForHeldReleases(t, fleet, "v1", "v2")
	}
	// TestOriginOnBtrfsRecoversTheSpaceOfAReleaseThatItNoLongerRetains shows that v3 fits without v1.
	knownissue.ExpectFailure(t, "on Btrfs, --allow-eviction refuses an upload for which an eviction and a rewrite would make room", result.ExitCode != 0)
}
