package order

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
)

var releasedDirectory = flag.String("released-binaries", "", "absolute `PATH` of a directory with the binary of each released version, named after its commit")

var eventIDPattern = regexp.MustCompile(`"id": "[^"]+"`)

var (
	// planCommits are the released versions with plans and an audit log.
	planCommits     = []string{"57610f4", "c0ddc4a6"}
	releasedCommits = append([]string{"3abcfed", "677a807", "8f8b83b", "59e263a"}, planCommits...)
)

// runForReleasedFleets runs check in parallel for each of commits, on a running fleet of that version with v1 active.
// The servers' hook logs its release, and fails for "bad".
func runForReleasedFleets(t *testing.T, commits []string, plan layout, check func(*testing.T, *fleet)) {
	t.Helper()
	if *releasedDirectory == "" {
		t.Skip("needs -released-binaries")
	}
	for _, commit := range commits {
		t.Run(fmt.Sprintf("%s with %d trackers", commit, plan.trackerCount), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, plan)
			f.binary = filepath.Join(*releasedDirectory, commit)
			for _, agent := range f.agents {
				agent.args = append(agent.args, "--activation-hook", fmt.Sprintf(`echo "$1" >> '%s' && [ "$1" != bad ]`, f.getPath(agent.name+".hooks")))
			}
			f.startWithFirstRelease()
			check(t, f)
		})
	}
}

// listHookRuns returns the releases for which each server has started its hook.
func (f *fleet) listHookRuns() (runs [][]string) {
	for _, agent := range f.agents {
		hookLog, err := os.ReadFile(f.getPath(agent.name + ".hooks"))
		require.NoError(f.tb, err)
		runs = append(runs, strings.Fields(string(hookLog)))
	}
	return runs
}

// upgradeNodes stops nodes, and starts them with the current binary, which later commands use too.
func (f *fleet) upgradeNodes(nodes ...*node) {
	for _, stopped := range slices.Backward(nodes) {
		stopped.Stop()
	}
	f.binary, _ = getBinary()
	startNodes(nodes...)
}

func TestStoppedFleetOfAReleasedVersionOpensWhole(t *testing.T) {
	t.Parallel()
	for _, trackerCount := range []int{1, 3} {
		runForReleasedFleets(t, releasedCommits, layout{siteCount: 3, trackerCount: trackerCount, originCount: 1, agentsPerSite: 1}, func(t *testing.T, f *fleet) {
			t.Helper()
			f.publish(0, "v2", "--wait").RequireSuccess(t)
			f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
			f.upgradeNodes(f.listNodes()...)
			f.waitUntilRegistered()
			assert.Equal(t, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
			f.runCommand(0, "publish", e2e.WriteRelease(t, 1, 100), "--name", "v1").RequireFailure(t, 1, "different content")
			f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
			assert.Equal(t, slices.Repeat([][]string{{"v1", "v2", "v1"}}, len(f.agents)), f.listHookRuns())
			for _, server := range f.getStatus().Servers {
				assert.Zero(t, server.DownloadedBytes, server.Name)
			}
			f.publish(0, "v3", "--wait").RequireSuccess(t)
		})
	}
}

func TestOriginOfAReleasedVersionKeepsEveryRollbackRelease(t *testing.T) {
	t.Parallel()
	const releaseCount = record.MaxRecentCount + record.MaxPastRolloutCount // The newest record does not name the first ones.
	runForReleasedFleets(t, releasedCommits[1:], layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 1}, func(t *testing.T, f *fleet) {
		t.Helper()
		origin := f.origins[0]
		origin.Stop()
		origin.args = append(origin.args, "--retain-releases", fmt.Sprint(releaseCount+1))
		startNodes(origin)
		for index := 2; index <= releaseCount; index++ {
			f.publish(0, fmt.Sprint("v", index), "--wait").RequireSuccess(t)
		}
		f.upgradeNodes(f.listNodes()...)
		f.waitUntilRegistered()
		f.runCommand(0, "rollback", "v2", "--wait").RequireSuccess(t)
		f.publish(0, "last", "--wait").RequireSuccess(t)
		var history struct {
			RetainedReleases []string `json:"retained_releases"`
		}
		require.NoError(t, json.Unmarshal([]byte(f.runCommand(0, "releases", "--json").RequireSuccess(t).Stdout), &history))
		require.Len(t, history.RetainedReleases, releaseCount+1)
		f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(t)
	})
}

func (f *fleet) mapServersByName() map[string]e2e.ServerStatus {
	servers := map[string]e2e.ServerStatus{}
	for _, server := range f.getStatus().Servers {
		servers[server.Name] = server
	}
	return servers
}

// haltRack publishes a release whose hook fails, and returns the two servers that have failed and the others.
func (f *fleet) haltRack() (failed, waiting []*node) {
	f.publish(0, "bad").RequireSuccess(f.tb)
	e2e.WaitUntil(f.tb, "two servers have failed, and the others hold the release", func() bool {
		failed, waiting = nil, nil
		servers := f.mapServersByName()
		for _, agent := range f.agents {
			if server := servers[agent.name]; agent.readActive() == "bad" && strings.Contains(server.Reason, "exit status 1") {
				failed = append(failed, agent)
			} else if strings.Contains(server.Reason, "halted") {
				waiting = append(waiting, agent)
			}
		}
		return len(failed) == 2 && len(waiting) == len(f.agents)-2
	})
	return failed, waiting
}

// requireHaltUntilRollback requires that the upgraded fleet is halted, and has run only expectedRuns.
func (f *fleet) requireHaltUntilRollback(expectedRuns [][]string) {
	f.waitUntilRegistered()
	f.runCommand(0, "resume").RequireSuccess(f.tb) // The first command after the first version forms the tracker group.
	f.waitForStatus("halted")
	assert.Equal(f.tb, expectedRuns, f.listHookRuns())
	f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(f.tb)
	for index, runs := range f.listHookRuns() {
		assert.Equal(f.tb, slices.Contains(expectedRuns[index], "bad"), slices.Contains(runs, "bad"), f.agents[index].name)
	}
}

var rackOfFour = layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 4}

func TestHaltOfAReleasedVersionOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	runForReleasedFleets(t, releasedCommits, rackOfFour, func(t *testing.T, f *fleet) {
		t.Helper()
		failed, waiting := f.haltRack()
		expected := f.listHookRuns()
		// The waiting servers stop first, since those of the first version ignore a failure on a server that is down.
		f.upgradeNodes(slices.Concat(f.trackers, f.origins, failed, waiting)...)
		f.requireHaltUntilRollback(expected)
	})
}

func TestStoredHaltOfAReleasedVersionNeedsNoFailedServer(t *testing.T) {
	t.Parallel()
	runForReleasedFleets(t, releasedCommits, rackOfFour, func(t *testing.T, f *fleet) {
		t.Helper()
		failed, waiting := f.haltRack()
		expected := f.listHookRuns()
		for _, stopped := range slices.Concat(waiting, failed) {
			stopped.Stop()
		}
		f.upgradeNodes(slices.Concat(f.trackers, f.origins)...)
		startNodes(waiting...)
		f.runCommand(0, "resume").RequireSuccess(t)
		e2e.WaitUntil(t, "the upgraded servers are halted", func() bool {
			servers := f.mapServersByName()
			return !slices.ContainsFunc(waiting, func(agent *node) bool {
				return servers[agent.name].State == "unreachable" || !strings.Contains(servers[agent.name].Reason, "halted")
			})
		})
		startNodes(failed...)
		f.requireHaltUntilRollback(expected)
	})
}

func TestRunningAgentOfAReleasedVersionKeepsItsHaltBesideUpgradedPeers(t *testing.T) {
	t.Parallel()
	const twoPollIntervals = 5 * time.Second // of a halted agent of the first version
	runForReleasedFleets(t, releasedCommits, rackOfFour, func(t *testing.T, f *fleet) {
		t.Helper()
		failed, waiting := f.haltRack()
		expected := f.listHookRuns()
		for _, upgraded := range slices.Concat(f.trackers, f.origins, waiting[:1], failed) {
			f.upgradeNodes(upgraded)
		}
		require.Never(t, func() bool { return waiting[1].readActive() != "v1" }, twoPollIntervals, 100*time.Millisecond)
		f.upgradeNodes(waiting[1])
		f.requireHaltUntilRollback(expected)
	})
}

func TestHaltedPlanOfAReleasedVersionOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	runForReleasedFleets(t, planCommits, rackOfFour, func(t *testing.T, f *fleet) {
		t.Helper()
		args := f.listPublishArgs("bad", "--step", "server="+f.agents[0].name, "--bake", "1s")
		f.runCommand(0, slices.Replace(args, 0, 1, "deploy")...).RequireFailure(t, 1, "halted")
		f.upgradeNodes(f.listNodes()...)
		f.requireHaltUntilRollback([][]string{{"v1", "bad"}, {"v1"}, {"v1"}, {"v1"}})
	})
}

func TestCordonOfAReleasedVersionOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	runForReleasedFleets(t, releasedCommits[2:], oneSite, func(t *testing.T, f *fleet) {
		t.Helper()
		f.runCommand(0, "cordon", f.agents[2].name).RequireSuccess(t)
		f.publish(0, "v2", "--wait").RequireSuccess(t)
		f.upgradeNodes(f.listNodes()...)
		f.waitUntilRegistered()
		f.publish(0, "v3", "--wait").RequireSuccess(t)
		f.runCommand(0, "rollback", "v2", "--wait").RequireSuccess(t)
		assert.Equal(t, []string{"v1"}, f.listHookRuns()[2])
		f.runCommand(0, "uncordon", f.agents[2].name).RequireSuccess(t)
		f.waitUntilActive("v2", f.agents[2])
	})
}

func TestPlanCordonAndAuditLogOfAReleasedVersionOutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	runForReleasedFleets(t, planCommits, layout{siteCount: 3, trackerCount: 3, originCount: 1, agentsPerSite: 1}, func(t *testing.T, f *fleet) {
		t.Helper()
		f.runCommand(0, "cordon", f.agents[2].name).RequireSuccess(t)
		args := f.listPublishArgs("v2", "--step", "server="+f.agents[0].name, "--bake", "5s", "--wait=false")
		f.runCommand(0, slices.Replace(args, 0, 1, "deploy")...).RequireSuccess(t)
		var earlierEvents string
		e2e.WaitUntil(t, "the audit log has the plan, and the canary its hook", func() bool {
			earlierEvents = f.runCommand(0, "events", "--json").RequireSuccess(t).Stdout
			return strings.Contains(earlierEvents, `"v2"`) && len(f.listHookRuns()[0]) == 2
		})
		f.upgradeNodes(f.listNodes()...)
		f.waitUntilRegistered()
		f.runCommand(0, "deploy", "--name", "v2").RequireSuccess(t)
		assert.Equal(t, [][]string{{"v1", "v2"}, {"v1", "v2"}, {"v1"}}, f.listHookRuns())

		events := f.runCommand(0, "events", "--json").RequireSuccess(t).Stdout
		require.Regexp(t, eventIDPattern, earlierEvents)
		assert.Subset(t, eventIDPattern.FindAllString(events, -1), eventIDPattern.FindAllString(earlierEvents, -1))
		assert.NotContains(t, events, `"gap"`)
	})
}

func TestNodeAndCommandOfAReleasedVersionAreRefused(t *testing.T) {
	t.Parallel()
	runForReleasedFleets(t, []string{"c0ddc4a6"}, oneSite, func(t *testing.T, f *fleet) {
		t.Helper()
		oldBinary, oldAgent := f.binary, f.agents[2]
		f.binary, _ = getBinary()
		f.runCommand(0, "pause").RequireFailure(t, 1, "another version")
		f.upgradeNodes(slices.Concat(f.trackers, f.origins, f.agents[:2])...)
		f.publish(0, "v2").RequireSuccess(t)
		f.waitUntilActive("v2", f.agents[:2]...)
		f.waitForStatus("another version")
		oldAgent.WaitForStderr("another version")
		assert.Equal(t, "v1", oldAgent.readActive())
		f.binary = oldBinary
		f.runCommand(0, "pause").RequireFailure(t, 1, "another version")
		f.upgradeNodes(oldAgent)
		f.waitUntilActive("v2", oldAgent)
	})
}
