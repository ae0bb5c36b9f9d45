package operator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestEveryStandingFailureRefusesAPromotion(t *testing.T) {
	type servers = []fleetstatus.NodeStatus
	running, silent := fixture.NewServer("canary", runsAwaited), fixture.NewServer("canary", runsAwaited, isAbsent)
	observed := controller.Entry{Phase: controller.PhaseLoaded}
	for name, test := range map[string]struct {
		servers         servers
		entry           controller.Entry
		isRetried       bool
		expectedText    string
		expectedIsFinal bool
	}{
		"crashed and rebooted": {servers{running}, fixture.CrashedEntry, false, "activation failed on canary", true},
		"crashed and removed":  {nil, fixture.CrashedEntry, false, "activation failed on canary", true},
		"removed and retried":  {nil, fixture.FailedEntry, true, "activation failed on canary", true},
		"silent":               {servers{silent}, fixture.GrantedEntry, false, "went silent", false},
		"just disconnected":    {servers{fixture.NewServer("canary", runsAwaited, fixture.WithSilence(time.Second))}, observed, false, "went silent", false},
		"expired":              {nil, observed, false, "went silent", false},
		"retrying":             {servers{running}, controller.Entry{Phase: controller.PhaseRetrying, Cause: "exit status 1"}, true, "the retry on canary has not ended", false},
		"not recorded yet":     {servers{fixture.NewServer("canary", runsAwaited, fixture.WithHealth(controller.HealthUnhealthy))}, observed, false, "failed on canary", true},
	} {
		channel := record.Channel{Active: earlier, Staged: awaited, Canaries: []record.Selector{{Server: "canary"}}}
		if test.isRetried {
			channel.HookRetryPosition = fixture.NewestPosition
		}
		snapshot := fixture.NewSnapshot(channel, test.servers...)
		fixture.EditRollout(snapshot, awaited).Entries["canary"] = test.entry
		err := checkFailures(snapshot, record.DefaultChannel, awaited)
		require.ErrorContains(t, err, test.expectedText, name)
		require.Equal(t, test.expectedIsFinal, errors.Is(err, ErrActivationFailed), name)

		snapshot.State.CordonedNames = []string{"canary"}
		require.NoError(t, checkFailures(snapshot, record.DefaultChannel, awaited), name)
	}
}

func TestCanaryThatReturnsHealthyPermitsThePromotion(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Staged: awaited, Canaries: []record.Selector{{Server: "canary"}}}, fixture.NewServer("canary", runsAwaited))
	fixture.EditRollout(snapshot, awaited).Entries["canary"] = fixture.GrantedEntry
	require.NoError(t, checkFailures(snapshot, record.DefaultChannel, awaited))
}

func TestRestagedReleaseIsRefusedUntilClearHaltOrRetryHook(t *testing.T) {
	restaged := fixture.NewRelease(awaited.Name, 9)
	for _, test := range []struct {
		channel  record.Channel
		expected error
	}{
		{record.Channel{Staged: restaged}, ErrActivationFailed},
		{record.Channel{Staged: restaged, HaltClearedPosition: fixture.NewestPosition}, nil},
		{record.Channel{Staged: restaged, HookRetryPosition: fixture.NewestPosition}, nil},
	} {
		snapshot := fixture.NewSnapshot(test.channel, fixture.NewServer("canary"))
		fixture.EditRollout(snapshot, awaited).Entries["canary"] = fixture.FailedEntry
		require.ErrorIs(t, checkFailures(snapshot, record.DefaultChannel, restaged), test.expected)
	}
}

func TestFallbackIsTheNewestReleaseKnownToBeGood(t *testing.T) {
	plan := &record.Plan{ReleasePosition: awaited.Position, Fallback: earlier, RollsBack: true}
	planned := record.Channel{Active: awaited, Plan: plan, PastRollouts: []record.PastRollout{{Release: *earlier, Outcome: "succeeded", IsGood: true}}}
	for name, test := range map[string]struct {
		channel  record.Channel
		result   controller.Result
		health   controller.Health
		expected string
	}{
		"succeeded":            {planned, controller.ResultSucceeded, controller.HealthHealthy, awaited.Name},
		"last step bakes":      {planned, controller.ResultNone, controller.HealthHealthy, earlier.Name},
		"rollback has started": {planned.ApplyPlanRollback(), controller.ResultRolledBack, controller.HealthUnhealthy, earlier.Name},
		"unhealthy afterwards": {planned, controller.ResultSucceeded, controller.HealthUnhealthy, earlier.Name},
	} {
		snapshot := fixture.NewSnapshot(test.channel, fixture.NewServer("a", fixture.WithSealed(earlier), runsAwaited, fixture.WithHealth(test.health)))
		fixture.EditRollout(snapshot, awaited).Result = test.result
		preview, err := previewPlan(snapshot, record.DefaultChannel, later.Name, &record.Plan{RollsBack: true})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, preview.FallbackRelease, name)
	}
}

func TestPromotionNeedsANewReportOfEachCanary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		channel := record.Channel{Active: earlier, Staged: awaited, Canaries: []record.Selector{{Server: "canary"}}}
		stale := fixture.NewSnapshot(channel, fixture.NewServer("canary", fixture.WithActive(awaited, fleetstatus.HookRunning), fixture.WithConfirmation(false)))
		current := fixture.NewSnapshot(channel, fixture.NewServer("canary", fixture.WithActive(awaited, fleetstatus.HookFailed)))
		confirmed, err := confirmCanaries(t.Context(), snapshotSequence{stale, current}, stale, record.DefaultChannel)
		require.NoError(t, err)
		require.ErrorIs(t, checkFailures(confirmed, record.DefaultChannel, awaited), ErrActivationFailed)
		_, err = confirmCanaries(t.Context(), snapshotSequence{stale}, stale, record.DefaultChannel)
		require.ErrorContains(t, err, "no current tracker has a new report of canary")
	})
}
