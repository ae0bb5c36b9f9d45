package order

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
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
	f.waitForStatus(f.agents[0].name)
	requireRefused(t, f.runCommand(0, "pause"))
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.waitUntilRegistered()
	require.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
	f.publish(0, "v1").RequireFailure(t, 1, "superseded")
	f.requireFinal("v2")
}

func TestRecoverySelectsOneHistoryAfterTrackersAreRebuilt(t *testing.T) {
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
			f.runCommand(0, "certificate", "revoke", strings.Repeat("1f", 20)).RequireSuccess(t)
			killNodes(f.listNodes()...)
			for _, rebuilt := range []*node{f.trackers[0], f.origins[0], f.agents[0]} {
				rebuilt.eraseDisk()
				startNodes(rebuilt)
			}
			e2e.CopyTree(t, f.copyCredentials()[1], f.getPath("credentials", "operator"))
			f.declareNewFleet()
			for index := range test.commandCount + 1 {
				f.runCommand(0, "limit", "--site-link", fmt.Sprint(600+index, "Mbit"), "--rack-ingress", "300Mbit").RequireSuccess(t)
			}
			f.runCommand(0, "certificate", "revoke", strings.Repeat("2f", 20)).RequireSuccess(t)
			f.publish(0, "fix", "--wait").RequireSuccess(t)

			startNodes(f.agents[1:]...)
			f.waitForStatus("commands fail: the fleet has two histories")
			requireRefused(t, f.runCommand(0, "pause"), "two histories", "trackers recover")
			refused := f.runCommand(0, "trackers", "recover")
			requireRefused(t, refused, "began separately", "--release")
			require.Contains(t, refused.Stdout, `"fix~`)
			require.Contains(t, refused.Stdout, `"v2~`)
			require.Equal(t, []string{"fix", "v2"}, []string{f.agents[0].readActive(), f.agents[1].readActive()})
			for range 2 {
				f.runCommand(0, "trackers", "recover", "--release", test.selected).RequireSuccess(t)
			}
			f.requireFinal(test.selected)
			e2e.WaitUntil(t, "every server has applied the newest record", func() bool {
				var status fleetstatus.Fleet
				require.NoError(t, json.Unmarshal([]byte(f.runCommand(0, "status", "--json").RequireSuccess(t).Stdout), &status))
				return !slices.ContainsFunc(status.Servers, func(server fleetstatus.Node) bool { return server.RecordPosition != status.RecordPosition })
			})
			require.NotContains(t, f.runCommand(0, "status").Stdout, "two histories")
			expectedLimits := map[string]limits{
				"fix": {rackIngress: "300 Mbit/s", siteLink: fmt.Sprint(600+test.commandCount, " Mbit/s")}, "v2": {rackIngress: "unlimited", siteLink: "500 Mbit/s"},
			}
			require.Equal(t, expectedLimits[test.selected], parseLimits(f.runCommand(0, "limit").Stdout))
			require.Contains(t, f.runCommand(0, append([]string{"certificate", "revoke", strings.Repeat("3f", 20)}, f.copyCredentials()...)...).Stdout, "in total: 3")
			f.waitForReleases("v1", "v2", "fix")
			for _, name := range []string{"v2", "fix"} {
				f.runCommand(0, "rollback", name, "--wait").RequireSuccess(t)
			}
		})
	}
}

// startUnrelatedHistory publishes the release "other" on emptied trackers and new nodes of a oneSite fleet, and then starts the original nodes.
func (f *fleet) startUnrelatedHistory() {
	original := slices.Concat(f.origins, f.agents)
	killNodes(f.listNodes()...)
	f.addPeer(&f.origins, "origin", 0)
	f.addPeer(&f.agents, "agent", 0, "--rack", "r1")
	rebuildNodes(f.trackers...)
	startNodes(f.origins[1], f.agents[3])
	f.declareNewFleet()
	f.waitUntilReachable(f.agents[3])
	f.publish(0, "other", "--wait").RequireSuccess(f.tb)
	startNodes(original...)
	f.waitForStatus("commands fail: the fleet has two histories")
}

func TestRecoveryKeepsTheStagedReleaseOfTheSelectedHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	f.publish(0, "v3", "--stage", "--wait").RequireSuccess(t)
	f.startUnrelatedHistory()

	f.runCommand(0, "trackers", "recover", "--release", "v2").RequireSuccess(t)
	f.waitUntilRegistered()
	f.waitUntilActive("v2", f.agents...)
	require.Contains(t, f.runCommand(0, "releases", "--json").RequireSuccess(t).Stdout, `"staged_release": "v3"`)
	f.runCommand(0, "activate", "v3", "--wait").RequireSuccess(t)
	f.requireFinal("v3")
}

// splitFleet returns a fleet whose sole tracker has run isolated on its site and then lost power with it,
// while the other sites have recovered with a new tracker. Their nodes list only that one.
func splitFleet(t *testing.T, runIsolated func(*fleet), recoveryArgs ...string) (f *fleet, isolated []*node) {
	t.Helper()
	f = startFleet(t, splitLayout)
	return f, f.splitSites(runIsolated, recoveryArgs...)
}

var splitLayout = layout{siteCount: 3, trackerCount: 1, originCount: 2, agentsPerSite: 1}

// splitSites is splitFleet for a running fleet with splitLayout.
func (f *fleet) splitSites(runIsolated func(*fleet), recoveryArgs ...string) (isolated []*node) {
	f.tb.Helper()
	isolated = []*node{f.trackers[0], f.origins[0], f.agents[0]}
	others := slices.Concat(f.origins[1:], f.agents[1:])
	killNodes(others...)
	runIsolated(f)
	killNodes(isolated...)
	f.replaceTracker(1)
	restartWith(f.trackers, others...)
	f.runCommand(1, append([]string{"trackers", "recover"}, recoveryArgs...)...).RequireSuccess(f.tb)
	return isolated
}

// reconnectIsolatedSite starts the result of splitSites, and waits until the fleet reports its history.
// The tracker starts last: a node with a tracker gossips only every two minutes on average.
func (f *fleet) reconnectIsolatedSite(isolated []*node) {
	f.tb.Helper()
	startNodes(isolated[1:]...)
	f.waitForStatus("the fleet has two histories")
	startTrackers(isolated[0])
}

func TestReturningSiteReportsItsOwnHistory(t *testing.T) {
	t.Parallel()
	f, isolated := splitFleet(t, func(f *fleet) {
		f.publish(0, "fix").RequireSuccess(t)
		f.waitUntilActive("fix", f.agents[0])
	})
	f.reconnectIsolatedSite(isolated)
	for _, command := range []string{"resume", "trackers", "releases", "limit"} {
		require.Contains(t, f.runCommand(1, command, "--json").RequireSuccess(t).Stdout, "two histories", command)
	}
	f.runCommand(1, "trackers", "recover", "--release", "default=fix").RequireSuccess(t)
	f.requireFinal("fix")
	f.waitForReleases("v1", "fix")
}

// rotateKeyWithoutQuorum rotates by a recovery, which alone succeeds on the isolated site of splitFleet.
func (f *fleet) rotateKeyWithoutQuorum(credentialArgs []string) {
	f.runCommand(0, append([]string{"trackers", "recover", "--rotate-key"}, credentialArgs...)...).RequireSuccess(f.tb)
}

func TestRotationDoesNotOverrideALaterRecovery(t *testing.T) {
	t.Parallel()
	var rotated []string
	f, isolated := splitFleet(t, func(f *fleet) {
		rotated = f.copyCredentials()
		f.rotateKeyWithoutQuorum(rotated)
	})
	f.publish(1, "v2").RequireSuccess(t)
	f.reconnectIsolatedSite(isolated)
	require.Equal(t, "v2", f.getStatus().TargetRelease)

	requireRefused(t, f.runCommand(1, "trackers", "recover", "--release", "v2"), "rotate-key")
	f.runCommand(1, "trackers", "recover", "--release", "v2", "--rotate-key").RequireSuccess(t)
	f.requireFinal("v2")
	f.runCommand(1, append([]string{"pause"}, rotated...)...).RequireFailure(t, 1, "key rotation")
}

func TestRotationsFromOneParentIssueDistinctKeys(t *testing.T) {
	t.Parallel()
	var earlier []string
	f, isolated := splitFleet(t, func(f *fleet) {
		earlier = f.copyCredentials()
		f.rotateKeyWithoutQuorum(earlier)
	}, "--rotate-key")
	f.runCommand(1, append([]string{"pause"}, earlier...)...).RequireFailure(t, 1, "key rotation")
	f.reconnectIsolatedSite(isolated)
	requireRefused(t, f.runCommand(1, append([]string{"trackers", "recover"}, earlier...)...), "--rotate-key")
}

func TestEarlierKeyCannotMergeAwayALaterRotation(t *testing.T) {
	t.Parallel()
	var earlier []string
	f, isolated := splitFleet(t, func(f *fleet) {
		earlier = f.copyCredentials()
		for range 2 {
			f.rotateKeyWithoutQuorum(earlier)
		}
	})
	f.runCommand(1, "rotate-key").RequireSuccess(t)
	f.reconnectIsolatedSite(isolated)
	requireRefused(t, f.runCommand(1, append([]string{"trackers", "recover"}, earlier...)...), "--rotate-key")
	f.runCommand(1, "trackers", "recover", "--rotate-key").RequireSuccess(t)
	f.requireFinal("v1")
	f.runCommand(1, append([]string{"pause"}, earlier...)...).RequireFailure(t, 1, "key rotation")
}

func TestCommandWithTheTrackersOfTwoHistoriesIsRefused(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 2, trackerCount: 1, originCount: 1, agentsPerSite: 1})
	first := f.trackers[0]
	f.agents[1].Kill()
	f.runCommand(0, "remove-node", f.agents[1].name).RequireSuccess(t)
	killNodes(first, f.origins[0], f.agents[0])
	f.replaceTracker(1)
	restartWith(f.trackers, f.agents[1])
	f.runCommand(1, "trackers", "recover").RequireSuccess(t)
	startNodes(first, f.origins[0], f.agents[0])
	f.waitForMembers(first)

	f.trackers = append(f.trackers, first)
	requireRefused(t, f.runCommand(0, "pause"), "nothing was changed", "two histories")
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	f.requireFinal("v1")
}

func TestUploadOnAnIsolatedSiteCausesNoFork(t *testing.T) {
	t.Parallel()
	f, isolated := splitFleet(t, func(f *fleet) {
		publish := f.startCommand(0, 0, "publish", e2e.WriteRelease(t, 1, 4<<20), "--name", "unfinished", "--upload-rate", "1Mbit")
		e2e.WaitUntil(t, "a server downloads", func() bool { return f.getStatus().Servers[0].DownloadedBytes > 100<<10 })
		publish.Kill()
	})
	startNodes(isolated...)
	f.waitUntilRegistered()
	require.NotContains(t, f.publish(1, "v2").RequireSuccess(t).Stderr, "two histories")
	f.requireFinal("v2")
}

func TestFailedRotationsLeaveNoValidKey(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	earlier := f.copyCredentials()
	killNodes(f.trackers[1:]...)
	for range 2 {
		requireUnconfirmed(t, f.runCommand(0, append([]string{"rotate-key"}, earlier...)...))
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

func TestReplacedKeyIsNotCertifiedWithoutACurrentTracker(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	earlier, stale := f.copyCredentials(), f.trackers[2]
	stale.Kill()
	f.runCommand(0, "rotate-key").RequireSuccess(t)
	killNodes(slices.Concat(f.trackers[:2], f.origins, f.agents)...)
	startNodes(stale)
	showCertificate := func(directory string) string {
		return f.startProcess(0, 0, "certificate", "show", directory).Wait().RequireSuccess(t).Stdout
	}
	nodeDirectory, outputDirectory := f.getPath("credentials", "node"), f.getPath("issued")
	operatorCertificate, nodeCertificate := showCertificate(earlier[1]), showCertificate(nodeDirectory)

	var commands []*e2e.Process
	for _, trackerArgs := range [][]string{nil, listTrackerArgs(f.trackers[0]), listTrackerArgs(stale)} {
		for _, args := range [][]string{{"renew", earlier[1], nodeDirectory}, {"issue", "ci", "--operator", "--output-dir", outputDirectory}} {
			commands = append(commands, f.startProcess(0, 0, slices.Concat([]string{"certificate"}, args, earlier, trackerArgs)...))
		}
	}
	for _, command := range commands {
		command.Wait().RequireFailure(t, 1, "key rotation", "--offline")
	}
	require.NoDirExists(t, outputDirectory)
	require.Equal(t, operatorCertificate, showCertificate(earlier[1]))
	require.NotEqual(t, nodeCertificate, showCertificate(nodeDirectory))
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

func TestServersKeepADiscardedLaterReleaseUntilARollback(t *testing.T) {
	t.Parallel()
	f, isolated := splitFleet(t, func(f *fleet) {
		f.publish(0, "fix").RequireSuccess(t)
		f.waitUntilActive("fix", f.agents[0])
		f.runCommand(0, "certificate", "revoke", strings.Repeat("1f", 20)).RequireSuccess(t)
	})
	f.runCommand(1, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	f.reconnectIsolatedSite(isolated)
	f.trackers = append(f.trackers, isolated[0])
	output := f.runCommand(1, "trackers", "recover").RequireSuccess(t).Stdout
	require.Contains(t, output, `publish "fix" in channel default`)
	require.Contains(t, output, `discarded release "fix" in channel default keep it`)

	f.runCommand(1, "activate", "v1", "--wait", "--timeout", "60s").RequireFailure(t, 1, f.agents[0].name)
	require.Equal(t, []string{"fix", "v1"}, []string{f.agents[0].readActive(), f.agents[1].readActive()})
	require.Contains(t, f.runCommand(1, append([]string{"certificate", "revoke", strings.Repeat("2f", 20)}, f.copyCredentials()...)...).Stdout, "in total: 2")
	for _, name := range []string{"v1", "fix"} {
		f.runCommand(1, "rollback", name, "--wait").RequireSuccess(t)
		f.waitUntilActive(name, f.agents...)
	}
}
