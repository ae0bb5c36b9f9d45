package activationstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestRestoredServerRevertsAfterAnInterruptedRollbackHook(t *testing.T) {
	for _, isBlockSnapshot := range []bool{false, true} {
		s := newTestServer(Config{RevertsOnFailure: true})
		s.publishRelease("v2")
		s.runActions()
		s.publishRollback("v1")
		s.failingActions = []string{"load v1"}
		require.Equal(t, []string{"switch v1", "load v1", "switch v2", "load v2"}, s.runActions())
		backup := s.Machine
		s.failingActions = []string{"load v4"}
		s.retryHooks()
		require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
		s.inputs.Assignment.LoadedPosition = s.channel.Active.Position

		s.Machine = Start(s.config, backup.State, backup.linkedID, !isBlockSnapshot)
		s.runActionsUntil("load v1")
		// The controller blocks a release that has failed on the server, as the restored disk reports.
		s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
		s.publishRelease("v4")
		require.Equal(t, string(ActionCancel), s.startGrantedAction())
		s.FinishAction(Result{IsCancelled: true})
		require.Equal(t, []string{"switch v4", "load v4", "switch v1", "load v1"}, s.runActions(), "isBlockSnapshot: %t", isBlockSnapshot)
	}
}

func TestEmptiedServerRevertsToNoBlockedRelease(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.inputs.Assignment.LoadedPosition, s.inputs.Assignment.BlockedPositions = s.Current.Position, []record.Position{s.Current.Position}
	s.restoreBackup(Machine{})
	s.publishRelease("v2")
	s.failingActions = []string{"load v2"}
	require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
}
