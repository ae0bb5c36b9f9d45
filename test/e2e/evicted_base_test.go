package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportedSizeAllowsForAnEvictedCheckpoint(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	agent := f.Agents[0]
	restartOnSmallDisk(t, agent, modelSize*5/2)
	agent.WaitForStderr("release activated")
	f.stageCheckpoint(0)
	WaitUntil(t, "the server's free space excludes the checkpoint", func() bool { return f.getFullStatus().Servers[0].FreeBytes < modelSize })
	report := f.publishWithReport(writeCheckpoint(t, 1), "v2", "--wait")
	require.LessOrEqual(t, f.measureWireShare(agent), 1.2*report.WireBytes/modelSize)
}

func TestDryRunCountsTheSpaceOfTheDiscardedCheckpoint(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	agent := fleet.Agents[0]
	restartOnSmallDisk(t, agent, largeSize*5/2)
	publishSequence(t, fleet, 1, 1, largeSize, "--wait")
	publishSequence(t, fleet, 2, 2, largeSize, "--stage", "--wait")
	lacksSpace := func(source string) bool {
		return strings.Contains(fleet.MustRun("publish", source, "--name", "v3", "--dry-run", "--json").Stdout, agent.Name)
	}
	oversized := WriteRelease(t, 3, 2*largeSize)
	WaitUntil(t, "the server reports its free space", func() bool { return lacksSpace(oversized) })
	require.False(t, lacksSpace(WriteRelease(t, 3, largeSize)))
	publishSequence(t, fleet, 3, 3, largeSize, "--wait")
}

func TestDryRunDoesNotCountTheLastGoodReleaseOfAFailedCanary(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--activation-hook", `test "$1" = v1`)
	agent, source := fleet.Agents[0], WriteRelease(t, 3, largeSize)
	restartOnSmallDisk(t, agent, largeSize*5/2)
	publishSequence(t, fleet, 1, 1, largeSize, "--wait")
	publishSequence(t, fleet, 2, 2, largeSize, "--stage", "--wait")
	fleet.Run("activate", "v2", "--percent", "100", "--wait").RequireFailure(t, 1, "hook failed")
	WaitUntil(t, "the server lacks space", func() bool {
		return strings.Contains(fleet.MustRun("publish", source, "--name", "v3", "--dry-run", "--json").Stdout, "needed_bytes")
	})
}
