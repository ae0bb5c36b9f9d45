package e2e

import (
	"testing"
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
	publishChange(3).RequireSuccess(t)
	waitForHeldReleases(t, fleet, "v2", "v3")
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("has activated v3", func(server ServerStatus) bool { return server.ActiveRelease == "v3" })
	fleet.MustRun("rollback", "v2", "--wait")
}
