package e2e

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rolloutreport"
)

func TestViewerReadsStatusHistoryAndReportAcrossTrackerRestart(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	fleet.StartAgent("AMS", "R2")
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	directory := t.TempDir()
	Run(t, "certificate", "issue", "on-call", "--viewer", "--credentials", fleet.OperatorCredentials, "--output-dir", directory).RequireSuccess(t)
	viewer := *fleet
	viewer.OperatorCredentials = filepath.Join(directory, "on-call")

	require.Contains(t, viewer.MustRun("status").Stdout, `"AMS/R2" (agent-3) and "ams/r2" (agent-2) differ only in letter case`)
	require.Regexp(t, `publish +v1 .* 4 nodes`, viewer.MustRun("releases").Stdout)
	before := viewer.MustRun("report", "v1", "--json").Stdout
	var report rolloutreport.Report
	require.NoError(t, json.Unmarshal([]byte(before), &report))
	require.Equal(t, []any{rolloutreport.StateCompleted, 3, false}, []any{report.State, report.DoneCount, report.IsPartial})
	require.GreaterOrEqual(t, report.Links[0].Copies, 0.9)

	fleet.Trackers[0].Stop()
	fleet.Trackers[0].Start()
	require.JSONEq(t, before, viewer.MustRun("report", "v1", "--json").Stdout)
	viewer.Run("report", "v2").RequireFailure(t, 1, `no tracker has a report of release "v2"`)

	viewer.Run("rollback", "v1").RequireFailure(t, 1, "operator credentials are required")
	viewer.Run("agent", "--site", "ams", "--rack", "r1", "--listen", ReserveAddress(t), "--data-dir", t.TempDir()).RequireFailure(t, 1, "viewer credentials can only")
}

func TestOnlyOperatorsReadTheOutputOfAFailedHook(t *testing.T) {
	t.Parallel()
	const token = "token-5d1c09ae"
	fleet := StartFleet(t, 1, "--activation-hook", "echo "+token+"; exit 7")
	fleet.Run("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait").RequireFailure(t, 1, "exit status 7")
	directory := t.TempDir()
	Run(t, "certificate", "issue", "on-call", "--viewer", "--credentials", fleet.OperatorCredentials, "--output-dir", directory).RequireSuccess(t)
	viewer := *fleet
	viewer.OperatorCredentials = filepath.Join(directory, "on-call")
	WaitUntil(t, "the audit log has the failure", func() bool { return strings.Contains(viewer.MustRun("events").Stdout, "exit status 7") })

	require.Contains(t, fleet.MustRun("status", "agent-1").Stdout, token)
	for _, args := range [][]string{{"status"}, {"status", "agent-1"}, {"events"}, {"releases"}, {"report", "v1"}} {
		require.NotContains(t, viewer.MustRun(append(args, "--json")...).Stdout, token, args)
	}
}
