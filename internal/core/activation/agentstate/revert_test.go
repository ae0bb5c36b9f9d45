package agentstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestRevertGoesToTheFallbackOfTheGrant(t *testing.T) {
	for _, expected := range []string{"v1", "v2"} {
		s := newTestServer(Config{RevertsOnFailure: true})
		s.fallbackPosition = map[string]record.Position{"v1": s.Current.Position, "v2": s.publishRelease("v2").Position}[expected]
		s.publishRelease("bad")
		s.runActionsUntil("load bad")
		require.Equal(t, expected, s.getReport().FallbackRelease)
		s.FinishAction(Result{FailureCause: "error"})
		require.Contains(t, s.getReport().Reason, "the revert waits for")
		require.Equal(t, []string{"switch " + expected, "load " + expected}, s.runActions())
	}
}

func TestFailedRevertIsReportedAndNotRepeated(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.failingActions = []string{"load v1", "load v2"}
	require.Equal(t, []string{"switch v2", "load v2", "switch v1", "load v1"}, s.runActions())
	s.restartProcess()
	require.Empty(t, s.runActions())
	require.Equal(t, `activation hook failed for release "v2": exit status 1; reverted to release "v1" (hook failed); the revert failed: exit status 1`, s.getReport().Reason)
}

func TestHookThatKillsItsAgentRepeatedlyHasFailed(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	for range maxInterruptionCount {
		s.runActionsUntil("load v2")
		s.restartProcess()
	}
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
	require.Contains(t, s.getReport().Reason, "died during the hook 3 times")
}

func TestInterruptedHookRevertsOnlyAfterADeclaredFailure(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	for range maxInterruptionCount - 1 {
		s.runActionsUntil("load v2")
		s.restartProcess()
	}
	s.declareCrash()
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
	require.Contains(t, s.getReport().Reason, "the host has crashed")
	s.retryHooks()
	require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
}

func TestRevertedCanaryTakesTheActiveReleaseThatItSkipped(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.stageOnSelf("v3")
	s.failingActions = []string{"load v3"}
	require.Equal(t, []string{"switch v3", "load v3", "switch v1", "switch v2", "load v2"}, s.runActions())
	require.Equal(t, "v3", s.getReport().FailedRelease)
}

func TestFailedReleaseWithTheLastGoodFilesIsReverted(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2").ManifestDigest = s.Current.ManifestDigest
	s.failingActions = []string{"load v2"}
	require.Equal(t, []string{"switch v2", "load v2", "switch v1", "load v1"}, s.runActions())
}

func TestCanaryRevertsToNoReleaseThatAPlanWithdrawsDuringItsHook(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	fallback := s.channel.Active
	planned := s.publishRelease("v2")
	s.channel.Plan = &record.Plan{ReleasePosition: planned.Position, Fallback: fallback, RollsBack: true}
	s.runActions()
	s.stageOnSelf("v3")
	s.runActionsUntil("load v3")
	require.Equal(t, "v2", s.getReport().FallbackRelease)
	s.inputs.Assignment.RollbackPosition = planned.Position.GetPlanRollbackPosition()
	s.FinishAction(Result{FailureCause: "error"})
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
	require.Equal(t, "v3", s.getReport().FailedRelease)
}
