package agentstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestNextActionAfterAnUnfinishedHook(t *testing.T) {
	type change = func(*testServer)
	interruptHook := func(s *testServer) { s.FinishAction(Result{IsCancelled: true}) }
	failHook := func(s *testServer) { s.FinishAction(Result{FailureCause: "error"}) }
	publishFix := func(s *testServer) { s.publishRelease("v3") }
	publishRollback := func(s *testServer) { s.publishRollback("v0") }
	haltActive := func(s *testServer) {
		s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
	}
	pauseFleet := func(s *testServer) { s.inputs.Fleet.Limits.IsPaused = true }
	cordonSelf := func(s *testServer) { s.inputs.Fleet.CordonedNames = []string{"self"} }
	resetCatchUp := func(s *testServer) { s.inputs.IsCaughtUp = false }
	removeSymlink := func(s *testServer) { s.linkedID = manifest.Digest{} }
	restoreDisk := func(s *testServer) {
		s.inputs.Assignment.LoadedPosition = s.channel.Active.Position
		s.restoreBackup(s.Machine)
	}
	markUnverified := func(index int) change {
		return func(s *testServer) { s.inputs.VerifiedIDs[index] = manifest.Digest{} }
	}
	// Each case starts during the hook of v2.
	for name, test := range map[string]struct {
		changes  []change
		expected string
	}{
		"revert to a damaged release":    {[]change{failHook, markUnverified(0)}, ""},
		"revert while the fix downloads": {[]change{failHook, publishFix, markUnverified(2)}, "switch v1"},
		"revert while the fix is halted": {[]change{failHook, publishFix, haltActive}, "switch v1"},
		"revert of a cordoned server":    {[]change{failHook, publishFix, cordonSelf}, "switch v1"},
		"revert before the catch-up":     {[]change{failHook, resetCatchUp}, ""},
		"revert before the fix's grant":  {[]change{failHook, publishFix}, "switch v1"},

		"hook during a repair":           {[]change{interruptHook, markUnverified(1)}, ""},
		"hook during a download":         {[]change{interruptHook, publishFix, markUnverified(2)}, "load v2"},
		"hook during a pause":            {[]change{interruptHook, publishFix, pauseFleet}, "load v2"},
		"hook during a halt":             {[]change{interruptHook, publishFix, haltActive}, "load v2"},
		"hook of a withdrawn release":    {[]change{interruptHook, publishRollback, markUnverified(2)}, ""},
		"restored revert during a pause": {[]change{failHook, publishFix, pauseFleet, restoreDisk}, ""},
		"restored hook, and a download":  {[]change{interruptHook, publishFix, markUnverified(2), restoreDisk}, ""},
		"rollback during a pause":        {[]change{interruptHook, publishRollback, pauseFleet}, "switch v0"},

		"symlink of a damaged release":   {[]change{interruptHook, removeSymlink, markUnverified(1)}, ""},
		"symlink of a withdrawn release": {[]change{interruptHook, removeSymlink, publishRollback, markUnverified(2)}, ""},
		"symlink before the catch-up":    {[]change{interruptHook, removeSymlink, resetCatchUp}, ""},
		"symlink during a pause":         {[]change{interruptHook, removeSymlink, publishFix, pauseFleet}, "switch v2"},
		"symlink during a halt":          {[]change{interruptHook, removeSymlink, publishFix, haltActive}, "switch v2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestServer(Config{RevertsOnFailure: true})
			s.publishRelease("v2")
			s.runActionsUntil("load v2")
			for _, applyChange := range test.changes {
				applyChange(s)
			}
			require.Equal(t, test.expected, s.startGrantedAction())
		})
	}
}

func TestAssignmentOfAnotherPositionGrantsNothing(t *testing.T) {
	s := newTestServer(Config{})
	s.inputs.Assignment.Grant.Position = s.Current.Position
	s.publishRelease("v2")
	require.Empty(t, s.startAction())
	require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
}

func TestRollbackToTheReleaseOfAnUnhealthyServerRunsTheHook(t *testing.T) {
	s := newTestServer(Config{HasHealthCheck: true})
	for range s.config.HealthFailureThreshold {
		s.ApplyHealthCheck(CheckResult{FailureCause: "error"})
	}
	s.publishRollback("v1")
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
}

func TestServerWithoutItsStateTakesNoReleaseBelowItsSymlink(t *testing.T) {
	s := newTestServer(Config{})
	halted := s.publishRelease("v2")
	s.runActions()
	s.State, s.inputs.Assignment.BlockedPositions = State{}, []record.Position{halted.Position}
	s.restartProcess()
	require.Empty(t, s.runActions())
}

func TestRollbackAfterARestoreRunsTheHook(t *testing.T) {
	s := newTestServer(Config{})
	s.restoreBackup(s.Machine)
	s.publishRollback("v1")
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
}

func TestRetryAppliesAlthoughItReplacesProvisionalRecords(t *testing.T) {
	s := newTestServer(Config{})
	committedPosition := s.publishRelease("v2").Position
	s.inputs.Fleet.Position.Sequence += 9
	s.failingActions = []string{"load v2"}
	s.runActions()
	s.inputs.Fleet.Position = committedPosition
	s.channel.HookRetryPosition = s.advancePosition()
	require.Equal(t, []string{"load v2"}, s.runActions())
}
