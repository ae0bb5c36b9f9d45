package e2e

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *Fleet) getReportState(name string) string {
	f.tb.Helper()
	var report struct {
		State string `json:"state"`
	}
	require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("report", name, "--json").Stdout), &report))
	return report.State
}

func TestReportShowsAFailureThatFollowsTheLastHook(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 2, "--max-reload-percent", "100")
	fleet.publishRelease("v1", "--wait")
	require.Equal(t, "completed", fleet.getReportState("v1"))
	for _, agent := range fleet.Agents {
		agent.Kill()
	}
	WaitUntil(t, "v1 has failed", func() bool { return fleet.listOutcomes()["v1"] == "activation_failed" })
	require.Equal(t, "failed", fleet.getReportState("v1"))
	for _, agent := range fleet.Agents {
		agent.Start()
	}
	WaitUntil(t, "the servers' reports have ended the failure", func() bool { return fleet.getReportState("v1") == "completed" })
}
