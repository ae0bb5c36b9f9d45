package order

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// startFleetWithRolledBackPlan returns a fleet with two histories. In the first, the plan of the release "bad" has rolled back to v1.
func startFleetWithRolledBackPlan(t *testing.T) *fleet {
	t.Helper()
	f := newFleet(t, oneSite)
	for _, agent := range f.agents {
		agent.args = append(agent.args, "--activation-hook", `test "$1" != bad`)
	}
	f.startWithFirstRelease()
	f.publish(0, "bad", "--stage", "--wait").RequireSuccess(t)
	f.runCommand(0, "deploy", "--name", "bad", "--on-failure", "rollback").RequireFailure(t, 1, `rolled back to release "v1"`)
	f.startUnrelatedHistory()
	return f
}

func TestRecoverySelectsAHistoryByTheRollbackOfItsPlan(t *testing.T) {
	t.Parallel()
	f := startFleetWithRolledBackPlan(t)
	for range 2 {
		f.runCommand(0, "trackers", "recover", "--release", "v1").RequireSuccess(t)
	}
	f.requireFinal("v1")
	require.Contains(t, f.runCommand(0, "releases", "--json").RequireSuccess(t).Stdout, `"active_release": "v1"`)
}

func TestCrashAfterARecoveryRollsNoSucceededPlanBack(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 2, trackerCount: 1, originCount: 2, agentsPerSite: 1})
	f.publish(0, "v2", "--stage", "--wait").RequireSuccess(t)
	f.runCommand(0, "deploy", "--name", "v2", "--step", "server="+f.agents[1].name, "--bake", "3s", "--on-failure", "rollback").RequireSuccess(t)
	e2e.WaitUntil(t, "the server has stored the success", func() bool {
		history, _ := os.ReadFile(f.getPath(f.agents[1].name, "state", "activation.json")) // It may be absent.
		return strings.Contains(string(history), "confirmed_plan_position")
	})
	isolated, others := []*node{f.trackers[0], f.origins[0], f.agents[0]}, []*node{f.origins[1], f.agents[1]}
	killNodes(others...)
	f.runCommand(0, "limit", "--site-link", "900Mbit").RequireSuccess(t)
	killNodes(isolated...)
	f.replaceTracker(1)
	restartWith(f.trackers, others...)
	f.runCommand(1, "trackers", "recover").RequireSuccess(t)
	f.publish(1, "discarded").RequireSuccess(t)
	f.waitUntilActive("discarded", f.agents[1])

	f.agents[0].eraseDisk() // Only the state of the selected history's tracker shows the success.
	f.reconnectIsolatedSite(isolated)
	f.trackers = append(f.trackers, isolated[0])
	f.runCommand(1, "trackers", "recover", "--release", "v2").RequireSuccess(t)
	f.waitUntilActive("v2", f.agents[1])
	killNodes(f.agents[1])
	startNodes(f.agents[1])
	f.runCommand(1, "activate", "v2", "--wait").RequireSuccess(t)
	f.requireFinal("v2")
}

func TestRecoveryRollsNoServerToAFailedRelease(t *testing.T) {
	t.Parallel()
	f := newFleet(t, splitLayout)
	for _, agent := range f.agents {
		agent.args = append(agent.args, "--activation-hook", `test "$1" != bad`)
	}
	f.startWithFirstRelease()
	isolated := f.splitSites(func(f *fleet) {
		f.publish(0, "bad", "--stage").RequireSuccess(t)
		f.runCommand(0, "deploy", "--name", "bad", "--step", "server="+f.agents[0].name).RequireFailure(t, 1, f.agents[0].name)
	})
	f.publish(1, "discarded").RequireSuccess(t)
	f.waitUntilActive("discarded", f.agents[1:]...)
	f.reconnectIsolatedSite(isolated)
	f.runCommand(1, "trackers", "recover", "--release", "bad").RequireFailure(t, 1, "the group is recovered", `cannot roll back to release "bad"`)
	require.Equal(t, []string{"discarded", "discarded"}, []string{f.agents[1].readActive(), f.agents[2].readActive()})
	f.runCommand(1, "rollback", "v1", "--wait").RequireSuccess(t)
}

func TestRecoveryHaltsAnUnfinishedPlanUntilClearHalt(t *testing.T) {
	t.Parallel()
	for name, hasBackup := range map[string]bool{"from the nodes": false, "from a backup": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, oneSite)
			const bakeDuration = 10 * time.Second
			f.publish(0, "v2", "--stage", "--wait").RequireSuccess(t)
			f.runCommand(0, "deploy", "--name", "v2", "--step", "server="+f.agents[0].name, "--bake", bakeDuration.String(), "--wait=false").RequireSuccess(t)
			f.waitUntilActive("v2", f.agents[0])
			args := []string{"trackers", "recover"}
			if hasBackup {
				args = append(args, "--backup", f.getPath("group.backup"))
				f.runCommand(0, "trackers", "backup", f.getPath("group.backup")).RequireSuccess(t)
			}
			killNodes(f.trackers[0], f.origins[0])
			rebuildNodes(f.trackers[0], f.origins[0])
			for _, agent := range f.agents {
				f.waitUntilReachable(agent)
			}
			f.runCommand(0, args...).RequireSuccess(t)
			f.waitForStatus("clear-halt")
			require.Never(t, func() bool { return f.agents[1].readActive() != "v1" }, bakeDuration+2*time.Second, 100*time.Millisecond)
			f.runCommand(0, "clear-halt").RequireSuccess(t)
			f.requireFinal("v2")
		})
	}
}

func TestRecoveryReportsThatThePlanOfTheSelectedReleaseHasRolledBack(t *testing.T) {
	t.Parallel()
	f := startFleetWithRolledBackPlan(t)
	result := f.runCommand(0, "trackers", "recover", "--release", "bad")
	result.RequireFailure(t, 1, `the plan of release "bad" in channel "default" has rolled back to "v1"`)
	require.Contains(t, result.Stdout, `Release "v1" is active in channel default`)
	f.requireFinal("v1")
}
