package e2e

import "testing"

func TestOriginEvictsForAStagedReleaseWhatItsActivationExpiresOnBothOrigins(t *testing.T) {
	t.Parallel()
	const releaseSize = 8 << 20
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "2")
	small := fleet.StartOrigin("ams", "--retain-releases", "2")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, small, releaseSize*5/2)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 2, releaseSize, "--copies", "2")
	publishSequence(t, fleet, 3, 3, releaseSize, "--stage", "--copies", "1")
	waitForHolders(t, fleet, 2, "v3")
	fleet.MustRun("rollback", "v1")
}
