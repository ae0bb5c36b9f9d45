package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
	"rackswarm/test/knownissue"
)

func TestFailedCanaryNeedsRoomForOnlyThreeReleases(t *testing.T) {
	active, lastGood := fleetstatustest.NewRelease("v1", 1), fleetstatustest.NewRelease("v2", 2)
	failed, fix := fleetstatustest.NewRelease("v3", 3), fleetstatustest.NewRelease("v4", 4)
	status := activation.Status{
		ReleaseID: failed.GetID(), LinkedDigest: failed.GetID(), Position: failed.Position, HookState: fleetstatus.HookFailed, LastGoodDigest: lastGood.GetID(),
	}
	planned := newChannelPlan(record.DefaultChannel, record.Channel{Active: active, Staged: fix}, topology.Member{Name: "canary"}, status)
	needs, isPinned := planned.describeNeeds(), map[manifest.Digest]bool{}
	for _, id := range needs.RunningIDs {
		isPinned[id] = true
	}
	for _, release := range needs.Releases {
		isPinned[release.GetID()] = true
	}
	require.True(t, isPinned[failed.GetID()] && isPinned[lastGood.GetID()] && isPinned[fix.GetID()])
	knownissue.ExpectFailure(t, "a canary that has run one staged release and failed on the next pins four releases with the staged fix", len(isPinned) > 3)
}
