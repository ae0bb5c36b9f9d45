package fleetstatus_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

// newBakingSnapshot has a first server with options, which waits for the second step of the plan of v2.
func newBakingSnapshot(staged *record.Release, options ...fixture.Option) *fleetstatus.Snapshot {
	plan := &record.Plan{ReleasePosition: v2.Position, Steps: []record.Step{{{Server: "c"}}}, BakeDuration: time.Minute}
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Staged: staged, Plan: plan}, fixture.NewServer("b", options...), fixture.NewServer("c", runsV2, fixture.WithSealed(v3)))
	fixture.EditRollout(snapshot, v2).IsBaking = true
	return snapshot
}

func describeFirstServer(snapshot *fleetstatus.Snapshot) fleetstatus.Node {
	return snapshot.DescribeFleet("", testTime).Servers[0]
}

func TestPlanStepHidesNoEarlierHookFailure(t *testing.T) {
	for _, staged := range []*record.Release{nil, v3} {
		snapshot := newBakingSnapshot(staged, fixture.WithActive(v1, fleetstatus.HookFailed), fixture.WithGrantRequest(v2), fixture.WithSealed(v3))
		server := describeFirstServer(snapshot)
		require.Equal(t, fleetstatus.StateFailed, server.State)
		require.Contains(t, server.Reason, "waiting for step 2")
		require.Equal(t, 1, strings.Count(server.Reason, "hook failed"), server.Reason)
		require.Equal(t, fleetstatus.OutcomeInProgress, snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome)
	}
}

func TestNextReleaseHidesNoEarlierHookFailure(t *testing.T) {
	for name, test := range map[string]struct {
		isPaused      bool
		option        fixture.Option
		expectedState fleetstatus.State
	}{
		"paused download":   {true, fixture.WithStall(v2, 0, "paused by an operator"), fleetstatus.StateFailed},
		"paused activation": {true, fixture.WithSealed(v2), fleetstatus.StateFailed},
		"stalled download":  {false, fixture.WithStall(v2, 0, "no reachable peer"), fleetstatus.StateDownloading},
		"grant request":     {false, fixture.WithGrantRequest(v2), fleetstatus.StateStaged},
	} {
		snapshot := fixture.NewSnapshot(record.Channel{Active: v2}, fixture.NewServer("b", fixture.WithActive(v1, fleetstatus.HookFailed), test.option))
		snapshot.State.Limits.IsPaused = test.isPaused
		server := describeFirstServer(snapshot)
		require.Equal(t, test.expectedState, server.State, name)
		require.Equal(t, 1, strings.Count(server.Reason, "hook failed"), "%s: %s", name, server.Reason)
	}
}

func TestStagedReleaseHidesNoWaitForAStep(t *testing.T) {
	snapshot := newBakingSnapshot(v3, runsV1, fixture.WithGrantRequest(v2), fixture.WithSealed(v3))
	require.Contains(t, describeFirstServer(snapshot).Reason, "waiting for step 2")
	require.Empty(t, snapshot.DescribeRollout(record.DefaultChannel, v3).Stragglers)
}

func TestStagedReleaseHidesNoWaitForAGrant(t *testing.T) {
	for groupProblem, expected := range map[string]string{"": "waiting for a slot", "no leader": "waiting for a majority of the trackers"} {
		snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Staged: v3}, fixture.NewServer("b", runsV1, fixture.WithGrantRequest(v2), fixture.WithSealed(v3)))
		snapshot.Group.Problem = groupProblem
		require.Contains(t, describeFirstServer(snapshot).Reason, expected)
	}
}

func TestRepeatedHookNamesTheServersThatHaveTheSlots(t *testing.T) {
	server := fixture.NewServer("b", fixture.WithActive(v2, fleetstatus.HookPending), fixture.WithGrantRequest(v2))
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2}, server)
	require.Equal(t, "waiting for a slot of rack ams/r1", describeFirstServer(snapshot).Reason)
	entries := fixture.EditRollout(snapshot, v2).Entries
	entries["c"], entries["of another rack"] = rollout.Entry{Phase: rollout.PhaseGranted, Location: server.Location}, rollout.Entry{Phase: rollout.PhaseGranted}
	require.Equal(t, "waiting for c to free a slot of rack ams/r1", describeFirstServer(snapshot).Reason)
	snapshot.Group.Problem = "no leader"
	require.Contains(t, describeFirstServer(snapshot).Reason, "waiting for a majority of the trackers")
}

func TestStagedReleaseHidesNoUnmatchedServer(t *testing.T) {
	active := new(v2.WithVariants([]record.Release{{Variant: "gpu=a100", ManifestDigest: v2.ManifestDigest}}))
	for _, option := range []fixture.Option{fixture.WithSealed(v3), fixture.WithDownload(v3, 1, 1)} {
		server := describeFirstServer(fixture.NewSnapshot(record.Channel{Active: active, Staged: v3}, fixture.NewServer("b", runsV1, option)))
		require.Equal(t, fleetstatus.StateFailed, server.State)
		require.Contains(t, server.Reason, "correct its --label")
	}
}
