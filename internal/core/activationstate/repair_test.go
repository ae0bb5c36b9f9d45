package activationstate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepairRetriesAFailedHookOnceUnderAGrant(t *testing.T) {
	s := newTestServer(Config{})
	s.publishRelease("v2")
	s.failingActions = []string{"load v2"}
	s.runActions()
	s.ApplyRepair()
	require.True(t, s.getReport().IsRetryAfterRepair)
	require.Empty(t, s.startAction(), "without a grant")
	require.Equal(t, []string{"load v2"}, s.runActions())
	require.False(t, s.getReport().IsRetryAfterRepair)
	require.Equal(t, "v2", s.getReport().FailedRelease)
}

func TestRepairNeitherCancelsNorUndoesARevert(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActionsUntil("load v2")
	s.FinishAction(Result{FailureCause: "error"})
	s.ApplyRepair()
	s.failingActions = []string{"load v1"}
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
	s.ApplyRepair()
	s.failingActions = nil
	require.Equal(t, []string{"load v1"}, s.runActions())
	require.Equal(t, `activation hook failed for release "v2": error; reverted to release "v1" (hook succeeded)`, s.getReport().Reason)
}

func TestRepairDoesNotRetryAHookThatHasCrashedTheHost(t *testing.T) {
	s := newTestServer(Config{})
	s.publishRelease("v2")
	for range 2 {
		s.runActionsUntil("load v2")
		s.restartProcess()
	}
	s.ApplyRepair()
	require.Empty(t, s.runActions())
}
