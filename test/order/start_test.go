package order

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

func TestFirstCommandWaitsForOneNode(t *testing.T) {
	t.Parallel()
	f := newFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1})
	startNodes(f.trackers...)
	command := f.startCommand(0, 0, "limit", "--site-link", "1Gbit")
	f.trackers[0].WaitForStderr("caught up")
	startNodes(f.origins...)
	require.Contains(t, command.Wait().RequireSuccess(t).Stderr, "starts a new history")
}

// rebuildNodes starts stopped nodes with empty disks.
func rebuildNodes(nodes ...*node) {
	for _, rebuilt := range nodes {
		rebuilt.eraseDisk()
	}
	startNodes(nodes...)
}

func TestEmptiedTrackersThatReachNoNodeStartNoHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	killNodes(f.listNodes()...)
	rebuildNodes(f.trackers...)
	requireRefused(t, f.runCommand(0, append([]string{"pause"}, f.copyCredentials()...)...), "nothing was changed", "no origin has registered", "may have a history")
	startNodes(f.listNodes()[len(f.trackers):]...)
	f.recoverGroup()
	f.requireFinal("v1")
}

func TestRotatedKeyStartsNoHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.runCommand(0, "rotate-key").RequireSuccess(t)
	killNodes(f.listNodes()...)
	rebuildNodes(f.trackers[0], f.origins[0], f.agents[0])
	requireRefused(t, f.publish(0, "fix", f.copyCredentials()...), "nothing was changed", "key rotation")
	startNodes(f.agents[1:]...)
	f.recoverGroup()
	f.requireFinal("v1")
}

func TestTrackerThatKnowsOfAnAbsentServersRecordStartsNoHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.trackers[0].Stop()
	killNodes(f.listNodes()[1:]...)
	require.NoError(t, os.RemoveAll(f.getPath(f.trackers[0].name, "records")))
	startNodes(f.trackers...)
	rebuildNodes(f.origins[0], f.agents[0], f.agents[1])
	requireRefused(t, f.publish(0, "fix", f.copyCredentials()...), "trackers recover")
	startNodes(f.agents[2])
	f.recoverGroup()
	f.requireFinal("v1")
}

func TestEmptiedTrackerAndNewNodesStartNoHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.listNodes()...)
	rebuildNodes(f.trackers[0], f.origins[0], f.agents[0])
	f.waitUntilReachable(f.agents[0])
	requireRefused(t, f.runCommand(0, "pause"), "nothing was changed", f.getPath("credentials", "operator", "fleet-started"))
	startNodes(f.agents[1:]...)
	f.recoverGroup()
	f.requireFinal("v1")
}

func TestKeysWithoutTheMarkerStartNoSecondHistory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	f.runCommand(0, "certificate", "issue", "ci", "--operator", "--output-dir", f.getPath("issued")).RequireSuccess(t)
	killNodes(f.listNodes()...)
	rebuildNodes(f.trackers[0], f.agents[0])
	f.waitUntilReachable(f.agents[0])
	for directory, expected := range map[string]string{f.copyCredentials()[1]: "fleet-started", f.getPath("issued", "ci"): "cannot form a fleet"} {
		requireRefused(t, f.runCommand(0, "pause", "--credentials", directory), "nothing was changed", expected)
	}
	startNodes(f.origins[0], f.agents[1], f.agents[2])
	f.recoverGroup()
	f.requireFinal("v1")
}

// startFleetWithEarlyBackup returns a killed fleet whose operator's directory was copied to "backup" before the first command.
func startFleetWithEarlyBackup(t *testing.T) *fleet {
	t.Helper()
	f := newFleet(t, oneSite)
	e2e.CopyTree(t, f.getPath("credentials", "operator"), f.getPath("backup"))
	f.startWithFirstRelease()
	killNodes(f.listNodes()...)
	return f
}

func TestBackupFromBeforeTheFirstCommandStartsNoHistoryWithoutAServer(t *testing.T) {
	t.Parallel()
	f := startFleetWithEarlyBackup(t)
	rebuildNodes(f.trackers[0], f.origins[0])
	f.origins[0].WaitForStderr("caught up")
	requireRefused(t, f.runCommand(0, "pause", "--credentials", f.getPath("backup")), "another copy of these keys")
}

func TestBackupFromBeforeTheFirstCommandStartsNoHistoryWithAnEmptiedServer(t *testing.T) {
	t.Parallel()
	f := startFleetWithEarlyBackup(t)
	rebuildNodes(f.trackers[0], f.agents[0])
	f.waitUntilReachable(f.agents[0])
	requireRefused(t, f.runCommand(0, "pause", "--credentials", f.getPath("backup")), "another copy of these keys", "trackers init")
}

func TestDirectoryOfTheSecondVersionStartsNoHistory(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	require.NoError(t, os.WriteFile(f.getPath("credentials", "operator", "fleet-started"), []byte("A command with these credentials has changed the fleet.\n"), 0o600))
	startNodes(f.listNodes()...)
	f.waitUntilRegistered()
	requireRefused(t, f.runCommand(0, "pause"), "another copy of these keys")
	f.declareNewFleet()
	f.runCommand(0, "pause").RequireSuccess(t)
}

func TestIssuedOperatorCannotFormAFleet(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	f.runCommand(0, "certificate", "issue", "ci", "--operator", "--offline", "--output-dir", f.getPath("issued")).RequireSuccess(t)
	issued := []string{"--credentials", f.getPath("issued", "ci")}
	startNodes(f.listNodes()...)
	f.waitUntilRegistered()
	requireRefused(t, f.runCommand(0, append([]string{"trackers", "init"}, issued...)...), "cannot form a fleet")
	f.runCommand(0, append([]string{"trackers", "init"}, f.copyCredentials()...)...).RequireSuccess(t)
	f.publish(0, "v1", append(issued, "--wait")...).RequireSuccess(t)
}

func TestBackupFromBeforeTheFirstCommandStartsNoHistoryInANamedFleet(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	e2e.CopyTree(t, f.getPath("credentials", "operator"), f.getPath("backup"))
	f.trackers[0].args = append(f.trackers[0].args, "--fleet", "production")
	startNodes(f.listNodes()...)
	f.waitUntilRegistered()
	requireRefused(t, f.runCommand(0, "trackers", "init", "--fleet", "staging"), "differ")
	for _, expected := range []string{"Formed fleet production", "already has a tracker group"} {
		require.Contains(t, f.runCommand(0, "trackers", "init").RequireSuccess(t).Stdout, expected)
	}
	requireRefused(t, f.runCommand(0, "trackers", "init", "--fleet", "staging"), `belong to fleet "production"`)
	f.publish(0, "v1", "--wait").RequireSuccess(t)

	killNodes(f.listNodes()...)
	rebuildNodes(f.trackers[0], f.agents[0])
	f.waitUntilReachable(f.agents[0])
	requireRefused(t, f.runCommand(0, "pause", "--credentials", f.getPath("backup")), `no record of fleet "production"`)
	startNodes(f.origins[0], f.agents[1], f.agents[2])
	f.recoverGroup()
	f.requireFinal("v1")
	require.Contains(t, f.runCommand(0, "trackers", "--json").Stdout, `"fleet_name": "production"`)
}

// declareNewFleet lets the next command start a history at the addresses of an earlier one.
func (f *fleet) declareNewFleet() {
	require.NoError(f.tb, os.WriteFile(f.getPath("credentials", "operator", "fleet-started"), nil, 0o600))
}
