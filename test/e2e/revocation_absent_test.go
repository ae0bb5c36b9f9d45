package e2e

import "testing"

func TestCertificateThatAnAbsentNodeMayShareIsNotRevokedWithoutForce(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	tracker := fleet.StartTracker("--credentials", issueCredentials(t, fleet, "tracker-1"))
	origin := fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1", "--credentials", issueCredentials(t, fleet, "agent-1"))
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	origin.Stop()
	tracker.Stop()
	tracker.EraseDataDirectory()
	tracker.Start()
	fleet.MustRun("trackers", "recover") // The emptied tracker awaits the origin.

	fleet.Run("certificate", "revoke", readSerial(t, fleet.NodeCredentials)).RequireFailure(t, 1, "origin-1", "--force")
}
