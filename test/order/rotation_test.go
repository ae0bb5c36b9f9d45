package order

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationJustAfterTheOtherVotersHaveFrozenKeepsTheKey(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.origins...)
	for _, agent := range f.agents {
		agent.SendSignal(syscall.SIGSTOP)
	}
	requireRefused(t, f.runCommand(0, "rotate-key"), "trackers recover --rotate-key")
	f.runCommand(0, "status").RequireSuccess(t)
	killNodes(f.agents...)
}

// The copy has the key that the operator is left with if a rotation takes effect, and its command fails or is killed.
func TestRepeatedRotationWithoutAQuorumLeavesAValidKey(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	earlier := f.copyCredentials()
	f.runCommand(0, "rotate-key").RequireSuccess(t)
	killNodes(f.origins...)
	for _, agent := range f.agents {
		agent.SendSignal(syscall.SIGSTOP)
	}
	f.runCommand(0, append([]string{"rotate-key"}, earlier...)...).RequireFailure(t, 1, "already require key generation 2")
	f.runCommand(0, append([]string{"status"}, earlier...)...).RequireSuccess(t)
	for _, agent := range f.agents {
		agent.SendSignal(syscall.SIGCONT)
	}
	startNodes(f.origins...)
	f.waitUntilRegistered()
	f.runCommand(0, append([]string{"resume"}, earlier...)...).RequireSuccess(t)
}

func TestReplacedKeyCannotChangeASiteThatMissedTheRotation(t *testing.T) {
	t.Parallel()
	f := startFleet(t, threeTrackers)
	f.waitForMembers(f.trackers...)
	f.publish(0, "v2", "--wait").RequireSuccess(t)
	site := []*node{f.trackers[2], f.origins[0], f.agents[2]}
	earlier := slices.Concat(listTrackerArgs(site[0]), f.copyCredentials())
	site[0].Stop()
	killNodes(site[1:]...)
	f.waitForStatus("1 unreachable")
	require.Contains(t, f.runCommand(0, "rotate-key").RequireSuccess(t).Stderr, "still trust the earlier credentials")
	killNodes(slices.Concat(f.trackers[:2], f.origins[1:], f.agents[:2])...)
	startNodes(site...)
	f.waitForStatus("no majority")
	withoutAuthority := []string{"trackers", "recover", "--authority-key", f.getPath("absent.key")}
	requireRefused(t, f.runCommand(0, append(withoutAuthority, earlier...)...), "needs --authority-key")
	f.runCommand(0, append([]string{"trackers", "recover"}, earlier...)...).RequireSuccess(t)
	f.publish(0, "v3", earlier...).RequireFailure(t, 1, "may have replaced this signing key")
	require.Equal(t, "v2", f.getStatus().TargetRelease)
	f.runCommand(0, append([]string{"rollback", "v1"}, earlier...)...).RequireFailure(t, 1, "may have replaced this signing key")
	require.Equal(t, "v2", f.getStatus().TargetRelease)

	f.rotateKeyWithoutQuorum(earlier)
	f.publish(0, "v3", earlier...).RequireSuccess(t)
	f.waitUntilActive("v3", f.agents[2])
}
