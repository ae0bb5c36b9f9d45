package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// startFleetWithFailedAdapter returns a server that runs v1, and whose hook has failed for the first release of the channel adapter-1.
func startFleetWithFailedAdapter(t *testing.T, log hookLog, args ...string) *Fleet {
	t.Helper()
	fleet := StartFleet(t, 1, append([]string{
		"--pre-activation-hook", log.buildCommand("drain-$1"), "--activation-hook", log.buildCommand("load-$1") + `; test "$1" != a1`,
		"--channel", "default", "--channel", "adapter-*",
	}, args...)...)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.requireWaitOutcome("activation_failed", "publish", WriteRelease(t, 2, smallSize), "--name", "a1", "--channel", "adapter-1")
	return fleet
}

func TestDrainThatNoHookCanEndIsReportedUntilACordon(t *testing.T) {
	t.Parallel()
	log := newHookLog(t)
	fleet := startFleetWithFailedAdapter(t, log, "--channel-hook", "default=")
	agent := fleet.Agents[0]
	isReported := func() bool {
		return slices.ContainsFunc(fleet.getFullStatus().Warnings, func(text string) bool { return strings.Contains(text, "stays drained") })
	}
	fleet.MustRun("remove-channel", "adapter-1")
	WaitUntil(t, "status reports the drain", isReported)
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v2", "--wait")
	fleet.waitForServer(agent, "failed", "stays drained")
	agent.Stop()
	WaitUntil(t, "status has lost the server", func() bool { return !isReported() })
	agent.Start()
	WaitUntil(t, "status reports the drain after a restart", isReported)

	fleet.MustRun("cordon", agent.Name)
	fleet.waitUntilRecordApplied()
	fleet.MustRun("uncordon", agent.Name)
	WaitUntil(t, "status reports no drain", func() bool { return !isReported() })
	require.Equal(t, []string{"drain-a1", "load-a1"}, log.readLines())
}

func TestDrainOfAnUnsubscribedChannelIsEnded(t *testing.T) {
	t.Parallel()
	log := newHookLog(t)
	agent := startFleetWithFailedAdapter(t, log).Agents[0]
	agent.Stop()
	agent.Args[slices.Index(agent.Args, "adapter-*")] = "other-*"
	agent.Start()
	log.waitForLineCount(t, 6)
	require.Equal(t, []string{"drain-v1", "load-v1", "drain-a1", "load-a1", "drain-v1", "load-v1"}, log.readLines())
}
