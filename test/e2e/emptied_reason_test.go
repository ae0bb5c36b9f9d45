package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptiedServerExplainsAHaltBesideAStagedFix(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 3, "--activation-hook", "false")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1")
	failed, _ := waitForHalt(t, fleet, "v1")
	waitForListedFailures(t, fleet, len(failed))
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--stage")
	emptied := failed[0]
	emptied.Kill()
	fleet.WaitUntilServers("that was killed is unreachable", func(server ServerStatus) bool { return server.Name != emptied.Name || server.State == "unreachable" })
	emptied.EraseDataDirectory()
	emptied.Start()
	emptied.WaitForStderr("caught up with the fleet")

	var status ServerStatus
	WaitUntil(t, "the emptied server has the staged release", func() bool {
		servers := fleet.GetStatus().Servers
		status = servers[slices.IndexFunc(servers, func(server ServerStatus) bool { return server.Name == emptied.Name })]
		return status.State != "unreachable" && status.TotalBytes > 0 && status.VerifiedBytes == status.TotalBytes && strings.Count(emptied.ReadStderr(), "release sealed") == 2 &&
			(status.State == "staged" && status.Reason == "" || isHalted(status) || strings.Contains(status.Reason, "hook failed"))
	})
	require.NotEmpty(t, status.Reason)
}
