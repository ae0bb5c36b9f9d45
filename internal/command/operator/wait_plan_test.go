package operator

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func newPlannedChannel(fallback *record.Release) record.Channel {
	return record.Channel{Active: awaited, Plan: &record.Plan{ReleasePosition: awaited.Position, Steps: []record.Step{{{Server: "a"}}}, Fallback: fallback, RollsBack: true}}
}

// runPlanWait returns the result of a wait for the plan of channel, or a timeout once snapshots have ended.
func runPlanWait(t *testing.T, channel record.Channel, snapshots ...*fleetstatus.Snapshot) (result *PlanResult, err error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err = waitForPlan(ctx, snapshotSequence(snapshots), newAwaitedRollout(channel), newProgressPrinter(io.Discard))
	})
	return result, err
}

func TestFixDuringTheRollbackOfAPlanSupersedesIt(t *testing.T) {
	channel, server := newPlannedChannel(earlier), fixture.NewServer("a", runsAwaited)
	_, err := runPlanWait(t, channel, fixture.NewSnapshot(channel.ApplyPlanRollback(), server), fixture.NewSnapshot(record.Channel{Active: later}, server))
	require.ErrorIs(t, err, ErrSuperseded)
	require.NotErrorIs(t, err, ErrActivationFailed)
}

func TestRollbackOfAPlanEndsWithoutAServerThatHasNoVariant(t *testing.T) {
	fallback := earlier.WithVariants([]record.Release{{Variant: "gpu=h100", ManifestDigest: earlier.ManifestDigest, SizeBytes: fixture.ReleaseSize}})
	channel := newPlannedChannel(&fallback)
	matched := fixture.NewServer("b", fixture.WithActive(channel.GetPlanRollback().ResolveVariant("gpu=h100"), fleetstatus.HookSucceeded), fixture.WithHook(0))
	matched.Labels = "gpu=h100"
	result, err := runPlanWait(t, channel, fixture.NewSnapshot(channel.ApplyPlanRollback(), fixture.NewServer("a", runsAwaited), matched))
	require.ErrorContains(t, err, "on 1 of 2 servers, but not on a")
	require.Equal(t, []string{"a"}, result.UnavailableServers)
}

func TestLaterReleaseOnTheServersOfAStepSupersedesThePlan(t *testing.T) {
	for _, hookState := range []fleetstatus.HookState{fleetstatus.HookSucceeded, fleetstatus.HookFailed} {
		channel := newPlannedChannel(earlier)
		channel.Staged, channel.Canaries = later, []record.Selector{{Server: "a"}}
		snapshot := fixture.NewSnapshot(channel, fixture.NewServer("a", fixture.WithActive(later, hookState)), fixture.NewServer("b", fixture.WithSealed(awaited)))
		state := fixture.EditRollout(snapshot, awaited)
		state.IsBaking, state.MissingCount = true, 1
		if report := snapshot.ListServers(record.DefaultChannel)[0].Report.FindChannel(record.DefaultChannel); hookState == fleetstatus.HookFailed {
			report.FailedRelease, report.FailedPosition = later.Name, later.Position
		}
		_, err := runPlanWait(t, channel, snapshot)
		require.ErrorIs(t, err, ErrSuperseded)
		require.Equal(t, fleetstatus.ConditionStalled, snapshot.DescribeRollout(record.DefaultChannel, awaited).Condition.Kind)
	}
}

func TestResultOfAPlanNamesItsUnreachableEphemeralServers(t *testing.T) {
	channel, unreachable := newPlannedChannel(earlier), fixture.NewServer("b", isAbsent)
	unreachable.IsEphemeral = true
	snapshot := fixture.NewSnapshot(channel, fixture.NewServer("a", runsAwaited), unreachable)
	fixture.EditRollout(snapshot, awaited).Result = controller.ResultSucceeded
	result, err := runPlanWait(t, channel, snapshot)
	require.NoError(t, err)
	require.Equal(t, []string{"b"}, result.UnfinishedServers)
}

func TestRollbackOfAPlanEndsBesideACanaryOfALaterRelease(t *testing.T) {
	channel := newPlannedChannel(earlier)
	channel.Staged, channel.Canaries = later, []record.Selector{{Server: "a"}}
	canary := fixture.NewServer("a", fixture.WithActive(later, fleetstatus.HookSucceeded))
	returned := fixture.NewServer("b", fixture.WithActive(channel.GetPlanRollback(), fleetstatus.HookSucceeded))
	snapshot := fixture.NewSnapshot(channel.ApplyPlanRollback(), canary, returned)
	fixture.EditRollout(snapshot, channel.GetPlanRollback()).Result = controller.ResultSucceeded
	result, err := runPlanWait(t, channel, snapshot)
	require.ErrorContains(t, err, "on 1 of 2 servers, but not on a")
	require.True(t, result.IsRolledBack)
}

func TestRollbackOfAPlanIsNotSupersededByThatPlan(t *testing.T) {
	channel, server := newPlannedChannel(earlier), fixture.NewServer("a", runsAwaited)
	rollingBack := fixture.NewSnapshot(channel.ApplyPlanRollback(), server)
	_, err := runPlanWait(t, channel, rollingBack, fixture.NewSnapshot(channel, server))
	require.ErrorIs(t, err, ErrActivationFailed)
	require.NotErrorIs(t, err, ErrSuperseded)

	reselected := *awaited
	reselected.SelectedPosition = fixture.NewestPosition
	_, err = runPlanWait(t, channel, rollingBack, fixture.NewSnapshot(record.Channel{Active: &reselected}, server))
	require.ErrorIs(t, err, ErrSuperseded)
}

func TestRollbackOfAPlanEndsBesideACanaryThatAwaitsALaterRelease(t *testing.T) {
	isRolledBack := func(running *record.Release) bool {
		channel := newPlannedChannel(earlier)
		channel.Staged, channel.Canaries = later, []record.Selector{{Server: "a"}}
		canary := fixture.NewServer("a", fixture.WithActive(running, fleetstatus.HookSucceeded))
		returned := fixture.NewServer("b", fixture.WithActive(channel.GetPlanRollback(), fleetstatus.HookSucceeded))
		snapshot := fixture.NewSnapshot(channel.ApplyPlanRollback(), canary, returned)
		fixture.EditRollout(snapshot, channel.GetPlanRollback()).Result = controller.ResultSucceeded
		result, err := runPlanWait(t, channel, snapshot)
		require.ErrorIs(t, err, ErrActivationFailed)
		return result.IsRolledBack
	}
	require.True(t, isRolledBack(later))
	require.True(t, isRolledBack(earlier))
}
