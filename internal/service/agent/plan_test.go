package agent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/test/knownissue"
)

func newRelease(name string, sequence uint64) *record.Release {
	return &record.Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(name)), Position: record.Position{Sequence: sequence}}
}

func newPublications(upload *record.Release) []record.Publication {
	return []record.Publication{{ReleaseName: upload.Name, Position: upload.Position, RenewedPosition: upload.Position, Upload: upload}}
}

// newState returns the state after the activation of current, which has failed unless it is lastGood.
func newState(current, lastGood *record.Release) agentstate.State {
	convertRelease := func(release *record.Release) agentstate.Release {
		return agentstate.Release{Name: release.Name, ManifestDigest: release.ManifestDigest, Position: release.Position}
	}
	state := agentstate.State{Current: convertRelease(current), LastGood: convertRelease(lastGood), HookState: fleetstatus.HookSucceeded}
	if current != lastGood {
		state.HookState = fleetstatus.HookFailed
	}
	return state
}

// newView returns the view of the server called "self".
func newView(state agentstate.State, channel record.Channel, assignment rollout.Assignment) *agentstate.View {
	config := agentstate.Config{Self: topology.Member{Name: "self"}, HasActivationHook: true, RetainedCount: 2}
	machine := agentstate.Start(config, state, state.Current.GetID())
	return machine.Evaluate(agentstate.Inputs{Fleet: record.State{Channels: map[string]record.Channel{"": channel}}, Assignment: assignment})
}

func TestChannelNeedsTheReleasesThatTheServiceMayRun(t *testing.T) {
	good, failed, fix := newRelease("good", 1), newRelease("failed", 2), newRelease("fix", 3)
	for active, expectedPending := range map[*record.Release]*record.Release{failed: nil, fix: fix} {
		needs := describeNeeds("", newView(newState(failed, good), record.Channel{Active: active}, rollout.Assignment{}), nil)
		require.Equal(t, []manifest.Digest{failed.GetID(), good.GetID()}, needs.RunningIDs)
		require.Equal(t, expectedPending, needs.Pending)
	}
}

func TestPlanOrdersReleasesByPriority(t *testing.T) {
	active, staged, uploading := newRelease("active", 1), newRelease("staged", 2), newRelease("uploading", 3)
	for name, test := range map[string]struct {
		canaryName       string
		blockedPositions []record.Position
		expected         []*record.Release
	}{
		"server":        {"other", nil, []*record.Release{active, staged, uploading}},
		"canary":        {"self", nil, []*record.Release{staged, active, uploading}},
		"halted canary": {"self", []record.Position{staged.Position}, []*record.Release{active, staged, uploading}},
	} {
		channel := record.Channel{Active: active, Staged: staged, Publications: newPublications(uploading), Canaries: []record.Selector{{Server: test.canaryName}}}
		needs := describeNeeds("", newView(agentstate.State{}, channel, rollout.Assignment{BlockedPositions: test.blockedPositions}), nil)
		require.Equal(t, test.expected, needs.Releases, name)
		require.Equal(t, test.expected[0], needs.Pending, name)
	}
	needs := describeNeeds("", newView(agentstate.State{}, record.Channel{Publications: newPublications(uploading)}, rollout.Assignment{}), nil)
	require.Equal(t, []*record.Release{uploading}, needs.Releases)
	require.Nil(t, needs.Pending)
}

func TestFailedCanaryNeedsRoomForOnlyThreeReleases(t *testing.T) {
	active, lastGood, failed, fix := newRelease("v1", 1), newRelease("v2", 2), newRelease("v3", 3), newRelease("v4", 4)
	needs := describeNeeds("", newView(newState(failed, lastGood), record.Channel{Active: active, Staged: fix}, rollout.Assignment{}), []manifest.Digest{active.GetID()})
	require.Equal(t, []manifest.Digest{failed.GetID(), lastGood.GetID()}, needs.RunningIDs)
	require.Equal(t, []*record.Release{fix}, needs.Releases)
	require.Contains(t, needs.RetainedIDs, active.GetID())
}

func TestFallbackOfAPlanIsPinnedUntilItsSuccess(t *testing.T) {
	fallback, active := newRelease("v1", 1), newRelease("v2", 2)
	channel, heldDigests := record.Channel{Active: active, Plan: &record.Plan{ReleasePosition: active.Position, Fallback: fallback}}, []manifest.Digest{fallback.GetID()}
	needs := describeNeeds("", newView(newState(active, active), channel, rollout.Assignment{}), heldDigests)
	require.Contains(t, needs.RunningIDs, fallback.GetID())
	needs = describeNeeds("", newView(newState(active, active), channel, rollout.Assignment{SucceededPosition: active.Position}), heldDigests)
	require.NotContains(t, needs.RunningIDs, fallback.GetID())
}

func TestIncompleteFallbackOfAPlanIsRetained(t *testing.T) {
	fallback, active := newRelease("v1", 1), newRelease("v2", 2)
	channel := record.Channel{Active: active, Plan: &record.Plan{ReleasePosition: active.Position, Fallback: fallback}}
	needs := describeNeeds("", newView(newState(active, active), channel, rollout.Assignment{}), nil)
	require.NotContains(t, needs.RunningIDs, fallback.GetID())
	require.Equal(t, fallback.GetID(), needs.RetainedIDs[0])
}

func TestFailedCanaryPinsTheActiveReleaseBesideAStagedFix(t *testing.T) {
	active, lastGood, failed, fix := newRelease("v1", 1), newRelease("v2", 2), newRelease("v3", 3), newRelease("v4", 4)
	needs := describeNeeds("", newView(newState(failed, lastGood), record.Channel{Active: active, Staged: fix}, rollout.Assignment{}), []manifest.Digest{active.GetID()})
	knownissue.ExpectFailure(t, "on a disk for three releases, a failed canary deletes the active one for a staged fix",
		!slices.Contains(needs.Releases, active) && !slices.Contains(needs.RunningIDs, active.GetID()))
}
