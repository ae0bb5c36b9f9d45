package order

import (
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

var secondVersionPath = flag.String("second-version", "", "absolute `PATH` of a binary that writes version 2 records, for the tests that run it")

// recoveredFixture holds the data directories that prepareRecoveredFleet leaves. TestWriteRecoveredFixture writes it if it is missing.
const recoveredFixture = "testdata/recovered-and-rotated-v2.tar.gz"

// recoveredLayout has a network of its own, in which the addresses in the fixture are valid.
var recoveredLayout = layout{siteCount: 3, trackerCount: 3, originCount: 1, agentsPerSite: 1, needsNamespaces: true}

// prepareRecoveredFleet returns a running fleet with version 2 records that has been recovered, and has rotated
// its key. Its last server has been down since before that. Two failed rotations have left a key in "orphan".
func prepareRecoveredFleet(t *testing.T) *fleet {
	t.Helper()
	if *secondVersionPath == "" {
		t.Skip("needs -second-version")
	}
	f := newFleet(t, recoveredLayout)
	f.binary = *secondVersionPath
	f.extractArchive(credentialsFixture, "./credentials")
	e2e.CopyTree(t, f.copyCredentials()[1], f.getPath("orphan"))
	f.startWithFirstRelease()
	f.runCommand(0, "limit", "--site-link", "500Mbit").RequireSuccess(t)
	killNodes(f.agents[2], f.trackers[1], f.trackers[2])
	f.waitForStatus("no majority")
	for range 2 {
		f.runCommand(0, "rotate-key", "--credentials", f.getPath("orphan")).RequireFailure(t, 1, "the new key is stored")
	}
	f.runCommand(0, "trackers", "recover").RequireSuccess(t)
	for _, added := range f.trackers[1:] {
		startNodes(added)
		f.runCommand(0, "trackers", "add", added.address).RequireSuccess(t)
	}
	f.runCommand(0, "rotate-key").RequireSuccess(t)
	f.publish(0, "v2").RequireSuccess(t)
	f.waitUntilActive("v2", f.agents[:2]...)
	return f
}

func TestWriteRecoveredFixture(t *testing.T) {
	if _, err := os.Stat(recoveredFixture); err == nil {
		t.Skip("a fixture is never replaced")
	}
	prepareRecoveredFleet(t).writeArchive(recoveredFixture)
}

func TestRecoveredAndRotatedFleetIsUpgraded(t *testing.T) {
	t.Parallel()
	for name, hasCommandFirst := range map[string]bool{"server returns first": false, "command runs first": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, recoveredLayout)
			f.extractArchive(recoveredFixture)
			for _, directory := range []string{f.getPath("orphan"), f.getPath("credentials", "operator")} { // for the current date
				f.startProcess(0, 0, "certificate", "renew", directory, "--offline", "--credentials", directory).Wait().RequireSuccess(t)
			}
			startNodes(slices.Concat(f.trackers, f.origins, f.agents[:2])...)
			if hasCommandFirst {
				f.runCommand(0, "resume").RequireSuccess(t)
			}
			f.requireRecoveredFleetUpgraded()
		})
	}
}

func TestTrackerGroupIsUpgradedWhileItRuns(t *testing.T) {
	t.Parallel()
	f := prepareRecoveredFleet(t)
	f.binary, _ = getBinary()
	for _, upgraded := range slices.Concat(f.trackers, f.origins) {
		upgraded.Stop()
		startNodes(upgraded)
		upgraded.WaitForStderr("caught up")
	}
	requireUnknown(t, f.runCommand(0, "resume", "--json"), "may be running without it") // only the origins can store it
	f.waitForStatus("unsupported payload type")
	restartWith(f.trackers, f.agents[:2]...)
	f.requireRecoveredFleetUpgraded()
}

func (f *fleet) requireRecoveredFleetUpgraded() {
	startNodes(f.agents[2])
	f.waitUntilActive("v2", f.agents...)
	require.Equal(f.tb, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
	require.NotContains(f.tb, f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(f.tb).Stderr, "two histories")
	f.runCommand(0, "rotate-key").RequireSuccess(f.tb)
	f.runCommand(0, "pause", "--credentials", f.getPath("orphan")).RequireFailure(f.tb, 1, "key rotation")
	f.publish(0, "v3", "--wait").RequireSuccess(f.tb)
}
