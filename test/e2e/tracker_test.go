package e2e

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

func waitForServerStates(t *testing.T, fleet *Fleet, expected ...string) {
	t.Helper()
	WaitUntil(t, "the server states are "+strings.Join(expected, ", "), func() bool {
		var actual []string
		for _, server := range fleet.GetStatus().Servers {
			actual = append(actual, server.Name+" "+server.State)
		}
		slices.Sort(actual)
		return slices.Equal(expected, actual)
	})
}

func TestUnreachableServerStaysListedUntilRemoved(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 3)
	fleet.Agents[0].Kill()
	fleet.Agents[1].SendSignal(syscall.SIGSTOP)
	waitForServerStates(t, fleet, "agent-1 unreachable", "agent-2 unreachable", "agent-3 idle")
	require.Regexp(t, `agent-1 +ams/r1 +unreachable +0% +disconnected`, fleet.MustRun("status").Stdout)
	fleet.Agents[1].SendSignal(syscall.SIGCONT)

	fleet.Run("remove-node", "agent-9").RequireFailure(t, 1, "agent-9", "no node has this name")
	fleet.MustRun("remove-node", "agent-1")
	waitForServerStates(t, fleet, "agent-2 idle", "agent-3 idle")
	fleet.Trackers[0].Kill()
	fleet.Trackers[0].Start()
	require.Len(t, fleet.GetStatus().Servers, 2)
	fleet.Run("remove-node", "agent-3").RequireFailure(t, 1, "agent-3", "still reporting")
}

func TestEmptiedTrackerRecoversRecordsAndServers(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 3) // an emptied tracker needs a majority of them
	fleet.MustRun("publish", WriteRelease(t, 1, 100_000), "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, 100_000), "--name", "v2", "--wait")
	fleet.Agents[1].Kill()
	fleet.Trackers[0].Kill()
	fleet.Trackers[0].EraseDataDirectory()
	fleet.Trackers[0].Start()

	status := fleet.GetStatus()
	require.Equal(t, "v2", status.TargetRelease)
	require.Len(t, status.Servers, 3)
	fleet.interruptBlockedWait(`all unreachable.*agent-2`, "rollback", "v1")

	var history fleetstatus.History
	WaitUntil(t, "the tracker has stored the older records, which name their operator", func() bool {
		result := fleet.MustRun("releases", "--json")
		history = fleetstatus.History{}
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), &history))
		for _, entry := range history.Entries {
			if entry.Operator == "" {
				require.Contains(t, result.Stderr, "the list is incomplete")
				return false
			}
		}
		return true
	})
	var actual []string
	for _, entry := range history.Entries {
		actual = append(actual, string(entry.Action)+" "+entry.Name)
	}
	require.Equal(t, []string{"rollback v1", "publish v2", "publish v1"}, actual)
}

func TestDuplicateNodeNameIsReported(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	duplicate := fleet.StartAgent("fra", "r1", "--node-name", "agent-1")
	duplicate.WaitForStderr("node name is in use by another live node")
	waitForServerStates(t, fleet, "agent-1 failed", "agent-1 idle")
	require.Contains(t, fleet.MustRun("status").Stdout, "duplicate node name")
	fleet.Agents[0].Kill()
	waitForServerStates(t, fleet, "agent-1 idle")
	require.Equal(t, "fra", fleet.GetStatus().Servers[0].Site)
}

func TestTrackerServesDashboardAndMetrics(t *testing.T) {
	t.Parallel()
	fleet, metricsAddress := NewFleet(t), ReserveAddress(t)
	tracker := fleet.StartTracker("--metrics-listen", metricsAddress)
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()

	var status fleetstatus.Fleet
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("status", "--json").Stdout), &status))
	require.Regexp(t, `^http://127\.0\.0\.1:`, status.Trackers[0].DashboardURL)
	require.Contains(t, fetchText(t, status.Trackers[0].DashboardURL+"servers?state=idle"), "agent-1")
	require.Contains(t, fetchText(t, "http://"+metricsAddress+"/metrics"), `rackswarm_fleet_servers{rack="r1",site="ams",state="idle"} 1`)
	require.Equal(t, "ready\n", fetchText(t, "http://"+metricsAddress+"/readyz"))
	tracker.Stop()
}

func TestTrackerRefusesBadInput(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	running := fleet.StartTracker()
	running.WaitForStderr("tracker started")
	unusedDirectory, unusedAddress := filepath.Join(t.TempDir(), "data"), ReserveAddress(t)
	runTracker := func(address, directory string, args ...string) Result {
		return Run(t, append([]string{"tracker", "--listen", address, "--data-dir", directory, "--credentials", fleet.NodeCredentials}, args...)...)
	}
	runTracker(running.Address, unusedDirectory).RequireFailure(t, 1, running.Address, "address already in use")
	runTracker(unusedAddress, running.DataDirectory).RequireFailure(t, 1, running.DataDirectory, "in use")
	runTracker(unusedAddress, unusedDirectory, "--site-link", "ams").RequireFailure(t, 2, `"ams"`, "A:B")
	Run(t, "status", "--credentials", fleet.OperatorCredentials, "--tracker", unusedAddress).RequireFailure(t, 1, unusedAddress, "unreachable")
}

func TestStatusWatchFollowsARollout(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	text, documents := fleet.StartCommand("status", "--watch"), fleet.StartCommand("status", "--watch", "--json")
	WaitUntil(t, "--watch shows the idle fleet", func() bool { return strings.Contains(text.stdout.String(), "2 idle") })
	publishEverywhere(t, fleet, "v1", 1)
	WaitUntil(t, "--watch shows the release", func() bool {
		return strings.Contains(text.stdout.String(), "v1 on 2") && strings.Contains(documents.stdout.String(), `"active_release":"v1"`)
	})
	text.SendSignal(syscall.SIGINT)
	documents.SendSignal(syscall.SIGINT)
	require.NotRegexp(t, "[\r\x1b█]", text.Wait().Stdout)
	for line := range strings.Lines(documents.Wait().Stdout) {
		require.True(t, json.Valid([]byte(line)), line)
	}
}

func TestMisdirectedCredentialsAndAddressAreNamed(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartAgent("ams", "r1", "--tracker", ReserveAddress(t), "--credentials", fleet.OperatorCredentials).Wait().RequireFailure(t, 1, "use node credentials")
	agent := fleet.StartAgent("ams", "r1", "--tracker", ReserveAddress(t))
	fleet.Run("status", "--tracker", agent.Address).RequireFailure(t, 1, agent.Address, "not a tracker")
}
