package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// reportDocument has some of the fields of report --json.
type reportDocument struct {
	LimitedBy      string `json:"limited_by"`
	Bottlenecks    []struct{ Cause, Detail string }
	SlowestServers []struct{ Name, Reason string } `json:"slowest_servers"`
}

func TestReportBlamesTheCapThatHeldTheRollout(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	fleet.MustRun("limit", "--rack-uplink", "2Mbit")
	fleet.MustRun("publish", WriteRelease(t, 1, 8<<20), "--name", "v1", "--copies", "1", "--piece-size", "1MiB")
	fleet.WaitUntilServers("has half of the release", func(server ServerStatus) bool { return server.VerifiedBytes >= 4<<20 })
	fleet.MustRun("limit", "--rack-uplink", "40Mbit")
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" })

	var report reportDocument
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("report", "v1", "--json").Stdout), &report))
	t.Log(fleet.MustRun("report", "v1").Stdout)
	require.Equal(t, "cap", report.LimitedBy)
	require.Contains(t, report.Bottlenecks[0].Detail, " 2 Mbit/s")
	for _, server := range report.SlowestServers {
		require.NotRegexp(t, "has not processed|no reachable peer", server.Reason, server.Name)
	}
}

func TestTrackerThatMissedCommandsAttributesEachToItsRecord(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	for range 3 {
		fleet.StartTracker()
	}
	fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")
	absent := fleet.Trackers[2]
	absent.Kill()
	fleet.MustRun("rollback", "v1")
	fleet.MustRun("pause")
	fleet.MustRun("limit", "--rack-uplink", "2Mbit")
	WaitUntil(t, "status warns of the tracker", func() bool {
		return strings.Contains(fleet.MustRun("status").Stdout, "Warning: tracker "+absent.Address+" is unreachable")
	})
	absent.Start()

	type change struct{ Action string }
	var status struct {
		Limits struct {
			CapsChange  change `json:"caps_change"`
			PauseChange change `json:"pause_change"`
		}
		Channels []struct {
			LastChange change `json:"last_change"`
		}
	}
	WaitUntil(t, "the tracker attributes every change", func() bool {
		result := Run(t, "status", "--json", "--credentials", fleet.OperatorCredentials, "--tracker", absent.Address).RequireSuccess(t)
		status.Channels = nil
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &status))
		return status.Limits.PauseChange != change{} && status.Limits.CapsChange != change{} && status.Channels[0].LastChange.Action != ""
	})
	require.Equal(t, []change{{"rollback"}, {"pause"}, {"limit"}}, []change{status.Channels[0].LastChange, status.Limits.PauseChange, status.Limits.CapsChange})
}

func TestReportMeasuresHooksAndTheWaitForAGrant(t *testing.T) {
	t.Parallel()
	gate := newGateFile(t)
	fleet := StartFleet(t, 1, "--activation-hook", gate.buildWait())
	fleet.StartAgent("ams", "r1", "--activation-hook", gate.buildWait())
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1")
	var report struct {
		TimeUse []struct {
			Activity string
			Seconds  float64
		} `json:"time_use"`
	}
	WaitUntil(t, "one server has spent time on its hook, and the other without a grant", func() bool {
		result, seconds := fleet.Run("report", "v1", "--json"), map[string]float64{}
		_ = json.Unmarshal([]byte(result.Stdout), &report) // The tracker may have no report yet.
		for _, use := range report.TimeUse {
			seconds[use.Activity] = use.Seconds
		}
		return seconds["hook"] > 0.3 && seconds["grant"] > 0.3
	})
	gate.create(t)
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" })
	require.Regexp(t, `(?s)Up to 90%: +\d+% computing.*waiting: grant`, fleet.MustRun("report", "v1").Stdout)
}
