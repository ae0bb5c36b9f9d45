package order

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// recoveredFixture holds a stopped fleet with version 2 records that has been recovered, and has rotated its key.
// Its last server has been down since before that. Two failed rotations have left a key in "orphan".
const recoveredFixture = "testdata/recovered-and-rotated-v2.tar.gz"

// recoveredLayout has a network of its own, in which the addresses in the fixture are valid.
var recoveredLayout = layout{siteCount: 3, trackerCount: 3, originCount: 1, agentsPerSite: 1, needsNamespaces: true}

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

func (f *fleet) requireRecoveredFleetUpgraded() {
	startNodes(f.agents[2])
	f.waitUntilActive("v2", f.agents...)
	require.Equal(f.tb, "500 Mbit/s", parseLimits(f.runCommand(0, "limit").Stdout).siteLink)
	require.NotContains(f.tb, f.runCommand(0, "rollback", "v1", "--wait").RequireSuccess(f.tb).Stderr, "two histories")
	f.runCommand(0, "rotate-key").RequireSuccess(f.tb)
	f.runCommand(0, "pause", "--credentials", f.getPath("orphan")).RequireFailure(f.tb, 1, "key rotation")
	f.publish(0, "v3", "--wait").RequireSuccess(f.tb)
}
