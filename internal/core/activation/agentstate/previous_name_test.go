package agentstate

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	require.Equal(t, "v2", s.PreviousName)
}

func TestRollbackToTheCurrentReleaseNamesItAsThePreviousOnlyAfterItsSuccess(t *testing.T) {
	for expectedName, failingActions := range map[string][]string{"v1": {"load v2"}, "v2": nil} {
		s := newTestServer(Config{HasPreActivationHook: true})
		s.publishRelease("v2")
		s.failingActions = failingActions
		s.runActions()
		s.publishRollback("v2")
		s.restartProcess() // The hooks are then not skipped.
		s.inputs.Assignment.Grant.Position = s.channel.Active.Position
		for _, expectedKind := range []ActionKind{ActionDrain, ActionSwitch, ActionLoad} {
			action := s.Decide(s.getInputs())
			require.Equal(t, expectedKind, action.Kind)
			require.Equal(t, expectedName, action.PreviousName)
			s.FinishAction(Result{})
		}
	}
}
