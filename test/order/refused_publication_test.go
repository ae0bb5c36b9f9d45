package order

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

func TestPublicationRefusedAfterAMinorityRecoveryReportsNoChange(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.waitForMembers(f.trackers...)
	e2e.WaitUntil(t, "the first tracker knows v1 and every server", func() bool {
		var status e2e.Status
		output := f.runCommand(0, append([]string{"status", "--json"}, listTrackerArgs(f.trackers[0])...)...).Stdout
		return json.Unmarshal([]byte(output), &status) == nil && status.TargetRelease == "v1" && len(status.Servers) == len(f.agents)
	})
	killNodes(slices.Concat(f.trackers[1:], f.agents[1:])...)
	f.waitForStatus("no majority")
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)

	result := f.publish(0, "v2", "--json")
	requireRefused(t, result, "may have replaced this signing key")
	require.Equal(t, "v1", f.getStatus().TargetRelease)
	require.Contains(t, result.Stdout, `"outcome": "failed"`)
}
