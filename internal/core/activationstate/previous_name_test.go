package activationstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

func TestRollbackThatCancelsARevertKeepsThePreviousName(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.failingActions = []string{"load v2"}
	s.runActionsUntil("load v1")
	require.Equal(t, "v2", s.PreviousName)

	s.publishRollback("v1")
	require.Equal(t, string(ActionCancel), s.startGrantedAction())
	s.FinishAction(Result{IsCancelled: true})
	s.runActionsUntil("load v1")
	knownissue.ExpectFailure(t, "the hook of a rollback that cancels a revert gets its own release as the previous one", s.PreviousName == "v1")
}
