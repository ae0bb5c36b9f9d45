package activationstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestRevertGoesToTheOneFallback(t *testing.T) {
	// Each server has activated v1 and v2.
	for name, test := range map[string]struct {
		prepare  func(*testServer)
		expected string
	}{
		"last good release":               {func(s *testServer) { s.publishRelease("v3") }, "v2"},
		"lost state":                      {func(s *testServer) { s.publishRelease("v3"); s.State = State{}; s.restartProcess() }, "v2"},
		"missed rollback":                 {func(s *testServer) { s.publishRollback("v1") }, "v1"},
		"undone rollback":                 {func(s *testServer) { s.publishRollback("v1"); s.publishRollback("v2") }, "v2"},
		"good rollout after the rollback": {func(s *testServer) { s.publishRollback("v1"); s.publishRelease("v3") }, "v3"},
		"good rollout after the backup":   {func(s *testServer) { s.publishRelease("v3"); s.restoreBackup(s.Machine) }, "v3"},
		"rollback after the backup":       {func(s *testServer) { s.publishRelease("v3"); s.publishRollback("v1"); s.restoreBackup(s.Machine) }, "v1"},
	} {
		for _, isCanary := range []bool{false, true} {
			s := newTestServer(Config{RevertsOnFailure: true})
			s.publishRelease("v2")
			s.runActions()
			if test.prepare(s); isCanary {
				s.stageOnSelf("bad")
			} else {
				s.publishRelease("bad")
			}
			s.runActionsUntil("load bad")
			require.Equal(t, test.expected, s.getReport().FallbackRelease, name)
			s.FinishAction(Result{FailureCause: "error"})
			require.Contains(t, s.getReport().Reason, "the revert waits for")
			require.Equal(t, "switch "+test.expected, s.startAction(), name)
		}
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

func TestCrashDuringAHookRevertsExceptTheFirstOfARollback(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActionsUntil("load v2")
	s.restartProcess()
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())

	s.publishRollback("v0")
	for range 2 {
		s.runActionsUntil("load v0")
		s.restartProcess()
	}
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
}

func TestRestoreExcusesAnUnfinishedHookOnlyOnce(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	for range 2 {
		s.runActionsUntil("load v2")
		s.restoreBackup(s.Machine)
	}
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
}

func TestRevertedCanaryTakesTheActiveReleaseThatItSkipped(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.stageOnSelf("v3")
	s.failingActions = []string{"load v3"}
	require.Equal(t, []string{"switch v3", "load v3", "switch v1", "load v1"}, s.runActions())
	s.channel.Staged, s.channel.Canaries = s.addRelease("v4"), []record.Selector{}
	require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
}

func TestFailedReleaseWithTheLastGoodFilesIsReverted(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2").ManifestDigest = s.Current.ManifestDigest
	s.failingActions = []string{"load v2"}
	require.Equal(t, []string{"switch v2", "load v2", "switch v1", "load v1"}, s.runActions())
}

func TestFailedRevertOfARestoredServerFallsBackToItsBackup(t *testing.T) {
	for name, test := range map[string]struct {
		isWithdrawn bool
		expected    []string
	}{
		"good release":      {false, []string{"switch v3", "load v3", "switch v2", "load v2", "switch v1", "load v1"}},
		"withdrawn release": {true, []string{"switch v3", "load v3", "switch v2", "load v2"}},
	} {
		s := newTestServer(Config{RevertsOnFailure: true})
		s.publishRelease("v2").IsRollback = test.isWithdrawn
		s.publishRelease("v3")
		s.restoreBackup(s.Machine)
		s.failingActions = []string{"load v1", "load v2", "load v3"}
		require.Equal(t, test.expected, s.runActions(), name)
		s.restartProcess()
		require.Empty(t, s.runActions(), name)
		require.Equal(t, "v3", s.getReport().FailedRelease, name)
		require.Contains(t, s.getReport().Reason, `release "v2"`, name)
	}
}

func TestCanaryRevertsToNoReleaseThatAPlanWithdrawsDuringItsHook(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	fallback := s.channel.Active
	planned := s.publishRelease("v2")
	s.channel.Plan = &record.Plan{ReleasePosition: planned.Position, Fallback: fallback, RollsBack: true}
	s.runActions()
	s.confirmActivation()
	s.stageOnSelf("v3")
	s.runActionsUntil("load v3")
	require.Equal(t, "v2", s.getReport().FallbackRelease)
	s.inputs.Assignment.RollbackPosition = planned.Position.GetPlanRollbackPosition()
	s.FinishAction(Result{FailureCause: "error"})
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
	require.Equal(t, "v3", s.getReport().FailedRelease)
}

func TestRevertSkipsTheFailedRollbackAfterARestart(t *testing.T) {
	for name, isCleanExit := range map[string]bool{"crash": false, "clean exit": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestServer(Config{RevertsOnFailure: true})
			s.publishRelease("v2")
			s.runActions()
			s.publishRollback("v1")
			s.failingActions = []string{"load v1", "load v3", "load v4"}
			require.Equal(t, []string{"switch v1", "load v1", "switch v2", "load v2"}, s.runActions())
			s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
			for _, releaseName := range []string{"v3", "v4"} {
				s.publishRelease(releaseName)
				for index := range s.channel.PastRollouts {
					past := &s.channel.PastRollouts[index]
					past.IsGood = past.Release.Name != "v3"
				}
				s.runActionsUntil("load " + releaseName)
				expected := []string{"switch v2", "load v2"}
				if isCleanExit {
					s.FinishAction(Result{IsCancelled: true})
					s.Stop()
					expected = append([]string{"load " + releaseName}, expected...)
				}
				s.restartProcess()
				// A new process decides before it has an assignment.
				require.Equal(t, Action{}, s.Decide(Inputs{Fleet: s.getInputs().Fleet}))
				require.Equal(t, expected, s.runActions())
			}
		})
	}
}
