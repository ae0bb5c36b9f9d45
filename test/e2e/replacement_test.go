package e2e

import (
	"testing"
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
