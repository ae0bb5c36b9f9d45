package order

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// startStaging returns a second fleet with a copy of the credentials of production, and the release "untested" on every server.
func startStaging(t *testing.T, production *fleet) *fleet {
	t.Helper()
	staging := newFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 4})
	e2e.CopyTree(t, production.getPath("credentials", "node"), staging.getPath("credentials", "node"))
	e2e.CopyTree(t, production.copyCredentials()[1], staging.getPath("credentials", "operator"))
	staging.declareNewFleet()
	staging.startWithFirstRelease()
	staging.publish(0, "untested", "--wait").RequireSuccess(t)
	return staging
}

func TestStrayNodeOfAnotherFleetChangesNothing(t *testing.T) {
	t.Parallel()
	production := startFleet(t, oneSite)
	staging := startStaging(t, production)
	killNodes(staging.trackers...)
	staging.replaceTracker(0)
	restartWith(staging.trackers, slices.Concat(staging.origins, staging.agents)...)
	staging.runCommand(0, "trackers", "recover").RequireSuccess(t)
	staging.runCommand(0, "rotate-key").RequireSuccess(t)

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

func TestCommandWithTheTrackersOfTwoFleetsIsRefused(t *testing.T) {
	t.Parallel()
	production := startFleet(t, oneSite)
	staging := startStaging(t, production)
	bothFleets := listTrackerArgs(production.trackers[0], staging.trackers[0])
	for _, args := range [][]string{{"rollback", "v1"}, {"pause"}, {"rotate-key"}, production.listPublishArgs("v2"), {"limit"}, {"releases"}, {"status"}} {
		production.runCommand(0, slices.Concat(args, bothFleets)...).RequireFailure(t, 1, "two fleets")
	}
	production.requireFinal("v1")
	staging.requireFinal("untested")
}

func TestRotatedKeyOfAnotherFleetIsRefused(t *testing.T) {
	t.Parallel()
	production := startFleet(t, oneSite)
	staging := startStaging(t, production)
	staging.runCommand(0, "rotate-key").RequireSuccess(t)
	staging.runCommand(0, "pause", "--tracker", production.trackers[0].address).RequireFailure(t, 1, "key rotation")
	production.requireFinal("v1")
}

func TestNewFleetDoesNotFollowAStrayNode(t *testing.T) {
	t.Parallel()
	production := newFleet(t, oneSite)
	staging := startStaging(t, production)
	restartWith(production.trackers, staging.agents[3])
	startNodes(production.listNodes()...)
	production.waitForStatus(`ignoring node "agent-3"`)
	production.waitUntilRegistered()
	require.Empty(t, production.getStatus().TargetRelease)
	production.publish(0, "v1", "--wait").RequireSuccess(t)
	staging.requireFinal("untested")
}

func TestEmptiedTrackerDoesNotFollowAStrayNode(t *testing.T) {
	t.Parallel()
	production := startFleet(t, oneSite)
	staging := startStaging(t, production)
	killNodes(production.listNodes()...)
	restartWith(production.trackers, staging.agents[3])
	for _, emptied := range []*node{production.trackers[0], production.agents[0]} {
		emptied.eraseDisk()
		startNodes(emptied)
	}
	production.waitForStatus(`ignoring node "agent-3"`)
	requireRefused(t, production.runCommand(0, "trackers", "recover"), "no record to continue from")
	require.Empty(t, production.agents[0].readActive())

	startNodes(slices.Concat(production.origins, production.agents[1:])...)
	production.recoverGroup()
	production.requireFinal("v1")
	staging.requireFinal("untested")
}

func TestEmptiedTrackerDoesNotFollowARunningFleetWhoseNodesAllListIt(t *testing.T) {
	t.Parallel()
	production := startFleet(t, oneSite)
	staging := startStaging(t, production)
	killNodes(production.listNodes()...)
	restartWith(slices.Concat(production.trackers, staging.trackers), slices.Concat(staging.origins, staging.agents)...)
	staging.waitUntilRegistered()
	rebuildNodes(production.trackers[0], production.agents[0])
	production.waitForStatus(`ignoring nodes ["agent-0" "agent-1" "agent-2" "agent-3" "origin-0"]`)
	require.Empty(t, production.agents[0].readActive())

	startNodes(slices.Concat(production.origins, production.agents[1:])...)
	production.recoverGroup()
	production.requireFinal("v1")
	staging.requireFinal("untested")
}

func TestRecoveryDoesNotTakeOverARunningFleetWhoseNodesOutnumberItsOwn(t *testing.T) {
	t.Parallel()
	production := startFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 1})
	staging := startStaging(t, production)
	restartWith(production.trackers, staging.agents[2:]...)
	production.waitForStatus(`["agent-2" "agent-3"]`)
	production.runCommand(0, "trackers", "recover", "--release", "v1")
	production.requireFinal("v1")
	staging.requireFinal("untested")
}

func TestEmptiedServerDoesNotFollowItsFormerFleet(t *testing.T) {
	t.Parallel()
	production := newFleet(t, oneSite)
	staging := startStaging(t, production)
	moved := staging.agents[3]
	killNodes(moved, staging.trackers[0]) // without a tracker, peers gossip every few seconds
	moved.eraseDisk()
	restartWith(production.trackers, moved)
	moved.WaitForStderr("two fleets with the same credentials")
	production.agents = append(production.agents, moved)
	moved.Kill()
	production.startWithFirstRelease()
}

func TestEmptiedServerFollowsOnlyTheFleetOfItsFlag(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	var strays []*node
	f.addPeer(&strays, "agent", 0, "--rack", "r1", "--fleet", "staging")
	strays[0].args[slices.Index(strays[0].args, "--data-dir")+1] = f.getPath("stray")
	startNodes(strays...)
	strays[0].WaitForStderr("two fleets with the same credentials")
	f.waitForStatus(`fleet "staging"`)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	require.NoFileExists(t, f.getPath("stray", "current", "name"))
}
