package activationstate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestRestoredServerRevertsAfterAnInterruptedRollbackHook(t *testing.T) {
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

	s.restoreBackup(backup)
	s.runActionsUntil("load v1")
	// The controller blocks a release that has failed on the server, as the restored disk reports.
	s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
	s.publishRelease("v4")
	require.Equal(t, string(ActionCancel), s.startGrantedAction())
	s.FinishAction(Result{IsCancelled: true})
	actions := s.runActions()
	require.Contains(t, actions, "load v4")
	knownissue.ExpectFailure(t, "a restored server whose rollback hook was interrupted reverts to nothing", !slices.Contains(actions, "load v1"))
}
