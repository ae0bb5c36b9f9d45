package order

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// waitForReleases returns once the releases command lists a publication of each of names.
func (f *fleet) waitForReleases(names ...string) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, fmt.Sprint("releases lists ", names), func() bool {
		listed := f.runCommand(f.trackers[0].site, "releases", "--json").Stdout
		return !slices.ContainsFunc(names, func(name string) bool { return !strings.Contains(listed, fmt.Sprintf(`"name": %q`, name)) })
	})
}

func TestRecoveryAndRotationNeverStartFromNothing(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	killNodes(f.trackers...)
	f.replaceTracker(0)
	requireRefused(t, f.runCommand(0, "trackers", "recover"), "no record to continue from")
	requireRefused(t, f.runCommand(0, "rotate-key"), "no record to continue from")

	restartWith(f.trackers, f.agents[0]) // the others learn of the new tracker from the record
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.waitUntilRegistered()
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
	f.publish(0, "v1").RequireFailure(t, 1, "superseded")
	f.requireFinal("v2")
}

func TestStrayNodeOfAnotherFleetChangesNothing(t *testing.T) {
	t.Parallel()
	production, staging := startFleet(t, oneSite), newFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 4})
	e2e.CopyTree(t, production.getPath("credentials", "node"), staging.getPath("credentials", "node"))
	e2e.CopyTree(t, production.copyCredentials()[1], staging.getPath("credentials", "operator"))
	staging.startWithFirstRelease()
	killNodes(staging.trackers...)
	staging.replaceTracker(0)
	restartWith(staging.trackers, slices.Concat(staging.origins, staging.agents)...)
	staging.runCommand(0, "trackers", "recover").RequireSuccess(t)
	staging.runCommand(0, "rotate-key").RequireSuccess(t)
	staging.publish(0, "untested", "--wait").RequireSuccess(t)

	strays := []*node{staging.agents[0], staging.agents[3]} // production also has a server with the first one's name
	restartWith(production.trackers, strays...)
	production.waitForStatus(`ignoring nodes ["agent-0" "agent-3"]`)
	strays[0].WaitForStderr("two fleets with the same credentials")
	production.requireFinal("v1")
	require.Contains(t, production.publish(0, "v2", "--wait").RequireSuccess(t).Stderr, "another fleet")
	require.Contains(t, production.runCommand(0, "trackers", "recover").RequireSuccess(t).Stdout, "needs no recovery")
	bothFleets := listTrackerArgs(production.trackers[0], staging.trackers[0])
	requireRefused(t, staging.runCommand(0, append([]string{"trackers", "recover"}, bothFleets...)...), "two fleets")

	killNodes(production.trackers...)
	production.trackers[0].eraseDisk()
	startNodes(production.trackers...)
	production.requireFinal("v2")
	staging.requireFinal("untested")
}

func TestRecoveryMergesTheHistoryOfRebuiltTrackers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		commandCount int
		selected     string
	}{"shorter, selected": {0, "fix"}, "longer, selected": {8, "fix"}, "longer, not selected": {8, "v2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, oneSite)
			f.publish(0, "v2", "--wait").RequireSuccess(t)
			f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
			f.runCommand(0, "certificate", "revoke", "1f").RequireSuccess(t)
			killNodes(f.listNodes()...)
			for _, rebuilt := range []*node{f.trackers[0], f.origins[0], f.agents[0]} {
				rebuilt.eraseDisk()
				startNodes(rebuilt)
			}
			e2e.CopyTree(t, f.copyCredentials()[1], f.getPath("credentials", "operator"))
			for index := range test.commandCount + 1 {
				f.runCommand(0, "limit", "--site-link", fmt.Sprint(600+index, "Mbit"), "--rack-ingress", "300Mbit").RequireSuccess(t)
			}
			f.runCommand(0, "certificate", "revoke", "2f").RequireSuccess(t)
			f.publish(0, "fix", "--wait").RequireSuccess(t)

			startNodes(f.agents[1:]...)
			f.waitForStatus("commands fail: the fleet has two histories")
			requireRefused(t, f.runCommand(0, "pause"), "two histories", "trackers recover")
			requireRefused(t, f.runCommand(0, "trackers", "recover"), "--release", `"fix`, `"v2`)
			require.Equal(t, []string{"fix", "v2"}, []string{f.agents[0].readActive(), f.agents[1].readActive()})
			for range 2 {
				f.runCommand(0, "trackers", "recover", "--release", test.selected).RequireSuccess(t)
			}
			f.requireFinal(test.selected)
			require.NotContains(t, f.runCommand(0, "status").Stdout, "two histories")
			require.Equal(t, limits{rackIngress: "300 Mbit/s", siteLink: "500 Mbit/s"}, parseLimits(f.runCommand(0, "limit").Stdout))
			require.Contains(t, f.runCommand(0, append([]string{"certificate", "revoke", "3f"}, f.copyCredentials()...)...).Stdout, "in total: 3")
			f.waitForReleases("v1", "v2", "fix")
			for _, name := range []string{"v2", "fix"} {
				f.runCommand(0, "rollback", name, "--wait").RequireSuccess(t)
			}
		})
	}
}

// splitFleet returns a fleet whose sole tracker has run isolated on its site and then lost power with it,
// while the other sites have recovered with a new tracker. Their nodes list only that one.
func splitFleet(t *testing.T, runIsolated func(*fleet)) (f *fleet, isolated []*node) {
	t.Helper()
	f = startFleet(t, layout{siteCount: 3, trackerCount: 1, originCount: 2, agentsPerSite: 1})
	isolated = []*node{f.trackers[0], f.origins[0], f.agents[0]}
	others := slices.Concat(f.origins[1:], f.agents[1:])
	killNodes(others...)
	runIsolated(f)
	killNodes(isolated...)
	f.replaceTracker(1)
	restartWith(f.trackers, others...)
	f.runCommand(1, "trackers", "recover").RequireSuccess(t)
	return f, isolated
}

func TestReturningSiteReportsItsOwnHistory(t *testing.T) {
	t.Parallel()
	f, isolated := splitFleet(t, func(f *fleet) {
		f.publish(0, "fix").RequireSuccess(t)
		f.waitUntilActive("fix", f.agents[0])
	})
	startNodes(isolated...)
	f.waitForStatus("the fleet has two histories")
	require.Contains(t, f.runCommand(1, "resume", "--json").RequireSuccess(t).Stdout, "two histories")
	f.runCommand(1, "trackers", "recover", "--release", "default=fix").RequireSuccess(t)
	f.requireFinal("fix")
	f.waitForReleases("v1", "fix")
}

func TestRotationDoesNotOverrideALaterRecovery(t *testing.T) {
	t.Parallel()
	var rotated []string
	f, isolated := splitFleet(t, func(f *fleet) {
		rotated = f.copyCredentials()
		f.runCommand(0, append([]string{"rotate-key"}, rotated...)...).RequireSuccess(t)
	})
	f.publish(1, "v2").RequireSuccess(t)
	startNodes(isolated...)
	f.waitForStatus("the fleet has two histories")
	require.Equal(t, "v2", f.getStatus().TargetRelease)

	requireRefused(t, f.runCommand(1, "trackers", "recover", "--release", "v2"), "rotate-key")
	f.runCommand(1, "rotate-key").RequireSuccess(t)
	f.runCommand(1, "trackers", "recover", "--release", "v2").RequireSuccess(t)
	f.requireFinal("v2")
	f.runCommand(1, append([]string{"pause"}, rotated...)...).RequireFailure(t, 1, "key rotation")
}

func TestFailedRotationsLeaveNoValidKey(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	earlier := f.copyCredentials()
	killNodes(f.trackers[1:]...)
	for range 2 {
		requireRefused(t, f.runCommand(0, append([]string{"rotate-key"}, earlier...)...))
	}
	startNodes(f.trackers[1:]...)
	f.runCommand(0, "rotate-key").RequireSuccess(t)
	for _, args := range [][]string{
		{"pause"}, {"certificate", "renew", earlier[1]}, {"certificate", "issue", "ci", "--operator", "--output-dir", t.TempDir()},
	} {
		f.runCommand(0, append(args, earlier...)...).RequireFailure(t, 1, "key rotation")
	}
	current := f.getPath("credentials", "operator")
	f.startProcess(0, 0, "certificate", "renew", earlier[1], "--credentials", current).Wait().RequireFailure(t, 1, "key rotation")
	f.runCommand(0, "certificate", "renew", current).RequireSuccess(t)
	f.requireFinal("v1")
}

func TestFleetIsRecoveredFromABackupOfTheCredentials(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	backup := f.copyCredentials()
	f.runCommand(0, "rotate-key").RequireSuccess(t)
	killNodes(f.trackers[1:]...)
	f.runCommand(0, append([]string{"trackers", "recover", "--rotate-key"}, backup...)...).RequireSuccess(t)
	f.publish(0, "v2", append(backup, "--wait")...).RequireSuccess(t)
	f.runCommand(0, "pause", "--tracker", f.trackers[0].address).RequireFailure(t, 1, "key rotation")
}
