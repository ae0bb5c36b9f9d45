package e2e

import "testing"

func TestReleaseThatDoesNotFitDelaysNoStagedFix(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	restartOnVolume(t, fleet.Agents[0], "ext4").limitSpace(2 * largeSize)
	fleet.MustRun("publish", WriteRelease(t, 1, 3*largeSize), "--name", "oversized", "--copies", "1")
	fix := WriteRelease(t, 2, largeSize)
	fleet.MustRun("publish", fix, "--name", "fix", "--stage", "--wait")
	fleet.MustRun("activate", "fix", "--wait")
	fleet.RequireActive(fix)
}
