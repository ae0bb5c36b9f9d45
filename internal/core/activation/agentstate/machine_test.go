package agentstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestActivationNeedsCatchUpVerificationAndAGrant(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	position, verifiedIDs := s.publishRelease("v2").Position, s.inputs.VerifiedIDs
	s.inputs.VerifiedIDs = nil
	require.Zero(t, s.getReport().AwaitedPosition)
	s.inputs.VerifiedIDs, s.inputs.IsCaughtUp = verifiedIDs, false
	require.Zero(t, s.getReport().AwaitedPosition)
	s.inputs.IsCaughtUp = true
	require.Empty(t, s.startAction())
	require.Equal(t, "drain v2", s.startGrantedAction())
	s.inputs.HasController = false
	for _, expected := range []string{"switch v2", "load v2", ""} {
		require.Equal(t, position, s.getReport().AwaitedPosition)
		require.Equal(t, "v1", s.getReport().FallbackRelease)
		s.FinishAction(Result{})
		require.Equal(t, expected, s.startAction())
	}
	require.Zero(t, s.getReport().AwaitedPosition)
}

func TestHooklessServerNeedsAGrantOnlyInAPlanAndNeverLeavesItsRollback(t *testing.T) {
	s := newTestServer(Config{})
	s.config.HasActivationHook = false
	s.restartProcess()
	fallback := s.publishRelease("v2")
	require.Equal(t, "switch v2", s.startAction())
	s.FinishAction(Result{})
	s.channel.Plan = &record.Plan{ReleasePosition: s.publishRelease("v3").Position, Fallback: fallback, RollsBack: true}
	require.Empty(t, s.startAction())
	require.Equal(t, []string{"switch v3"}, s.runActions())
	s.inputs.Assignment.RollbackPosition = s.channel.GetPlanRollback().Position
	require.Equal(t, []string{"switch v2"}, s.runActions())
	s.inputs.Assignment = rollout.Assignment{}
	s.restartProcess()
	require.Empty(t, s.runActions())
	require.Equal(t, "v2", s.Evaluate(s.getInputs()).Channel.Active.Name)
	require.Empty(t, s.getReport().Reason)
}

func TestSymlinkShowsWhetherAnInterruptedSwitchTookPlace(t *testing.T) {
	for linkedName, expected := range map[string][]string{"v1": {"switch v2", "load v2"}, "v2": {"load v2"}} {
		s := newTestServer(Config{})
		olderChannel := s.channel
		s.publishRelease("v2")
		s.runActionsUntil("switch v2")
		s.linkedID = manifest.ComputeDigest([]byte(linkedName))
		s.restartProcess()
		require.Equal(t, expected, s.runActions())
		s.channel = olderChannel
		s.restartProcess()
		require.Empty(t, s.runActions(), "an older position is never activated")
	}
}

func TestLostSymlinkIsRestoredAndItsHookNeedsAGrant(t *testing.T) {
	s := newTestServer(Config{})
	s.linkedID = manifest.Digest{}
	s.restartProcess()
	require.Empty(t, s.getReport().ActiveRelease)
	require.Equal(t, "switch v1", s.startAction())
	s.FinishAction(Result{})
	require.Empty(t, s.startAction())
	require.Equal(t, []string{"load v1"}, s.runActions())
}

func TestSymlinkThatIsNewerThanTheStateIsNotMovedBack(t *testing.T) {
	s := newTestServer(Config{})
	s.linkedID, s.inputs.Fleet.Limits.IsPaused = s.publishRelease("v2").GetID(), true
	for _, s.State = range []State{s.State, {}} {
		s.restartProcess()
		require.Empty(t, s.runActions())
	}
}

func TestGrantOfANewerReleaseCancelsAHungHook(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActionsUntil("load v2")
	s.publishRelease("v3")
	require.Empty(t, s.startAction())
	require.Equal(t, "cancel", s.startGrantedAction())
	s.FinishAction(Result{IsCancelled: true})
	require.Zero(t, s.getReport().FailedPosition)
	require.Equal(t, []string{"switch v3", "load v3"}, s.runActions())
}

func TestRollbackRunsNoHookOnlyIfTheServiceIsKnownToRunItsRelease(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	for range 2 {
		s.publishRollback("v1")
		require.Equal(t, []string{"switch v1"}, s.runActions())
	}
	s.publishRollback("v1")
	s.restartProcess() // The disk may be an undetected snapshot.
	require.Equal(t, []string{"drain v1", "switch v1", "load v1"}, s.runActions())
}

func TestDrainWithoutASwitchIsUndoneWithoutAGrant(t *testing.T) {
	for name, interruptActivation := range map[string]func(*testServer){
		"pause":         func(s *testServer) { s.inputs.Fleet.Limits.IsPaused = true; s.FinishAction(Result{}) },
		"crash":         func(s *testServer) { s.inputs.HasController = false; s.restartProcess() },
		"failed drain":  func(s *testServer) { s.FinishAction(Result{FailureCause: "error"}) },
		"failed switch": func(s *testServer) { s.FinishAction(Result{}); s.AbortAttempt("error") },
		"failed drain with revert": func(s *testServer) {
			s.config.RevertsOnFailure = true
			s.FinishAction(Result{FailureCause: "error"})
		},
	} {
		s := newTestServer(Config{HasPreActivationHook: true})
		s.publishRelease("v2")
		s.runActionsUntil("drain v2")
		interruptActivation(s)
		require.Equal(t, fleetstatus.HookPending, s.getReport().HookState, name)
		require.Equal(t, "load v1", s.startAction(), name)
		s.FinishAction(Result{})
		require.Equal(t, fleetstatus.HookSucceeded, s.getReport().HookState, name)
	}
}

func TestRollbackAfterAFailedDrainRunsTheHook(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.publishRelease("v2")
	require.Equal(t, "drain v2", s.startGrantedAction())
	s.FinishAction(Result{FailureCause: "error"})
	s.publishRollback("v1")
	require.Equal(t, []string{"drain v1", "switch v1", "load v1"}, s.runActions())
}

func TestFailureEndsOnlyWithARetry(t *testing.T) {
	for failingAction, expected := range map[string][]string{"drain v2": {"drain v2", "switch v2", "load v2"}, "load v2": {"drain v2", "load v2"}} {
		s := newTestServer(Config{HasPreActivationHook: true})
		position := s.publishRelease("v2").Position
		s.failingActions = []string{failingAction}
		actions := s.runActions()
		require.Equal(t, map[string][]string{"drain v2": {"drain v2", "load v1"}, "load v2": {"drain v2", "switch v2", "load v2"}}[failingAction], actions)
		s.failingActions, s.channel.HaltClearedPosition = nil, s.advancePosition()
		s.restartProcess()
		require.Empty(t, s.runActions())
		require.Equal(t, position, s.getReport().FailedPosition)
		s.channel.HookRetryPosition = s.advancePosition()
		require.Zero(t, s.getReport().FailedPosition)
		require.Equal(t, expected, s.runActions())
	}
}

func TestConsecutiveFailedChecksMakeAServerUnhealthy(t *testing.T) {
	s := newTestServer(Config{HasHealthCheck: true})
	periodID := s.getReport().HealthyPeriodID
	for index, failureCause := range []string{"error", "", "error", "error"} {
		require.Equal(t, []rollout.Health{rollout.HealthHealthy, rollout.HealthFailing}[index%2], s.getReport().Health)
		require.Equal(t, periodID, s.getReport().HealthyPeriodID)
		s.ApplyHealthCheck(CheckResult{FailureCause: failureCause})
	}
	require.Equal(t, rollout.HealthUnhealthy, s.getReport().Health)
	require.Empty(t, s.runActions())
	s.retryHooks()
	require.Equal(t, []string{"load v1"}, s.runActions())
	require.Equal(t, rollout.HealthHealthy, s.getReport().Health)
	require.NotEqual(t, periodID, s.getReport().HealthyPeriodID)
	s.restartProcess()
	require.Equal(t, rollout.HealthUnknown, s.getReport().Health)
}

func TestFailedChecksOfALoadingServiceOnlyRestartTheBake(t *testing.T) {
	s := newTestServer(Config{HasHealthCheck: true})
	periodID := s.getReport().HealthyPeriodID
	for range 2 * s.config.HealthFailureThreshold {
		s.ApplyHealthCheck(CheckResult{FailureCause: "error", IsLoading: true})
		require.Equal(t, rollout.HealthUnknown, s.getReport().Health)
	}
	s.ApplyHealthCheck(CheckResult{})
	require.Equal(t, rollout.HealthHealthy, s.getReport().Health)
	require.NotEqual(t, periodID, s.getReport().HealthyPeriodID)
}

func TestFailedChecksCountAnewAfterACordon(t *testing.T) {
	s := newTestServer(Config{HasHealthCheck: true})
	s.inputs.Fleet.CordonedNames = []string{"self"}
	s.startAction()
	for range s.config.HealthFailureThreshold {
		s.ApplyHealthCheck(CheckResult{FailureCause: "error"})
	}
	require.Equal(t, rollout.HealthUnhealthy, s.getReport().Health)
	s.inputs.Fleet.CordonedNames = nil
	require.Equal(t, rollout.HealthUnknown, s.getReport().Health)
}

func TestServerIsOutOfServiceUntilItsDrainHasEnded(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.publishRelease("v2")
	require.False(t, s.getReport().IsOutOfService)
	s.runActionsUntil("drain v2")
	s.inputs.Fleet.Limits.IsPaused = true
	s.FinishAction(Result{IsCancelled: true})
	require.True(t, s.getReport().IsOutOfService)
	require.Equal(t, "load v1", s.startAction())
	require.True(t, s.getReport().IsOutOfService)
	s.FinishAction(Result{})
	require.False(t, s.getReport().IsOutOfService)
}

func TestEarlierDiskLoadsNothingBelowTheLoggedRelease(t *testing.T) {
	for name, isEmpty := range map[string]bool{"backup": false, "empty disk": true} {
		s := newTestServer(Config{})
		s.RequestReload()
		if isEmpty {
			s.State, s.linkedID = State{}, manifest.Digest{}
		}
		s.restartProcess()
		halted := s.publishRelease("v2").Position
		s.inputs.Assignment = rollout.Assignment{BlockedPositions: []record.Position{halted}, LoadedPosition: halted}
		require.Empty(t, s.runActions(), name)
		require.Contains(t, s.getReport().Reason, "retry-hook self", name)
		s.inputs.Assignment.LoadedPosition = record.Position{}
		require.Contains(t, s.runActions(), "load v1", name)
	}
}

func TestRestoredServerFollowsARollbackThatItMissed(t *testing.T) {
	s := newTestServer(Config{})
	s.publishRelease("v2")
	s.runActions()
	s.publishRollback("v1")
	s.publishRelease("v3")
	s.inputs.Fleet.CordonedNames = []string{"self"}
	s.restoreBackup(s.Machine)
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
}

func TestLastGoodReleaseOutlastsAnyNumberOfFailedOnes(t *testing.T) {
	s := newTestServer(Config{})
	for index := range 5 {
		s.failingActions = []string{"load " + s.publishRelease(fmt.Sprint("bad", index)).Name}
		s.runActions()
	}
	s.publishRelease("fix")
	s.runActions()
	require.Len(t, s.Retained, 3)
	require.Equal(t, []string{"fix", "v1", "bad4"}, []string{s.Retained[0].Name, s.Retained[1].Name, s.Retained[2].Name})
}

func TestInterruptedHookWaitsForAResumeAndYieldsToAFix(t *testing.T) {
	s := newTestServer(Config{})
	s.publishRelease("v2")
	s.runActionsUntil("load v2")
	s.restartProcess()
	s.inputs.Fleet.Limits.IsPaused = true
	require.Empty(t, s.runActions())
	require.Equal(t, ReasonPaused, s.getReport().Reason)
	s.publishRelease("v3")
	s.inputs.Fleet.Limits.IsPaused, s.inputs.VerifiedIDs = false, s.inputs.VerifiedIDs[:2]
	require.Empty(t, s.runActions())
}

func TestEverySwitchWithoutAGrantWaitsForAConfirmation(t *testing.T) {
	s := newTestServer(Config{})
	s.config.HasActivationHook = false
	s.publishRelease("v2")
	s.inputs.HasController, s.inputs.IsIsolated = false, true
	require.Empty(t, s.runActions())
	s.inputs.IsIsolated = false
	require.Equal(t, []string{"switch v2"}, s.runActions())
	s.publishRollback("v1")
	s.inputs.HasController, s.inputs.IsIsolated = false, true
	require.Empty(t, s.runActions())
	s.inputs.IsIsolated = false
	require.Equal(t, []string{"switch v1"}, s.runActions())
}
