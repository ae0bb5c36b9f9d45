package order

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
)

const (
	// firstVersionFixture holds twoTrackers of the first version, in the middle of a canary rollout.
	firstVersionFixture = "testdata/two-trackers-v1.tar.gz"
	// oldReleaseCount makes a record's recent releases forget the first name.
	oldReleaseCount = record.MaxRecentCount + 2
	revokedSerial   = "1f"
)

var twoTrackers = layout{siteCount: 2, trackerCount: 2, originCount: 1, agentsPerSite: 1}

// extractArchive replaces the fleet's credentials, and adds the other members of archive.
func (f *fleet) extractArchive(archive string, members ...string) {
	e2e.RemoveTree(f.tb, f.getPath("credentials"))
	f.runTar(append([]string{"-xzf", archive, "-C", f.directory, "--no-same-owner"}, members...)...)
}

func (f *fleet) runTar(args ...string) {
	output, err := exec.CommandContext(f.tb.Context(), "tar", args...).CombinedOutput()
	require.NoError(f.tb, err, "%s", output)
}

func TestTwoIndependentTrackersBecomeOneGroup(t *testing.T) {
	t.Parallel()
	f := newFleet(t, twoTrackers)
	f.extractArchive(firstVersionFixture)
	startNodes(slices.Concat(f.trackers, f.agents)...) // without the origin, which has its own index of names
	f.runCommand(0, "limit", "--rack-ingress", "300Mbit").RequireSuccess(t)
	f.waitForMembers(f.trackers...)
	f.origins[0].eraseDisk()
	startNodes(f.origins...)
	f.requireUpgraded()
}

// requireUpgraded requires the state of firstVersionFixture, and that commands continue from it.
func (f *fleet) requireUpgraded() {
	f.waitUntilRegistered()
	last := fmt.Sprint("v", oldReleaseCount)
	f.runCommand(0, "activate", "candidate", "--server", f.agents[0].name, "--wait").RequireSuccess(f.tb)
	require.Equal(f.tb, []string{"candidate", last}, []string{f.agents[0].readActive(), f.agents[1].readActive()})
	require.Equal(f.tb, limits{rackIngress: "300 Mbit/s", siteLink: "500 Mbit/s"}, parseLimits(f.runCommand(0, "limit").Stdout))
	require.Equal(f.tb, oldReleaseCount, strings.Count(f.runCommand(0, "releases", "--json").Stdout, `"publish"`))
	f.runCommand(0, "publish", e2e.WriteRelease(f.tb, 1, 100), "--name", "v1").RequireFailure(f.tb, 1, "different content")

	f.runCommand(0, "activate", "candidate", "--wait").RequireSuccess(f.tb)
	f.runCommand(0, "rollback", last, "--wait").RequireSuccess(f.tb)
	for _, server := range f.getStatus().Servers {
		require.Zero(f.tb, server.DownloadedBytes, server.Name)
	}

	f.trackers[0].Stop()
	trusted, err := credentials.Load(f.getPath("credentials", "node"))
	require.NoError(f.tb, err)
	ledger, err := record.OpenLedger(f.getPath(f.trackers[0].name, "records"), trusted)
	require.NoError(f.tb, err)
	require.Equal(f.tb, []string{revokedSerial}, ledger.GetNewest().RevokedSerials)
}
